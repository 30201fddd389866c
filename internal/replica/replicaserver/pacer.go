package replicaserver

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/store"
)

// Each append to the log waits for the piece of a checkpoint that is being written, so pieces should be brief.
// But where a sync takes 20 ms whatever its size, a gigabyte of small ones would take over a minute.
const (
	// So the piece doubles, up to largestPiece, for as long as the median of trialPieces takes
	// at most briefPiece, or half as long again as at first.
	trialPieces  = 15
	briefPiece   = 4 * time.Millisecond
	largestPiece = 2 << 20
	// While writes wait for the disk, the log has it to itself for logTurn times as long as each piece took.
	logTurn     = 3
	longestRest = 500 * time.Millisecond
)

// A pacer sizes and spaces the pieces of one checkpoint.
type pacer struct {
	contended func() bool // writes are waiting for this disk
	stopping  <-chan struct{}

	times   []time.Duration // of the pieces of the present size
	allowed time.Duration
	settled bool
}

func (s *server) newPacer(ctx context.Context) store.Pacer {
	return &pacer{stopping: ctx.Done(), contended: func() (contended bool) {
		if s.opening.over.Load() {
			s.enter(func() { contended = s.node.CheckpointShouldYield() })
		}
		return contended
	}}
}

// Pace implements [store.Pacer].
func (p *pacer) Pace(size int, write func() error) (next int, err error) {
	began := time.Now()
	if err := write(); err != nil {
		return 0, err
	}
	took := time.Since(began)
	if p.contended() {
		select {
		case <-p.stopping:
		case <-time.After(min(logTurn*took, longestRest)):
		}
	}
	return p.resize(size, took), nil
}

func (p *pacer) resize(size int, took time.Duration) int {
	if p.settled {
		return size
	}
	p.times = append(p.times, took)
	if len(p.times) < trialPieces {
		return size
	}
	slices.Sort(p.times)
	median := p.times[trialPieces/2]
	p.times = p.times[:0]
	if p.allowed == 0 {
		p.allowed = max(briefPiece, median*3/2)
	}
	p.settled = median > p.allowed || size >= largestPiece
	switch {
	case median > p.allowed:
		return size / 2
	case p.settled:
		return size
	}
	return 2 * size
}
