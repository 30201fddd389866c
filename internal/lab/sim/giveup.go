package sim

import (
	"bytes"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An operator gives up some archived entries. The oracle then takes just their records for discarded, with those that were kept in
// them and those whose verdicts they had. Every other record must still reach every reader, and nobody may pass the loss untold.

// givingUp is what the oracle knows of that.
type givingUp struct {
	local       vsr.Op // the highest firstLocal so far
	giveUps     []giveUp
	parcels     []logread.Parcel // before the entry that is being learned
	floorBefore wire.Commit      // likewise
	given       archived.Claims
	holes       []archived.Loss // the commit numbers that a reader may be told of, since nobody knows their topics
}

type giveUp struct {
	command []byte
	loss    archived.Loss
}

// giveUpNowAndThen is for a random run.
func (a *archive) giveUpNowAndThen() {
	w := a.w
	w.self.every(pick(w.rand, 300*ms, time.Second), func() {
		g := pick(w.rand, w.cluster.groups...)
		proved := g.oracle.reference.Archiving().Proved()
		if w.healed || len(proved) == 0 || !g.oracle.reference.Format().Has(rule.ArchiveHoles) {
			return
		}
		v := pick(w.rand, proved[0], proved[len(proved)-1], pick(w.rand, proved...))
		some := func() vsr.Op {
			return pick(w.rand, v.First, v.Last, v.First+vsr.Op(w.rand.IntN(int(v.Last-v.First+1))))
		}
		one, other := some(), some()
		for _, p := range g.oracle.parcels { // which a random choice seldom meets
			if at := archived.Search(proved, p.Op); at < len(proved) && proved[at].First <= p.Op && w.chance(0.3) {
				v, one, other = proved[at], p.Op, p.Op
			}
		}
		command := g.oracle.newGiveUp(&v, min(one, other), max(one, other))
		if g.command(command); w.chance(0.2) {
			w.self.after(2*w.while(), func() { g.command(command) })
		}
	})
}

// newGiveUp returns the command for some entries of a volume.
func (o *oracle) newGiveUp(v *archived.Volume, first, last vsr.Op) []byte {
	g := archived.GiveUp{Relisting: archived.Relisting{Head: v.Head.Name, Last: v.Last, Store: v.Store}}
	loss := archived.Loss{First: first, Last: last, After: min(o.log[first-1].first-1, o.judgedBefore(first)), Through: v.Commit}
	if first > v.First {
		before := v.Label
		before.Last, before.Commit, before.Sum, before.Stamp = first-1, o.log[first-2].last, o.log[first-2].sum, volume.Stamp{}
		g.Labels, loss.After = append(g.Labels, before), min(loss.After, before.Commit)
	}
	if last < v.Last {
		after := v.Label
		after.First, after.After = last+1, o.log[last].first-1
		g.Labels, loss.Through = append(g.Labels, after), after.After
	}
	g.Losses = []archived.Loss{loss}
	o.giveUps = append(o.giveUps, giveUp{broker.AppendGiveUpArchived(nil, &g), loss})
	return o.giveUps[len(o.giveUps)-1].command
}

// judgedBefore returns the commit number through which the entries before one have all of their own verdicts.
func (o *oracle) judgedBefore(op vsr.Op) wire.Commit {
	decoder, unjudged := broker.NewBareDecoder(), []vsr.Op{}
	for i := range o.log[:op-1] {
		e := &o.log[i].entry
		decoder.Decode(nil, e, func([]byte) bool { unjudged = append(unjudged, e.Op); return false }, func(of vsr.Op, _ []byte) {
			unjudged = slices.DeleteFunc(unjudged, func(op vsr.Op) bool { return op <= of })
		})
	}
	return o.log[append(unjudged, op)[0]-1].first - 1
}

// learnGiveUps follows an entry.
func (o *oracle) learnGiveUps(e vsr.Entry) {
	given := o.reference.Archiving().GivenUp()
	for _, g := range o.giveUps {
		had := func(all archived.Claims) bool {
			return slices.ContainsFunc(all, func(c archived.Claim) bool { return c.First <= g.loss.First && g.loss.Last <= c.Last })
		}
		if !bytes.Contains(e.Body(), g.command) || had(o.given) || !had(given) {
			continue
		}
		o.w.count("archive: entries given up", 1)
		o.lose(e, max(g.loss.After, o.floorBefore), g.loss.Through)
		for _, p := range o.parcels {
			if g.loss.First <= p.Op && p.Op <= g.loss.Last {
				o.w.count("archive: kept records given up", 1)
				o.lose(e, p.First-1, p.Last)
			}
		}
	}
	o.given, o.parcels, o.floorBefore = given, o.reference.Keeping().Parcels, o.reference.Floor()
}

func (o *oracle) lose(e vsr.Entry, after, through wire.Commit) {
	for _, wr := range o.between(nil, after, through) {
		if wr.discarded != 0 {
			continue
		}
		wr.read, wr.discarded, wr.hiddenAt = true, e.Last, o.w.now
		if _, gone := o.losses[wr]; !gone {
			o.losses[wr] = loss{e.Op, e.Op}
		}
		o.noteDiscard(wr, e)
		o.remaining[string(wr.Topic)] = slices.DeleteFunc(o.remaining[string(wr.Topic)], func(other *write) bool { return other == wr })
	}
	for commit, r := range o.w.controlRoom.all() {
		r.exposed = r.exposed || after < commit && commit <= through
	}
	o.holes = append(o.holes, archived.Loss{After: after, Through: through})
	for _, f := range o.w.consumers {
		f.expose(through)
	}
}

// hasHole reports whether any number above one and through another has been given up.
func (o *oracle) hasHole(after, through wire.Commit) bool {
	return slices.ContainsFunc(o.holes, func(h archived.Loss) bool { return h.Through > after && h.After < through })
}

// isGivenUp reports whether all the entries from one op through another are.
func (o *oracle) isGivenUp(first, last vsr.Op) bool {
	for _, c := range o.reference.Archiving().GivenUp().With() {
		if c.First <= first && first <= c.Last {
			first = c.Last + 1
		}
	}
	return first > last
}
