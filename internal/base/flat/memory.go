package flat

import "unsafe"

// OnGrowth, if it is set, is told where a container's new memory lies, before any of it is used.
// A process may set it once, at start-up, to ask for huge pages there.
var OnGrowth func(address, size uintptr)

// Make is make, for memory that a container will keep.
func Make[T any](n int) []T {
	list := make([]T, n)
	if size := uintptr(n) * unsafe.Sizeof(list[0]); OnGrowth != nil && size >= 8<<10 {
		OnGrowth(uintptr(unsafe.Pointer(&list[0])), size)
	}
	return list
}
