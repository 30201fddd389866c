package stdio

import (
	"io"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Unread returns how much of what was written to out still lies in a pipe or a
// socket, or somewhat more.
func Unread(out io.Writer) (unread int64) {
	request := uint(unix.TIOCINQ)
	if FileType(out) == fs.ModeSocket {
		request = unix.TIOCOUTQ
	}
	if IsPipe(out) {
		_ = Control(out, func(fd int) error {
			count, err := unix.IoctlGetInt(fd, request)
			unread = int64(count)
			return err
		})
	}
	return unread
}
