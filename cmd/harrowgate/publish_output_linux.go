package main

import (
	"io"
	"io/fs"

	"golang.org/x/sys/unix"
)

// unreadBytes returns how much of what was written to out still lies in a pipe or a
// socket, or somewhat more.
func unreadBytes(out io.Writer) (unread int64) {
	request := uint(unix.TIOCINQ)
	if fileType(out) == fs.ModeSocket {
		request = unix.TIOCOUTQ
	}
	if isPipe(out) {
		_ = control(out, func(fd int) error {
			count, err := unix.IoctlGetInt(fd, request)
			unread = int64(count)
			return err
		})
	}
	return unread
}
