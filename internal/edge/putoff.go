package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster stores commands many times as fast as it can deliver them. What it has stored waits for its wake-ups in
// the read side, and senders are put off while that backlog is long. A sender of separate writes is told to retry (shed.go).
// One of a fleet command may have 30,000 recipients under way before the first is in the backlog, so its parts wait here for their turn.
const (
	// While parts wait for credit and the backlog is under half of reads.LongBacklog, each tick multiplies the inflow by inflowGrowth.
	// Otherwise it falls by inflowDecay, down to the rate of wake-ups.
	inflowGrowth, inflowDecay = 1.2, 0.97
	// At an edge with listeners, or lately with any backlog, it grows only by waryGrowth.
	// The feed takes a while to show what has passed, and every other edge may have passed as much.
	waryGrowth, waryFor = 1.03, 500 * time.Millisecond
	// A command whose own wake-ups wait for half of reads.LongBacklog gets no further part. So senders at all edges
	// get equal shares, as their flows do. The others always get leastShare of the rate, in case only this edge is slow.
	leastShare = 0.25
	// The inflow's worth of inflowBurst may pass at once.
	inflowBurst = 5 * TickInterval
	// A command for at most fewRecipients need not wait, unless such commands have overdrawn the credit by mostAhead, or a second.
	fewRecipients = 64
	// A part that has waited for longestHold is answered retry_later, which shows its sender that the edge lives.
	longestHold = time.Second
	// So are the last of the sender that holds the most, beyond maxHeldBytes.
	maxHeldBytes = 8 << 20
)

// A partGate lets the parts of fleet commands pass at about the rate at which their recipients can be woken.
type partGate struct {
	backlog             reads.Backlog // zero, which leaves the gate open, until the host has given one
	inflow              float64       // recipients a second, while nothing waits to be woken
	credit              float64       // recipients
	tickedAt, waryUntil time.Duration

	held partTurns
}

// SetBacklog takes the read side's, in each TickInterval.
func (c *Core) SetBacklog(now time.Duration, backlog reads.Backlog) {
	g := &c.commands.parts
	g.earn(now, backlog)
	c.passParts(now)
	g.held.sweep(now, func(cmd *command) bool {
		switch {
		case cmd.abandoned():
			c.commands.finish(cmd)
		case now-cmd.arrived >= longestHold:
			c.putOffPart(cmd)
		default:
			return false
		}
		return true
	})
}

func (g *partGate) earn(now time.Duration, backlog reads.Backlog) {
	room := max(0, 1-float64(backlog.Takes)/float64(reads.LongBacklog))
	if backlog.Takes > 0 || backlog.Watching {
		g.waryUntil = now + waryFor
	}
	switch {
	case g.held.bytes == 0 || room <= 0.5 || g.credit > 1:
		g.inflow *= inflowDecay
	case now < g.waryUntil:
		g.inflow *= waryGrowth
	default:
		g.inflow *= inflowGrowth
	}
	g.inflow = max(g.inflow, backlog.Rate)
	allowed := max(g.inflow*room, backlog.Rate*leastShare)
	g.credit = min(g.credit+allowed*(now-g.tickedAt).Seconds(), 1+allowed*inflowBurst.Seconds())
	g.backlog, g.tickedAt = backlog, now
}

// passParts passes on those whose turn it is, while there is credit.
func (c *Core) passParts(now time.Duration) {
	g := &c.commands.parts
	for g.held.bytes > 0 && g.credit > 1 {
		switch cmd := g.held.next(g.mayGo); {
		case cmd == nil:
			return
		case cmd.abandoned():
			c.commands.finish(cmd)
		default:
			g.credit -= float64(cmd.recipients)
			c.sequencer.take(now, cmd)
		}
	}
}

func (g *partGate) mayGo(flow uint64) bool {
	return g.backlog.Wait(flow) < reads.LongBacklog/2
}

// takePart passes a part on, now or later, or puts it off.
func (c *Core) takePart(now time.Duration, cmd *command, flow uint64) {
	g := &c.commands.parts
	if g.backlog.Rate == 0 {
		c.sequencer.take(now, cmd)
		return
	}
	if cmd.few && g.credit > -min(mostAhead, g.backlog.Rate) && g.held.overtake(cmd) {
		g.credit -= float64(cmd.recipients)
		c.sequencer.take(now, cmd)
		return
	}
	cmd.body, cmd.arrived = slices.Clone(cmd.body), now
	g.held.add(cmd, flow)
	for c.passParts(now); g.held.bytes > maxHeldBytes; {
		c.putOffPart(g.held.takeLargest())
	}
}

func (c *Core) putOffPart(cmd *command) {
	c.stats.PutOff++
	cmd.conn.credential.account.requests.refund(commandCost)
	cmd.asker.Answer(&wire.FleetAnswer{Token: cmd.id, Result: wire.RetryLater, Data: []byte(wire.WhyPutOff)})
	c.commands.finish(cmd)
}

// releaseParts passes on all that wait.
func (c *Core) releaseParts(now time.Duration) {
	g := &c.commands.parts
	g.held.sweep(now, func(cmd *command) bool {
		c.sequencer.take(now, cmd)
		return true
	})
}

// putsOff reports whether a request has separate writes of a sender that must wait.
func (g *partGate) putsOff(conn *Conn, r *Request) bool {
	return r.writes > 0 && g.backlog.PutsOff(conn.credential.name)
}
