//go:build !linux

package main

import "io"

// unreadBytes returns 0, since only Linux tells the writer of a pipe how much it holds.
func unreadBytes(io.Writer) int64 { return 0 }
