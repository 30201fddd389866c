package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// This file is an operator who takes the cluster back in time with a salvage, and finishes the restore,
// while machines and edges crash. The oracle's part is promise O13:
//
//   - Each record that both histories have is served under the number and the view id that it had.
//   - Until the restore is finished no record is released, and no gateway gets one from before it.
//   - Then a gateway gets all of those or none, as the operator has decided, and is told if it gets none.
//     Those that the survivor did not know to be committed it never gets.

// A goingBack is one salvage.
type goingBack struct {
	w      *World
	parent *oracle
	disk   *vfs.Mem // the successor's
	holder *machine // which gets that disk
	head   vsr.Header
	report salvage.Report
	common wire.Commit // the two logs are the same through here
}

// planSalvage salvages the copy of one disk. It returns nil if that is empty, or lacks part of its retained log.
// On every second machine the command has a clock that is an hour fast.
func (w *World) planSalvage(m *machine) *goingBack {
	g := &goingBack{w: w, parent: w.oracle, holder: m}
	if g.disk, g.report = w.transplant(m, w.backup[m.index], time.Duration(m.index%2)*time.Hour, w.rand.Uint64); g.disk == nil || g.report.Holes != nil {
		return nil
	}
	_, found := m.inspect(w.backup[m.index])
	g.head = found.Head
	return g
}

// install stops every node, and starts the successor's.
func (g *goingBack) install() {
	w, formatted := g.w, 0
	for _, m := range w.machines {
		m.crash(true)
		m.fs, m.onCopy = g.disk, false
		if m != g.holder {
			m.fs = vfs.NewMem(w.rand.Uint64())
		}
		if m != g.holder && formatted < w.plan.Replicas/2 {
			formatted++
			if err := store.FormatInView(m.fs, m.identity(), g.head.View); err != nil {
				w.failf("format: %v", err)
			}
		}
		w.self.after(time.Second+w.upTo(200*ms), m.start)
	}
	for _, e := range w.edges {
		e.crash()
		e.start()
	}
	w.count("salvaged and ran", 1)
}

// disturb crashes some part of the cluster, or none, and waits for a primary.
func (g *goingBack) disturb() {
	w := g.w
	w.await(healLimit, func() string { // three restarts at once are safe only once every disk is whole
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.claimsWhole() }) {
			return "after a salvage, a replica does not get the log"
		}
		return ""
	})
	switch w.rand.IntN(4) {
	case 0:
		w.crashAll()
	case 1:
		w.bounce(w.victim(), func(*machine) {})
	case 2:
		e := pick(w.rand, w.edges...)
		e.crash()
		e.start()
	}
	w.runFor(w.while())
}

// commit has a primary commit an operator's command, and repeats it until one says so.
func (w *World) commit(command []byte) {
	done := false
	w.await(healLimit, func() string {
		if m := w.primary(); m != nil && !done {
			m.run(func() { m.node.Commit(command, 1, func(_ wire.Commit, err error) { done = done || err == nil }) })
		}
		if done {
			return ""
		}
		return "an operator's command is not committed"
	})
}

// finish checks the successor before and after its restore is finished.
func (g *goingBack) finish(cancel bool) {
	w := g.w
	auditor := edge.Identity{Name: "auditor", Role: edge.Consumer, Speaks: wire.LatestFormat}
	gateway := edge.Identity{Name: "listener", Role: edge.Gateway, Follow: []string{""}, Speaks: wire.LatestFormat}
	listens := !w.plan.Group.Several() // where gateways may follow only commands

	g.disturb()
	restored := g.read(auditor)
	g.checkIdentities(restored)
	w.commit(broker.AppendConfigure(nil, broker.Limits{MaxAge: ms, MaxBytes: 1}, broker.FieldMaxAge|broker.FieldMaxBytes))
	w.commit(broker.AppendRemake(nil, broker.Name{Name: "newer", Owner: "auditor"}))
	w.churn(20)
	g.disturb()
	g.checkNothingReleased(restored, g.read(auditor))
	w.commit(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxAge|broker.FieldMaxBytes))
	if listens && len(restored.records) > 0 {
		for _, e := range w.edges {
			if d := g.fetch(e, gateway, wire.Place{}, true); len(g.restoredIn(&d)) > 0 {
				w.failf("O13: a gateway got a command from before a salvage, on which no operator had decided")
			}
		}
		w.count("salvage: commands withheld", 1)
	}

	w.commit(broker.AppendFinishRestore(nil, w.primaryLineage().History.Began, cancel))
	g.disturb()
	if listens {
		g.checkDecision(g.read(gateway), g.read(auditor), cancel)
	}
	w.commit(broker.AppendConfigure(nil, broker.Limits{MaxAge: ms}, broker.FieldMaxAge))
	w.await(healLimit, func() string {
		if w.churn(5); len(g.read(auditor).records) > 0 {
			return "a successor releases nothing, though its restore is finished"
		}
		return ""
	})
}

// checkNothingReleased compares two readings of an unfinished restore. What the parent had released is served only until its entries are deleted.
func (g *goingBack) checkNothingReleased(first, later reading) {
	for _, commit := range slices.Sorted(maps.Keys(later.records)) {
		if _, had := first.records[commit]; !had {
			g.w.failf("O13: a successor has record %d, which it did not serve before", commit)
		}
	}
	for _, commit := range slices.Sorted(maps.Keys(first.records)) {
		if _, has := later.records[commit]; !has && (commit > first.floor || !g.parentHadRead(first.records[commit])) {
			g.w.failf("O13: a successor has lost record %d from before its salvage, though the restore is unfinished", commit)
		}
	}
}

// parentHadRead reports whether the parent was free to release a record. A fleet command's is read once its valve has confirmed it.
func (g *goingBack) parentHadRead(r wire.Record) bool {
	if !g.w.controlRoom.has(r.Commit) {
		same := g.parent.between(nil, r.Commit-1, r.Commit)
		return len(same) == 1 && same[0].read
	}
	for _, c := range g.parent.reference.Consumers()() {
		if c.Name == valvePosition && bytes.HasPrefix(r.Topic, []byte(c.Prefix)) && c.Position >= r.Commit {
			return true
		}
	}
	return false
}

func (w *World) primaryLineage() broker.Lineage {
	var l broker.Lineage
	w.await(healLimit, func() string {
		if m := w.primary(); m != nil && m.node.Status().IsPrimary {
			l = m.node.History().Lineage()
			return ""
		}
		return "there is no primary"
	})
	return l
}

func (g *goingBack) checkIdentities(r reading) {
	limited := slices.Contains(g.w.plan.Faults, "retention limit")
	for _, commit := range slices.Sorted(maps.Keys(r.records)) {
		if commit > g.common {
			continue // the parent never committed its entry
		}
		same, view := g.parent.between(nil, commit-1, commit), g.parent.reference.Views().Place(commit).View
		if record := r.records[commit]; g.w.controlRoom.has(commit) {
			g.w.controlRoom.recipientOf(&record)
		} else if len(same) != 1 || !bytes.Equal(same[0].Payload, r.records[commit].Payload) {
			g.w.failf("O13: a successor has a record at commit %d, and its parent had none or another", commit)
		}
		if got := r.views[commit]; got != 0 && view != 0 && got != view {
			g.w.failf("O13: record %d is of view %x in a successor, and of %x in its parent", commit, got, view)
		}
	}
	for _, wr := range g.parent.between(nil, wire.Commit(g.report.Through), g.common) { // which are too new to have been released
		if _, found := r.records[wr.commit]; !found && !wr.read && wr.discarded == 0 && !limited {
			g.w.failf("O13: a successor lacks record %d, which was among its survivor's last", wr.commit)
		}
		g.w.count("salvage: one of the last records kept its number", 1)
	}
}

func (g *goingBack) checkDecision(heard, kept reading, cancel bool) {
	w := g.w
	for _, commit := range slices.Sorted(maps.Keys(kept.records)) {
		uncertain := uint64(commit) > g.report.Through
		if uncertain && !cancel {
			w.count("salvage: an uncertain command was not delivered", 1)
		}
		switch _, got := heard.records[commit]; {
		case uncertain && got:
			w.failf("O13: a gateway got command %d, and the histories are known to share only those through %d", commit, g.report.Through)
		case cancel && got:
			w.failf("O13: a gateway got command %d, which was cancelled", commit)
		case (cancel || uncertain) && !heard.released:
			w.failf("O13: a gateway passed command %d, which was withheld, and was not told", commit)
		case !cancel && !uncertain && !got && kept.records[commit].Expiry == 0 && !w.controlRoom.has(commit):
			w.failf("O13: a gateway did not get command %d, which was to be delivered", commit)
		}
	}
	if len(kept.records) > 0 {
		w.count(fmt.Sprint("salvage: commands cancelled: ", cancel), 1)
	}
}

// A reading is what a reader got of the records from before the salvage.
type reading struct {
	floor    wire.Commit
	records  map[wire.Commit]wire.Record
	views    map[wire.Commit]wire.ViewID
	released bool // it was told that it had missed some
}

func (g *goingBack) read(id edge.Identity) reading {
	r := reading{records: map[wire.Commit]wire.Record{}, views: map[wire.Commit]wire.ViewID{}}
	for place := (wire.Place{}); place.After <= g.head.Last; {
		d := g.fetch(pick(g.w.rand, g.w.edges...), id, place, false)
		if d.Result != wire.OK && d.Result != wire.Truncated {
			g.w.failf("a successor answers %+v to a reader at %+v", d, place)
		}
		for _, record := range g.restoredIn(&d) {
			if r.records[record.Commit] = record; !d.Earlier {
				r.views[record.Commit] = d.View
			}
		}
		place, r.released, r.floor = d.Place(), r.released || d.Released, max(r.floor, d.Floor)
	}
	return r
}

func (g *goingBack) restoredIn(d *wire.Delivery) (records []wire.Record) {
	for data := d.Data; len(data) > 0; {
		var r wire.Record
		var err error
		if data, err = r.NextStamped(data); err != nil {
			g.w.failf("a successor's answer is malformed: %v", err)
		}
		if r.Commit <= g.head.Last {
			records = append(records, r)
		}
	}
	return records
}

// fetch returns an edge's first answer, which is RetryLater only if that is allowed.
func (g *goingBack) fetch(e *edgeHost, id edge.Identity, place wire.Place, mayWait bool) (d wire.Delivery) {
	m := &wire.Fetch{ID: 1}
	m.SetPlace(place)
	g.w.insist(e, id, m, func(f wire.Frame) bool {
		return f.Type() == wire.TypeDelivery && d.Decode(bytes.Clone(f.Body())) == nil && (mayWait || d.Result != wire.RetryLater)
	})
	return d
}
