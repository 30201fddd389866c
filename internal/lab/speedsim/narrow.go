package speedsim

import (
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/ration"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// interfaceQueue is how many packets an interface holds.
	interfaceQueue = 100
	// leastTimeout is Linux's least wait before it repeats a segment without a sign of its loss.
	leastTimeout = 200 * ms
	// About once in stallEvery, an interface that refuses replies stops its sharers' streams for that long.
	stallEvery = 300 * ms
)

// An excess is what becomes of a packet that finds an interface full.
type excess int

const (
	refusedExcess excess = iota // its sender is told
	droppedExcess               // the machine counts it
	silentExcess                // it is lost beyond the machine
)

// A narrowInterface sends only so many packets a second, and does about that what package datagramdoor does.
type narrowInterface struct {
	edge   *edgeHost
	each   time.Duration // that a packet takes
	excess excess
	// deeper is how many packets it holds beyond interfaceQueue.
	deeper int
	// sharers are machines whose streams take no room, but stall. Those that do take room have it as their machine.narrow.
	sharers []*machine
	// unrationed is a planted bug: the edge has no Gauge.
	unrationed bool
	// undelayed is another: the Gauge is told of no delay.
	undelayed bool

	freeAt  time.Duration
	drivers ration.Packets
	links   map[string]ration.Packets

	gauge          *ration.Gauge
	pacer          ration.Pacer
	ration         ration.Ration
	queue          datagrams.ReplyQueue
	sent, refusals uint64
}

// Drivers implements ration.Machine.
func (n *narrowInterface) Drivers() map[string]ration.Packets {
	if n.excess != droppedExcess {
		return nil
	}
	return map[string]ration.Packets{"": n.drivers}
}

// Answers implements ration.Machine.
func (n *narrowInterface) Answers() ration.Packets { return n.edge.desk.Answers() }

// Delay implements ration.Machine.
func (n *narrowInterface) Delay() (time.Duration, bool) {
	delay, known := n.edge.core.Uplink.TakeDelay()
	return delay, known && !n.undelayed
}

// Links implements ration.Machine.
func (n *narrowInterface) Links() map[string]ration.Packets {
	links := n.links
	n.links = map[string]ration.Packets{}
	for host := range links {
		n.links[host] = ration.Packets{}
	}
	return links
}

func (n *narrowInterface) tick() {
	e := n.edge
	if n.gauge == nil {
		n.gauge = ration.NewGauge(n)
	}
	if !n.unrationed && n.gauge.Tick(e.w.now, n.sent, n.refusals) {
		n.ration.Overflowed()
	}
	n.ration.Refill(e.w.now, n.gauge.Limit(), n.queue.Answers())
	e.core.SetRation(e.w.now, &n.ration, e.core.Claimants())
}

// probe follows the replies of a tick.
func (n *narrowInterface) probe() {
	if e := n.edge; e.machine.narrow == n && n.gauge.Probes(e.w.now) {
		for i, l := range e.links {
			if e.ping(l); l != nil {
				e.core.Uplink.SetAway(i, e.w.replicas[i].narrow != n)
				l.send(e.core.Uplink.AppendPathTest(e.w.now, nil, i))
			}
		}
	}
}

// pass takes a packet, and reports whether there was room for it.
func (n *narrowInterface) pass() bool {
	now := n.edge.w.now
	if n.freeAt = max(n.freeAt, now); n.freeAt-now >= time.Duration(interfaceQueue+n.deeper)*n.each {
		n.drivers.Lost++
		return false
	}
	n.freeAt += n.each
	n.drivers.Passed++
	return true
}

// passSegment is pass for a stream that leaves the machine.
func (n *narrowInterface) passSegment(s *stream) bool {
	passed := n.pass()
	if s.from.machine == n.edge.machine && n.links != nil {
		for i, r := range n.edge.w.replicas {
			if p := n.links[strconv.Itoa(i)]; r.machine == s.to.machine {
				n.links[strconv.Itoa(i)] = ration.Packets{Passed: p.Passed + uint64(wire.Flag(passed, 1)), Lost: p.Lost + uint64(min(s.losses, 1))}
			}
		}
	}
	return passed
}

// transmit returns how many replies it is done with.
func (n *narrowInterface) transmit(letters ...datagrams.Letter) int {
	w := n.edge.w
	if n.gauge != nil {
		letters = letters[:n.pacer.Take(w.now, n.gauge.Limit(), len(letters))]
	}
	for i, l := range letters {
		switch {
		case n.pass():
			w.at(n.freeAt, func() { n.edge.carryReply(l) })
		case n.excess == refusedExcess:
			n.refusals++
			n.stallSharers()
			return i
		}
		n.sent++
	}
	return len(letters)
}

func (n *narrowInterface) stallSharers() {
	for _, m := range n.sharers {
		if w := m.w; m.out < w.now+ms && w.rand.Int64N(int64(stallEvery/ms)) == 0 {
			m.out = w.now + leastTimeout
		}
	}
}

func (n *narrowInterface) send(l datagrams.Letter) {
	if n.queue.Len() == 0 {
		if n.transmit(l) == 1 {
			return
		}
		n.edge.process.later(ms, n.offer)
	}
	n.queue.Add(n.edge.w.now, l)
}

func (n *narrowInterface) offer() {
	next := n.queue.Take(n.edge.w.now, make([]datagrams.Letter, 0, interfaceQueue))
	if n.queue.PutBack(next[n.transmit(next...):]); n.queue.Len() > 0 {
		n.edge.process.later(ms, n.offer)
	}
}
