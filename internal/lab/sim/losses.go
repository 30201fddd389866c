package sim

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A reader may pass over just the records that had gone when it began, or last agreed to skip. The oracle
// checks that by the order of entries, and knows nothing of the numbers by which the cluster decides it.

// lossHistory has the entry in which each record went.
type lossHistory struct {
	remaining map[string][]*write // by topic, oldest first
	losses    map[*write]loss
	madeIn    map[string]vsr.Op // the entry that last made each named position
}

type loss struct {
	op vsr.Op
	// last is a later entry that discarded the record, which the log may still have served, or else op.
	last vsr.Op
}

// learnLosses follows an entry, before which there were so many records. It comes before learnPositions.
func (o *oracle) learnLosses(e vsr.Entry, records int) {
	if o.losses == nil {
		o.lossHistory = lossHistory{map[string][]*write{}, map[*write]loss{}, map[string]vsr.Op{}}
	}
	for _, wr := range o.records[records:] {
		o.remaining[string(wr.Topic)] = append(o.remaining[string(wr.Topic)], wr)
	}
	if b := o.w.cluster.billing; b != nil {
		b.noteLimits(o, e)
		b.checkPositions(o)
	}
	left := o.reference.RemainingThrough(e.Last)
	for topic, list := range o.remaining {
		at := slices.IndexFunc(left, func(r broker.Remaining) bool { return r.Topic == topic })
		for ; len(list) > 0 && (at < 0 || list[0].commit < left[at].First || list[0].discarded != 0); list = list[1:] {
			o.losses[list[0]] = loss{e.Op, e.Op}
		}
		o.remaining[topic] = list
	}
	for _, c := range o.reference.Consumers()() {
		if o.positions[c.Name] == 0 {
			o.madeIn[c.Name] = e.Op
		}
	}
}

// noteDiscard follows the discard of a record.
func (o *oracle) noteDiscard(wr *write, e vsr.Entry) {
	if l, gone := o.losses[wr]; gone {
		l.last = e.Op
		o.losses[wr] = l
	}
}

// settledOp returns the last entry that used a commit number. A replica that has reached that number has applied it.
func (o *oracle) settledOp() vsr.Op {
	_, commit := o.reference.Applied()
	return vsr.Op(sort.Search(len(o.log), func(i int) bool { return o.log[i].last >= commit }))
}

// An agreement bounds the entry after which a follower began, or last agreed to skip.
type agreement struct {
	from, by vsr.Op
	byName   bool   // its run begins at the named position
	dialled  vsr.Op // the settledOp when its main connection began
	fetch    uint64 // the ID of its last fetch
	agreeing bool   // that accepts every loss so far
}

// sent follows a fetch on the main connection. One with a limit only asks whether a restore has lost the open.
func (a *agreement) sent(m *wire.Fetch) {
	if m.Limit == 0 {
		a.fetch, a.agreeing = m.ID, m.AcceptsAll()
	}
}

// heard follows a frame on a follower's main connection.
func (f *follower) heard(frame wire.Frame) {
	o, a := f.w.oracle, &f.agreed
	var m wire.Delivery
	if frame.Type() == wire.TypePositioned && a.byName && !f.placed {
		a.by = max(a.by, o.madeIn[f.config.Name])
	}
	if frame.Type() != wire.TypeDelivery || m.Decode(frame.Body()) != nil || m.ID>>32 != a.fetch>>32 {
		return // the follower ignores a late answer to an earlier fetch
	}
	if m.Onward {
		f.w.failf("%s was asked to pass over losses that have yet to happen", f.identity.Name)
	}
	if m.Result == wire.OK && a.agreeing && m.ID == a.fetch {
		if a.from, a.by = 0, vsr.Op(len(o.log)); m.View != 0 && f.config.Replica == 0 {
			a.from = a.dialled
		}
	}
	ahead := o.between([]byte(f.config.Prefix), m.Through, ^wire.Commit(0))
	switch {
	case m.Result == wire.Truncated && m.Sure:
		f.w.count("consumer: surely missed records", 1)
		if !slices.ContainsFunc(ahead, func(wr *write) bool { return o.losses[wr].last > a.from }) && !f.w.controlRoom.released(f.config.Prefix, m.Through) {
			f.w.failf("%s was told that it has missed records after %d, and none has gone since op %d", f.identity.Name, m.Through, a.from)
		}
	case m.Result == wire.Truncated && m.View != 0:
		f.w.count("consumer: may have missed records", 1)
	case m.Released && m.Sure:
		if !slices.ContainsFunc(o.between([]byte(f.config.Prefix), 0, ^wire.Commit(0)), func(wr *write) bool { return o.losses[wr].op != 0 }) &&
			!f.w.controlRoom.released(f.config.Prefix, 0) {
			f.w.failf("%s was told that records of its prefix are gone, and none is", f.identity.Name)
		}
	}
}

// passed checks a record that a follower was not given, with the word "released".
func (f *follower) passed(wr *write) {
	w, l := f.w, f.w.oracle.losses[wr]
	switch {
	case l.op == 0:
		w.failf("%s went on past record %d, which remains", f.identity.Name, wr.commit)
	case l.op <= f.agreed.by:
		w.count("consumer: passed a loss that it had accepted", 1)
	default:
		w.failf("%s went on past record %d, which went in op %d. It last agreed to skip by op %d", f.identity.Name, wr.commit, l.op, f.agreed.by)
	}
}

// bringLostPlaces follows a restore from copies that knew the old log to be committed through sure. It tries
// the first place that was lost, whose number the copies may have too, and another.
func (w *World) bringLostPlaces(old *oracle, sure wire.Commit) {
	common := 0
	for common < min(len(old.log), len(w.oracle.log)) && old.log[common].sum == w.oracle.log[common].sum {
		common++
	}
	views, skips, shared := old.reference.Views(), old.reference.Skips(), old.log[common-1].last
	_, end := old.reference.Applied()
	for _, number := range []wire.Commit{skips.Next(shared), pick(w.rand, old.log[common-1:]...).last} {
		if number > shared && number <= end && views.Len() > 0 {
			sameRun := !views.At(sure).Earlier && skips.Between(sure, number) == uint64(number-sure)
			w.bringLostPlace(views.Place(number), sameRun, sure, shared)
		}
	}
}

// bringLostPlace asks each edge for the records after a place that a restore has lost. The histories part
// after shared. If the place is of the run in which the copies were taken, reading goes on from sure or later.
func (w *World) bringLostPlace(lost wire.Place, sameRun bool, sure, shared wire.Commit) {
	for _, e := range w.edges {
		var d wire.Delivery
		read := wire.Fetch{ID: 1}
		read.SetPlace(lost)
		w.insist(e, latecomer, &read, func(f wire.Frame) bool {
			return f.Type() == wire.TypeDelivery && d.Decode(f.Body()) == nil && d.Result != wire.RetryLater
		})
		resume := d.Place()
		if !d.Foreign || resume.Shared() > shared || sameRun && resume.After < sure {
			w.failf("place %+v, which was lost with all after %d, was answered %+v", lost, shared, d)
		}
		w.count("a lost place was refused", 1)
		read.SetPlace(resume)
		w.insist(e, latecomer, &read, func(f wire.Frame) bool {
			return f.Type() == wire.TypeDelivery && d.Decode(f.Body()) == nil && d.Result != wire.RetryLater
		})
		if d.Result != wire.OK && d.Result != wire.Truncated {
			w.failf("place %+v, from which a reader was told to go on, was answered %+v", resume, d)
		}
	}
}
