package replicaserver

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// routeChannels gives the channel of each route to a peer. The first three are one
// for each channel. Entries and bulk transfer
// have more, since one connection carries only a part of what a machine can.
var routeChannels = slices.Concat(
	[]vsr.Channel{vsr.ChannelControl},
	slices.Repeat([]vsr.Channel{vsr.ChannelLog, vsr.ChannelBulk}, vsr.Streams),
)

// channelQueue bounds the bytes that wait for one peer, by channel. Further
// messages are dropped, and the peer asks for what it missed.
var channelQueue = [...]int{vsr.ChannelControl: 4 << 20, vsr.ChannelLog: 32 << 20, vsr.ChannelBulk: 16 << 20}

// spreadBytes is the size from which messages take turns on a channel's routes.
// Smaller ones keep to the first, so that a quiet log arrives in order.
const spreadBytes = 4 << 10

// A peer is the routes to and from another replica.
type peer struct {
	routes []*route
	last   [vsr.Channels]int // the route that last had its turn; guarded by the node's lock
	second sighting          // likewise
}

// A route is one connection to a peer, and the matching one from it.
type route struct {
	peer    int
	number  uint8
	channel vsr.Channel
	redial  chan struct{}             // cuts a pause between dials short
	out     atomic.Pointer[sendQueue] // nil while not connected
	in      *conn                     // the newest connection from the peer; guarded by the node's lock
}

func newPeers(count int) []peer {
	peers := make([]peer, count)
	for i := range peers {
		for number, channel := range routeChannels {
			r := &route{peer: i, number: uint8(number), channel: channel, redial: make(chan struct{}, 1)}
			peers[i].routes = append(peers[i].routes, r)
		}
	}
	return peers
}

// extra reports whether the route is not its channel's first. It is dialled only while the peer answers.
func (r *route) extra() bool { return vsr.Channel(r.number) >= vsr.Channels }

// pulsePeriod returns the time between the pulses on one of the route's connections.
func (r *route) pulsePeriod() time.Duration {
	switch {
	case r.channel == vsr.ChannelControl:
		return pulsePeriod
	case r.extra():
		return extraPulsePeriod
	}
	return rarePulsePeriod
}

// queue returns the route's share of its channel's queue.
func (r *route) queue() int {
	if r.channel == vsr.ChannelControl {
		return channelQueue[r.channel]
	}
	return channelQueue[r.channel] / vsr.Streams
}

// choose returns where to send a message: of the channel's connected routes, the one
// with the least waiting, and among those the next in turn.
func (p *peer) choose(channel vsr.Channel, size int) *sendQueue {
	if out := p.routes[channel].out.Load(); channel == vsr.ChannelControl || size < spreadBytes && out != nil {
		return out
	}
	var best *sendQueue
	least, last := 0, p.last[channel]
	for step := range p.routes {
		r := p.routes[(last+1+step)%len(p.routes)]
		if out := r.out.Load(); r.channel == channel && out != nil {
			if waiting := out.waiting(); best == nil || waiting < least {
				best, least, p.last[channel] = out, waiting, int(r.number)
			}
		}
	}
	return best
}

func (o *sendQueue) waiting() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bytes
}

// padding fills a jumbo frame. Only a loopback has larger packets.
var padding [9000]byte

// Send implements [vsr.Host].
func (s *server) Send(to int, m vsr.Message) {
	parts := vsr.Encode(m, vsr.MessageVersion)
	out := s.peers[to].choose(m.Channel(), totalSize(parts))
	if out == nil {
		return
	}
	if _, ok := m.(*vsr.Probe); ok {
		parts = vsr.Encode(&vsr.Probe{Padding: padding[:min(len(padding), out.conn.segment)]}, uint8(out.conn.speaks))
	} else if out.conn.speaks < wire.LatestFormat {
		parts = vsr.Encode(m, uint8(out.conn.speaks))
	}
	length := binary.LittleEndian.AppendUint32(nil, uint32(totalSize(parts)))
	if !s.post(out, slices.Insert(parts, 0, length)...) {
		s.dropped.Add(1)
	}
}
