package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A watched store calls before ahead of each call, one at a time. That may fail the call.
type watched struct {
	bucket.Store
	mu     *sync.Mutex
	before func(verb, name string) error
}

func watch(s bucket.Store, before func(verb, name string) error) watched {
	return watched{s, new(sync.Mutex), before}
}

func (s watched) call(verb, name string, do func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.before(verb, name); err != nil {
		return err
	}
	return do()
}

func (s watched) Put(ctx context.Context, name string, data []byte) error {
	return s.call("put", name, func() error { return s.Store.Put(ctx, name, data) })
}

func (s watched) Swap(ctx context.Context, name string, old, data []byte) error {
	return s.call("swap", name, func() error { return s.Store.Swap(ctx, name, old, data) })
}

func (s watched) Delete(ctx context.Context, name string) error {
	return s.call("delete", name, func() error { return s.Store.Delete(ctx, name) })
}

func (s watched) Get(ctx context.Context, name string) (data []byte, err error) {
	err = s.call("get", name, func() error { data, err = s.Store.Get(ctx, name); return err })
	return data, err
}

func (s watched) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	if err := s.call("list", prefix, func() error { return nil }); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return s.Store.List(ctx, prefix, after)
}

// A process is one of several that write to a store.
type process struct {
	*backup.Writer
	w       *world
	copiers []*backup.Copier
	ended   bool
	pause   func() // runs before its call number pauseAt
	pauseAt int
}

func (w *world) newProcess() *process {
	p := &process{w: w}
	p.Writer = w.newWriter(watch(w.store, func(string, string) error {
		if p.pauseAt--; p.pauseAt == 0 {
			p.pause()
		}
		return nil
	}), backup.Settings{Keep: keep})
	for index, g := range w.groups {
		p.copiers = append(p.copiers, p.Copier(index, g, true))
	}
	return p
}

// step lets so much time pass that pruning has work, and runs each task once.
func (p *process) step() {
	ctx, w := context.Background(), p.w
	note := func(err error) bool {
		p.ended = p.ended || errors.Is(err, backup.ErrTakenOver)
		return err == nil
	}
	w.now = w.now.Add(keep / 2)
	for index, c := range p.copiers {
		g := w.groups[index]
		g.write(g.head() - min(g.head(), 6))
		if g.checkpoint, g.revoked = g.head(), g.revoked+1; p.ended {
			return
		}
		revoked := g.revoked
		if caughtUp, err := c.Round(ctx); note(err) {
			if caughtUp {
				g.revokedCopied = max(g.revokedCopied, revoked)
			}
			if task := c.DueBase(ctx); task != nil {
				note(task())
			}
		}
	}
	if !p.ended {
		note(p.Tidy(ctx, w.now))
	}
}

// One writer is paused before each of its calls in turn. The other goes on meanwhile: for long enough to delete every catalog
// that the first has seen, or until a call of its own, after which the first goes on.
func TestAWriterThatIsPausedAtAnyCallHarmsNoOther(t *testing.T) {
	for _, newcomerPauses := range []bool{false, true} {
		for _, before := range []wire.Format{wire.Format6, wire.Format7} {
			t.Run(fmt.Sprintf("newcomer=%v/from=%d", newcomerPauses, before), func(t *testing.T) {
				t.Parallel()
				for at, reached := 1, true; reached && !t.Failed(); at++ {
					w := newWorld(t, 1)
					w.format = before
					paused, other := w.newProcess(), w.newProcess()
					if w.rivals = []*process{paused, other}; newcomerPauses {
						other.step()
					} else {
						paused.step()
					}
					w.format, reached, paused.pauseAt = wire.Format7, false, at
					paused.pause = func() {
						for range 3 {
							other.step()
						}
						reached = true
					}
					paused.step()
					paused.pauseAt = 0
					w.settle(paused, other, at)
				}
			})
		}
	}
}

// The old writer stores a catalog, prunes and deletes between any two calls of the takeover, and is paused at any call of that.
func TestTwoWritersThatTakeTurnsLoseNothing(t *testing.T) {
	t.Parallel()
	for newAt := 1; newAt <= 12; newAt++ {
		for oldAt := 1; oldAt <= 12 && !t.Failed(); oldAt++ {
			w := newWorld(t, 1)
			old, newcomer := w.newProcess(), w.newProcess()
			w.rivals = []*process{old, newcomer}
			for range 3 {
				old.step()
			}
			w.now = w.now.Add(keep)
			stopped, resume, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
			old.pauseAt, old.pause = oldAt, func() { close(stopped); <-resume }
			newcomer.pauseAt, newcomer.pause = newAt, func() {
				go func() { defer close(done); old.step() }()
				select {
				case <-stopped:
				case <-done:
				}
			}
			newcomer.step()
			close(resume)
			<-done
			old.pauseAt = 0
			w.settle(old, newcomer, newAt*100+oldAt)
		}
	}
}

// settle requires that just one of two processes goes on.
func (w *world) settle(a, b *process, at int) {
	for range 2 {
		a.step()
		b.step()
	}
	if a.ended == b.ended || w.t.Failed() {
		w.t.Fatalf("after a pause at call %d, ended: %v and %v", at, a.ended, b.ended)
	}
	if err := w.restoreAll(); err != nil {
		w.t.Fatalf("after a pause at call %d: %v", at, err)
	}
}

func TestTheHighestClaimAndTwoCatalogsAreNeverDeleted(t *testing.T) {
	var listed []catalog.Edition
	for _, e := range [][2]int64{{4, 0}, {3, 0}, {2, 9}, {2, 0}, {1, 8}, {1, 7}} {
		listed = append(listed, catalog.Edition{Term: e[0], Writer: "W", Serial: e[1]})
	}
	if got, want := catalog.Surplus(listed), []catalog.Edition{listed[1], listed[3], listed[5]}; !slices.Equal(got, want) {
		t.Errorf("it deletes %v, want %v", got, want)
	}
}

func TestAClaimOfADeadProcessEndsNoWriter(t *testing.T) {
	w := newWorld(t, 1)
	p := w.newProcess()
	p.step()
	w.store.objects[catalog.Edition{Term: 7, Writer: "DEAD"}.Name()] = []byte{}
	before := p.Catalog().Times()
	p.step()
	if p.step(); p.ended || len(p.Catalog().Times().Without(before)) == 0 {
		t.Errorf("ended: %v, with %v", p.ended, p.Catalog().Times())
	}
}

func TestFromFormat7NoNameIsWrittenTwiceOrOnACondition(t *testing.T) {
	w, writes := newWorld(t, 1), map[string]int{}
	store := watch(w.store, func(verb, name string) error {
		if verb == "swap" {
			return bucket.ErrUnconditional
		}
		if verb == "put" {
			writes[name]++
		}
		return nil
	})
	for range 3 {
		w.writer, w.copiers = w.newWriter(store, backup.Settings{Keep: keep}), nil
		for range 10 {
			w.work(0, false)
			w.round()
		}
	}
	if maps.DeleteFunc(writes, func(_ string, count int) bool { return count == 1 }); len(writes) > 0 || len(w.catalogNames()) != 2 {
		t.Errorf("it has written %v, and keeps the catalogs %q", writes, w.catalogNames())
	}
}

// As one that release 0.5.0 has filled.
func TestAStoreWithoutConditionsIsTakenOverOnlyFromFormat7(t *testing.T) {
	w := newWorld(t, 1)
	w.format = wire.Format6
	w.round()
	old := w.store.objects[catalog.Name]
	w.writer, w.copiers = w.newWriter(watch(w.store, func(verb, _ string) error {
		return map[string]error{"swap": bucket.ErrUnconditional}[verb]
	}), backup.Settings{Keep: keep}), nil
	if err := w.writer.Tidy(t.Context(), w.now); !errors.Is(err, bucket.ErrUnconditional) {
		t.Fatalf("before the switch it gives %v", err)
	}
	w.format = wire.Format7
	w.work(0, false)
	w.round()
	signpost := w.store.objects[catalog.Name]
	w.store.objects[catalog.Name] = old // a late request
	if err := w.check(); err != nil {
		t.Error(err)
	}
	if w.round(); !bytes.Equal(w.store.objects[catalog.Name], signpost) || bytes.Equal(old, signpost) || w.store.objects[catalog.SpareName] != nil {
		t.Error("an older release can still find a catalog")
	}
}

func TestARefusalCostsNoWork(t *testing.T) {
	inBothForms(t, func(t *testing.T, w *world) {
		var refusing bool
		pieces := map[string]int{}
		w.writer = w.newWriter(watch(w.store, func(verb, name string) error {
			if refusing && isOfCatalog(name) {
				return bucket.ErrRefused
			} else if verb == "put" && strings.HasPrefix(name, catalog.LogPrefix) {
				pieces[name]++
			}
			return nil
		}), backup.Settings{})
		w.round()
		for range 10 {
			w.groups[0].write(0)
		}
		refusing = true
		if _, err := w.copiers[0].Round(t.Context()); !errors.Is(err, bucket.ErrRefused) {
			t.Fatal(err)
		}
		if refusing = false; !w.round() {
			t.Error("it does not catch up")
		}
		for name, count := range pieces {
			if count > 1 {
				t.Errorf("%s was stored again", name)
			}
		}
	})
}

func TestAWriterNoticesAStoreThatIsSetBack(t *testing.T) {
	inBothForms(t, func(_ *testing.T, w *world) {
		w.round()
		older := maps.Clone(w.store.objects)
		w.now = w.now.Add(3 * time.Second)
		w.groups[0].write(0)
		w.round()
		w.store.objects, w.had = older, nil
		w.store.fate = func() fate { return answered } // a round may fail
		w.groups[0].write(0)
		w.round()
		w.finish()
	})
}

// A laggingStore lists no catalog that is newer than itself.
type laggingStore struct {
	bucket.Store
	earlier *memory
}

func (s laggingStore) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return s.earlier.List(ctx, prefix, after)
}

func TestAStoreWhoseListingsLagIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	lagging := laggingStore{w.store, &memory{objects: maps.Clone(w.store.objects)}}
	if err := w.newWriter(lagging, backup.Settings{}).Tidy(t.Context(), w.now); err == nil || !strings.Contains(err.Error(), "listings") {
		t.Error(err)
	}
}

func TestAReaderFollowsACatalogThatIsDeletedAfterItsListing(t *testing.T) {
	w, overtaken := newWorld(t, 1), false
	w.round()
	a := &backup.Archive{Store: watch(w.store, func(verb, _ string) error {
		if verb == "get" && !overtaken {
			overtaken = w.round()
		}
		return nil
	})}
	if all, err := a.Catalog(t.Context()); err != nil || all.Serial != w.writer.Catalog().Serial {
		t.Error(all, err)
	}
}
