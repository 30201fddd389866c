package stdio

import (
	"io"
	"io/fs"
	"math"

	"golang.org/x/sys/unix"
)

// Unread returns how much of what was written to out still lies in a pipe or a
// socket, or somewhat more. A socket that its reader has reset has dropped any amount.
func Unread(out io.Writer) (unread int64) {
	request := uint(unix.TIOCINQ)
	if FileType(out) == fs.ModeSocket {
		request = unix.TIOCOUTQ
	}
	if IsPipe(out) {
		_ = Control(out, func(fd int) error {
			count, err := unix.IoctlGetInt(fd, request)
			unread = int64(count)
			if polled := []unix.PollFd{{Fd: int32(fd)}}; request == unix.TIOCOUTQ {
				if _, err = unix.Poll(polled, 0); polled[0].Revents&unix.POLLERR != 0 {
					unread = math.MaxInt32
				}
			}
			return err
		})
	}
	return unread
}
