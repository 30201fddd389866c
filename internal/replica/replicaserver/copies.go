package replicaserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Two processes can hold one replica's certificate: a copy of its folder, or a machine that
// was replaced and has come back. The true one is whichever answers at the replica's address.
// So both ends of a connection name their process, and a listener takes messages only from
// the process that it reaches when it dials.

// copyMemory is how long after its last attempt a second process is still reported.
const copyMemory = 30 * time.Second

// refusalPulse takes the place of the first pulse, to tell a second process what it is.
const refusalPulse = 0

var errCopy = errors.New("another process answers at this replica's address, and the peers listen only to that one: stop this one")

// A sighting is the latest attempt of a second process to pass for a peer.
type sighting struct {
	process uint64
	from    string
	at      time.Time
}

// tradeProcesses tells the other end which process this is, and learns which that is.
func (s *server) tradeProcesses(c *conn) error {
	var theirs [8]byte
	err := errors.Join(c.send(binary.LittleEndian.AppendUint64(nil, s.process)), c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)))
	if err == nil {
		_, err = io.ReadFull(c, theirs[:])
	}
	c.process = binary.LittleEndian.Uint64(theirs[:])
	return errors.Join(err, c.socket.SetReadDeadline(time.Time{}))
}

// refuseCopy returns an error if c is from another process than the one at the peer's address.
// After a restart the two differ as well, so it waits to see whether the old one still answers.
func (s *server) refuseCopy(ctx context.Context, c *conn, peer int) error {
	control := s.peers[peer].routes[vsr.ChannelControl]
	out := control.out.Load()
	if out == nil || !differ(out.conn, c) {
		return nil
	}
	// One more pulse may have been on its way when the old process ended.
	for enough := out.conn.pulses.Load() + 2; out.conn.pulses.Load() < enough; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(firstRedial):
		}
		if control.out.Load() != out {
			return s.refuseCopy(ctx, c, peer)
		}
	}
	seen, known := sighting{c.process, c.socket.RemoteAddr().String(), time.Now()}, false
	s.enter(func() {
		known = s.peers[peer].second.process == c.process
		s.peers[peer].second = seen
	})
	if !known {
		s.log.Error("a second process runs as a peer, and is shut out", "peer", peer, "from", seen.from, "address", s.book.Address(peer, 0))
	}
	_ = c.send(binary.LittleEndian.AppendUint64(nil, refusalPulse)) // it is refused whether or not it hears why
	return errCopy
}

func differ(a, b *conn) bool { return a.process != 0 && b.process != 0 && a.process != b.process }

// dropCopies closes what another process connected while the peer's address did not answer.
func (s *server) dropCopies(peer int, dialled *conn) {
	s.enter(func() {
		for _, r := range s.peers[peer].routes {
			if r.in != nil && differ(r.in, dialled) {
				r.in.close()
			}
		}
	})
}

// noteRefusal follows a peer's word that this process is the second.
func (s *server) noteRefusal(peer int) error {
	last := s.refused.Swap(new(time.Now()))
	if last == nil || time.Since(*last) > copyMemory {
		s.log.Error(errCopy.Error(), "refused_by", peer, "address", s.config.Peers[s.config.Index])
	}
	return fmt.Errorf("refused: %w", errCopy)
}

// describeCopies adds to a status what is known of second processes.
func (s *server) describeCopies(status *admin.Status) {
	if last := s.refused.Load(); last != nil && time.Since(*last) < copyMemory && status.Status != admin.Normal {
		status.Waiting = errCopy.Error()
	}
	s.enter(func() {
		for i := range s.peers {
			if seen := s.peers[i].second; seen.process != 0 && time.Since(seen.at) < copyMemory {
				status.Copies = append(status.Copies, admin.Copy{Replica: i, From: seen.from})
			}
		}
	})
}
