package replicaserver

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/segment"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A replica dials each peer once for each of its routes, and sends only on the
// connections that it dialled:
//
//	dialler:  | version 1 | route 1 | process 8 | [revocations] | length 4 | book | (length 4 | message)...
//	listener: | process 8 | [blocklist's summary] | length 4 | book | pulse... |
//
// The summary and the revocations are on the control route. The
// revocations are (length 4 | the body of a Revoked frame)..., and then a length of 0.
//
// A pulse is the listener's wall clock and its count of the cluster's clock.
// It shows the dialler that the route still works. Without it a healed
// partition would wait for TCP's retransmission timer, which grows to minutes.
const (
	peerVersion  = 1
	pulsePeriod  = 200 * time.Millisecond
	pulseTimeout = 1500 * time.Millisecond
	// Only the control route's pulses are read for their clocks. At its period, the others' would be most of what an idle replica sends.
	rarePulsePeriod = 2 * pulsePeriod
	// An extra route is idle at most loads. While it is not, bytes that go unacknowledged end it as soon as any other.
	extraPulsePeriod = 10 * pulsePeriod

	firstRedial = 5 * time.Millisecond
	lastRedial  = 200 * time.Millisecond
)

// keepDialling keeps a route's outgoing connection up until ctx ends.
func (s *server) keepDialling(ctx context.Context, r *route) {
	config := s.config.Credential.ClientTLS(pki.RoleReplica)
	config.DynamicRecordSizingDisabled, config.Time = true, s.certificateTime
	pause, reported, failures := firstRedial, false, 0
	for {
		began := time.Now()
		address := s.book.Address(r.peer, failures)
		var err error
		if !r.extra() || s.peers[r.peer].routes[vsr.ChannelControl].out.Load() != nil {
			err = s.dial(ctx, r, address, config)
			failures++
		}
		if time.Since(began) > handshakeTimeout+pulseTimeout {
			pause, reported = firstRedial, false
		}
		if !reported && r.channel == vsr.ChannelControl && ctx.Err() == nil {
			s.log.Info("cannot reach a peer", "peer", r.peer, "address", address, "error", err)
			reported = true
		}
		select {
		case <-ctx.Done():
			return
		case <-r.redial:
		case <-time.After(pause):
		}
		pause = min(2*pause, lastRedial)
	}
}

// dial makes one connection and sends on it until it fails.
func (s *server) dial(ctx context.Context, r *route, address string, config *tls.Config) error {
	dialCtx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	raw, err := s.options.Dial(dialCtx, "tcp", address)
	if err != nil {
		return err
	}
	acked.LimitStalls(raw, s.routePatience())
	c, err := secure(ctx, raw, tls.Client, config)
	if err != nil {
		return err
	}
	return s.hold(ctx, c, func(_ context.Context, c *conn) error {
		if err := s.checkDialled(c.peer, r.peer); err != nil {
			return err
		}
		if err := errors.Join(c.send([]byte{peerVersion, r.number}), s.tradeProcesses(c), s.tellRevocations(c, r), s.tradeBooks(c)); err != nil {
			return err
		}
		c.segment = segment.Size(raw)
		out := newSendQueue(c, r.queue())
		r.out.Store(out)
		defer r.out.Store(nil)
		if r.channel == vsr.ChannelControl {
			s.dropCopies(r.peer, c)
		}
		return duplex(out, func() error { return s.awaitPulses(c, r) })
	})
}

// routePatience is how long a connection may bring no pulse, or leave its bytes unacknowledged, before it is
// replaced. It is longer than the failure timeout, since the peer takes a closed connection for a failure.
func (s *server) routePatience() time.Duration {
	return max(pulseTimeout, s.config.Silence()+pulsePeriod)
}

func (s *server) awaitPulses(c *conn, r *route) error {
	pulse := make([]byte, pulseSize)
	wait := s.routePatience() + max(0, r.pulsePeriod()-rarePulsePeriod)
	for {
		if err := c.socket.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return err
		}
		if _, err := io.ReadFull(c, pulse[:8]); err != nil {
			return err
		}
		if binary.LittleEndian.Uint64(pulse) == refusalPulse {
			return s.noteRefusal(r.peer)
		}
		if _, err := io.ReadFull(c, pulse[8:]); err != nil {
			return err
		}
		c.pulses.Add(1)
		if r.channel == vsr.ChannelControl {
			s.hearPulse(r.peer, pulse)
		}
	}
}

// servePeer reads the messages of a connection that a peer dialled.
func (s *server) servePeer(ctx context.Context, c *conn) error {
	r, err := s.greetPeer(c)
	if err == nil && r == nil {
		s.serveFollower(ctx, c)
		return nil
	}
	if err == nil {
		err = errors.Join(s.tradeProcesses(c), s.learnRevocations(c, r), s.tradeBooks(c))
	}
	if err == nil {
		err = s.refuseCopy(ctx, c, r.peer)
	}
	if err != nil {
		return err
	}
	s.enter(func() {
		if c.revoked {
			return
		}
		if r.in != nil {
			r.in.close()
		}
		r.in = c
		if r.channel == vsr.ChannelControl {
			s.node.Formats().PeerUp(r.peer, c.speaks)
		}
	})
	if r.out.Load() == nil {
		signal(r.redial)
	}
	s.running.Go(func() {
		timer := procs.NewTimer(0)
		defer timer.Stop()
		for c.send(s.pulse()) == nil {
			timer.Reset(steady.UntilNext(r.pulsePeriod()))
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
		}
	})
	err = s.receive(c, r)
	s.enter(func() {
		if r.in != c {
			return
		}
		r.in = nil
		if r.channel == vsr.ChannelControl {
			s.node.PeerDown(r.peer)
		}
	})
	return err
}

// greetPeer returns the route that a peer asks for, or nil if it is a follower. Only that may be of a later lineup.
func (s *server) greetPeer(c *conn) (*route, error) {
	from, ok := c.peer.ReplicaIndex()
	later, otherLineup := c.peer.Lineup > int(s.lineup()), c.peer.CheckLineup(int(s.lineup()))
	if c.peer.Group.Index != s.config.Group().Index && (!later || c.peer.Group.Index < s.config.Group().Index) {
		return nil, fmt.Errorf("%q is of another group", c.peer.Name)
	}
	if otherLineup != nil && (!later || c.peer.Spare != nil) {
		return nil, otherLineup
	}
	if ok = ok && from < vsr.MaxReplicas; ok && !later {
		s.enter(func() { ok = s.node.Knows(from) })
	}
	stranger := fmt.Errorf("%q is not one of this replica's peers", c.peer.Name)
	if !ok {
		return nil, stranger
	}
	if !later {
		if err := s.book.CheckCertificate(from, c.peer.Issued); err != nil {
			return nil, err
		}
	}
	var hello [2]byte
	err := c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout))
	if err == nil {
		_, err = io.ReadFull(c, hello[:])
	}
	switch {
	case err != nil:
		return nil, err
	case hello[0] != peerVersion:
		return nil, fmt.Errorf("%s speaks peer protocol version %d, and this build version %d", c.peer.Name, hello[0], peerVersion)
	case hello[1] == moverRoute:
		return nil, c.socket.SetReadDeadline(time.Time{})
	case later:
		return nil, otherLineup
	case from == s.config.Index:
		return nil, stranger
	case c.peer.Spare != nil && s.book.CheckSeat(from, c.peer) != nil:
		return nil, s.book.CheckSeat(from, c.peer)
	case int(hello[1]) >= len(routeChannels):
		return nil, fmt.Errorf("%s asks for unknown channel %d", c.peer.Name, hello[1])
	}
	return s.peers[from].routes[hello[1]], c.socket.SetReadDeadline(time.Time{})
}

// receive steps the node with c's messages. The end of the stream is no error.
func (s *server) receive(c *conn, r *route) error {
	if r.channel != vsr.ChannelControl {
		c.socket.ReadAhead()
	}
	var m vsr.Message
	step := func() {
		if !c.revoked {
			s.node.Step(r.peer, m)
		}
	}
	var arriving func(start []byte)
	if r.channel != vsr.ChannelControl {
		arriving = func(start []byte) { s.enter(func() { s.node.Arriving(r.peer, start) }) }
	}
	for {
		b, err := readReporting(c, vsr.MaxMessage, arriving)
		if errors.Is(err, errOversize) {
			return err
		} else if err != nil {
			return nil
		}
		if m, err = vsr.Decode(b); err != nil {
			return err
		}
		s.enter(step)
	}
}

var errOversize = errors.New("message too large")

// maxGreeting bounds each message before the first of the protocol's: a book, or some revocations.
const maxGreeting = 256 << 10

// readGreeting reads one of those.
func readGreeting(r io.Reader) ([]byte, error) { return readReporting(r, maxGreeting, nil) }

// arrivalPeriod is the least time between two reports of one message.
const arrivalPeriod = 20 * time.Millisecond

// readReporting returns a message in a new buffer, since the node keeps what it decodes to.
// While a message comes in parts, it shows what it has to arriving, if that is set.
func readReporting(r io.Reader, limit uint32, arriving func(start []byte)) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(length[:])
	if size > limit {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", errOversize, size, limit)
	}
	b := make([]byte, size)
	var reported time.Time
	for have := 0; have < len(b); {
		n, err := io.ReadAtLeast(r, b[have:], 1)
		if err != nil {
			return nil, err
		}
		if have += n; arriving != nil && have < len(b) && time.Since(reported) >= arrivalPeriod {
			reported = time.Now()
			arriving(b[:have])
		}
	}
	return b, nil
}
