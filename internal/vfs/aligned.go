package vfs

import (
	"runtime"
	"unsafe"
)

const hugePageSize = 2 << 20

// Aligned returns n zeroed bytes whose address is a multiple of block, as
// Direct I/O needs. Large buffers are put on huge pages: the device then takes
// a write as a few pieces of memory instead of one for each 4 KiB.
func Aligned(n, block int) []byte {
	if n >= hugePageSize {
		block = hugePageSize
	}
	b := make([]byte, n+block)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) & uintptr(block-1))
	b = b[skip : skip+n : skip+n]
	if block == hugePageSize {
		adviseHugePages(b)
	}
	return b
}

// hugeHeap is how much of the heap PreferHugeHeap covers.
const hugeHeap = 1 << 30

// PreferHugeHeap asks for huge pages under the heap's next gibibyte, without
// using any of it. A process that serves thousands of connections in turn
// touches cold memory for each, and in a virtual machine the page walks and
// first faults of small pages cost more than its own work. Call it at start-up.
func PreferHugeHeap() {
	Aligned(hugeHeap, hugePageSize)
	runtime.GC() // the heap grows into what this frees, and the advice stays
}

func isAligned(b []byte, off int64, block int) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	return len(b) == 0 || (address|uintptr(off)|uintptr(len(b)))&uintptr(block-1) == 0
}
