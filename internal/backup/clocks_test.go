package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A datedWorld has one group, which stores a record every five seconds. Its clocks can be wrong.
type datedWorld struct {
	*world
	*group
	state    *broker.Broker
	verdicts vsr.Op
	real     time.Time
	wrong    time.Duration
	records  []datedRecord
}

type datedRecord struct {
	op    vsr.Op
	date  time.Time
	right bool // the clocks were
}

const datedStep = 5 * time.Second

func newDatedWorld(t *testing.T, keep time.Duration) *datedWorld {
	w := newWorld(t, 1)
	w.groups, w.store.changed = w.groups[:1], nil
	w.writer = w.newWriter(w.store, backup.Settings{Roots: 1, Keep: keep})
	d := &datedWorld{world: w, group: w.groups[0], state: broker.New(), real: w.now}
	d.unmarked = true
	d.setClocks(0)
	d.commit(broker.AppendInitialLimits(make([]byte, vsr.HeaderSize), broker.DefaultLimits()), 1)
	return d
}

func (d *datedWorld) setClocks(wrong time.Duration) {
	d.wrong, d.leads = wrong, append(d.leads, dates.LeadAfter{After: d.log[d.head()].Last, Millis: -wrong.Milliseconds()})
}

func (d *datedWorld) commit(entry []byte, numbers int) {
	size, last := len(entry), d.log[d.head()]
	if entry, d.verdicts = d.state.AppendVerdicts(entry, d.verdicts, vsr.MaxBody); len(entry) > size {
		numbers++
	}
	e := vsr.Seal(vsr.Header{
		Parent: last.Sum, Op: last.Op + 1, Last: last.Last + wire.Commit(numbers), Numbers: uint32(numbers),
		Kind: vsr.KindBatch, Format: uint8(wire.LatestFormat), Clock: uint64(d.real.UnixMilli()),
	}, entry)
	d.state.Apply(e, nil)
	d.log, d.needs = append(d.log, e), append(d.needs, max(1, e.Op-1))
}

// run stores so many records, and backs each up. Every fourth has a checkpoint.
func (d *datedWorld) run(records int) {
	for range records {
		d.real = d.real.Add(datedStep)
		d.now, d.backupLag = d.real.Add(d.wrong), d.wrong
		heard := d.log[d.head()].Last
		write := wire.Submit{Nonce: wire.Nonce{1}, Since: heard, Window: 1, Tenure: wire.Yield, First: 1, Writes: []wire.Write{{Topic: []byte("t")}}}
		command := wire.Command{Gateway: true, Heard: heard, Name: fmt.Append(nil, "gw-", len(d.records))}
		command.Pack(&write, nil)
		d.commit(command.Append(make([]byte, vsr.HeaderSize)), 2)
		if d.records = append(d.records, datedRecord{d.head(), d.now, d.wrong == 0}); len(d.records)%4 == 0 {
			d.checkpoint = d.head()
		}
		d.round()
	}
}

func (d *datedWorld) restored(plans []catalog.Plan, err error) (vsr.Op, error) {
	if err != nil {
		return 0, err
	}
	r := d.newRebuild()
	err = errors.Join(r.Advance(d.t.Context(), d.archive(), plans[0], plans[0].Chain.Head), r.Close())
	return r.Head().Op, err
}

// expectRightTimes restores and replays the time of each record that right clocks have dated, from one on.
func (d *datedWorld) expectRightTimes(first int) {
	d.t.Helper()
	ctx, a := d.t.Context(), d.archive()
	for i := first; i < len(d.records)-1; i++ {
		r := d.records[i]
		if !r.right {
			continue
		}
		all, _ := a.Catalog(ctx)
		if got, err := d.restored(a.Plans(ctx, all, r.date.Add(time.Second))); err != nil || got != r.op {
			d.t.Fatalf("a restore of %v ends at entry %d, want %d: %v", r.date, got, r.op, err)
		}
		want := []vsr.Op{r.op}
		for next := i + 1; next < len(d.records) && d.records[next].date.Before(r.date); next++ { // slow clocks have dated these, so they may be of that time too
			want = append(want, d.records[next].op)
		}
		var got []vsr.Op
		err := a.Replay(ctx, "t", r.date.Add(-time.Second), r.date.Add(time.Second), func(b backup.Batch) error { got = append(got, b.Entry.Op); return nil })
		if err != nil || !slices.Equal(got, want) {
			d.t.Fatalf("a replay of %v gives the entries %v, want %v: %v", r.date, got, want, err)
		}
	}
}

func wrongFor(d *datedWorld, wrong time.Duration) {
	d.run(10)
	d.setClocks(wrong)
	d.run(10)
	d.setClocks(0)
}

func TestWrongClocksSpoilNoOtherTime(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -2 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			d := newDatedWorld(t, 4*time.Minute) // which is longer than all this, and has it copy a base each minute
			wrongFor(d, wrong)
			d.run(20)
			if bases := d.writer.Catalog().Chains[0].Bases; len(bases) < 3 {
				t.Fatalf("it has the bases %+v", bases)
			}
			d.expectRightTimes(0)

			d.rewrite(func(ch *catalog.Chain) { ch.Rises, ch.Confirmed = nil, time.Time{} }) // as release 0.6.0 left it
			d.expectRightTimes(0)
			d.writer, d.copiers = d.newWriter(d.store, backup.Settings{Roots: 1}), nil
			d.run(2)
			a := &backup.Archive{Store: d.store}
			v, err := a.Verify(t.Context())
			if err := errors.Join(err, a.Report(t.Context(), v)); err != nil {
				t.Fatal(err)
			}
			if d.run(2); d.offer().Unconfirmed {
				t.Errorf("after verify it offers %v", d.offer())
			}
			d.expectRightTimes(0)
		})
	}
}

func TestKeepDeletesOldTimesAndOnlyThoseAfterWrongClocks(t *testing.T) {
	const kept = 24
	for _, wrong := range []time.Duration{time.Hour, -2 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			d := newDatedWorld(t, kept*datedStep)
			wrongFor(d, wrong)
			for range 16 {
				d.run(4)
				d.expectRightTimes(max(0, len(d.records)-kept))
			}
			all := d.writer.Catalog()
			if first := all.Chains[0].First; first < d.records[20].op || all.Times().Has(d.records[5].date) {
				t.Errorf("it still has entry %d, and offers %v", first, all.Times())
			}
		})
	}
}

func TestATimeThatWentByTwiceIsTheFirstUnlessTheOperatorSaysOtherwise(t *testing.T) {
	d := newDatedWorld(t, 0)
	d.run(20)
	d.setClocks(-10 * datedStep)
	d.run(20)
	first, second := d.records[15], d.records[25]
	all := d.writer.Catalog()
	plans, err := all.Plans(first.date)
	if got, err := d.restored(plans, err); err != nil || got != first.op || !plans[0].Again || !second.date.Equal(first.date) {
		t.Errorf("it restores entry %d, want %d: %+v, %v", got, first.op, plans, err)
	}
	if got, err := d.restored(all.PlansAfterFall(first.date)); err != nil || got != second.op {
		t.Errorf("after the fall it restores entry %d, want %d: %v", got, second.op, err)
	}
	var got []vsr.Op
	err = d.archive().Replay(t.Context(), "t", first.date, first.date.Add(time.Second), func(b backup.Batch) error { got = append(got, b.Entry.Op); return nil })
	if err != nil || !slices.Equal(got, []vsr.Op{first.op, second.op}) {
		t.Errorf("a replay gives the entries %v: %v", got, err)
	}
}

func TestASplitUnderWrongClocksIsInJustTheLaterRestores(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -2 * time.Hour} {
		w := newWorld(t, 1)
		w.store.changed = nil
		pass := func() (middle time.Time) {
			for round := range 12 {
				if w.now = w.now.Add(time.Second); round == 6 {
					middle = w.now
				}
				for _, g := range w.groups {
					g.write(0)
					g.checkpoint = g.head()
				}
				w.round()
			}
			return middle
		}
		w.writer = w.newWriter(w.store, backup.Settings{Keep: 24 * time.Hour})
		before := pass()
		w.stepClocks(wrong)
		w.split(0)
		pass()
		w.stepClocks(-wrong)
		after := pass()
		all := w.writer.Catalog()
		if plans, err := all.Plans(before); err != nil || len(plans) != 2 || !all.Times().Has(before) {
			t.Errorf("with clocks wrong by %v, the time before the split has %d groups: %v", wrong, len(plans), err)
		}
		if plans, err := all.Plans(after); err != nil || len(plans) != 3 || plans[2].Split != 0 || !all.Times().Has(after) {
			t.Errorf("with clocks wrong by %v, the time after the split has %d groups: %v", wrong, len(plans), err)
		}
	}
}

func TestWrongClocksHideNoGap(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -2 * time.Hour} {
		d := newDatedWorld(t, 0)
		d.run(8)
		miss := func() (gap time.Time) {
			d.down = true
			d.run(8)
			d.down = false
			return d.real.Add(-4 * datedStep)
		}
		var gap time.Time
		if d.setClocks(wrong); wrong < 0 { // so that the date falls within the gap
			gap = miss()
		}
		d.run(8)
		if d.setClocks(0); wrong > 0 {
			gap = miss()
		}
		d.run(8)
		if all := d.writer.Catalog(); len(all.Chains) != 2 || all.Times().Has(gap) {
			t.Errorf("with clocks wrong by %v, its %d chains offer %v, which includes %v", wrong, len(all.Chains), all.Times(), gap)
		}
		if err := d.archive().Replay(t.Context(), "t", gap, gap.Add(datedStep), func(backup.Batch) error { return nil }); err == nil {
			t.Errorf("with clocks wrong by %v, it replays the gap", wrong)
		}
		d.expectRightTimes(len(d.records) - 4)
	}
}
