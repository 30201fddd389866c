//go:build !linux

package gather

import "syscall"

func receiveNow(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }
func sendNow(fd uintptr, b []byte) (int, error)    { return syscall.Write(int(fd), b) }

// wakeFor does nothing, since only Linux is known to wake a reader when the number is lowered.
func wakeFor(uintptr, int) {}
