package kafkadoor

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The records from before a split are in the parent's partitions. If the parent has since gone back to an older disk or
// backup, its log skips their numbers, and only the groups that took their gateways have them. This file splices
// those records into the parent's partitions, at the offsets that they always had.
//
// The last entries of that disk may never have been committed, and then the numbers went to other records.
// The new groups have only committed ones, so wherever the two logs differ, theirs count.

// spliceBytes is about the most that a stream takes from each log at a time.
const spliceBytes = 64 << 10

const lastCommit = wire.Commit(math.MaxUint64)

// An heir is a group whose log has the numbers above after and through through, which another's has lost or may have used otherwise.
type heir struct {
	group          int
	after, through wire.Commit
}

// A piece is one answer, with its records copied.
type piece struct {
	wire.Delivery
	records []wire.Record
	// partial says that borrow has passed numbers which the heir has deleted or lost.
	partial bool
}

// splitsWithin reports whether a group was split at a number from first through last.
func (c *conn) splitsWithin(group int, first, last wire.Commit) bool {
	m := c.door.groups.Now().Map
	return m != nil && slices.ContainsFunc(m.Splits, func(s wire.GroupSplit) bool { return s.Parent == group && first <= s.At && s.At <= last })
}

// heirs returns those of a partition's group that reach a number. It reports false if the cluster does not answer.
func (c *conn) heirs(ctx context.Context, p partition, reach wire.Commit) (heirs []heir, ok bool) {
	m := c.door.groups.Now().Map
	for group := range m.Count() {
		split := m.SplitOf(group)
		for split != nil && split.Parent != p.group {
			split = m.SplitOf(split.Parent)
		}
		if split == nil || split.At < reach {
			continue
		}
		// With Until, the replicas do not take the question for a client that has seen a lost history.
		switch probe := c.readPiece(ctx, p, wire.Place{After: split.At}, wire.Fetch{Until: split.At + 1, Limit: 1}); {
		case probe.Result == wire.RetryLater && !probe.Archived: // a skipped number is refused without the store
			return nil, false
		case probe.Foreign:
			heirs = append(heirs, heir{group, probe.Floor, split.At})
		}
	}
	return heirs, true
}

// readPiece reads a partition's share of one group's log, with nothing spliced in or left out.
// Each read has its own time limit, so a splice goes on for as long as the cluster answers.
func (c *conn) readPiece(ctx context.Context, p partition, from wire.Place, m wire.Fetch) (got piece) {
	s := c.newStream(p, from, make(chan struct{}, 1))
	if s == nil {
		return piece{Delivery: wire.Delivery{Result: wire.RetryLater}}
	}
	defer s.close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.place, s.plain, m.MaxBytes, m.Ahead, m.Wait = from, true, spliceBytes, 0, 0
	d, data := s.readOne(ctx, m)
	for got.Delivery = d; len(data) > 0; {
		var r wire.Record
		rest, err := r.NextStamped(data)
		if err != nil {
			return piece{Delivery: wire.Delivery{Result: wire.RetryLater}}
		}
		got.records, data = append(got.records, r), rest
	}
	return got
}

// readBeyond follows the refusal of a number as a lost history's, and returns the first piece that ends above it.
func (c *conn) readBeyond(ctx context.Context, p partition, refusal piece, after wire.Commit, m wire.Fetch) piece {
	for from := refusal.Place().At(max(refusal.Floor, 1)); ; {
		got := c.readPiece(ctx, p, from, m)
		if from = got.Place(); got.Result != wire.OK || got.Through > after || got.CaughtUp {
			got.records = slices.DeleteFunc(got.records, func(r wire.Record) bool { return r.Commit <= after })
			return got
		}
	}
}

// splice returns a partition's next answer after a place. It takes no record through had from an heir.
func (c *conn) splice(ctx context.Context, p partition, from wire.Place, had wire.Commit, m wire.Fetch) *reads.Answer {
	later := &reads.Answer{Delivery: wire.Delivery{Result: wire.RetryLater}}
	heirs, ok := c.heirs(ctx, p, max(from.After, had))
	if !ok {
		return later
	}
	own := c.readPiece(ctx, p, from, m)
	if own.Foreign && own.SurelyForeign() && slices.ContainsFunc(heirs, func(h heir) bool { return h.after < from.After }) {
		own = c.readBeyond(ctx, p, own, from.After, m) // the client stands among spliced records
	}
	var borrowed []wire.Record
	for _, h := range heirs {
		if h.after = max(h.after, from.After, had); own.Result != wire.OK || h.after >= min(h.through, own.Through) {
			continue
		}
		lent := c.borrow(ctx, p, h, m.Since)
		if lent.Result != wire.OK {
			return later
		}
		if borrowed = append(borrowed, lent.records...); lent.Through < min(h.through, own.Through) {
			own.Through, own.CaughtUp = lent.Through, false
		}
		owns := wire.Ownership{Map: c.door.groups.Now().Map, Group: h.group}
		own.records = slices.DeleteFunc(own.records, func(r wire.Record) bool {
			return !lent.partial && h.after < r.Commit && r.Commit <= h.through && owns.Serves(r.Commit, r.Credential, r.Topic)
		})
	}
	return c.merge(p, own.Delivery, append(borrowed, own.records...))
}

// merge makes an answer of the records through its end. Of two with one number it takes the first.
func (c *conn) merge(p partition, d wire.Delivery, records []wire.Record) *reads.Answer {
	slices.SortStableFunc(records, func(a, b wire.Record) int { return cmp.Compare(a.Commit, b.Commit) })
	a := &reads.Answer{Delivery: d, Buffer: make([]byte, wire.DeliveryHeadSize)}
	a.Count = 0
	for i, r := range records {
		switch {
		case r.Commit > a.Through:
		case i == 0 || records[i-1].Commit != r.Commit:
			a.Buffer, a.Count = r.AppendStamped(a.Buffer), a.Count+1
		case !bytes.Equal(records[i-1].Credential, r.Credential):
			c.mayLack(p, r.Commit-1, "its group was salvaged with an uncommitted record, and a new group has another at that offset")
		}
	}
	return a
}

// mayLack tells the operator of records after a number that a client passes without an error.
func (c *conn) mayLack(p partition, after wire.Commit, reason string) {
	if !c.ofDoor {
		c.door.losses.Add(1)
		c.warn("a Kafka partition may lack records", "reason", reason,
			"topic", p.topic.Name, "partition", p.group*int(p.topic.Shares)+int(p.share), "offset", kafka.Offset(after))
	}
}

// borrow returns an heir's first records of a partition, of the gateways that it has now.
// It does not stop before the first, or a position could come to rest at a number that its log has skipped.
func (c *conn) borrow(ctx context.Context, p partition, h heir, since int64) piece {
	owns := wire.Ownership{Map: c.door.groups.Now().Map, Group: h.group}
	generation, _ := owns.Map.LastSplit(h.group) // with which the replica leaves out the other gateways' records
	there, m := partition{source{p.topic, h.group}, p.share}, wire.Fetch{Since: since, Generation: uint8(generation)}
	for from, partial := (wire.Place{After: h.after}), false; ; {
		lent := c.readPiece(ctx, there, from, m)
		partial = partial || lent.Foreign || lent.Result == wire.Truncated || lent.Released
		if lent.Foreign { // it has gone back too
			lent = c.readBeyond(ctx, there, lent, from.After, m)
		}
		lent.partial = partial
		lent.records = slices.DeleteFunc(lent.records, func(r wire.Record) bool {
			return r.Commit > h.through || !owns.Serves(r.Commit, r.Credential, r.Topic)
		})
		switch {
		case lent.Result == wire.Truncated:
			c.mayLack(p, from.After, "its group has gone back to before a split, and the new group has deleted them")
			from = lent.Place()
		case lent.Result != wire.OK || len(lent.records) > 0 || lent.Through >= h.through:
			return lent
		case lent.CaughtUp:
			lent.Through = h.through
			return lent
		default:
			from = lent.Place()
		}
	}
}

// fitSpliced replaces an offset among spliced records, which a position cannot take, by one that it can.
// After the last of them, that is where the partition goes on. Before it, the group stays where it is, or goes back to their start.
func (c *conn) fitSpliced(ctx context.Context, cl *claim, o offset) kafka.Code {
	after := kafka.After(*o.value)
	if !c.splitsWithin(o.group, after, lastCommit) {
		return 0
	}
	heirs, ok := c.heirs(ctx, o.partition, after)
	if heirs = slices.DeleteFunc(heirs, func(h heir) bool { return after <= h.after }); !ok {
		return kafka.CoordinatorLoadInProgress
	} else if len(heirs) == 0 {
		return 0
	}
	probe := c.readPiece(ctx, o.partition, wire.Place{After: after}, wire.Fetch{Until: after + 1, Limit: 1})
	if probe.Result == wire.RetryLater && !probe.Archived {
		return kafka.CoordinatorLoadInProgress
	} else if !probe.Foreign || !probe.SurelyForeign() {
		return 0
	}
	if f, ok := c.search(ctx, o.partition, wire.Place{After: after}, wire.Fetch{}); ok && !slices.ContainsFunc(heirs, func(h heir) bool { return f.place.After <= h.through }) {
		*o.value = kafka.Offset(f.place.After)
		return 0
	}
	stands := c.call(ctx, o.group, &wire.KafkaRequest{Op: wire.KafkaOffsets, Shares: o.topic.Shares, Name: cl.request.Name, Prefix: o.topic.Prefix})
	if stands.Result == wire.OK && heirs[0].after < stands.Items[o.share].After && stands.Items[o.share].After <= after {
		*o.value = kafka.Offset(stands.Items[o.share].After) // among the salvaged disk's last entries
	}
	return 0
}
