// Package stdio tells what a command's input or output is.
package stdio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Control calls use with the descriptor of out, if it has one.
func Control(out io.Writer, use func(fd int) error) error {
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

// IsTerminal reports whether what is written to out is shown to a person.
func IsTerminal(out io.Writer) bool {
	return Control(out, func(fd int) error {
		_, err := unix.IoctlGetWinsize(fd, unix.TIOCGWINSZ)
		return err
	}) == nil
}

// HasInput reports whether a read of a pipe would return at once, or that cannot be told.
func HasInput(pipe *os.File) bool {
	ready := 0
	err := Control(pipe, func(fd int) (err error) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		}
		return err
	})
	return err != nil || ready > 0
}

// FileType returns the type of an input or an output, which is 0 for a regular file.
func FileType(out any) fs.FileMode {
	if file, ok := out.(fs.File); ok {
		if info, err := file.Stat(); err == nil {
			return info.Mode().Type()
		}
	}
	return fs.ModeIrregular
}

// IsDevice reports whether out keeps no copy, as a terminal and /dev/null do not.
func IsDevice(out io.Writer) bool { return FileType(out)&fs.ModeCharDevice != 0 }

// IsPipe reports whether out leads to another program, through a pipe or a socket.
func IsPipe(out any) bool { return FileType(out)&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// Identity returns an output's device and inode, in the form of systemd's $JOURNAL_STREAM.
func Identity(out io.Writer) (identity string, err error) {
	var stat unix.Stat_t
	err = Control(out, func(fd int) error { return unix.Fstat(fd, &stat) })
	return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino), err
}

// IsJournal reports whether out is the stream through which systemd collects this service's log.
func IsJournal(out io.Writer) bool {
	identity, err := Identity(out)
	return err == nil && identity == os.Getenv("JOURNAL_STREAM")
}
