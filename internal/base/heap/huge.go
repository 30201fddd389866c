// Package heap sets how a long-running process uses Go's heap.
package heap

import (
	"runtime"
	"strings"
	"syscall"
	"unsafe"

	"corvale.example/harrowgate/internal/base/flat"
)

// PreferHugePages covers this much of the heap at most. Less than the least is not worth having.
const mostHugeBytes, leastHugeBytes = 1 << 30, 64 << 20

// threadsReserve is address space for the threads that start meanwhile. With cgo, each may take a 64 MiB arena of the C library.
const threadsReserve = 512 << 20

// PreferHugePages asks for huge pages under the heap's next gibibyte, without
// using any of it. A process that serves thousands of connections in turn
// touches cold memory for each, and in a virtual machine the page walks and
// first faults of small pages cost more than its own work. Call it at start-up.
// The tables of package flat get the same advice as they grow, however large they become.
//
// Go ends a process whose allocation is refused, as it may be under a ulimit or
// strict overcommit. So this takes at most half of what the host is seen to grant.
func PreferHugePages() {
	flat.OnGrowth = adviseAround
	for size := mostHugeBytes; size >= leastHugeBytes; size /= 2 {
		if hostGrants(2*size + threadsReserve) {
			adviseAround(untouched(size), uintptr(size))
			runtime.GC() // The heap grows into what this frees, and the advice stays.
			return
		}
	}
}

// untouched grows the heap by a buffer that is garbage at once, and returns its address. The built-in
// make would clear all of it whenever its first page had been used before. A Builder clears nothing.
func untouched(size int) uintptr {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return uintptr(unsafe.Pointer(unsafe.StringData(b.String())))
}

func hostGrants(size int) bool {
	trial, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	return err == nil && syscall.Munmap(trial) == nil
}
