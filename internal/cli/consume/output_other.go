//go:build !linux

package consume

import "io"

// growPipe does nothing, since only Linux lets a program size a pipe.
func growPipe(io.Writer, int) {}
