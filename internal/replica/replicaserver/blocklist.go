package replicaserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// blocklistPeriod is how often a failed save is repeated, and the log is checked against the blocklist.
	blocklistPeriod = 100 * time.Millisecond
	// revocationsPerMessage bounds one message of a hello.
	revocationsPerMessage = 4096
)

// rebuildBlocklist takes the revocations from the data folder, before any peer or edge is served.
// It applies the log once more, so it is only for a file that was missing or damaged.
func (s *server) rebuildBlocklist(disk vsr.Disk, found vsr.Recovered) {
	state, err := replica.Replay(disk, found, found.Head.Commit)
	if err != nil {
		s.log.Warn("cannot read all revocations from the log, so the peers must supply them", "error", err)
	}
	s.revocations.list.Add(state.Revocations().Settled())
	_ = s.revocations.list.Save() // saveBlocklist tries again, and reports a failure
}

// saveBlocklist adds each revocation that the node applies to the file, until ctx ends.
func (s *server) saveBlocklist(ctx context.Context) {
	r, failing := &s.revocations, false
	var taken wire.Commit
	for {
		var applied broker.Revocations
		s.enter(func() { applied = s.node.Revocations().Applied().After(taken) })
		if len(applied) > 0 {
			taken = applied[len(applied)-1].Commit
		}
		if len(applied) > 0 {
			s.healer.settleSeats() // first, so that no restart finds an old machine shut out and its successor unknown
		}
		r.list.Add(applied.Settled())
		err := errors.Join(s.book.Save(), r.list.Save()) // the book only if its own save has failed
		r.failure.note(err)
		if err == nil {
			r.saved.Store(uint64(taken))
		} else if !failing {
			s.log.Error("cannot store the revocations beside the data folder", "error", err)
		}
		failing = err != nil
		select {
		case <-ctx.Done():
			return
		case <-r.unsaved:
		case <-time.After(blocklistPeriod):
		}
	}
}

// mendLog has the cluster commit again the revocations that a restore has taken from its log.
func (s *server) mendLog(ctx context.Context) {
	every(ctx, blocklistPeriod, func() {
		var recalled []wire.Revocation
		var leads bool
		var limit uint64
		s.enter(func() {
			if len(s.node.Revocations().Recalled()) == 0 {
				return
			}
			if status := s.node.Status(); status.Serving {
				recalled, leads, limit = s.node.Revocations().Recalled(), status.IsPrimary, uint64(s.node.Date().UnixNano())
			}
		})
		lacking := slices.DeleteFunc(slices.Clone(recalled), func(r wire.Revocation) bool { return r.IssuedBefore <= s.node.Revocations().RevokedBefore(r.Key) })
		if len(lacking) < len(recalled) {
			s.enter(func() { s.node.Revocations().SiftRecalled(len(recalled), lacking) })
		}
		// The log would refuse one that the cluster's date has not reached. It is in force all the same.
		due := slices.DeleteFunc(lacking, func(r wire.Revocation) bool { return r.IssuedBefore > limit })
		if !leads || len(due) == 0 {
			return
		}
		names := broker.NamesOf(due)
		if err := s.commitAgain(ctx, due, names); err == nil {
			s.log.Info("committed revocations that the log lacked", "names", len(due))
		} else if ctx.Err() == nil {
			s.warn("cannot commit revocations that the log lacks", "error", err)
		}
	})
}

func (s *server) commitAgain(ctx context.Context, list []wire.Revocation, names map[wire.Key]string) error {
	for chunk := range slices.Chunk(list, admin.MaxRevoke) {
		var commands []byte
		for _, r := range chunk {
			commands = broker.AppendRevokeKey(commands, r, names[r.Key])
		}
		if _, err := s.commit(ctx, func() error { return backend{s}.check(admin.Change{}) }, commands, len(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// tellRevocations sends the peer that this replica has dialled what its blocklist lacks.
func (s *server) tellRevocations(c *conn, r *route) error {
	if r.channel != vsr.ChannelControl {
		return nil
	}
	var theirs blocklist.Summary
	_ = c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // if it fails, so does the read
	if _, err := io.ReadFull(c, theirs[:]); err != nil {
		return err
	}
	for chunk := range slices.Chunk(s.revocations.list.Beyond(&theirs), revocationsPerMessage) {
		body := wire.Frame((&wire.Revoked{List: chunk}).Append(nil)).Body()
		if err := c.send(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body); err != nil {
			return err
		}
	}
	return c.send(make([]byte, 4))
}

// learnRevocations is the other end of tellRevocations. It comes before the peer's first vote,
// so that vote is never counted together with that of a machine which the peer knows to be revoked.
func (s *server) learnRevocations(c *conn, r *route) error {
	if r.channel != vsr.ChannelControl {
		return nil
	}
	own := s.revocations.list.Summary()
	if err := c.send(own[:]); err != nil {
		return err
	}
	for {
		_ = c.socket.SetReadDeadline(time.Now().Add(writeTimeout)) // if it fails, so does the read
		body, err := readGreeting(c)
		if err != nil || len(body) == 0 {
			return err
		}
		var m wire.Revoked
		if err := m.Decode(body); err != nil {
			return err
		}
		s.enter(func() {
			if news := s.revocations.list.Add(m.List); len(news) > 0 {
				s.node.Revocations().Recall(news)
				s.shutOutRevoked()
			}
		})
	}
}
