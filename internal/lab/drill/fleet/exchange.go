package fleet

import (
	"container/list"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"corvale.example/harrowgate/client"
	core "corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/proto/seal"
)

// sharedSockets spreads a shard's datagrams over an edge's sockets, and gives its replies that many buffers.
const sharedSockets = 32

// An exchange is what a shard's light clients have in common: UDP sockets, a limit on their
// connections, and scratch space. They and it run on its clock's goroutine alone.
type exchange struct {
	shard *Shard
	mint  *mint
	clock *link.Clock
	epoch time.Duration // the time that the clients' cores are told when the clock starts

	sockets []client.PacketConn
	addrs   map[string]netip.AddrPort // of the edges
	senders map[uint64]*light         // by the echo of each request that may be answered

	spareStreams int       // how many more connections may be opened
	queued       list.List // of the *stream that wait for that, newest first
	dialsNotMade int

	random        func() uint64
	fill          seal.Random
	frames, bytes []byte
	finished      []core.Finished
}

// newExchange gives the sockets' datagrams to receive, or with nil to the light clients.
func newExchange(shard *Shard, m *mint, clock *link.Clock, sockets *link.Sockets, receive func([]byte)) (*exchange, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	source := rand.NewChaCha8(seed)
	x := &exchange{
		shard: shard, mint: m, clock: clock, addrs: map[string]netip.AddrPort{}, senders: map[uint64]*light{},
		random: source.Uint64, fill: func(b []byte) { _, _ = source.Read(b) },
	}
	for _, edge := range shard.edges {
		addr, err := net.ResolveUDPAddr("udp", edge)
		if err != nil {
			return nil, fmt.Errorf("edge %s: %w", edge, err)
		}
		x.addrs[edge] = netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port())
	}
	if receive == nil {
		receive = x.receive
	}
	for range sharedSockets {
		socket, err := sockets.Share(shard.edges[0], receive)
		if err != nil {
			x.close()
			return nil, err
		}
		x.sockets = append(x.sockets, socket)
	}
	return x, nil
}

func (x *exchange) close() {
	for _, socket := range x.sockets {
		_ = socket.Close() // nothing more is expected of it
	}
}

func (x *exchange) now() seal.Clock {
	now := x.clock.Now()
	return seal.Clock{Now: x.epoch + now, Unix: uint32(x.clock.Start.Add(now).Unix())}
}

// receive drops a reply whose gateway has since fallen asleep or lost power.
func (x *exchange) receive(datagram []byte) {
	if l := x.senders[seal.EchoOf(datagram)]; l != nil {
		l.fetch()
		l.toLink(datagram)
	}
}

// onClock runs f on a clock's goroutine, and waits for it.
func onClock(clock *link.Clock, f func()) {
	done := make(chan struct{})
	clock.At(0, func() {
		defer close(done)
		f()
	})
	<-done
}
