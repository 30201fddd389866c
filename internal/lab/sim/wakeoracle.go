package sim

import (
	"bytes"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The oracle for wake-ups holds what an edge sends against what its feed has brought. A registration that stands is owed a
// wake-up for each record above its place. The edge may keep that waiting, but must say so, and must not lose it.
// It counts the edge's ticks, since a frozen edge owes nothing.
const (
	// A wake-up that has left the queue is sent within sendingTicks. One that is to bring its record has bringingTicks.
	sendingTicks, bringingTicks = 3, 48
	// No queue of so few takes queueTicks, at the least rate of any plan.
	queueTicks = 600
)

// A vigil is a registration, from when an edge has taken it until it ends, or until that edge takes one that the valve sent later.
type vigil struct {
	valve  *valve
	listen wire.Listen
	echo   uint64
	number int // see sending
	leads  bool

	owed         wire.Commit // its newest record, while that is above listen.After
	ticks, unmet int         // since it came to be owed: all, and those in which the edge had none waiting
}

// wakeRate returns the highest rate of one run of an edge. Half of those with faults are so slow that wake-ups wait.
func (w *World) wakeRate(seed uint64) float64 {
	if w.plan.FaultEvery == 0 {
		return w.wakeRateOfStory
	}
	return [...]float64{0, 0, 12, 50}[seed>>32%4]
}

// startRead starts a valve's read, and follows what that does to its registrations.
func (s *readSide) startRead(sent sending, frame wire.Frame, read *datagrams.Read) {
	var m wire.Await
	var have wire.Have
	v := sent.valve
	registers := frame.Type() == wire.TypeListen && m.Listen.Decode(frame.Body()) == nil || frame.Type() == wire.TypeAwait && m.Decode(frame.Body()) == nil
	wakers := s.core.Wakers(wire.ReaderOf(wire.KeyOf(v.identity.Name)), m.ID)
	before := slices.Collect(wakers)
	s.e.desk.readers.Start(s.proc.Now(), read)
	hasID := func(g *vigil) bool { return registers && g.valve == v && g.listen.ID == m.ID }
	s.vigils = slices.DeleteFunc(s.vigils, func(g *vigil) bool { return hasID(g) && g.number < sent.number })
	switch at := slices.IndexFunc(s.vigils, hasID); {
	case at >= 0 && s.vigils[at].number > sent.number:
		s.e.w.count("sleep: a registration is overtaken", 1)
	case registers && slices.ContainsFunc(slices.Collect(wakers), func(k reads.Waker) bool { return !slices.Contains(before, k) }):
		s.vigils = append(s.vigils, &vigil{valve: v, listen: m.Listen, echo: seal.EchoOf(sent.datagram), number: sent.number, leads: frame.Type() == wire.TypeAwait})
	}
	for _, g := range s.vigils {
		if g.valve == v && frame.Type() == wire.TypeHave && have.Decode(frame.Body()) == nil && have.ID == g.listen.ID && g.listen.Standby {
			s.e.w.count("sleep: a standby is told", 1)
			g.raise(have.After)
		}
	}
}

func (g *vigil) raise(to wire.Commit) {
	if g.listen.After = max(g.listen.After, to); g.owed <= g.listen.After {
		g.owed, g.ticks, g.unmet = 0, 0, 0
	}
}

// replied follows a frame that the edge sends to a valve, whether or not it arrives.
func (s *readSide) replied(echo uint64, frame wire.Frame) {
	s.vigils = slices.DeleteFunc(s.vigils, func(g *vigil) bool {
		var news wire.News
		switch {
		case g.echo != echo || frame == nil:
			return false
		case frame.Type() == wire.TypeDelivery:
			s.e.w.count("sleep: a command is brought", 1)
		case frame.Type() == wire.TypeNews && news.Decode(frame.Body()) == nil && news.Registered:
			s.e.w.count("sleep: a wake-up by UDP keeps its registration", uint64(wire.Flag(g.valve.way == listen.ByUDP && news.Newest > g.listen.After, 1)))
			g.raise(news.Newest)
			return false
		}
		return true
	})
}

// fed follows an answer of the feed.
func (s *readSide) fed(frame wire.Frame) {
	var m wire.Delivery
	_ = m.Decode(frame.Body()) // the edge has taken it
	data, _ := wire.ExpandRuns(m.Data)
	for r := new(wire.Record); len(data) > 0 && len(s.vigils) > 0; {
		data, _ = r.NextStamped(data)
		for _, g := range s.vigils {
			if r.Commit > g.listen.After && bytes.HasPrefix(r.Topic, g.listen.Prefix) {
				g.owed = r.Commit
			}
		}
	}
}

// checkVigils follows each tick.
func (s *readSide) checkVigils() {
	if len(s.vigils) == 0 {
		return
	}
	w, waiting := s.e.w, s.core.Stats().Unwoken
	w.count("sleep: wake-ups wait", uint64(wire.Flag(s.core.Backlog().Takes > 0, 1)))
	for _, g := range s.vigils {
		if g.owed == 0 {
			continue
		}
		if g.ticks++; waiting == 0 {
			g.unmet++
		}
		if g.ticks > queueTicks || g.unmet > bringingTicks || g.unmet > sendingTicks && !g.leads {
			w.failf("an edge has lost the wake-up of %s for record %d: it has %d waiting, after %d ticks", g.valve.identity.Name, g.owed, waiting, g.ticks)
		}
	}
}

// hearWithin is the promise to a listener.
const hearWithin = 5 * time.Second

// checkHeardInTime follows the faults, under which valves seldom sleep. It sends some commands over bad links, and waits until
// those are confirmed and every late registration has arrived. Each sleeping valve must then hear one more in time.
func (c *controlRoom) checkHeardInTime() {
	w := c.w
	if w.plan.FaultEvery == 0 || !slices.ContainsFunc(c.valves, func(v *valve) bool { return v.way == listen.ByTCP || v.way == listen.ByUDP }) {
		return
	}
	c.badLinks = true
	for range 3 {
		c.send(0)
		w.runFor(pick(c.dice, 100*ms, 700*ms, 1300*ms))
	}
	c.badLinks = false
	w.runFor(max(c.lastHeldUp-w.now, 0) + w.plan.Clients.Delay)
	c.awaitConfirmations()
	o, storedAt := c.send(0), map[*recipient]time.Duration{}
	for end := w.now + 2*hearWithin; w.now < end && slices.ContainsFunc(o.recipients, func(r *recipient) bool { return !r.had }); w.runFor(50 * ms) {
		for _, r := range o.recipients {
			switch {
			case r.commit == 0 || r.had || r.exposed || r.valve.way == 0:
			case storedAt[r] == 0:
				w.count("sleep: a command is timed", 1)
				storedAt[r] = w.now
			case w.now > storedAt[r]+hearWithin:
				w.failf("%s has not heard %s within %v", r.valve.identity.Name, o.id, hearWithin)
			}
		}
	}
}
