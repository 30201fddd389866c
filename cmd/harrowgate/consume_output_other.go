//go:build !linux

package main

import "io"

// growPipe does nothing, since only Linux lets a program size a pipe.
func growPipe(io.Writer, int) {}
