package fleet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/wire"
)

// throwawayLife is how long a duplicate registration waits for its answer.
const throwawayLife = 10 * time.Second

// change is the beginning or the end of an occurrence, or without one the gateway's start.
type change struct {
	at         time.Duration
	occurrence *scenario.Occurrence
	ends       bool
}

func changesOf(d *scenario.Device, duration float64) []change {
	var changes []change
	if d.Start < duration {
		changes = append(changes, change{at: scenario.Seconds(d.Start)})
	}
	for i := range d.Occurrences {
		o := &d.Occurrences[i]
		switch o.Action {
		case scenario.Outage, scenario.Disconnect, scenario.Reboot, scenario.Reset:
			changes = append(changes, change{scenario.Seconds(o.Begin), o, false}, change{scenario.Seconds(o.End), o, true})
		case scenario.Vanish, scenario.Reregister:
			changes = append(changes, change{scenario.Seconds(o.Begin), o, false})
		default: // a surge is in the ticks, and a clone is a device of its own
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	return changes
}

func (g *gateway) apply(c change) {
	switch o := c.occurrence; {
	case o == nil:
		g.add(due{c.at, g.device.Backlog})
		g.powerOn()
	case o.Action == scenario.Reregister:
		g.reregister(o.Event)
	case c.ends:
		g.restore(c)
	default:
		g.disrupt(c)
	}
}

// skipChanges gives a gateway that wakes the power and the link that its first n changes left it with.
func (g *gateway) skipChanges(n int) {
	for _, c := range g.changes[:n] {
		count := &g.down
		if c.occurrence == nil || c.occurrence.Action.CutsPower() {
			count = &g.off
		}
		if c.occurrence == nil || c.ends {
			*count--
		} else {
			*count++
		}
	}
	g.changes, g.changed = g.changes[n:], n
	g.link.SetDown(g.down > 0)
}

func (g *gateway) disrupt(c change) {
	if g.off == 0 && g.down == 0 {
		g.interrupted(c.at)
	}
	switch action := c.occurrence.Action; {
	case action.CutsPower():
		g.off++
		g.powerOff()
		if action != scenario.Reboot {
			g.outbox = nil
			if g.light != nil {
				g.light.forget()
			}
			g.giveUpAll(record.Abandoned)
		}
	case action == scenario.Outage:
		g.down++
		g.link.SetDown(true)
		g.link.Silence()
	default:
		g.down++
		g.link.SetDown(true)
		g.link.Disconnect()
	}
}

// interrupted counts a wait that is cut short, or a gateway that flaps could starve unseen.
func (g *gateway) interrupted(at time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) > 0 {
		g.shard.meter.interrupted(g.device.ID.Group(), max(g.waiting[0].at, g.cameBack, g.lastAck), at)
	}
}

func (g *gateway) restore(c change) {
	o := c.occurrence
	g.mu.Lock()
	running := g.client
	if o.Action != scenario.Reset {
		g.cameBack = c.at
	}
	if g.off+g.down == 1 && len(g.waiting) > 0 && c.at >= g.shard.meter.warmup {
		g.returned.unanswered, g.returned.backlog = true, g.made
	}
	g.mu.Unlock()
	if o.Action.CutsPower() {
		g.powerOn()
		return
	}
	g.down--
	if g.down == 0 {
		g.link.SetDown(false)
		natTimeout := o.Action == scenario.Outage && o.Begin == o.End
		if running != nil && !natTimeout {
			running.LinkUp()
		}
	}
}

// powerOn removes one reason for being off, and starts a client if it was the last.
func (g *gateway) powerOn() {
	g.off--
	if g.off > 0 {
		return
	}
	if g.group.Holder {
		g.stopHolder = g.hold()
		return
	}
	g.startClient()
}

func (g *gateway) startClient() {
	var c publisher
	if g.light == nil {
		c = g.newWhole()
	} else if err := g.light.boot(); err == nil {
		c = g.light
	} else {
		g.shard.fail(err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.client = c
	g.handOver()
}

func (g *gateway) powerOff() {
	if g.stopHolder != nil {
		g.link.Silence()
		g.stopHolder()
	}
	g.mu.Lock()
	c := g.client
	g.client = nil
	g.mu.Unlock()
	if c != nil {
		c.kill()
	}
}

// kill ends a client with no goodbye.
func (shard *Shard) kill(c *client.Client, l *link.Link) {
	l.Silence()
	c.Kill()
	stats := c.Stats()
	shard.meter.addTraffic(record.Traffic{
		Registrations: stats.Registrations, Refusals: stats.Refusals, SessionsLost: stats.SessionsLost, Retransmits: stats.Retransmits,
	})
}

func (g *gateway) reregister(event int) {
	shard, id := g.shard, g.device.ID
	l := link.New(shard.s, &shard.clock, scenario.NewID(id.Group(), event+1, id.Index()), func([]byte) {})
	g.spareLinks = append(g.spareLinks, l)
	shard.throwaways.Go(func() {
		c := g.connect(l, client.Config{Window: min(g.group.Depth, wire.MaxWindow)})
		if c == nil {
			return
		}
		ctx, cancel := context.WithTimeout(shard.ctx, throwawayLife)
		defer cancel()
		_, _ = c.Register(ctx) // a grant, a refusal and silence all end it
		shard.kill(c, l)
	})
}
