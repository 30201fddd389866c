package backup

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// A volume is closed at the size that its group asks for, or at this age.
	volumeAge = time.Hour
	// Volumes with the memory of maxClosed full ones may wait to be stored, and maxLabels to be offered. The oldest gives way:
	// that leaves a stretch without an index, which the group asks for again if its archive needs it.
	maxClosed, maxLabels = 2, 64
)

// A binding takes one group's pieces into volumes. It does no I/O. Only closed and labels are used beside a round.
type binding struct {
	chain   int
	pending []*volume.Piece // stored, and not yet listed by a stored catalog
	open    *volume.Binder  // nil if it has no piece
	opened  time.Time

	mu     sync.Mutex
	closed []chainVolume  // the first is being stored
	labels []volume.Label // of those that are stored, and have yet to be offered
}

type chainVolume struct {
	chain  int
	copies uint64 // the tag of its entries, if they were stored again for it
	*volume.Binder
}

// goOnFrom drops the pieces that a chain has lost with a failed term.
func (b *binding) goOnFrom(chain *catalog.Chain) {
	if chain.Number != b.chain {
		b.close()
		b.chain, b.pending = chain.Number, nil
	}
	b.pending = slices.DeleteFunc(b.pending, func(p *volume.Piece) bool { return p.Last > chain.Head })
}

// bind takes the pieces that a stored catalog lists into volumes of about so many bytes.
func (b *binding) bind(saved *catalog.Chain, bytes int64, now time.Time) {
	for ; len(b.pending) > 0 && saved.Number == b.chain && b.pending[0].Last <= saved.Head; b.pending = b.pending[1:] {
		if b.open != nil && !b.open.Takes(b.pending[0]) {
			b.close()
		}
		if b.open == nil {
			b.open, b.opened = new(volume.Binder), now
		}
		if b.open.Add(b.pending[0]); b.open.Full(bytes) {
			b.close()
		}
	}
	if now.Sub(b.opened).Abs() >= volumeAge {
		b.close()
	}
}

func (b *binding) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open != nil {
		b.closed, b.open = append(b.closed, chainVolume{chain: b.chain, Binder: b.open}), nil
	}
	waiting := 0
	for i := len(b.closed) - 1; i > 0; i-- {
		if waiting += b.closed[i].Memory(); waiting > maxClosed*volume.MaxBinderMemory {
			b.closed = slices.Delete(b.closed, 1, i+1)
			break
		}
	}
}

// nextClosed returns the volume that is to be stored next.
func (b *binding) nextClosed() (v chainVolume, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.closed) == 0 {
		return v, false
	}
	return b.closed[0], true
}

// stored notes a volume's label.
func (b *binding) stored(v chainVolume, label volume.Label) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = slices.DeleteFunc(b.closed, func(other chainVolume) bool { return other == v })
	b.labels = append(b.labels[max(0, len(b.labels)+1-maxLabels):], label)
}

// offers returns the labels that wait.
func (b *binding) offers() []volume.Label {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.labels)
}

// offered forgets labels that the group has been given.
func (b *binding) offered(labels []volume.Label) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.labels = slices.DeleteFunc(b.labels, func(l volume.Label) bool { return slices.Contains(labels, l) })
}

// from returns the first op of the volumes that are yet to be stored.
func (b *binding) from(saved *catalog.Chain) vsr.Op {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case len(b.closed) > 0:
		return b.closed[0].First
	case b.open != nil:
		return b.open.First
	}
	return saved.Head + 1
}
