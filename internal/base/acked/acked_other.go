//go:build !linux

package acked

// Bytes returns 0: only Linux is asked.
func Bytes(Socket) uint64 { return 0 }
