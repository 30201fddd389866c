package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// control calls use with the descriptor of out, if it has one.
func control(out io.Writer, use func(fd int) error) error {
	file, ok := out.(*os.File)
	if !ok {
		return errors.ErrUnsupported
	}
	conn, err := file.SyscallConn()
	if err == nil {
		_ = conn.Control(func(fd uintptr) { err = use(int(fd)) })
	}
	return err
}

// isTerminal reports whether what is written to out is shown to a person.
func isTerminal(out io.Writer) bool {
	return control(out, func(fd int) error {
		_, err := unix.IoctlGetWinsize(fd, unix.TIOCGWINSZ)
		return err
	}) == nil
}

// fileType returns the type of an input or an output, which is 0 for a regular file.
func fileType(out any) fs.FileMode {
	if file, ok := out.(fs.File); ok {
		if info, err := file.Stat(); err == nil {
			return info.Mode().Type()
		}
	}
	return fs.ModeIrregular
}

// isDevice reports whether out keeps no copy, as a terminal and /dev/null do not.
func isDevice(out io.Writer) bool { return fileType(out)&fs.ModeCharDevice != 0 }

// isPipe reports whether out leads to another program, through a pipe or a socket.
func isPipe(out any) bool { return fileType(out)&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// awaitReader waits until the reader of out has taken all that was written, so that a line of this size
// need not wait. It also returns once the line is stale, or the reader is gone. No call waits for a
// pipe to empty, so it polls.
func awaitReader(ctx context.Context, out io.Writer, size int, stale func() bool) error {
	const firstPause, longestPause = 50 * time.Microsecond, 10 * time.Millisecond
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		polled := []unix.PollFd{{Events: unix.POLLOUT}}
		err := control(out, func(fd int) error {
			polled[0].Fd = int32(fd)
			_, err := unix.Poll(polled, 0)
			return err
		})
		broken := err != nil && !errors.Is(err, unix.EINTR) || polled[0].Revents&^unix.POLLOUT != 0 // the write will tell
		if broken || stale() || polled[0].Revents == unix.POLLOUT && unreadBytes(out) == 0 {
			growPipe(out, size)
			return nil
		}
		time.Sleep(pause)
	}
	return fmt.Errorf("stopped with commands left to hand over: %w", ctx.Err())
}
