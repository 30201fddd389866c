package datagrams

import (
	"errors"
	"net/netip"
	"strings"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Route is the two ends of a datagram.
type Route struct {
	Gateway netip.AddrPort
	Edge    netip.Addr // the address that was dialled, if the edge has several
	Line    Line       // in place of both, if it came over TCP
	// Priority is that of the gateway's credential. Arrival.Open sets it.
	Priority bool
}

// A Line is a TCP connection that carries datagrams: see seal.LineMark.
type Line interface {
	Send(datagram []byte)
	Ended() bool
}

// errNoKeys drops a datagram at an edge that has just started. A hint would cost the gateway a handshake.
var errNoKeys = errors.New("this edge has no ticket keys yet")

// An Arrival is a datagram that has been decrypted and checked. It may be reused.
type Arrival struct {
	route    Route
	size     int
	sealed   seal.Request
	unopened error // why seal refused it
	identity edge.Identity
	key      wire.Key
	asker    *asker
	request  edge.Request
	piece    wire.Piece  // in place of the request
	listen   wire.Await  // beside the request; of a Have, the ID and After; of an advance, the Prefix and After
	term     seal.Term   // of an Await
	newest   wire.Commit // see LookUp
	after    wire.Commit // of a Collect
	called   bool        // see RollCall
	fresh    bool        // it has passed the guard against replays
	unfit    error       // why its frame is refused
}

// Group returns the group whose Desk is to receive the arrival. The first takes those that could not be opened, and reads.
func (a *Arrival) Group(m *wire.Map) int {
	if a.unopened != nil || a.reads() {
		return 0
	}
	return wire.OwnerByKey(m, a.identity.Name, &a.key)
}

// Open does most of a datagram's work, and may run at the same time as any other
// call. It decrypts in place, and the datagram must not change before Receive.
func (a *Arrival) Open(ring *seal.Ring, unix uint32, route Route, datagram []byte) {
	a.route, a.size, a.newest, a.fresh, a.called = route, len(datagram), 0, false, false
	a.unopened = ring.Open(unix, datagram, &a.sealed)
	if a.unopened != nil {
		if ring.Len() == 0 {
			a.unopened = errNoKeys
		}
		return
	}
	h := &a.sealed.Holder
	route.Priority = h.Priority
	a.identity = edge.Identity{
		Name: h.Name, Role: edge.Gateway, Topics: h.Topics, Follow: h.Follow, Priority: h.Priority, Issued: h.Issued, Precedents: h.Precedents, Speaks: wire.Format2,
		From: route.Gateway.Addr().Unmap(),
	}
	if h.Format6 {
		a.identity.Speaks = wire.Format6
	} else if h.Format5 {
		a.identity.Speaks = wire.Format5
	}
	a.key, a.asker = wire.KeyOf(h.Name), &asker{route: route, back: a.sealed.Return, credit: amplification * a.size}
	if route.Line != nil {
		a.asker.credit = seal.MaxReplies * seal.MaxDatagram // TCP has shown that the address is not forged
	}
	if a.isPiece() {
		a.unfit = a.piece.Decode(a.sealed.Frame.Body())
	} else {
		a.unfit, a.term = a.parse(), seal.TermOf(datagram, h)
	}
}

// Sender returns the name of the gateway, if Desk.Receive has found the datagram genuine and no replay.
func (a *Arrival) Sender() string {
	if !a.fresh {
		return ""
	}
	return strings.Clone(a.identity.Name)
}

func (a *Arrival) isPiece() bool { return a.sealed.Frame.Type() == wire.TypePiece }
