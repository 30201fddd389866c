package backup

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var seeds = flag.Int("seeds", 12, "how many random runs")

var errFault = errors.New("an injected fault")

// A memory is a store that fails when it is told to.
type memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	// fails says whether the next call fails, and whether it takes effect all the same.
	fails   func() (fails, done bool)
	changed func()
}

func (m *memory) call(changes bool, do func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var fails, done bool
	if m.fails != nil {
		fails, done = m.fails()
	}
	if !fails || done {
		if do(); changes && m.changed != nil {
			m.changed()
		}
	}
	if fails {
		return errFault
	}
	return nil
}

func (m *memory) String() string { return "memory" }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	return m.call(true, func() { m.objects[name] = data })
}

func (m *memory) Delete(_ context.Context, name string) error {
	return m.call(true, func() { delete(m.objects, name) })
}

func (m *memory) Get(_ context.Context, name string) (data []byte, err error) {
	if err = m.call(false, func() { data = m.objects[name] }); err == nil && data == nil {
		err = bucket.ErrMissing
	}
	return data, err
}

func (m *memory) List(_ context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var names []string
		if err := m.call(false, func() { names = slices.Sorted(maps.Keys(m.objects)) }); err != nil {
			yield("", err)
			return
		}
		for _, name := range names {
			if strings.HasPrefix(name, prefix) && name > after && !yield(name, nil) {
				return
			}
		}
	}
}

// A group stands for the replicas of one. Its state after an op is just that op's number.
type group struct {
	w          *world
	history    [16]byte
	log        []vsr.Entry // by op, from 0
	needs      []vsr.Op    // the oldest entry that the state after each op retains
	checkpoint vsr.Op
	report     admin.Backup
}

func stateAt(op vsr.Op) []byte { return bytes.Repeat(fmt.Append(nil, op), 200) }

func (g *group) head() vsr.Op { return vsr.Op(len(g.log) - 1) }

func (g *group) write(needs vsr.Op) {
	g.w.now = g.w.now.Add(time.Duration(g.w.rng.IntN(3)) * time.Second)
	last := g.log[g.head()]
	h := vsr.Header{Parent: last.Sum, Op: last.Op + 1, Last: last.Last + 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format5), Clock: uint64(g.w.now.UnixMilli())}
	g.log = append(g.log, vsr.Seal(h, append(make([]byte, vsr.HeaderSize), g.history[:]...)))
	g.needs = append(g.needs, max(needs, g.needs[last.Op]))
	g.w.histories[g.history] = g
}

func (g *group) Pulse(_ context.Context, q admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	if g.report = *q.Report; q.Mark {
		g.write(0)
	}
	return admin.Pulse{Date: g.w.now, Op: uint64(g.head()), Commit: g.log[g.head()].Last}, g.history, nil
}

func (g *group) Tap() Tap { return g }
func (g *group) Close()   {}

func (g *group) State(context.Context) (moving.State, error) {
	return moving.State{Applied: g.head(), Keep: g.needs[g.head()], Checkpoint: g.checkpoint}, nil
}

func (g *group) Entries(_ context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
	if from > through {
		return nil
	} else if from < min(g.needs[g.head()], g.checkpoint+1) {
		return moving.ErrLeftBehind
	}
	return take(g.log[from : through+1])
}

func (g *group) Checkpoint(ctx context.Context, take func(vsr.Chunk) error) (moving.State, error) {
	disk, _, err := store.Open(vfs.NewMem(1), store.Identity{Cluster: g.history}, store.Options{SegmentSize: 8 << 10})
	if err == nil {
		err = disk.StartAt(g.log[g.checkpoint].Header, bytes.NewReader(stateAt(g.checkpoint)))
	}
	for chunk := (vsr.Chunk{Size: 1}); err == nil && chunk.Offset+int64(len(chunk.Data)) < chunk.Size; {
		if chunk, err = disk.CheckpointChunk(0, chunk.Offset+int64(len(chunk.Data)), 200); err == nil {
			err = take(chunk)
		}
	}
	state, _ := g.State(ctx)
	return state, err
}

const keep = 40 * time.Second

// A world is a cluster, a store and a backup process. It checks the store after every change, which is where a crash could leave it.
type world struct {
	t         *testing.T
	rng       *rand.Rand
	now       time.Time
	groups    []*group
	histories map[[16]byte]*group
	store     *memory
	writer    *Writer
	copiers   []*Copier
	had       catalog.Spans // every time that the store has offered
}

func newWorld(t *testing.T, seed int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(uint64(seed), 0)), now: time.UnixMilli(1 << 40).UTC(), histories: map[[16]byte]*group{}}
	w.store = &memory{objects: map[string][]byte{}, changed: func() {
		if err := w.check(); err != nil && !t.Failed() {
			t.Errorf("seed %d: %v", seed, err)
		}
	}}
	for index := range 2 {
		w.groups = append(w.groups, &group{w: w, history: [16]byte{1, byte(index)}, log: make([]vsr.Entry, 1), needs: []vsr.Op{1}})
	}
	return w
}

func (w *world) archive() *Archive { return &Archive{Store: &memory{objects: w.store.objects}} }

func (w *world) check() error {
	ctx, a := context.Background(), w.archive()
	all, err := a.Catalog(ctx)
	if err != nil {
		return err
	}
	for i := range all.Chains {
		if err := w.checkChain(a, &all.Chains[i]); err != nil {
			return err
		}
	}
	for group := range all.Groups {
		if _, err := a.Facts(ctx, all, group); err != nil {
			return err
		}
	}
	times, recent := all.Times(catalog.Undamaged), catalog.Spans{{Through: w.now}}
	for _, span := range times {
		w.had = w.had.With(span)
	}
	if plans, err := all.Plans(time.Time{}); err == nil {
		slowest := slices.MinFunc(plans, func(a, b catalog.Plan) int { return a.Chain.Through.Compare(b.Chain.Through) })
		recent[0].From = slowest.Chain.Through.Add(-keep)
	}
	if got, want := times.Within(recent), w.had.Within(recent); got.String() != want.String() {
		return fmt.Errorf("it has %v, and has had %v", got, want)
	}
	return nil
}

func (w *world) checkChain(a *Archive, chain *catalog.Chain) error {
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
		var state []byte
		_, err := a.Checkpoint(context.Background(), chain, b, func(r io.Reader) (err error) { state, err = io.ReadAll(r); return err })
		if b.Op > 0 && (err != nil || !bytes.Equal(state, stateAt(b.Op))) {
			return errors.Join(fmt.Errorf("the checkpoint of %+v is wrong", b), err)
		}
	}
	return nil
}

// work has a group write, release and checkpoint. A rough one may release what has not been copied, or go back in time.
func (w *world) work(index int, rough bool) {
	g := w.groups[index]
	if back := g.head() / 2; rough && w.rng.IntN(25) == 0 {
		next := *g
		next.history[15]++
		next.log, next.needs, next.checkpoint = slices.Clone(g.log[:back+1]), slices.Clone(g.needs[:back+1]), back
		w.histories[g.history] = new(*g)
		*g = next
		g.write(0)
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

// round starts the process if it is dead, and reports whether all went well.
func (w *world) round() (ok bool) {
	ctx := context.Background()
	if w.writer == nil {
		writer, err := NewWriter(ctx, w.store, Settings{Cluster: "c", Roots: len(w.groups), Keep: keep})
		if err != nil {
			return false
		}
		w.writer, writer.pieceBytes, w.copiers = writer, 250, nil
		for index, g := range w.groups {
			w.copiers = append(w.copiers, writer.Copier(index, g, true))
		}
	}
	ok = true
	for index, c := range w.copiers {
		caughtUp, err := c.Round(ctx)
		head := w.groups[index].log[w.groups[index].head()]
		if err == nil {
			if task := c.DueBase(ctx); task != nil {
				for g := w.groups[index]; w.store.fails != nil && g.head() < head.Op+3; {
					g.write(g.head() - min(g.head(), 4))
				}
				err = task()
			}
		}
		if ok = ok && caughtUp && err == nil; err != nil && !errors.Is(err, errFault) {
			w.t.Error(err)
		}
		if caughtUp {
			all, _ := w.archive().Catalog(ctx)
			if plan, ok := all.Plan(index, time.Time{}); !ok || plan.Chain.HeadSum != head.Sum {
				w.t.Errorf("group %d is said to be copied, and its plan is %+v", index, plan.Chain)
			}
		}
	}
	return w.writer.Tidy(ctx, w.now) == nil && ok
}

// finish ends the faults, and requires a whole backup with no garbage, whose gaps the primaries know of.
func (w *world) finish() {
	w.store.fails = nil
	settle := func() {
		w.round()
		if w.round(); !w.round() {
			w.t.Fatal("the backup does not catch up")
		}
	}
	settle()
	for index, g := range w.groups {
		if times := w.writer.Catalog().GroupTimes(index, catalog.Undamaged); len(times) > 1 && !g.report.GapTo.After(times[len(times)-2].Through) {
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
	for _, mode := range []struct{ crashes, done bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", mode), func(t *testing.T) {
			t.Parallel()
			for at, calls := 1, 1; at <= calls && !t.Failed(); at++ {
				w := newWorld(t, 1)
				var dead bool
				calls, w.store.fails = 0, func() (bool, bool) {
					calls++
					dead = dead || calls == at && mode.crashes
					return dead || calls == at, calls == at && mode.done
				}
				for range 5 {
					w.work(0, false)
					w.work(1, false)
					if w.round(); dead {
						w.writer, dead = nil, false
					}
				}
				w.finish()
			}
		})
	}
}

func TestRandomFaultsGapsAndSalvages(t *testing.T) {
	t.Parallel()
	gaps := 0
	for seed := 0; seed < *seeds && !t.Failed(); seed++ {
		w, faults := newWorld(t, seed), rand.New(rand.NewPCG(uint64(seed), 1))
		w.store.fails = func() (bool, bool) { return faults.IntN(4+seed%20) == 0, faults.IntN(2) == 0 }
		for range 30 {
			w.work(w.rng.IntN(2), true)
			if w.round(); w.rng.IntN(5) == 0 {
				w.writer = nil
			}
		}
		if w.finish(); len(w.had) > 1 {
			gaps++
		}
	}
	if gaps == 0 {
		t.Error("no run had a gap")
	}
}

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
	w, ctx := newWorld(t, 1), t.Context()
	for range 8 {
		w.work(0, false)
		w.work(1, false)
		w.round()
	}
	all := w.writer.Catalog()
	if v, err := w.archive().Verify(ctx); err != nil || len(v.Faults) > 0 || v.Times.String() != all.Times(catalog.Undamaged).String() {
		t.Fatalf("a whole backup gives %+v, %v", v, err)
	}
	for name, data := range w.store.objects {
		for _, spoilt := range [][]byte{nil, data[:len(data)-1]} {
			a := &Archive{Store: &memory{objects: maps.Clone(w.store.objects)}}
			if a.Store.(*memory).objects[name] = spoilt; spoilt == nil {
				_ = a.Store.Delete(ctx, name)
			}
			v, err := a.Verify(ctx)
			start, _, _ := strings.Cut(name, "-")
			if said := fmt.Sprint(v.Faults, err); (name != catalog.SpareName || spoilt != nil) && !strings.Contains(said, start) {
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

func TestAStoreHasOneWriterAndOneCluster(t *testing.T) {
	w, ctx := newWorld(t, 1), t.Context()
	w.round()
	for _, s := range []Settings{{Cluster: "other"}, {Cluster: "c", Recipients: []string{"age1"}}} {
		if _, err := NewWriter(ctx, w.store, s); err == nil {
			t.Errorf("%+v may write to it", s)
		}
	}
	old := w.writer
	w.writer = nil
	w.round()
	if err := old.Tidy(ctx, w.now); !errors.Is(err, ErrTakenOver) {
		t.Errorf("the older writer gets %v", err)
	}
	delete(w.store.objects, catalog.Name)
	if _, err := NewWriter(ctx, w.store, Settings{Cluster: "c"}); err == nil || w.writer.Tidy(ctx, w.now) == nil {
		t.Error("a writer goes on without the catalog")
	}
	w.store.objects[catalog.Name] = w.store.objects[catalog.SpareName]
	w.finish()
}

func FuzzParse(f *testing.F) {
	f.Add(Facts{Revoked: make([]wire.Revocation, 2)}.bytes())
	f.Add([]byte(catalog.Piece{First: 1, Last: 2}.Name()))
	f.Add([]byte(`{"version":1,"groups":[{},{}],"map":{"Roots":1,"Splits":[{}]},"next_chain":1,"chains":[{"first":1,"bases":[{"needs":1}]}]}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = parseFacts(data)
		new(catalog.Catalog).IsGarbage(string(data))
		if all, err := catalog.Parse(data); err == nil {
			_, _ = all.Plans(time.Time{})
			_, _ = all.Plans(time.Now())
			all.Prune(time.Second, time.Now())
		}
	})
}
