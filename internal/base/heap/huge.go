// Package heap sets how a long-running process uses Go's heap.
package heap

import (
	"runtime"
	"syscall"

	"corvale.example/harrowgate/internal/base/vfs"
)

// hugeBytes is how much of the heap PreferHugePages covers. Under `ulimit -d`, which
// counts memory that is never touched, it covers at most half of that limit.
const hugeBytes = 1 << 30

// PreferHugePages asks for huge pages under the heap's next gibibyte, without
// using any of it. A process that serves thousands of connections in turn
// touches cold memory for each, and in a virtual machine the page walks and
// first faults of small pages cost more than its own work. Call it at start-up.
func PreferHugePages() {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_DATA, &limit) // it fails only for an unknown resource
	vfs.Aligned(int(min(hugeBytes, limit.Cur/2)), 1)   // a buffer this large comes with the advice
	runtime.GC()                                       // the heap grows into what this frees, and the advice stays
}
