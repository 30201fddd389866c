package replica

import (
	"bytes"
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A primary refuses commands in this order as its disk fills:
//
//  1. When the room for writes is nearly gone: the writes of the largest holders.
//  2. When it is gone, and the reserve begins: all writes but those of priority credentials.
//  3. Beyond positionsShare of the reserve: what neither frees space nor lets a reader go on.
//  4. Beyond priorityShare: all that priority credentials send.
//  5. Beyond deliveryShare: what gateways need in order to read those writes.
//  6. Beyond readersShare: all but a trickle of what takes more space than it frees. See mayOverrun for the exception.
//  7. When a file system is spent: that trickle too. See coversLeave for the exception.
//
// Each replica measures its own disk, and the primary goes by the worst of the quorum that has most room.
// The rest of the reserve is for what frees space, and for restarts and elections.
// Nothing waits for room, so that nothing can stand in the way of a remedy.
const (
	positionsShare = 0.3
	priorityShare  = 0.6
	deliveryShare  = 0.7
	readersShare   = 0.8
	advancesShare  = 0.85 // short of where a backup has no room
	// A commit frees more than it takes if it passes leastGain times its own size. It brings
	// entries of the sweep after it, and the log is trimmed only by whole segments.
	leastGain = 4
	// Copies can spend a file system and free nothing. So the records that hold the log may
	// get their first position until only this share of the reserve is left. See spentForCopies.
	coversLeave = 1.0 / 64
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
	// While writes are rationed, a batch does not overtake one that is being appraised.
	if s := n.space(n.budget.unwritten); n.isRationed(s) && (from.appraising > 0 || n.refusesAny(b, s)) {
		return n.appraise(from, b)
	}
	n.log(from, b, survey, nil)
	return nil
}

func (n *Node) refusesAny(b *wire.Batch, s space) bool {
	var cmd wire.Command
	for commands := b.Commands; len(commands) > 0; {
		commands, _ = cmd.Next(commands) // Parse has checked them
		if !n.hasRoomFor(&cmd, s) {
			return true
		}
	}
	return false
}

// hasRoomFor reports whether a submit or a close is logged whatever it may be worth.
func (n *Node) hasRoomFor(cmd *wire.Command, s space) bool {
	if !n.isRationed(s) {
		return true
	}
	t := n.term
	t.holders.count(n.applied.unreleased)
	room := !t.full && s.room > 0 || cmd.Priority && s.overdraft < priorityShare
	return room && (cmd.Kind == wire.KindClose || !t.holders.holdsTooMuch(t.holders.byName[string(cmd.Name)], s))
}

// reach returns how near to the oldest record that holds the log a position must be, to count as freeing space.
func (n *Node) reach() int64 { return reserve(n.config.DiskBudget) / 8 }

// mayOverrun reports whether the reader that holds the log may commit even if that takes the log past the budget.
// A commit can be larger than the record that it passes, and stays in the log until the last record before it has
// been read. Such a reader ends the shortage only if the log grows first, so it may while the file systems have their reserve.
func (n *Node) mayOverrun() bool { return n.term.full && n.quorumLeeway() == health.Ample }

// mayAdvance reports whether a commit of a consumer that does not hold the log is logged, and charges it if so.
// The holder may be away for long, so the others share an allowance. Their commits free nothing yet, so it is renewed
// only up to advancesShare. Beyond that they have one more for the whole shortage, if the file systems have room.
func (n *Node) mayAdvance(cost int64, overdraft float64) bool {
	a, most := &n.term.allowances, n.mostAtOnce(false)
	if overdraft < advancesShare {
		return a.advances.spend(n.host.Now(), cost, most)
	}
	if !n.mayOverrun() || a.lastAdvances >= most {
		return false
	}
	a.lastAdvances += cost
	return true
}

// quorumLeeway returns the least leeway of the replicas that commits need.
func (n *Node) quorumLeeway() health.Leeway {
	return max(n.leeway(n.budget.unwritten), n.health.QuorumDisk().Leeway)
}

// appraise asks the broker what each command of a batch is worth, and then logs those that are worth their room.
func (n *Node) appraise(from *Edge, b *wire.Batch) error {
	t, kept, reach := n.term, *b, n.reach()
	if err := from.addPeek(b); err != nil {
		return err
	}
	kept.Commands = bytes.Clone(b.Commands)
	if !kept.Control {
		from.appraising++
	}
	var worth []broker.Appraisal
	n.host.Run(vsr.LaneApply, func() { worth = n.machine.broker.Appraise(kept.Commands, reach) }, func() {
		from.endPeek(&kept)
		if !kept.Control {
			from.appraising--
		}
		if n.term == t { // or else the edge sends it again when it hears of the next view
			n.ration(from, &kept, worth)
		}
	})
	return nil
}

func (n *Node) ration(from *Edge, b *wire.Batch, worth []broker.Appraisal) {
	s, shed := n.space(n.budget.unwritten), false
	// That cannot flood the link, since as many bytes have just left it.
	_ = n.divide(from, b, func(i int, cmd *wire.Command) bool {
		a := &worth[i]
		if s.overdraft >= positionsShare {
			n.makeWayFor(a.Behind)
		}
		if !b.Control && n.hasRoomFor(cmd, s) || n.isWorthLogging(from, cmd, a, s.overdraft) {
			return true
		}
		if a.Waning != 0 && !n.term.full {
			n.renew(cmd, a.Waning)
		}
		shed = shed || !b.Control
		return false
	})
	if shed {
		n.counts.Shed++
	}
	n.propose()
}

// renew logs a keep-alive in place of a request that is refused while leases still run. A
// client that waits for an answer sends none itself.
func (n *Node) renew(refused *wire.Command, id wire.SessionID) {
	cmd := wire.Command{
		Kind: wire.KindSubmit, Priority: refused.Priority, Gateway: refused.Gateway, Heard: refused.Heard,
		Key: wire.KeyOf(string(refused.Name)), Name: refused.Name, Body: (&wire.Submit{Session: id}).AppendBody(nil),
	}
	n.enqueue(sender{numbers: 1}, cmd.Append(nil))
}

func (n *Node) isWorthLogging(from *Edge, cmd *wire.Command, a *broker.Appraisal, overdraft float64) bool {
	t, now := n.term, n.host.Now()
	cost := int64(cmd.Size() + vsr.HeaderSize)
	allowed := func() bool { return t.allowances.spend(now, string(cmd.Name), cost, n.mostAtOnce(cmd.Gateway)) }
	gains := a.Use == broker.Frees && a.Passes >= leastGain*cost
	switch {
	case a.Use == broker.NoUse:
		return false
	case !gains && n.quorumLeeway() == health.Spent:
		return a.Covers && n.reserveLeft() > coversLeave && allowed()
	case a.Use == broker.Confirms: // see barrier.go
		return false
	case a.Use == broker.Frees:
		logged := overdraft < readersShare || gains || n.mayOverrun() || allowed()
		if logged {
			n.notePassed(a.Passes)
		}
		return logged
	case overdraft < positionsShare || cmd.Priority && overdraft < priorityShare:
		return true
	case a.Use == broker.Unblocks:
		return allowed()
	case a.Use == broker.Acknowledges:
		return overdraft < deliveryShare
	case a.Use == broker.Delivers:
		return overdraft < deliveryShare && allowed()
	case a.Use == broker.Begins:
		inTurn := overdraft < readersShare && t.allowances.inTurn(now, string(cmd.Name))
		return inTurn && allowed() || t.allowances.awaitTurn(now, string(cmd.Name), overdraft)
	case a.Use == broker.Advances:
		return n.mayAdvance(cost, overdraft)
	case a.Use == broker.Renews:
		return t.allowances.renewals.spend(now, cost, n.mostAtOnce(false))
	}
	return false
}
