package broker

import (
	"slices"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/flat"
)

const (
	// scoutBytes is the least that is worth waking another core for.
	scoutBytes = 32 << 10
	// maxScouted bounds the commands of one entry that a scout decodes.
	maxScouted = 4096
	// scoutStride is how many it decodes between reports.
	scoutStride = 16
)

// A scout decodes a large entry on another core, ahead of apply. Decoding needs
// no state, so apply does for itself whatever the scout has not got to, and the
// results are the same however the two are scheduled.
type scout struct {
	steps   []step
	known   int          // steps that apply knows to be decoded
	started *atomic.Bool // set by the scout, or by apply to say that it is too late; nil if none was sent
	done    sync.WaitGroup

	_       [64]byte // the scout writes what follows
	decoded atomic.Int64
	_       [64]byte
}

// send begins to decode what w has yet to read.
func (s *scout) send(w walker) {
	if len(w.rest) < scoutBytes {
		return
	}
	most := int(min(w.last-w.used, maxScouted))
	s.steps = slices.Grow(s.steps[:0], most)[:most]
	steps, started := s.steps, new(atomic.Bool)
	s.started = started
	s.done.Add(1)
	go func(w walker) {
		if started.Swap(true) {
			return
		}
		defer s.done.Done()
		count := 0
		for count < len(steps) && w.read(&steps[count]) {
			steps[count].command.FillKey()
			if count++; count%scoutStride == 0 {
				s.decoded.Store(int64(count))
			}
		}
		s.decoded.Store(int64(count))
	}(w)
}

// step returns command i of the entry, or nil if the scout has not got to it.
func (s *scout) step(i int, body []byte) *step {
	if i+2 >= s.known && s.started != nil {
		s.known = int(s.decoded.Load())
	}
	if i >= s.known {
		return nil
	}
	if i+2 < s.known {
		next := &s.steps[i+1]
		flat.Fetch(&s.steps[i+2].command)
		flat.Fetch(&s.steps[i+2].submit)
		flat.FetchBytes(body[next.offset:])
		if next.wellFormed && len(next.submit.Writes) > 0 {
			flat.Fetch(&next.submit.Writes[0])
		}
	}
	return &s.steps[i]
}

// recall returns once the scout is reading nothing.
func (s *scout) recall() {
	if s.started == nil {
		return
	}
	if !s.started.Swap(true) {
		s.done.Done()
	}
	s.done.Wait()
	s.decoded.Store(0)
	s.started, s.known = nil, 0
}
