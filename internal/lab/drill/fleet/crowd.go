package fleet

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// crowdAtOnce is how many light listeners of all shards are getting ready, or reading for the last time, at once.
const crowdAtOnce = 16_384

// A crowd is the listeners of a warm run that are not whole clients: see ear. It has a clock and
// sockets of its own, because the edges must have its addresses from before the run begins.
type crowd struct {
	shard   *Shard
	x       *exchange
	sockets *link.Sockets
	ears    []ear
	busy    int                              // how many are awake
	gaps    map[uint32][]scenario.Occurrence // in which an ear has no power or no link
	start   time.Duration                    // of the run, on the crowd's clock; record.Forever outside it
	nonce   [5]byte                          // begins the next request's id, and so comes back in its echo
	results []record.Listeners
	found   record.Findings
}

// newCrowd has every light listener open its position, catch up and register. Any that is not ready by until goes on during the run.
func newCrowd(ctx context.Context, shard *Shard, m *mint, until time.Time) (c *crowd, err error) {
	s, clock := shard.s, &link.Clock{Start: time.Now()}
	c = &crowd{shard: shard, gaps: map[uint32][]scenario.Occurrence{}, start: record.Forever, results: make([]record.Listeners, len(s.Listeners))}
	for table, spec := range s.Listeners {
		for i := shard.meter.result.Index; i < spec.Count; i += shard.meter.result.Of {
			if source := &s.Groups[spec.Source]; source.Listens(i) && !source.WholeListener(i) {
				c.ears = append(c.ears, ear{table: uint8(table), id: scenario.NewID(spec.Gateways, 0, i)})
			}
		}
	}
	for table, v := range shard.valves {
		for i, whole := range v.credentials {
			if whole == nil {
				c.ears = append(c.ears, ear{table: uint8(table), valve: uint32(i + 1), id: scenario.NewID(0, 0, i%s.Groups[0].Count), messages: uint32(i) << 8})
			}
		}
	}
	if len(c.ears) == 0 {
		return c, nil
	}
	if c.sockets, err = link.NewSockets(clock); err != nil {
		return nil, err
	}
	if c.x, err = newExchange(shard, m, clock, c.sockets, c.receive); err != nil {
		c.sockets.Close()
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	c.each(ctx, c.enrol)
	return c, nil
}

// each rouses every ear in turn, a few at a time, and reports whether all were asleep again before ctx ended. It goes on regardless.
func (c *crowd) each(ctx context.Context, rouse func(i uint32)) bool {
	done, next := make(chan struct{}), 0
	var turn func()
	turn = func() {
		for end := min(next+wakesPerTurn, len(c.ears)); next < end && c.busy <= crowdAtOnce/c.shard.meter.result.Of; next++ {
			rouse(uint32(next))
		}
		if next >= len(c.ears) && c.busy == 0 {
			close(done)
		} else {
			c.x.clock.After(link.Grain, turn)
		}
	}
	c.x.clock.At(0, turn)
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *crowd) enrol(i uint32) {
	e, edges := &c.ears[i], len(c.shard.edges)
	c.x.fill(e.keys[:])
	for post := range min(earPosts, edges) {
		e.edges[post] = uint8(c.x.random() % uint64(edges))
		for e.hasPost(e.edges[post], post) {
			e.edges[post] = uint8((int(e.edges[post]) + 1) % edges)
		}
	}
	e.edge = e.edges[0]
	defer c.boot(i, true)
	if room := c.roomOf(e); room != nil {
		var at float64
		for on, length := range room.powerOf(int(e.valve - 1)) {
			if !on {
				c.gaps[i] = append(c.gaps[i], scenario.Occurrence{Action: scenario.Reset, Begin: at, End: at + length.Seconds()})
			} else if at == 0 || c.start != record.Forever {
				room.powered(int(e.valve-1), true)
			}
			if at += length.Seconds(); at > c.shard.s.Duration {
				return
			}
		}
	}
	for _, o := range c.shard.s.Gateway(e.id.Group(), e.id.Index()).Occurrences {
		if o.Action.CutsPower() || o.Action == scenario.Outage || o.Action == scenario.Disconnect {
			c.gaps[i] = append(c.gaps[i], o)
		}
	}
	if spec := &c.shard.s.Listeners[e.table]; spec.PauseLength > 0 {
		c.gaps[i] = append(c.gaps[i], scenario.Occurrence{Begin: spec.PauseAt, End: spec.PauseAt + spec.PauseLength})
	}
}

// begin starts the run: each ear will boot at the end of each of its gaps.
func (c *crowd) begin() {
	if len(c.ears) == 0 {
		return
	}
	onClock(c.x.clock, func() {
		c.start = c.shard.clock.Start.Sub(c.x.clock.Start)
		for i, gaps := range c.gaps {
			for _, o := range gaps {
				c.at(c.start+scenario.Seconds(o.Begin), func() { c.power(i, false) })
				if o.End < c.shard.s.Duration+c.shard.s.Drain || c.ears[i].valve != 0 {
					c.at(c.start+scenario.Seconds(o.End), func() {
						c.power(i, true)
						c.boot(i, o.Action == scenario.Reset || c.ears[i].made == 0)
					})
				}
			}
		}
	})
}

// wrote gives a gateway's ear, if it has one, the wire.Answer.Newest of one of its writes. Any goroutine may call it.
func (c *crowd) wrote(id scenario.ID, answer wire.Frame) {
	table := slices.IndexFunc(c.shard.s.Listeners, func(l scenario.Listeners) bool { return l.Gateways == id.Group() })
	var m wire.Answer
	if table < 0 || c.x == nil || m.Decode(answer.Body()) != nil {
		return
	}
	newest := m.Newest
	c.at(0, func() {
		i, found := slices.BinarySearchFunc(c.ears, id, func(e ear, id scenario.ID) int {
			return cmp.Or(int(e.valve), int(e.table)-table, cmp.Compare(e.id, id))
		})
		if found && c.ears[i].awake == nil && newest > c.ears[i].place.After {
			c.boot(uint32(i), false) // no edge has woken it, so they may have restarted
		}
	})
}

// power ends whatever an ear was doing, and tells its control room.
func (c *crowd) power(i uint32, on bool) {
	e := &c.ears[i]
	if e.awake != nil {
		e.awake = nil
		c.busy--
	}
	if room := c.roomOf(e); room != nil {
		room.powered(int(e.valve-1), on)
	}
}

// roomOf returns the control room of an ear that listens for orders, or nil.
func (c *crowd) roomOf(e *ear) *controlRoom {
	if e.valve == 0 {
		return nil
	}
	return c.shard.valves[e.table].room
}

func (c *crowd) identity(e *ear) pki.Identity {
	if room := c.roomOf(e); room != nil {
		return valveIdentity(room.names[e.valve-1])
	}
	who := c.shard.identity(e.id)
	who.Follow = follows(c.shard.s, e.id)
	return who
}

// at runs f at a time of the crowd's clock, unless the crowd has finished.
func (c *crowd) at(t time.Duration, f func()) {
	c.x.clock.At(t, func() {
		if len(c.ears) > 0 {
			f()
		}
	})
}

// away reports whether an ear is in one of its gaps. If not, it returns when the last one ended.
func (c *crowd) away(i uint32) (away bool, back time.Time) {
	if len(c.gaps) == 0 || c.start == record.Forever {
		return false, back
	}
	now := min(c.x.clock.Now()-c.start, record.Forever).Seconds()
	for _, o := range c.gaps[i] {
		if o.Begin <= now && now < o.End {
			return true, back
		}
		if end := c.shard.clock.Start.Add(scenario.Seconds(o.End)); o.End <= now && end.After(back) {
			back = end
		}
	}
	return false, back
}

// carry has an ear's link delay, lose or double a message.
func (c *crowd) carry(i uint32, dir scenario.Direction, arrive func()) {
	e := &c.ears[i]
	e.messages++
	delays, copies := c.shard.s.Fate(e.id, dir, 1<<40+uint64(e.messages)) // far from the numbers of the gateway's writes
	for _, delay := range delays[:copies] {
		c.at(c.x.clock.Now()+scenario.Seconds(delay), func() {
			if away, _ := c.away(i); !away {
				arrive()
			}
		})
	}
}

func (c *crowd) fillNonce(b []byte) {
	c.x.fill(b)
	copy(b, c.nonce[:])
}

func (c *crowd) receive(datagram []byte) {
	var echo [8]byte
	binary.LittleEndian.PutUint64(echo[:], seal.EchoOf(datagram))
	if i := binary.LittleEndian.Uint32(echo[:]); int(i) < len(c.ears) {
		kept := append([]byte(nil), datagram...)
		c.carry(i, scenario.Reply, func() { c.replied(i, echo[4], kept) })
	}
}

// finish has every ear read to the end of the log, and adds what they heard to the whole listeners' results.
func (c *crowd) finish(ctx context.Context, results []record.Listeners, found *record.Findings) {
	if len(c.ears) == 0 {
		return
	}
	defer c.sockets.Close()
	for _, v := range c.shard.valves {
		v.room.calls.Wait()
	}
	ctx, cancel := context.WithTimeout(ctx, tidyTime+time.Duration(len(c.ears))*time.Millisecond)
	defer cancel()
	caughtUp := c.each(ctx, func(i uint32) {
		if c.ears[i].valve != 0 {
			return // each fate is audited as it stands
		}
		for g := range c.gaps[i] {
			c.gaps[i][g].End = min(c.gaps[i][g].End, c.shard.now().Seconds())
		}
		if c.look(i); c.ears[i].made == 0 {
			c.ask(i, positioning)
		}
		c.step(i)
	})
	onClock(c.x.clock, func() {
		for i := range c.ears {
			if e := &c.ears[i]; e.valve == 0 {
				results[e.table].Heard.Add(e.heard)
			}
		}
		c.ears, c.busy = nil, 0
		c.x.close()
	})
	for table := range results {
		if results[table].Lag.Merge(&c.results[table].Lag); !caughtUp {
			results[table].Until = 0
		}
	}
	found.Merge(c.found)
}

func (c *crowd) positionName(e *ear) []byte {
	if e.valve != 0 {
		return []byte("commands")
	}
	return fmt.Appendf(nil, "%s%s", scenario.Root, c.shard.s.Listeners[e.table].Name)
}
