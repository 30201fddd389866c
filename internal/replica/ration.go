package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A primary refuses commands in this order as its disk fills:
//
//  1. When the room for writes is nearly gone: the writes of the largest holders.
//  2. When it is gone, and the reserve begins: all writes but those of priority credentials.
//  3. Beyond positionsShare of the reserve: closes, and positions that free nothing.
//  4. Beyond priorityShare: priority writes, and gateways' word that they have read them.
//
// The rest of the reserve is for what frees space, and for restarts and elections.
// Nothing waits for room, so that nothing can stand in the way of a remedy.
const (
	positionsShare = 0.3
	priorityShare  = 0.6
	// Beyond priorityShare one new position is logged in each turnPause, and beyond
	// positionsShare ten. In format 2 the same holds for each edge's barriers.
	turnPause = 10 * time.Second
)

// A Holder is a credential whose writes are refused, because its commands take
// up much of the log that cannot be released.
type Holder struct {
	Name  string
	Bytes int64 // an estimate
}

// holders is a count of the broker's samples of the log.
type holders struct {
	counted []broker.Sample
	byName  map[string]broker.Sample // with the sum of their bytes
	total   int64
}

func (h *holders) count(samples []broker.Sample) {
	if len(samples) == len(h.counted) && (len(samples) == 0 || &samples[0] == &h.counted[0]) {
		return
	}
	*h = holders{counted: samples, byName: make(map[string]broker.Sample)}
	for _, s := range samples {
		h.total += s.Bytes
		s.Bytes += h.byName[s.Name].Bytes
		h.byName[s.Name] = s
	}
}

// isRationed reports whether the room for writes is so short that some may be refused.
// It is not while a limit on the log's size will free space in time.
func (n *Node) isRationed(s space) bool {
	most := n.applied.Limits.MaxBytes
	return n.term.full || s.room <= 0 || s.isTight() && (most == 0 || most+n.budget.Checkpoints >= s.capacity)
}

// holdsTooMuch reports whether a credential is among those to refuse first. The less
// room is left, the less a credential may hold: a quarter of that room. The floor
// spares those that the samples hit by chance, and a priority credential has to hold
// a quarter of everything.
func (h *holders) holdsTooMuch(held broker.Sample, s space) bool {
	least := s.capacity / 128
	if held.Priority {
		least = s.capacity / 4
	}
	return h.total > s.capacity/4 && held.Bytes > max(s.room/4, least)
}

// refusedHolders lists the credentials that are refused for what they hold, largest first.
func (n *Node) refusedHolders() (list []Holder) {
	s := n.space(0)
	if !n.isRationed(s) {
		return nil
	}
	h := &n.term.holders
	h.count(n.applied.unreleased)
	for name, held := range h.byName {
		if h.holdsTooMuch(held, s) {
			list = append(list, Holder{name, held.Bytes})
		}
	}
	slices.SortFunc(list, func(a, b Holder) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name)) })
	return list
}

// takeWrites logs a batch of submits and closes, as far as the disk has room for its senders.
func (n *Node) takeWrites(from *Edge, b *wire.Batch, survey wire.Survey) error {
	t, s := n.term, n.space(n.budget.unwritten)
	if !n.isRationed(s) {
		n.log(from, b, survey, nil)
		return nil
	}
	t.holders.count(n.applied.unreleased)
	shed := false
	var subscribers []string
	err := n.divide(from, b, func(_ int, cmd *wire.Command) bool {
		room := !t.full && s.room > 0 || cmd.Priority && s.overdraft < priorityShare
		refused := !room || cmd.Kind != wire.KindClose && t.holders.holdsTooMuch(t.holders.byName[string(cmd.Name)], s)
		if refused && opensMQTT(cmd) {
			refused = s.overdraft >= positionsShare && string(cmd.Name) != t.subscriber
			if refused {
				subscribers = append(subscribers, string(cmd.Name))
			}
		}
		shed = shed || refused
		return !refused
	})
	if shed {
		n.counts.Shed++
	}
	if len(subscribers) > 0 {
		n.appraiseSubscribers(subscribers)
	}
	return err
}

// opensMQTT reports whether a command connects or subscribes an MQTT client. That is
// worth as much as a position, since the client can read nothing without it.
func opensMQTT(cmd *wire.Command) bool {
	var s wire.Submit
	return cmd.Kind == wire.KindSubmit && cmd.DecodeSubmit(&s) == nil && s.MQTT != nil && len(s.Writes) == 0
}

// appraiseSubscribers looks among MQTT clients that have been refused for one whose reading
// would free space. That one is let in when it asks again, and keeps the right for a turn.
func (n *Node) appraiseSubscribers(names []string) {
	t, reach := n.term, n.reach()
	var remedy string
	var behind wire.Commit
	n.host.Run(vsr.LaneApply, func() {
		for _, name := range names {
			switch position, frees := n.machine.broker.AppraiseReader(name, reach); {
			case frees:
				remedy = name
			case position != 0:
				behind = min(cmp.Or(behind, position), position)
			}
		}
	}, func() {
		if n.term != t {
			return
		}
		n.makeWayFor(behind)
		if now := n.host.Now(); remedy != "" && (t.subscriber == "" || now-t.subscriberSince >= turnPause/10) {
			t.subscriber, t.subscriberSince = remedy, now
		}
	})
}

// reach returns how near to the oldest record that holds the log a position must be, to count as freeing space.
func (n *Node) reach() int64 { return reserve(n.config.DiskBudget) / 8 }

// takeControl logs those positions, closes and barriers of a batch that are worth their room.
func (n *Node) takeControl(from *Edge, b *wire.Batch) error {
	t, kept, reach := n.term, *b, n.reach()
	if err := from.addPeek(b); err != nil {
		return err
	}
	kept.Commands = bytes.Clone(b.Commands)
	var uses []broker.Use
	var behind wire.Commit
	n.host.Run(vsr.LaneApply, func() { uses, behind = n.machine.broker.Appraise(nil, kept.Commands, reach) }, func() {
		from.endPeek(&kept)
		if n.term != t {
			return // the edge sends it again when it hears of the next view
		}
		overdraft := n.space(n.budget.unwritten).overdraft
		if overdraft >= positionsShare {
			n.makeWayFor(behind)
		}
		// That cannot flood the link, since as many bytes have just left it.
		_ = n.divide(from, &kept, func(i int, _ *wire.Command) bool { return n.isWorthLogging(from, uses[i], overdraft) })
	})
	return nil
}

func (n *Node) isWorthLogging(from *Edge, use broker.Use, overdraft float64) bool {
	t, now := n.term, n.host.Now()
	switch {
	case use == broker.NoUse:
		return false
	case use == broker.Frees:
		n.hurrySweep(t.refusing)
		return true
	case use == broker.Acknowledges:
		return overdraft < priorityShare
	case use == broker.Confirms: // see barrier.go
		return t.format < wire.Format3 && (overdraft < positionsShare || takeTurn(&from.confirmed, now, overdraft))
	case use == broker.Begins && overdraft >= positionsShare:
		return takeTurn(&t.begun, now, overdraft)
	}
	return overdraft < positionsShare
}

// takeTurn paces a kind of command that readers cannot do without, and may send without end.
func takeTurn(last *time.Duration, now time.Duration, overdraft float64) bool {
	due := now-*last >= turnPause || overdraft < priorityShare && now-*last >= turnPause/10
	if due {
		*last = now
	}
	return due
}
