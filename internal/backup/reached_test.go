package backup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// idle lets time go by without an entry.
func (d *datedWorld) idle(span time.Duration) {
	d.real = d.real.Add(span)
	d.now = d.real.Add(d.wrong)
}

func (d *datedWorld) expectRefused(at time.Time) {
	d.t.Helper()
	all, a := d.writer.Catalog(), d.archive()
	_, plain := all.Plans(at)
	_, afterFall := all.PlansAfterFall(at)
	replay := a.Replay(d.t.Context(), "t", d.records[0].date, at, func(backup.Batch) error { return nil })
	if plain == nil || afterFall == nil || replay == nil || all.Times().Has(at) {
		d.t.Errorf("it takes %v, and offers %v: %v, %v, %v", at, all.Times(), plain, afterFall, replay)
	}
}

func TestFastClocksOfferNoTimeAfterTheBackupsEnd(t *testing.T) {
	stall := func(d *datedWorld) {
		if d.idle(datedStep); !d.round() || d.writer.Catalog().Chains[0].Quiet.IsZero() {
			d.t.Fatal("the catalog does not say that the log was quiet")
		}
	}
	correct := func(d *datedWorld) { d.setClocks(0); d.run(4) }
	for name, story := range map[string]func(*datedWorld){
		"they are still fast":           func(*datedWorld) {},
		"they are still fast, and idle": stall,
		"they were corrected":           correct,
		"they dated a quiet log":        func(d *datedWorld) { stall(d); correct(d) },
		"they dated a quiet log in a catalog of 0.7.0": func(d *datedWorld) {
			stall(d)
			quiet := d.now
			correct(d)
			old := d.rewrite(func(ch *catalog.Chain) { ch.Quiet, ch.QuietAfter = quiet, 0 })
			if at := d.real.Add(time.Minute); old.Times().Has(at) {
				d.t.Errorf("it offers %v", old.Times())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatedWorld(t, 0)
			d.run(8)
			d.setClocks(time.Hour)
			d.run(4)
			story(d)
			d.expectRefused(d.real.Add(time.Minute))
			if fast := d.records[9].date; d.wrong == 0 && d.writer.Catalog().Times().Has(fast) {
				t.Errorf("it offers %v, which is yet to come", fast)
			}
			if gap := d.writer.Catalog().Gap(0); !gap.From.IsZero() {
				t.Errorf("it reports the gap %v", gap)
			}
			if got, err := d.restored(d.writer.Catalog().Plans(d.records[6].date)); err != nil || got != d.records[6].op {
				t.Errorf("a restore of an earlier time ends at entry %d: %v", got, err)
			}
		})
	}
}

func TestATimeThatTheClocksJumpedOverIsNoOccurrence(t *testing.T) {
	for name, steps := range map[string][]time.Duration{"in one step": {0}, "in two": {-2 * datedStep, 0}} {
		t.Run(name, func(t *testing.T) {
			const back = -10 * datedStep
			d := newDatedWorld(t, 0)
			d.run(20)
			d.setClocks(back)
			d.run(20)
			d.setClocks(back - time.Hour)
			for _, wrong := range steps {
				d.run(1)
				d.setClocks(back + wrong)
			}
			d.run(4)
			twice, once, all := d.records[25], d.records[33], d.writer.Catalog()
			if got, err := d.restored(all.PlansAfterFall(twice.date)); err != nil || got != twice.op {
				t.Errorf("after the fall it restores entry %d, want %d: %v", got, twice.op, err)
			}
			plans, err := all.Plans(once.date)
			if got, err := d.restored(plans, err); err != nil || got != once.op || plans[0].Again {
				t.Errorf("it restores entry %d, want %d, which came once: %+v, %v", got, once.op, plans, err)
			}
		})
	}
}

func TestATimeThatWentByInAnIdleLogIsAnOccurrence(t *testing.T) {
	d := newDatedWorld(t, 0)
	d.run(20)
	d.setClocks(-10 * datedStep)
	d.run(1)
	d.idle(time.Minute)
	d.run(1)
	if got, err := d.restored(d.writer.Catalog().PlansAfterFall(d.records[15].date)); err != nil || got != d.records[20].op {
		t.Errorf("it restores entry %d, want %d: %v", got, d.records[20].op, err)
	}
}

func TestTheTimesBeforeAFallStayRestorable(t *testing.T) {
	for _, back := range []time.Duration{15 * datedStep, time.Hour} {
		for _, later := range []int{1, 8} { // a base follows the fall, or none
			d := newDatedWorld(t, 0)
			d.run(10)
			d.idle(time.Minute)
			d.run(10)
			d.setClocks(-back)
			d.run(later)
			all, r := d.writer.Catalog(), d.records[18]
			plans, err := all.Plans(r.date)
			if got, err := d.restored(plans, err); err != nil || got != r.op || plans[0].MayRecur != r.date.After(d.now) {
				t.Fatalf("after a fall of %v it restores entry %d, want %d: %+v, %v", back, got, r.op, plans, err)
			}
			var got []vsr.Op
			err = d.archive().Replay(t.Context(), "t", r.date, r.date.Add(time.Second), func(b backup.Batch) error { got = append(got, b.Entry.Op); return nil })
			v, failure := d.archive().Verify(t.Context())
			if err := errors.Join(err, failure); err != nil || !slices.Equal(got, []vsr.Op{r.op}) || !v.Times.Has(r.date) || !all.Gap(0).From.IsZero() {
				t.Errorf("after a fall of %v a replay gives %v, verify offers %v, and the gap is %v: %v", back, got, v.Times, all.Gap(0), err)
			}
			if _, setBack := all.SetBack(0); (setBack != nil) != (v.Unfinished != "") {
				t.Errorf("verify says %q, and the backup %v", v.Unfinished, setBack)
			}
		}
	}
}

// A seam has its survivor's date. The first primary then dates the log, perhaps by fast clocks.
func TestALostTimeLastsFromTheSurvivorToTheFirstPrimary(t *testing.T) {
	for _, wrong := range []time.Duration{0, time.Hour} {
		d := newDatedWorld(t, 0)
		d.run(8)
		d.commit(broker.AppendConfigure(make([]byte, vsr.HeaderSize), broker.Limits{}, 0), 1) // which takes the last verdicts
		last := d.log[d.head()]
		d.idle(time.Millisecond)
		d.commit(broker.AppendBeginHistory(make([]byte, vsr.HeaderSize), d.id, d.id, last.Last), 1)
		d.commit(broker.AppendConfigure(make([]byte, vsr.HeaderSize), broker.Limits{}, 0), 1)
		d.round()
		d.idle(time.Minute)
		lost := d.real
		d.setClocks(wrong - wire.ClockJump)
		d.real = d.real.Add(wire.ClockJump)
		d.run(2)
		d.setClocks(-wire.ClockJump)
		d.run(8)
		d.expectRefused(lost)
		all, r := d.writer.Catalog(), d.records[14]
		plan := map[bool]func(time.Time) ([]catalog.Plan, error){false: all.Plans, true: all.PlansAfterFall}[wrong != 0]
		if got, err := d.restored(plan(r.date)); err != nil || got != r.op {
			t.Errorf("with first clocks wrong by %v it restores entry %d, want %d: %v", wrong, got, r.op, err)
		}
	}
}

// Clocks that are fast from a start on look like a long outage, and clocks that go fast again like the correction of slow ones.
func TestNoTimeIsOfferedThatFastClocksMayHaveLeaptOver(t *testing.T) {
	for name, story := range map[string]func(*datedWorld) (leaptOver time.Time){
		"after an outage of all nodes": func(d *datedWorld) time.Time {
			d.idle(time.Minute)
			real := d.real
			d.setClocks(time.Hour - wire.ClockJump)
			d.real = d.real.Add(wire.ClockJump)
			d.run(4)
			return real.Add(time.Minute)
		},
		"for a second time": func(d *datedWorld) time.Time {
			wrongFor(d, time.Hour)
			d.run(4)
			d.setClocks(2 * time.Hour)
			d.run(4)
			return d.real.Add(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatedWorld(t, 0)
			d.run(8)
			d.expectRefused(story(d))
			all := d.writer.Catalog()
			if got, err := d.restored(all.Plans(d.records[7].date)); err != nil || got != d.records[7].op || !all.Gap(0).From.IsZero() {
				t.Errorf("a restore of the time before ends at entry %d, and the gap is %v: %v", got, all.Gap(0), err)
			}
		})
	}
}

func TestNoRestoreTakesTheReplacedHistoryThatAnOlderProcessWentBackTo(t *testing.T) {
	w := newWorld(t, 1)
	w.groups, w.store.changed = w.groups[:1], nil
	w.writer = w.newWriter(w.store, backup.Settings{Roots: 1})
	g := w.groups[0]
	copier := w.writer.Copier(0, g, true)
	goOn := func(h *history) (last time.Time) {
		g.history = h
		for range 3 {
			w.now = w.now.Add(time.Second)
			if g.write(0); runTasks(copier, copier.DueBase) != nil {
				t.Fatal("a round fails")
			}
		}
		return w.writer.Catalog().Newest(0).Through
	}
	old := g.history
	goOn(old)
	g.salvage(g.head())
	g.id = config.NextHistory(old.id)
	salvaged := g.history
	end := goOn(salvaged)
	dead := goOn(old)
	all := w.writer.Catalog()
	if plan, ok := all.Follow(0, 0); !ok || plan.Chain.History != salvaged.id {
		t.Errorf("a standby follows %+v", plan.Chain)
	}
	if _, err := all.Plans(dead); err == nil || all.Times().Has(dead) || !all.Times().Has(end) {
		t.Errorf("it offers %v, where the history ends at %v: %v", all.Times(), end, err)
	}
}
