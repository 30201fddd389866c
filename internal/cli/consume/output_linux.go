package consume

import (
	"io"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/stdio"
)

// growPipe lets out, if it is a pipe, hold so many bytes, as far as the system allows.
func growPipe(out io.Writer, size int) {
	_ = stdio.Control(out, func(fd int) error {
		held, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
		if err == nil && held < size {
			_, err = unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, size)
		}
		return err
	})
}
