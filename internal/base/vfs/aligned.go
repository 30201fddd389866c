package vfs

import "unsafe"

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

func isAligned(b []byte, off int64, block int) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	return len(b) == 0 || (address|uintptr(off)|uintptr(len(b)))&uintptr(block-1) == 0
}
