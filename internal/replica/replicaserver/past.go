package replicaserver

import (
	"context"
	"encoding/binary"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/vsr"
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
		_ = record.Serving(nil, nil) // so that even the earliest copy is known for one; savePast tries again, and reports a failure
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
		signal(p.unsaved)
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
		var heard past.Starts
		s.enter(func() {
			skips, _ = s.node.ServedSkips()
			heard = s.node.Starts()
		})
		err := s.past.record.Serving(skips, heard)
		if err != nil && retry == nil {
			s.log.Warn("the record of earlier starts cannot be saved", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(pastRetry)
		}
	}
}

// tellStarts sends the peer that this replica has dialled the starts that it knows of.
func (s *server) tellStarts(c *conn, r *route) error {
	if r.channel != vsr.ChannelControl {
		return nil
	}
	var starts past.Starts
	s.enter(func() { starts = s.node.Starts() })
	body := starts.Encode()
	return c.send(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body)
}

// learnStarts is the other end of tellStarts. It comes before the peer's first vote, so
// the primary of a cold start knows of every history that one of its voters has served.
func (s *server) learnStarts(c *conn, r *route) error {
	if r.channel != vsr.ChannelControl {
		return nil
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // if it fails, so does the read
	body, err := readMessage(c)
	if err != nil {
		return err
	}
	starts, err := past.DecodeStarts(body)
	s.enter(func() {
		// To save before it has served would take a copy of the data folder for the original.
		if s.node.HearStarts(starts) && s.past.served {
			signal(s.past.unsaved)
		}
	})
	return err
}
