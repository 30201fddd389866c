package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var seeds = flag.Int("seeds", 12, "how many random runs")

const keep = 40 * time.Second

// A world is a cluster, a store and a backup process. It checks the store after every change, which is where a crash could leave it.
type world struct {
	unscrubbed bool // so only "verify" can find changed bytes

	t         *testing.T
	format    wire.Format
	rng       *rand.Rand
	backupLag time.Duration // how far the backup's own clock is behind now
	now       time.Time
	groups    []*group
	histories map[[16]byte]*history
	splits    *wire.Map
	born      map[int]time.Time // the time of each split, by its child
	store     *memory
	writer    *backup.Writer
	copiers   []*backup.Copier
	rivals    []*process         // in place of that one
	had       catalog.Spans      // every time that the store has offered
	standbys  []*salvage.Rebuild // by group
	checked   map[int]uint64     // a hash of each chain and its objects, as they were last checked
	restored  map[string]bool
	damaged   bool // the test has spoilt an object
}

func newWorld(t *testing.T, seed int) *world {
	w := &world{t: t, format: wire.Format7, rng: rand.New(rand.NewPCG(uint64(seed), 0)), now: time.Unix(1<<30, 0).UTC(), histories: map[[16]byte]*history{}, born: map[int]time.Time{}, checked: map[int]uint64{}, restored: map[string]bool{}}
	w.store = &memory{objects: map[string][]byte{}, changed: func() {
		if err := w.check(); err != nil && !t.Failed() && !w.damaged {
			t.Errorf("seed %d: %v", seed, err)
		}
	}}
	for range 2 {
		g := &group{w: w, history: &history{log: make([]vsr.Entry, 1), needs: []vsr.Op{1}}}
		g.history, w.groups = g.branch(0), append(w.groups, g)
	}
	return w
}

func (w *world) archive() *backup.Archive {
	return &backup.Archive{Store: &memory{objects: maps.Clone(w.store.objects)}}
}

func (w *world) check() error {
	ctx, a := context.Background(), w.archive()
	all, err := a.Catalog(ctx)
	if errors.Is(err, backup.ErrNoBackup) && len(w.had) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	for i := range all.Chains {
		if err := w.checkChain(a, &all.Chains[i]); err != nil {
			return err
		}
	}
	for group := range all.Groups {
		if facts, err := a.Facts(ctx, all, group); err != nil || len(facts.Revoked) < w.groups[group].revokedCopied {
			return errors.Join(err, fmt.Errorf("group %d has %d revocations", group, len(facts.Revoked)))
		}
	}
	times, recent := all.Times(), catalog.Spans{{Through: w.now}}
	offered := times
	if w.rivals != nil { // the last catalog of one that has been taken over may show for a moment, but it reports none of that
		offered = slices.Concat(w.rivals[0].Catalog().Times(), w.rivals[1].Catalog().Times())
	}
	for _, span := range offered {
		w.had = w.had.With(span)
	}
	if plans, err := all.Plans(time.Time{}); err == nil {
		slowest := slices.MinFunc(plans, func(a, b catalog.Plan) int { return a.Chain.Through.Compare(b.Chain.Through) })
		recent[0].From = slowest.Chain.Through.Add(-keep)
	}
	if got, want := times.Within(recent), w.had.Within(recent); len(want.Without(got)) > 0 {
		return fmt.Errorf("it has %v, and has had %v\n%s", got, want, all.Bytes())
	}
	return nil
}

func (w *world) checkChain(a *backup.Archive, chain *catalog.Chain) error {
	state := xxh3.HashString(fmt.Sprint(*chain))
	folder := fmt.Sprintf("/%06d/", chain.Number)
	for name, data := range w.store.objects {
		if strings.Contains(name, folder) {
			state += xxh3.HashSeed(data, xxh3.HashString(name))
		}
	}
	if w.checked[chain.Number] == state {
		return nil
	}
	w.checked[chain.Number] = state
	truth, next := w.histories[chain.History], chain.First
	for entries, err := range a.Entries(context.Background(), chain, chain.First) {
		if err != nil {
			return err
		}
		for _, e := range entries {
			if next++; !bytes.Equal(e.Bytes, truth.log[next-1].Bytes) {
				return fmt.Errorf("entry %d stands in the place of %d", e.Op, next-1)
			}
		}
	}
	for _, b := range chain.Bases {
		if next != chain.Head+1 || b.Op > 0 && b.Needs > truth.needs[b.Ready] {
			return fmt.Errorf("a restore from %+v would lack records; the log ends before %d", b, next)
		}
		if !b.From.IsZero() && (b.Ready > chain.Head || b.From.UnixMilli() < int64(truth.log[b.Ready].Clock)) {
			return fmt.Errorf("%+v is offered too soon", b)
		}
		if at, err := a.Checkpoint(context.Background(), chain, b, nil); b.Op > 0 && (err != nil || at != truth.log[b.Op].Header) {
			return errors.Join(fmt.Errorf("the checkpoint of %+v is wrong", b), err)
		}
	}
	return nil
}

// work has a group write, release and checkpoint. A rough one may release what has not been copied, or go back in time.
func (w *world) work(index int, rough bool) {
	g := w.groups[index]
	if rough {
		w.reshape(index)
	}
	needs := g.head() - min(g.head(), 8)
	if rough && w.rng.IntN(8) == 0 {
		needs = g.head()
	}
	for range w.rng.IntN(8) {
		g.write(needs)
	}
	if w.rng.IntN(2) == 0 {
		g.checkpoint = g.head()
	}
}

// reshape may salvage, split or resize a group, or revoke a credential.
func (w *world) reshape(index int) {
	switch g, choice := w.groups[index], w.rng.IntN(25); {
	case choice < 2 && g.head() > 0:
		back := max(1, g.head()/2)
		for _, split := w.splits.LastSplit(index); back < g.head() && g.log[back].Last <= split; {
			back++
		}
		g.salvage(back)
	case choice < 4 && len(w.groups) < 5:
		w.split(index)
	case choice < 5:
		g.lineup++
	case choice < 15:
		g.revoked++
	}
}

func (w *world) split(index int) {
	g := w.groups[index]
	g.write(0)
	w.now = w.now.Add(time.Second) // or a millisecond that has been offered would come to need the child
	g.write(0)
	child := &group{w: w, history: g.branch(g.head()), checkpoint: g.checkpoint, lineup: g.lineup + 1, leads: g.leads}
	w.splits = cmp.Or(w.splits, &wire.Map{Roots: 2}).With(wire.GroupSplit{Parent: index, At: g.log[g.head()].Last, ID: child.id})
	w.born[len(w.groups)], w.groups = w.now, append(w.groups, child)
}

// newWriter fills in the settings that are zero.
func (w *world) newWriter(store bucket.Store, s backup.Settings) *backup.Writer {
	s.Cluster, s.Roots, s.Format = cmp.Or(s.Cluster, "c"), cmp.Or(s.Roots, 2), func(context.Context) (wire.Format, error) { return w.format, nil }
	if s.Operator == nil {
		s.Operator = operator
	}
	writer, err := backup.NewWriter(store, s)
	if err != nil {
		w.t.Fatal(err)
	}
	writer.SetPieceBytes(250)
	writer.SkipCourtesy()
	return writer
}

// round starts the process if it is dead, and reports whether all went well.
func (w *world) round() (ok bool) {
	ctx := context.Background()
	if w.writer == nil {
		w.writer, w.copiers = w.newWriter(w.store, backup.Settings{Keep: keep}), nil
	}
	for index := len(w.copiers); index < len(w.writer.Catalog().Groups); index++ {
		w.copiers = append(w.copiers, w.writer.Copier(index, w.groups[index], true))
	}
	ok = len(w.copiers) == len(w.groups)
	for index, c := range w.copiers {
		if w.groups[index].down {
			continue
		}
		caughtUp, err := c.Round(ctx)
		head := w.groups[index].log[w.groups[index].head()]
		if err == nil {
			if task := c.DueBase(ctx); task != nil {
				for g := w.groups[index]; w.store.fate != nil && g.head() < head.Op+3; {
					g.write(g.head() - min(g.head(), 4))
				}
				err = task()
			}
		}
		if ok = ok && caughtUp && err == nil; err != nil && w.store.fate == nil {
			w.t.Error(err)
		}
		if caughtUp {
			w.groups[index].revokedCopied = w.groups[index].revoked
			all, _ := w.archive().Catalog(ctx)
			if plan, ok := all.Plan(index, time.Time{}); !ok || plan.Chain.HeadSum != head.Sum {
				w.t.Errorf("group %d is said to be copied, and its plan is %+v", index, plan.Chain)
			}
		}
	}
	if !w.unscrubbed {
		ok = w.writer.Scrub(ctx) == nil && ok
	}
	return errors.Join(w.writer.ReadReport(ctx), w.writer.FindMissing(ctx), w.writer.Tidy(ctx, w.now.Add(-w.backupLag))) == nil && ok
}

// finish ends the faults, and requires a whole backup with no garbage, whose gaps the primaries know of.
func (w *world) finish() {
	w.store.fate = nil
	w.store.comeBack()
	w.store.deliver(func() bool { return true })
	for _, g := range w.groups {
		g.down = false
	}
	settle := func() {
		w.round()
		if w.round(); !w.round() {
			w.t.Fatal("the backup does not catch up")
		}
	}
	settle()
	if err := w.restoreAll(); err != nil {
		w.t.Error(err)
	}
	w.follow(0)
	heads := w.follow(0)
	for index, g := range w.groups {
		if heads[index] != g.log[g.head()].Header || !w.standbys[index].Ready() {
			w.t.Errorf("the standby of group %d stays at entry %d of %d", index, heads[index].Op, g.head())
		}
		if times := w.writer.Catalog().GroupTimes(index); len(times) > 1 && !g.report.GapTo.After(times[len(times)-2].Through) {
			w.t.Errorf("group %d has %v, and has been told %+v", index, times, g.report)
		}
	}
	old := maps.Clone(w.store.objects)
	for range 6 {
		w.now = w.now.Add(keep)
		for _, g := range w.groups {
			g.write(g.head())
			g.checkpoint = g.head()
		}
		settle()
	}
	for name := range w.store.objects {
		if old[name] != nil && (strings.HasPrefix(name, catalog.LogPrefix) || strings.HasPrefix(name, catalog.StatePrefix)) {
			w.t.Errorf("%s is never deleted", name)
		}
	}
}

func TestACrashOrAnErrorAtAnyCallLosesNothing(t *testing.T) {
	slow.Skip(t)
	for _, mode := range []struct {
		crashes bool
		fate    fate
	}{{false, refused}, {false, unanswered}, {true, refused}, {true, unanswered}, {false, delayed}, {false, vanished}, {false, throttled}} {
		t.Run(fmt.Sprintf("%+v", mode), func(t *testing.T) {
			t.Parallel()
			for at, calls := 1, 1; at <= calls && !t.Failed(); at++ {
				w := newWorld(t, 1)
				var dead bool
				calls, w.store.fate = 0, func() fate {
					calls++
					dead = dead || calls == at && mode.crashes
					if calls == at {
						return mode.fate
					} else if dead {
						return refused
					}
					return answered
				}
				for step := range 5 {
					if w.format = wire.Format7; step < 2 {
						w.format = wire.Format6
					}
					w.work(0, false)
					w.work(1, false)
					if w.round(); dead {
						w.writer, dead = nil, false
					}
					w.store.comeBack()
				}
				w.finish()
			}
		})
	}
}

func TestEveryTimeThatIsOfferedCanBeRestoredWhateverTheStoreDoes(t *testing.T) {
	t.Parallel()
	var gaps, orphans int
	for seed := 0; seed < *seeds && !t.Failed(); seed++ {
		w, faults := newWorld(t, seed), rand.New(rand.NewPCG(uint64(seed), 1))
		w.store.fate = func() fate {
			if faults.IntN(4+seed%12*5) > 0 {
				return answered
			}
			return []fate{refused, unanswered, delayed, delayed, vanished, throttled}[faults.IntN(6)]
		}
		for step := range 40 {
			if w.format = wire.Format7; step < seed%3*20 {
				w.format = wire.Format6
			}
			w.work(w.rng.IntN(len(w.groups)), true)
			for _, g := range w.groups[2:] { // a split's child may go uncopied for long
				g.down = seed%2 == 0 && (g.down || g.report.To == "") && w.rng.IntN(20) > 0
				if g.down {
					orphans++
				}
			}
			if w.round(); w.rng.IntN(8) == 0 {
				w.writer = nil
			}
			w.store.comeBack()
			w.store.deliver(func() bool { return faults.IntN(4) == 0 })
			w.follow(10)
			if err := w.restoreAll(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if w.finish(); len(w.had) > 1 {
			gaps++
		}
		if t.Failed() {
			t.Fatal("that was seed", seed)
		}
	}
	if gaps == 0 || orphans == 0 {
		t.Errorf("%d runs had a gap, and %d steps an uncopied group", gaps, orphans)
	}
}

func TestABackupOffersLaterTimesAgainOnceItsDamageIsFound(t *testing.T) {
	for victim, victims := 0, 1; victim < 3*victims; victim++ {
		w := newWorld(t, 1)
		for range 4 {
			for _, g := range w.groups {
				g.write(2) // so that every later time needs nearly all of the log
				g.write(2)
				g.checkpoint = g.head()
			}
			w.round()
		}
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(w.store.objects)), isOfCatalog)
		name := names[victim/3]
		if victims, w.damaged = len(names), true; victim%3 == 0 {
			delete(w.store.objects, name) // which the writer finds by itself
		} else {
			w.store.objects[name] = []byte("rot")
			if w.unscrubbed = victim%3 == 2; !w.unscrubbed { // which finds it if later times need it
				rotted := w.now
				for range 5 {
					w.now = w.now.Add(time.Second)
					w.round()
				}
				if v, err := w.archive().Verify(t.Context()); err != nil || len(v.Times) == 0 || !v.Times[len(v.Times)-1].Through.After(rotted) {
					t.Fatalf("after %s has changed at %v, it can restore %v: %v", name, rotted, v.Times, err)
				}
			}
			a := &backup.Archive{Store: w.store}
			if v, err := a.Verify(t.Context()); errors.Join(err, a.Report(t.Context(), v)) != nil {
				t.Fatal(err)
			}
		}
		found := w.now
		for range 5 {
			w.now = w.now.Add(time.Second)
			w.round()
		}
		v, err := w.archive().Verify(t.Context())
		if offered := w.writer.Catalog().Times(); err != nil || len(v.Times) == 0 || !v.Times[len(v.Times)-1].Through.After(found) || len(offered.Without(v.Times)) > 0 {
			t.Fatalf("after the loss of %s at %v, it offers %v and can restore %v: %v", name, found, offered, v.Times, err)
		}
		if err := w.restoreAll(); err != nil {
			t.Fatalf("after the loss of %s: %v", name, err)
		}
	}
}

func isOfCatalog(name string) bool { return strings.HasPrefix(name, catalog.Name) }

// Each group's copy then has its own few moments, and no time is in them all.
func TestCopiesWithGapsBetweenThemAreDeletedInTurn(t *testing.T) {
	all := catalog.Catalog{Groups: make([]catalog.Group, 2)}
	for number := range 10 {
		at := time.Unix(int64(1+number/2*86400+number%2), 0)
		all.Chains = append(all.Chains, catalog.Chain{Number: number, Group: number % 2, Through: at, Bases: []catalog.Base{{From: at}}})
	}
	if all.Prune(time.Hour, time.Now()); len(all.Chains) != 4 {
		t.Errorf("%d chains remain, want each group's last two", len(all.Chains))
	}
}

func TestVerifyNamesEachLostObjectAndOffersOnlyWhatRemains(t *testing.T) {
	inBothForms(t, verifyWithoutEachObject)
}

// inBothForms runs a test before and after the cluster's switch to format 7.
func inBothForms(t *testing.T, test func(*testing.T, *world)) {
	for _, format := range []wire.Format{wire.Format6, wire.Format7} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			w := newWorld(t, 1)
			w.format = format
			test(t, w)
		})
	}
}

func verifyWithoutEachObject(t *testing.T, w *world) {
	ctx := t.Context()
	for range 8 {
		w.work(0, false)
		w.work(1, false)
		w.round()
	}
	all := w.writer.Catalog()
	if v, err := w.archive().Verify(ctx); err != nil || len(v.Faults) > 0 || v.Times.String() != all.Times().String() {
		t.Fatalf("a whole backup gives %+v, %v", v, err)
	}
	for name, data := range w.store.objects {
		for _, spoilt := range [][]byte{nil, data[:len(data)-1]} {
			a := &backup.Archive{Store: &memory{objects: maps.Clone(w.store.objects)}}
			if a.Store.(*memory).objects[name] = spoilt; spoilt == nil {
				_ = a.Store.Delete(ctx, name)
			}
			v, err := a.Verify(ctx)
			start, _, _ := strings.Cut(name, "-")
			if spared := name == catalog.SpareName || isOfCatalog(name) && w.format >= wire.Format7; spared && spoilt == nil {
				if err != nil || v.Times.String() != all.Times().String() {
					t.Errorf("without %s it offers %v, %v", name, v.Times, err)
				}
			} else if said := fmt.Sprint(v.Faults, err); !strings.Contains(said, start) {
				t.Errorf("without %s it says %s", name, said)
			}
			piece, isPiece := catalog.ParsePiece(name)
			if !isPiece {
				continue
			}
			g := w.groups[all.Chain(piece.Chain).Group]
			for op := piece.First; op <= g.head() && g.needs[op] <= piece.Last; op++ {
				if at := time.UnixMilli(int64(g.log[op].Clock)); len(v.Times.Within(catalog.Spans{{From: at, Through: at}})) > 0 {
					t.Errorf("without %s it offers the time of entry %d", name, op)
				}
			}
		}
	}
}

func TestAStoreHasOneWriterAndOneCluster(t *testing.T) { inBothForms(t, tryOtherWriters) }

func tryOtherWriters(t *testing.T, w *world) {
	ctx := t.Context()
	w.round()
	key, _ := age.GenerateX25519Identity()
	for _, s := range []backup.Settings{{Cluster: "other"}, {Cluster: "c", Recipients: []string{key.Recipient().String()}}} {
		if w.newWriter(w.store, s).Tidy(ctx, w.now) == nil {
			t.Errorf("%+v may write to it", s)
		}
	}
	old := w.writer
	w.writer = nil
	w.round()
	if err := old.Tidy(ctx, w.now); !errors.Is(err, backup.ErrTakenOver) {
		t.Errorf("the older writer gets %v", err)
	}
	names := w.catalogNames()
	spare := w.store.objects[names[1]]
	for _, name := range names {
		delete(w.store.objects, name)
	}
	w.damaged = true
	if w.newWriter(w.store, backup.Settings{}).Tidy(ctx, w.now) == nil || w.writer.Tidy(ctx, w.now) == nil {
		t.Error("a writer goes on without the catalog")
	}
	w.setCatalogs(map[string][]byte{strings.TrimSuffix(names[1], ".spare"): spare})
	w.damaged = false
	w.finish()
}

// catalogNames returns that of the catalog, and then its spare's.
func (w *world) catalogNames() []string {
	numbered := slices.DeleteFunc(slices.Sorted(maps.Keys(w.store.objects)), func(name string) bool {
		e, ok := catalog.ParseEdition(name)
		return !ok || e.IsClaim()
	})
	if len(numbered) > 0 {
		return numbered
	}
	return []string{catalog.Name, catalog.SpareName}
}

// setCatalogs replaces all of the store's.
func (w *world) setCatalogs(objects map[string][]byte) {
	maps.DeleteFunc(w.store.objects, func(name string, _ []byte) bool { return isOfCatalog(name) })
	maps.Copy(w.store.objects, objects)
}

func FuzzParse(f *testing.F) {
	f.Add(backup.FactsBytes(backup.Facts{Revoked: make([]wire.Revocation, 2)}))
	f.Add([]byte(catalog.Piece{First: 1, Last: 2}.Name()))
	f.Add([]byte(`{"version":1,"groups":[{},{}],"map":{"Roots":1,"Splits":[{}]},"next_chain":1,"chains":[{"first":1,"bases":[{"needs":1}]}]}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = backup.ParseFacts(data)
		new(catalog.Catalog).Keeper().IsGarbage(string(data))
		catalog.ParseEdition(string(data))
		if all, err := catalog.Parse(data); err == nil {
			_, _ = all.Plans(time.Time{})
			_, _ = all.Plans(time.Now())
			all.Prune(time.Second, time.Now())
		}
	})
}

func TestABackupRestoresTheTimesAfterItsDateHasFallen(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	w.now, w.damaged = w.now.Add(-time.Hour), true
	fallen := w.now.Add(time.Minute)
	for range 2 {
		for _, g := range w.groups {
			g.write(0)
		}
		w.round()
		w.now = fallen.Add(time.Minute)
	}
	if _, err := w.writer.Catalog().Plans(fallen); err == nil {
		t.Error("a time that has come twice is taken for the second")
	}
	if _, err := w.writer.Catalog().PlansAfterFall(fallen.Add(-time.Hour)); err == nil {
		t.Error("it takes a time to which the date never fell")
	}
	plans, err := w.writer.Catalog().PlansAfterFall(fallen)
	if err != nil || len(plans) != len(w.groups) {
		t.Fatal(plans, err)
	}
	for group, plan := range plans {
		var want vsr.Header
		for _, e := range w.groups[group].log {
			if int64(e.Clock) <= fallen.UnixMilli() {
				want = e.Header
			}
		}
		r := w.newRebuild()
		if err := errors.Join(r.Advance(t.Context(), w.archive(), plan, plan.Chain.Head), r.Close()); err != nil || r.Head() != want {
			t.Errorf("group %d has entry %d, want %d: %v", group, r.Head().Op, want.Op, err)
		}
	}
}
