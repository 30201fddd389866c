package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Sealed keeps a core's ticket, and stands between the core and the datagrams
// that its host sends and receives.
type Sealed struct {
	Core   *Core
	Random seal.Random
	// Issued tells the gateway's certificate from its others. A ticket has the
	// rights of the one that it was got with, and is revoked with it.
	Issued uint64

	sender  *seal.Sender // nil without a ticket
	refused *seal.Sender // whose ticket an edge has refused, until there is another
}

// Sender seals the frames that Poll has just put on datagram paths. A host that
// lets other events in before it sends them takes the sender first.
func (s *Sealed) Sender() *seal.Sender { return s.sender }

// AppendSaved appends what Restore takes after a reboot, which is secret.
func (s *Sealed) AppendSaved(b []byte) []byte {
	if s.sender == nil {
		return b
	}
	return s.sender.Pass().Append(b)
}

// Restore takes up a saved ticket, if it is still of use. Losing one costs a handshake.
func (s *Sealed) Restore(clock seal.Clock, saved []byte) {
	if pass, err := seal.DecodePass(saved); err == nil && pass.Issued == s.Issued {
		s.Use(clock, seal.NewSender(pass, s.Core.cfg.Edges, s.Random))
	}
}

// TakeTicket takes a Ticket frame from an edge's connection, with the keys that
// the connection exports.
func (s *Sealed) TakeTicket(clock seal.Clock, edge int, frame wire.Frame, keys *seal.Keys) {
	c := s.Core
	var m wire.Ticket
	// Only the stream in use is known to lead to the state's cluster.
	if m.Decode(frame.Body()) != nil || !c.route.Uses(route.Path{Edge: edge}) {
		return
	}
	greeting := wire.Greeting{Cluster: c.state.Cluster, Lease: uint32(c.lease.Milliseconds()), Format: c.format}
	if pass, err := seal.NewPass(clock.Unix, &greeting, &m, keys, s.Random); err == nil {
		pass.Issued, c.dirty = s.Issued, true
		s.Use(clock, seal.NewSender(pass, c.cfg.Edges, s.Random))
		s.sender.Met(edge, m.Edge)
	}
}

// Use takes up a sender's ticket.
func (s *Sealed) Use(clock seal.Clock, sender *seal.Sender) {
	p := sender.Pass()
	s.sender, s.refused = sender, nil
	s.Core.SetTicket(clock.Now, Ticket{
		Cluster: p.Cluster, Lease: time.Duration(p.Lease) * time.Millisecond,
		Ticket: route.Ticket{Renew: clock.Now + sender.Until(clock, p.Renew), End: clock.Now + sender.Until(clock, p.End), MaxFrame: p.MaxFrame(), Pieces: p.Pieces},
	})
}

// Receive takes a datagram, which it decrypts in place. It returns the frame
// that it gave the core, or nil.
func (s *Sealed) Receive(clock seal.Clock, datagram []byte) wire.Frame {
	c := s.Core
	if s.refused != nil { // the replies to a write's other copies may still show that it did not run
		var m wire.Dropped
		if r := s.refused.Open(clock, datagram); r.Kind == seal.Answered && r.Frame.Type() == wire.TypeDropped && m.Decode(r.Frame.Body()) == nil {
			c.dropped(&m)
		}
	}
	if s.sender == nil || s.sender.Pass().Cluster != c.state.Cluster {
		return nil
	}
	skew := s.sender.Pass().Skew
	r := s.sender.Open(clock, datagram)
	if moved := int32(s.sender.Pass().Skew - skew); moved > seal.Window || moved < -seal.Window {
		c.dirty = true
		s.Use(clock, s.sender) // its end was reckoned by a wrong clock
	}
	if r.Submit && (r.Kind == seal.Again || r.Kind == seal.Hint) {
		c.TurnedBack(clock.Now, r.SentAt, r.Kind == seal.Hint)
	}
	switch r.Kind {
	case seal.Answered:
		if c.ReceiveDatagram(clock.Now, r.Edge, r.SentAt, r.Frame) == nil {
			return r.Frame
		}
		// The refusal may be of the ticket alone. If not, TLS will repeat it.
		s.sender, s.refused, c.dirty = nil, s.sender, true
		c.route.DropTicket()
	case seal.Again:
		c.Resend(clock.Now, r.Edge)
	case seal.Hint:
		c.DoubtTicket(clock.Now)
	default:
	}
	return nil
}
