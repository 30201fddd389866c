package edge

import (
	"cmp"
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
	waryGrowth = 1.03
	// A command whose own wake-ups wait for half of reads.LongBacklog gets no further part. So senders at all edges
	// get equal shares, as their flows do. The others always get leastShare of the rate, in case only this edge is slow.
	leastShare = 0.25
	// The inflow's worth of inflowBurst may pass at once.
	inflowBurst = 5 * TickInterval
	// A command for at most fewRecipients need not wait, unless such commands have overdrawn the credit by a part, or a second.
	fewRecipients = 64
	// A part that has waited for longestHold is answered retry_later, which shows its sender that the edge lives.
	longestHold = time.Second
	// So is one beyond maxHeldBytes.
	maxHeldBytes = 8 << 20
)

// WhyPutOff is the reason in such an answer.
const WhyPutOff = "the gateways cannot take commands any faster"

// A partGate lets the parts of fleet commands pass at about the rate at which their recipients can be woken.
type partGate struct {
	backlog             reads.Backlog // zero, which leaves the gate open, until the host has given one
	inflow              float64       // recipients a second, while nothing waits to be woken
	credit              float64       // recipients
	tickedAt, waryUntil time.Duration

	held      []part // those of the shortest lists first, and otherwise the oldest
	heldBytes int
}

type part struct {
	*command
	flow uint64 // as in reads.Backlog
}

// SetBacklog takes the read side's, in each TickInterval.
func (c *Core) SetBacklog(now time.Duration, backlog reads.Backlog) {
	g := &c.commands.parts
	g.earn(now, backlog)
	g.held = slices.DeleteFunc(g.held, func(p part) bool {
		cmd := p.command
		switch {
		case cmd.abandoned():
			g.heldBytes -= cmd.size
			c.commands.finish(cmd)
		case g.admits(p):
			g.heldBytes -= cmd.size
			c.sequencer.take(now, cmd)
		case now-cmd.arrived >= longestHold:
			g.heldBytes -= cmd.size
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
		g.waryUntil = now + reads.LongBacklog
	}
	switch {
	case len(g.held) == 0 || room <= 0.5 || g.credit > 1:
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

// admits charges for a part, if it may pass.
func (g *partGate) admits(cmd part) bool {
	if g.backlog.Rate == 0 {
		return true
	}
	admitted := g.credit > 1 && g.backlog.Wait(cmd.flow) < reads.LongBacklog/2 ||
		cmd.listed <= fewRecipients && g.credit > -min(2*wire.MaxPartRecipients, g.backlog.Rate)
	if admitted {
		g.credit -= float64(cmd.recipients)
	}
	return admitted
}

// takePart passes a part on, now or later, or puts it off.
func (c *Core) takePart(now time.Duration, cmd *command, flow uint64) {
	switch g := &c.commands.parts; {
	case (len(g.held) == 0 || cmd.listed < g.held[0].listed) && g.admits(part{cmd, flow}):
		c.sequencer.take(now, cmd)
	case g.heldBytes+cmd.size > maxHeldBytes:
		c.putOffPart(cmd)
	default:
		cmd.body, cmd.arrived = slices.Clone(cmd.body), now
		at, _ := slices.BinarySearchFunc(g.held, cmd.listed+1, func(held part, listed uint16) int { return cmp.Compare(held.listed, listed) })
		g.held, g.heldBytes = slices.Insert(g.held, at, part{cmd, flow}), g.heldBytes+cmd.size
	}
}

func (c *Core) putOffPart(cmd *command) {
	c.stats.PutOff++
	cmd.conn.credential.account.requests.refund(commandCost)
	cmd.asker.Answer(&wire.FleetAnswer{Token: cmd.id, Result: wire.RetryLater, Data: []byte(WhyPutOff)})
	c.commands.finish(cmd)
}

// releaseParts passes on all that wait.
func (c *Core) releaseParts(now time.Duration) {
	g := &c.commands.parts
	for _, p := range g.held {
		c.sequencer.take(now, p.command)
	}
	g.held, g.heldBytes = nil, 0
}

// putsOff reports whether a request has separate writes of a sender that must wait.
func (g *partGate) putsOff(conn *Conn, r *Request) bool {
	return r.writes > 0 && g.backlog.PutsOff(conn.credential.name)
}
