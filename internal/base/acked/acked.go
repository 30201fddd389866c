// Package acked tells how many of a TCP socket's bytes its peer has acknowledged. That shows a slow
// link to be moving long before the kernel has room for another write. It also shows bytes that expire before they have arrived.
package acked

// A Socket lends its descriptor, as a syscall.RawConn does.
type Socket interface {
	Control(func(fd uintptr)) error
}
