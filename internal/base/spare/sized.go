package spare

import "sync"

// Sizes are rounded up to a fineStep while they are within a coarseStep, and
// beyond that to a coarseStep.
const (
	fineStep   = 512
	coarseStep = 8 << 10
	// MaxSized is the largest buffer that Sized gives.
	MaxSized = 264 << 10
)

// sized holds buffers by size. They are many and short-lived, which suits a sync.Pool.
var sized [coarseStep/fineStep + MaxSized/coarseStep + 1]sync.Pool

func class(size int) (index, capacity int) {
	if size <= coarseStep {
		index = (size + fineStep - 1) / fineStep
		return index, index * fineStep
	}
	index = (size + coarseStep - 1) / coarseStep
	return coarseStep/fineStep + index, index * coarseStep
}

// Capacity returns that of the buffer that Sized gives for a size.
func Capacity(size int) int {
	_, capacity := class(size)
	return capacity
}

// Sized returns an empty buffer with room for size bytes, which it must not outgrow. None above MaxSized is reused.
func Sized(size int) *[]byte {
	index, capacity := class(size)
	if index >= len(sized) {
		return new(make([]byte, 0, capacity))
	}
	if b, ok := sized[index].Get().(*[]byte); ok {
		*b = (*b)[:0]
		return b
	}
	return new(make([]byte, 0, capacity))
}

// Return takes a buffer from Sized to which nothing refers any more.
func Return(b *[]byte) {
	if index, _ := class(cap(*b)); index < len(sized) {
		sized[index].Put(b)
	}
}
