//go:build !linux

package gather

import "syscall"

func receiveNow(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }
func sendNow(fd uintptr, b []byte) (int, error)    { return syscall.Write(int(fd), b) }
