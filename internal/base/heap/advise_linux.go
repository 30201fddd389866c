package heap

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// heapStep is the unit in which Go maps its heap.
const heapStep = 4 << 20

var lastAdvised atomic.Uintptr // the end of the last range

// adviseAround asks for huge pages under some memory of the heap, and the rest of the steps that it lies in. It touches none of it.
func adviseAround(address, size uintptr) {
	start, end := address&^(heapStep-1), (address+size+heapStep-1)&^(heapStep-1)
	if lastAdvised.Swap(end) != end || end-start > heapStep {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE) // it is only a hint
	}
}
