package main

import (
	"errors"
	"io"
	"io/fs"
	"os"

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

// fileType returns the type of out, which is 0 for a regular file.
func fileType(out io.Writer) fs.FileMode {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil {
			return info.Mode().Type()
		}
	}
	return fs.ModeIrregular
}

// isDevice reports whether out keeps no copy, as a terminal and /dev/null do not.
func isDevice(out io.Writer) bool { return fileType(out)&fs.ModeCharDevice != 0 }

// isPipe reports whether out leads to another program, through a pipe or a socket.
func isPipe(out io.Writer) bool { return fileType(out)&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }
