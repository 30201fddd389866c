//go:build !linux

package main

import "io"

// unreadBytes returns 0, since only Linux tells the writer of a pipe how much it holds.
// The position then moves once the pipe's reader has outlived the writing.
func unreadBytes(io.Writer) int64 { return 0 }
