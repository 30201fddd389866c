package vfs

import "unsafe"

// Aligned returns n zeroed bytes whose address is a multiple of block, as
// Direct I/O needs.
func Aligned(n, block int) []byte {
	b := make([]byte, n+block)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) & uintptr(block-1))
	return b[skip : skip+n : skip+n]
}

func isAligned(b []byte, off int64, block int) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	return len(b) == 0 || (address|uintptr(off)|uintptr(len(b)))&uintptr(block-1) == 0
}
