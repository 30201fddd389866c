//go:build amd64 || arm64

package flat

import "unsafe"

// fetch asks for three cache lines. Unlike a load it does not wait for them, so
// the work that follows goes on meanwhile. Go has no name for the instruction.
//
//go:noescape
func fetch(a, b, c unsafe.Pointer)

// fetchLine asks for one.
//
//go:noescape
func fetchLine(p unsafe.Pointer)

// claim is fetch for lines that will be changed, so it takes them from any other core that has read them.
// Otherwise the first store to each would wait for that, and hold up every store behind it.
//
//go:noescape
func claim(a, b, c unsafe.Pointer)
