//go:build !amd64 && !arm64

package flat

import "unsafe"

func fetch(_, _, _ unsafe.Pointer) {}

func fetchLine(unsafe.Pointer) {}

func claim(_, _, _ unsafe.Pointer) {}
