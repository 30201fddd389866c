// Package flat holds the containers that replicated state is built from.
//
// Elements contain no pointers, so the garbage collector never scans them, and
// no operation moves more than a small part of a container. A container can be
// frozen cheaply and the frozen view read on another goroutine while the owner
// carries on. The package uses only the standard library.
package flat
