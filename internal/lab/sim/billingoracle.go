package sim

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A gateway's commit numbers rise through every split, so one number says how much of it a reader has had.

func (t tally) raise(to tally) {
	for cred, commit := range to {
		t[cred] = max(t[cred], commit)
	}
}

// owed yields the records of an account's share whose gateways a group owns now.
func (d *account) owed(o *oracle) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for _, wr := range o.records {
			name := wr.device.cred.name
			if bytes.HasPrefix(wr.Topic, []byte(crewPrefix)) && d.share.Has([]byte(name)) && o.ownerOf(name) == o && !yield(wr) {
				return
			}
		}
	}
}

// limited reports whether an operator's limit or discard may have taken a record from any group.
func (b *billing) limited(wr *write) bool { return b.overLimit[wr] || wr.discarded != 0 }

// checkRecord requires that a record which a group has served is its gateway's next, and is said to be of the group that stored it.
func (k *clerk) checkRecord(g *World, writer int, r *wire.Record) {
	d, found := k.account, g.oracle.between([]byte(crewPrefix), r.Commit-1, r.Commit)
	if len(found) != 1 || !bytes.Equal(found[0].Payload, r.Payload) || found[0].device.cred.name != string(r.Credential) || !d.share.Has(r.Credential) {
		g.failf("share %v was given %v, which is no record of it", d.share, r)
	}
	wr, cred := found[0], found[0].device.cred
	if first := slices.IndexFunc(g.cluster.groups, func(g *World) bool { return slices.Contains(g.oracle.records, wr) }); first != writer {
		g.failf("record %d of group %d was said to be of group %d", r.Commit, first, writer)
	} else if first != g.index {
		g.count("billing: got a record from the group that its gateway had moved to", 1)
	}
	if last := max(k.taken[cred], k.confirmed[cred]); r.Commit <= last {
		g.failf("share %v was given record %d of %s, after it had taken or committed %d", d.share, r.Commit, cred.name, last)
	}
	last, begun := k.taken[cred]
	if !begun {
		last = d.taken[cred]
	}
	for _, skipped := range g.oracle.between([]byte(crewPrefix), last, r.Commit-1) {
		// A reader that goes by its name follows an earlier run's commit, even if that takes effect only after it has begun.
		committed := !d.ownsCursor && skipped.commit <= min(d.taken[cred], g.oracle.crewPositions[d.share.Index])
		if skipped.device.cred == cred && !committed && (!d.told || !k.billing.limited(skipped) && skipped.commit > d.taken[cred]) {
			g.failf("share %v was given record %d of %s before %d", d.share, r.Commit, cred.name, skipped.commit)
		}
	}
	k.taken[cred], d.taken[cred] = r.Commit, max(d.taken[cred], r.Commit)
}

// missing returns a record that an account has neither taken nor been told that it cannot have, of those that pass a test; or nil.
func (b *billing) missing(d *account, o *oracle, counts func(*write) bool) *write {
	for wr := range d.owed(o) {
		if wr.commit > d.taken[wr.device.cred] && (!d.told || !b.limited(wr)) && counts(wr) {
			return wr
		}
	}
	return nil
}

func (k *clerk) checkCaughtUp() {
	for _, g := range k.billing.w.cluster.groups {
		if wr := k.billing.missing(k.account, g.oracle, func(wr *write) bool { return wr.at < k.started }); wr != nil {
			g.failf("share %v was told that it had caught up, and lacks record %d of group %d", k.account.share, wr.commit, g.index)
		}
	}
}

// checkPositions requires that no position in a group has passed a record which that group still owes it.
func (b *billing) checkPositions(o *oracle) {
	for _, p := range o.reference.Consumers()() {
		if p.Name != crewName || p.Position == o.crewPositions[p.Share.Index] {
			continue
		}
		o.crewPositions[p.Share.Index] = p.Position
		if wr := b.missing(b.accounts[p.Share.Index], o, func(wr *write) bool { return wr.commit <= p.Position && !b.limited(wr) }); wr != nil {
			o.w.failf("the position of share %v is %d, and record %d of %s has not been taken", p.Share, p.Position, wr.commit, wr.device.cred.name)
		}
	}
}

// checkConfirmed requires that an acknowledged commit is in every group, also in one of which its sender does not know.
func (b *billing) checkConfirmed(d *account) {
	for _, cred := range b.w.oracle.credentials {
		if o := b.w.oracle.ownerOf(cred.name); o.crewPositions[d.share.Index] < d.confirmed[cred] {
			o.w.failf("share %v has committed record %d of %s, and its position is %d", d.share, d.confirmed[cred], cred.name, o.crewPositions[d.share.Index])
		}
	}
}

// lacking is empty once each share has one clerk, which has taken everything, and no position holds any group's log.
func (b *billing) lacking() string {
	for _, k := range b.clerks {
		if !k.proc.dead && k != k.account.newest {
			return fmt.Sprintf("a clerk of share %v has been replaced, and is not fenced", k.account.share)
		}
	}
	for _, d := range b.accounts {
		if k := d.newest; k == nil || k.proc.dead || !k.caughtUp {
			return fmt.Sprintf("no clerk of share %v has caught up", d.share)
		}
		for _, g := range b.w.cluster.groups {
			if wr := b.missing(d, g.oracle, func(*write) bool { return true }); wr != nil {
				return fmt.Sprintf("share %v lacks record %d of group %d", d.share, wr.commit, g.index)
			}
			if have, want := g.oracle.crewPositions[d.share.Index], g.oracle.lastRecord(); have < want {
				return fmt.Sprintf("the position of share %v in group %d is %d, of %d", d.share, g.index, have, want)
			}
		}
	}
	return ""
}

// noteLimits follows an entry, after which an operator's limit may have taken some records.
func (b *billing) noteLimits(o *oracle, e vsr.Entry) {
	limits := o.reference.Stats().Limits
	for _, wr := range o.records {
		if !b.overLimit[wr] && !o.overLimit(e, &limits, wr) {
			return
		}
		b.overLimit[wr] = true
	}
}
