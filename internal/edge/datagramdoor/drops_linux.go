package datagramdoor

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pressure returns how many datagrams the kernel has dropped at the socket, or 0 if it does not say. The buffer is
// crowded if over a quarter of it is taken, as it still is after one batch has been read from a full one.
func (s *socket) pressure() (dropped uint32, crowded bool) {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_ = s.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info[unix.SK_MEMINFO_DROPS], info[unix.SK_MEMINFO_RMEM_ALLOC] > info[unix.SK_MEMINFO_RCVBUF]/4
}
