//go:build !linux

package acked

import "time"

// Bytes returns 0: only Linux is asked.
func Bytes(Socket) uint64 { return 0 }

func queued(Socket) uint64 { return 0 }

func resetAtClose(Socket) {}

func setStallLimit(Socket, time.Duration) {}

// AllRead reports false: only Linux is asked.
func AllRead(Socket) bool { return false }
