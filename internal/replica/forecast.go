package replica

import (
	"sync/atomic"

	"corvale.example/harrowgate/internal/replica/broker"
)

// A forecast estimates the size of the next checkpoints. That is the size of the last one
// that was written or loaded, plus what the tables have gained since and what freeing the log will add.
type forecast struct{ last atomic.Pointer[measure] }

// A measure is a checkpoint's size, and the broker.Broker.Weight of its state.
type measure struct{ size, weight int64 }

// measuring returns a function that takes the size of a checkpoint of the present state. Any goroutine may call that.
func (f *forecast) measuring(state *broker.Broker) func(size int64) {
	weight, _ := state.Weight()
	return func(size int64) { f.last.Store(&measure{size, weight}) }
}

func (f *forecast) sizeOf(state *broker.Broker) int64 {
	weight, coming := state.Weight()
	if last := f.last.Load(); last != nil {
		return last.size + max(0, weight-last.weight) + coming
	}
	return weight + coming
}
