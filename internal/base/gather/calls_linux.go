package gather

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they are kept from Go's scheduler. It would wake its
// monitoring thread for each, which costs a node that is mostly idle more than the call does.

func receiveNow(fd uintptr, b []byte) (int, error) { return move(unix.SYS_RECVFROM, fd, b) }
func sendNow(fd uintptr, b []byte) (int, error)    { return move(unix.SYS_SENDTO, fd, b) }

func move(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func wakeFor(fd uintptr, bytes int) {
	value := int32(bytes)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
