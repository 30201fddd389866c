package replicaserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// pastRetry is the pause after the record of the past could not be saved.
const pastRetry = time.Second

// pastKeeper keeps the replica's past.Record up to date.
type pastKeeper struct {
	record  *past.Record
	unsaved chan struct{}
	// Guarded by the node's lock.
	served bool
	last   wire.Commit // the end of the latest skip
}

func (s *server) openPast() past.Known {
	record, known, err := past.Open(s.config.Dir, s.config.DataDir())
	if err != nil {
		s.log.Warn("the record of earlier starts cannot be read, and begins anew", "error", err)
	}
	if !known.Copied {
		_ = record.Serving(nil) // so that even the earliest copy is known for one; savePast tries again, and reports a failure
	}
	s.past = pastKeeper{record: record, unsaved: make(chan struct{}, 1)}
	return known
}

// watchPast follows each event.
func (s *server) watchPast() {
	p := &s.past
	skips, serving := s.node.ServedSkips()
	var last wire.Commit
	if len(skips) > 0 {
		last = skips[len(skips)-1].To
	}
	if serving && (!p.served || last != p.last) {
		p.served, p.last = true, last
		select {
		case p.unsaved <- struct{}{}:
		default:
		}
	}
}

// savePast saves the record whenever that is due, until ctx ends.
func (s *server) savePast(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.past.unsaved:
		case <-retry:
		}
		var skips wire.Skips
		s.enter(func() { skips, _ = s.node.ServedSkips() })
		err := s.past.record.Serving(skips)
		if err != nil && retry == nil {
			s.log.Warn("the record of earlier starts cannot be saved", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(pastRetry)
		}
	}
}
