package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// rewrite edits the stored catalog.
func (w *world) rewrite(edit func(*catalog.Chain)) *catalog.Catalog {
	all := w.writer.Catalog().Clone()
	for i := range all.Chains {
		edit(&all.Chains[i])
	}
	name := w.catalogNames()[0]
	w.store.objects[name], _ = bucket.Seal(name, all.Bytes())
	return all
}

func (w *world) expectOffered(want catalog.Spans) {
	w.t.Helper()
	if v, err := w.archive().Verify(w.t.Context()); err != nil || v.Times.String() != want.String() {
		w.t.Errorf("verify offers %v, %v; want %v", v.Times, err, want)
	}
}

func TestNoTimeIsOfferedForEntriesThatHaveNone(t *testing.T) {
	w := newWorld(t, 1)
	for _, g := range w.groups {
		g.firstRelease = true
		g.write(0)
		g.write(0)
		g.firstRelease = false
	}
	upgraded := w.now
	w.round()
	w.now = w.now.Add(time.Minute)
	w.round()
	times := w.writer.Catalog().Times()
	if len(times) != 1 || times[0].From.Before(upgraded) {
		t.Fatalf("it offers %v", times)
	}
	old := w.rewrite(func(ch *catalog.Chain) { ch.Bases[0].From = time.UnixMilli(0) }) // as release 0.5.0 did
	w.expectOffered(times)
	plan, _ := old.Plan(0, upgraded.Add(-time.Hour))
	if r := w.newRebuild(); errors.Join(r.Advance(t.Context(), w.archive(), plan, plan.Chain.Head), r.Close()) == nil {
		t.Error("it restores a time before the upgrade")
	}
}

func TestAnOlderCatalogGivesNoTimeThatASalvageLost(t *testing.T) {
	w := newWorld(t, 1)
	for step := range 6 {
		if w.now = w.now.Add(3 * time.Second); step == 3 {
			w.groups[1].write(0)
			w.groups[1].salvage(2)
		}
		w.round()
	}
	times := w.writer.Catalog().Times()
	if old := w.rewrite(func(ch *catalog.Chain) { ch.Undone = nil }); len(times) != 2 || len(old.Times()) != 1 {
		t.Fatalf("it offers %v, and release 0.5.0 %v", times, old.Times())
	}
	w.expectOffered(times)
	for at := times[0].From; !at.After(times[1].Through); at = at.Add(time.Second / 2) {
		old := w.rewrite(func(ch *catalog.Chain) { ch.Undone = nil })
		if _, err := w.archive().Plans(t.Context(), old, at); (err == nil) != times.Has(at) {
			t.Errorf("it has %v, and a restore of %v gives %v", times, at, err)
		}
	}
	if err := w.archive().Replay(t.Context(), "", times[0].From, times[1].Through, nil); err == nil {
		t.Error("a replay passes over the lost time")
	}
	if err := w.archive().Replay(t.Context(), "", times[1].From.Add(time.Millisecond), times[1].Through, nil); err != nil {
		t.Error("a replay of a later time:", err)
	}
}

func (w *world) offer() catalog.Offer { return w.writer.Catalog().Offer((*catalog.Catalog).Times) }

func TestABackupWithAnOlderCatalogOffersNoTimeThatASalvageLost(t *testing.T) {
	w := newWorld(t, 1)
	for step := range 6 {
		if w.now = w.now.Add(3 * time.Second); step == 3 {
			w.groups[1].write(0)
			w.groups[1].salvage(2)
		}
		w.round()
	}
	if offer := w.offer(); offer.Unconfirmed || len(offer.Times) != 2 {
		t.Fatalf("a new backup offers %v", offer)
	}
	w.rewrite(func(ch *catalog.Chain) { // as release 0.5.0 did
		if ch.Undone, ch.Confirmed = nil, (time.Time{}); ch.Group == 0 {
			ch.Bases[0].From = time.UnixMilli(0)
		}
	})
	w.writer, w.damaged = nil, true
	for range 3 {
		w.round()
		if err := w.offersTooMuch(); err != nil || !w.offer().Unconfirmed {
			t.Fatalf("it offers %v: %v", w.offer(), err)
		}
		w.now = w.now.Add(3 * time.Second)
	}
	if len(w.offer().Times) != 1 {
		t.Errorf("of the times since the upgrade it offers %v", w.offer())
	}
	a := &backup.Archive{Store: w.store}
	v, err := a.Verify(t.Context())
	if err := errors.Join(err, a.Report(t.Context(), v), w.writer.ReadReport(t.Context())); err != nil || w.offer().String() != v.Times.String() || len(v.Times) != 2 {
		t.Errorf("verify has found %v, and it offers %v: %v", v.Times, w.offer(), err)
	}
}

func TestABackupWithNoTimeAfterTheDateHasFallenIsFailing(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	w.damaged = true // it ceases to offer times that it has had
	for _, step := range []time.Duration{-time.Hour, 2 * time.Hour} {
		w.now = w.now.Add(step)
		for _, g := range w.groups {
			g.write(0)
		}
		w.round()
		w.round()
		v, _ := w.archive().Verify(t.Context())
		ends, err := backup.Finish(w.writer.Catalog())
		for _, said := range []string{v.Unfinished, w.groups[0].report.Trouble, fmt.Sprint(err)} {
			if !ends || strings.Contains(said, "has fallen") != (step < 0) {
				t.Errorf("after a step of %v it has %v, and says %q; it ends: %v", step, v.Times, said, ends)
			}
		}
	}
}

func TestAWholeReplayNeedsASplitsChildFromItsBirthOnlyIfItHasThatTime(t *testing.T) {
	for _, beganBefore := range []bool{false, true} {
		w := newWorld(t, 1)
		if beganBefore {
			w.round()
		}
		w.split(0)
		for _, g := range w.groups {
			for range 4 {
				g.write(g.head())
			}
			g.checkpoint = g.head()
		}
		for range 3 {
			w.round()
		}
		if err := w.archive().Replay(t.Context(), "", time.Time{}, time.Time{}, nil); (err != nil) != beganBefore {
			t.Errorf("with the time of the split (%v), a whole replay gives %v", beganBefore, err)
		}
	}
}

func TestAWholeReplayDoesNotNeedWhatKeepHasDeletedOfASplitsChild(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	w.split(0)
	for range 6 {
		w.round()
		w.now = w.now.Add(keep)
		child := w.groups[2]
		child.write(child.head())
		child.checkpoint = child.head()
	}
	w.round()
	if all, _ := w.archive().Catalog(t.Context()); !all.HasTimeBefore(2) || !all.GroupTimes(2)[0].From.After(w.born[2].Add(keep)) {
		t.Fatalf("the child's beginning alone should be gone: %s", all.Bytes())
	}
	if err := w.archive().Replay(t.Context(), "", time.Time{}, time.Time{}, nil); err != nil {
		t.Error(err)
	}
}

func TestKeysAreReadAsEditorsSaveThem(t *testing.T) {
	identity, _ := age.GenerateX25519Identity()
	key, file := identity.String(), filepath.Join(t.TempDir(), "key")
	for text, refusal := range map[string]string{
		"\ufeff# a key\r\n" + key + "\r\n": "",
		"# a key \n \n  " + key + " \t":    "",
		"# a key\n" + key[:40]:             "line 2",
		"# a key\n":                        "no secret key",
	} {
		_ = os.WriteFile(file, []byte(text), 0o600)
		keys, err := backup.ReadKeys(file)
		if refusal == "" && len(keys) != 1 || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal) || strings.Contains(err.Error(), key[20:40])) {
			t.Errorf("%q gives %d keys, %v", text, len(keys), err)
		}
	}
}

func TestNoChainsNumberIsUsedAgainAfterTheCatalogIsPutBack(t *testing.T) {
	inBothForms(t, putCatalogBack)
}

func putCatalogBack(t *testing.T, w *world) {
	w.round()
	name := w.catalogNames()[1]
	spare := map[string][]byte{strings.TrimSuffix(name, ".spare"): w.store.objects[name]}
	salvage := func() (chain int) {
		w.groups[1].salvage(1)
		w.round()
		return w.writer.Catalog().Newest(1).Number
	}
	used := salvage()
	w.setCatalogs(spare)
	w.writer, w.damaged = nil, true
	if salvage() == used {
		t.Errorf("two logs have their pieces in chain %d", used)
	}
}

func TestTheSalvageOfASplitsChildBeforeItsFirstCopyIsAGap(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	w.split(0)
	child := w.groups[2]
	child.down = true
	w.round()
	w.now = w.now.Add(time.Second)
	child.write(0)
	child.salvage(child.head() - 1)
	child.down = false
	for range 3 {
		w.round()
	}
	if times := w.writer.Catalog().Times(); len(times) != 2 || !child.report.GapTo.Equal(times[1].From) {
		t.Errorf("the backup has %v, and the child has been told %+v", times, child.report)
	}
}

func TestASplitsChildWhoseCopyHasYetToReachTheSplitIsRestoredFromItsParent(t *testing.T) {
	w := newWorld(t, 1)
	for range 10 {
		w.groups[0].write(0)
	}
	w.round()
	w.split(0)
	w.round()
	w.round()
	all, early := w.writer.Catalog().Clone(), w.groups[2].log[3].Header
	child := all.Newest(2)
	child.Head, child.HeadSum, child.Commit, child.Through = early.Op, early.Sum, early.Last, time.UnixMilli(int64(early.Clock))
	plans, err := all.Plans(time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	r := w.newRebuild()
	err = errors.Join(r.Advance(t.Context(), w.archive(), plans[2], plans[2].Chain.Head), r.Close())
	if split := w.splits.SplitOf(2).At; err != nil || r.Head().Last != split-1 {
		t.Errorf("it ends at commit %d, and the split is %d: %v", r.Head().Last, split, err)
	}
}

// A first copy begins with the entries that the group is about to delete.
func TestOnlyEntriesThatAreDeletedAfterTheBackupBeganLeaveAGap(t *testing.T) {
	for name, c := range map[string]struct {
		checkpoint, outrunAt vsr.Op
		gap                  bool
	}{
		"before the first checkpoint": {0, 10, false},
		"after a checkpoint":          {5, 10, false},
		"after it has caught up":      {0, 30, true},
	} {
		w := newWorld(t, 1)
		g := w.groups[0]
		for _, g := range w.groups {
			for range 20 {
				g.write(c.checkpoint)
			}
			g.checkpoint = c.checkpoint
		}
		g.outrunAt = c.outrunAt
		w.round()
		for range 20 {
			g.write(0)
		}
		for range 4 {
			w.round()
		}
		if all, _ := w.archive().Catalog(t.Context()); len(all.Of(0)) != 2 {
			t.Fatalf("%s: the group should have outrun one copy: %s", name, all.Bytes())
		}
		err := w.archive().Replay(t.Context(), "", time.Time{}, time.Time{}, nil)
		if (err != nil) != c.gap || g.report.GapFrom.IsZero() == c.gap {
			t.Errorf("%s: a whole replay gives %v, and the group is told %+v", name, err, g.report)
		}
	}
}

func TestNoReplayReadsToTheEndWhileAParentsCopyEndsBeforeItsSplit(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	since := w.now
	w.split(0)
	for _, down := range []bool{true, false} {
		w.groups[0].down = down
		for range 3 {
			w.round()
		}
		for _, since := range []time.Time{{}, since} {
			if err := w.archive().Replay(t.Context(), "", since, time.Time{}, nil); (err != nil) != down || down && !strings.Contains(err.Error(), "ends before the split") {
				t.Errorf("with the parent down (%v), a replay since %v gives %v", down, since, err)
			}
		}
	}
}

// Release 0.6.0 would take a piece in blocks for a missing one.
func TestTheCatalogChangesItsFormBeforeItListsALogOfFormat7(t *testing.T) {
	w := newWorld(t, 1)
	w.format = wire.Format6
	w.round()
	w.format = wire.Format7
	w.groups[0].write(0)
	_, err := w.copiers[0].Round(t.Context())
	if all, _ := w.archive().Catalog(t.Context()); err != nil || all.Version != catalog.Numbered {
		t.Errorf("the round gives %v, and leaves a catalog of version %d", err, all.Version)
	}
}
