package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var (
	seeds     = flag.Uint64("seeds", 1500, "how many seeds TestRandomCrashes runs")
	firstSeed = flag.Uint64("seed", 0, "its first seed")
)

// A world uses a store as a replica would, while its disk crashes and decays,
// and knows what the store has promised.
type world struct {
	*rig
	seed    uint64
	decay   bool // bits flip in this world
	flipped bool
	seen    map[string]int

	acked     vsr.Op // the log is promised through here
	committed vsr.Op
	held      map[vsr.Op]bool // promised, so long as no bit has flipped
	metas     []vsr.Meta      // the last saved, then one being saved
	points    []vsr.Op        // the last checkpoint, then one being made
	states    map[vsr.Op][]byte
	spoiled   bool // Damaged was reported, and the replica has not rejoined
}

func (w *world) Fatalf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("-seed %d: %s", w.seed, fmt.Sprintf(format, args...))
}

func (w *world) between(low, high vsr.Op) vsr.Op {
	return low + vsr.Op(w.rng.Uint64N(uint64(high-low)+1))
}

func (w *world) sizes(n int) []int {
	sizes := make([]int, 1+w.rng.IntN(n))
	for i := range sizes {
		sizes[i] = w.rng.IntN(1 << w.rng.IntN(10))
	}
	return sizes
}

func (w *world) promise(entries []vsr.Entry) {
	for _, e := range entries {
		w.held[e.Op] = true
	}
}

func (w *world) append() error {
	entries := w.extend(w.sizes(4)...)
	spares, reserve := len(w.spares), w.Reserve()
	if err := w.Append(entries); err != nil {
		return err
	}
	w.seen["recycled"] += spares - len(w.spares)
	if w.Reserve() < reserve {
		w.seen["appended to the reserve"]++
	}
	w.promise(entries)
	w.acked = w.top()
	w.committed = w.between(w.committed, w.acked)
	return nil
}

func (w *world) truncate() error {
	w.acked = w.between(w.committed, w.acked)
	w.view++
	if err := w.Truncate(w.want[w.acked].Header); err != nil {
		w.seen["crash in truncate"]++
		return err
	}
	w.shorten(w.acked)
	return nil
}

func (w *world) shorten(head vsr.Op) {
	for ; w.top() > head; w.want = w.want[:w.top()] {
		delete(w.held, w.top())
	}
}

func (w *world) saveMeta() error {
	m := vsr.Meta{View: w.metas[0].View + 1, Keep: w.points[0], Whole: w.metas[0].Whole}
	if len(w.cuts) == 0 { // a rejoin appends first
		m.Whole, w.spoiled = true, false
	}
	w.metas = append(w.metas, m)
	err := w.SaveMeta(m)
	if err == nil {
		w.metas = w.metas[1:]
	}
	return err
}

func (w *world) newState(op vsr.Op) *bytes.Reader {
	w.states[op] = noise(w.rng, w.rng.IntN(1<<w.rng.IntN(15)))
	w.points = append(w.points, op)
	return bytes.NewReader(w.states[op])
}

func (w *world) writeCheckpoint() error {
	if w.committed <= w.points[0] {
		return nil
	}
	op := w.between(w.points[0]+1, w.committed)
	err := w.WriteCheckpoint(w.want[op].Header, w.newState(op))
	if err == nil {
		w.points = w.points[1:]
	}
	return err
}

func (w *world) install() error {
	w.committed = w.acked
	w.extend(w.sizes(8)...)
	at := w.want[w.top()].Header
	peer, _, err := Open(vfs.NewMem(0), testID, w.opts)
	check(w.t, err)
	peer.head = at
	check(w.t, peer.WriteCheckpoint(at, w.newState(at.Op)))
	got, state, err := sendCheckpoint(peer, w.Store, 100+w.rng.IntN(6000))
	if err != nil {
		return err
	}
	if got != at || !bytes.Equal(state, w.states[at.Op]) {
		w.Fatalf("received another checkpoint")
	}
	if err := w.InstallCheckpoint(); err != nil {
		w.seen["crash in install"]++
		return err
	}
	w.acked, w.committed, w.points = at.Op, at.Op, w.points[1:]
	return nil
}

func (w *world) trim() error {
	before := w.between(0, w.points[0])
	for op := range before {
		delete(w.held, op)
	}
	return w.Trim(before)
}

func (w *world) fill() error {
	first, last, ok := w.Hole(w.between(0, w.committed), w.committed)
	if !ok {
		return nil
	}
	entries := w.want[max(first-w.between(0, 1), 1) : min(w.between(first, last+1), w.committed)+1]
	err := w.Fill(entries)
	if err == nil {
		w.seen["filled"]++
		w.promise(entries)
		if _, _, ok := w.Hole(first, entries[len(entries)-1].Op); ok {
			w.Fatalf("filling left a hole")
		}
	}
	return err
}

// read checks one op against the model, and Hole and Locate against Read.
func (w *world) read(op vsr.Op) {
	maxBytes := w.rng.IntN(1500)
	entries, err := w.Read(op, maxBytes)
	_, _, hole := w.Hole(op, op)
	switch missing := errors.Is(err, vsr.ErrMissing); {
	case err != nil && !missing, hole != missing, err == nil && len(entries) == 0:
		w.Fatalf("op %d: %d entries, %v, hole %v", op, len(entries), err, hole)
	case missing && w.held[op]:
		if !w.flipped {
			w.Fatalf("op %d is lost", op)
		}
		w.seen["lost to damage"]++
	case !missing:
		w.same(op, entries)
		for _, e := range entries[:len(entries)-1] {
			if maxBytes -= e.Size(); maxBytes < 0 {
				w.Fatalf("read too much from op %d", op)
			}
		}
		if e := entries[0]; e.Numbers > 0 {
			if at := w.Locate(e.Last); at == 0 || at > op || op-at > w.entriesInSpan() {
				w.Fatalf("op %d is located at op %d", op, at)
			}
		}
	}
}

// entriesInSpan returns how many entries may lie between two marks of the index.
func (w *world) entriesInSpan() vsr.Op {
	if w.commits {
		return 16 * (frameHeaderSize + vsr.HeaderSize) / (shortHeadSize + 2)
	}
	return 16
}

func (w *world) step() error {
	steps := [...]func() error{
		w.append, w.append, w.append, w.append, w.append, w.append, w.append, w.append,
		w.truncate, w.truncate, w.saveMeta, w.writeCheckpoint, w.writeCheckpoint,
		w.install, w.trim, w.trim, w.fill, w.fill, w.fill,
	}
	if w.seed%3 == 2 && w.rng.IntN(10) == 0 {
		return w.crowd()
	}
	w.read(w.between(1, w.acked+2))
	return steps[w.rng.IntN(len(steps))]()
}

// crowd makes a reserve, and has another program take all other space.
func (w *world) crowd() error {
	w.mem.SetCapacity(1 << 40)
	err := w.HoldReserve(8, 256<<w.rng.IntN(4))
	w.mem.LeaveFree(0)
	if err != nil {
		return w.change("holding the reserve", func() error { return err })
	}
	return nil
}

func (w *world) arm() {
	switch w.rng.IntN(6) {
	case 0:
		w.mem.FailNextSync()
	case 1:
		w.mem.SetCapacity(w.rng.Int64N(30000))
	default:
		w.mem.HaltAfter(w.rng.IntN(16))
	}
}

func injected(err error) bool {
	return errors.Is(err, vfs.ErrHalted) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
}

// restart crashes and opens the store, perhaps crashing again while it opens.
func (w *world) restart() {
	for {
		if w.rng.IntN(3) == 0 {
			w.mem.Kill()
		} else {
			w.mem.PowerCut()
		}
		if w.decay && w.rng.IntN(4) == 0 {
			w.flipped = true
			w.mem.FlipRandomBit()
		}
		if w.rng.IntN(4) == 0 {
			w.arm()
		}
		s, found, err := Open(w.fs, testID, w.opts)
		w.mem.SetCapacity(1 << 40)
		if err == nil {
			w.Store = s
			w.judge(found)
			return
		}
		if !injected(err) {
			w.Fatalf("%v", err)
		}
		w.seen["crash in open"]++
	}
}

func (w *world) judge(found vsr.Recovered) {
	head, point := found.Head.Op, found.Checkpoint.Op
	if head > w.top() || found.Head != w.want[head].Header || point > head || found.Checkpoint != w.want[point].Header {
		w.Fatalf("recovered what was never written, or was truncated: %+v", found)
	}
	intact := head >= w.acked && slices.Contains(w.points, point) && slices.Contains(w.metas, found.Meta)
	switch {
	case found.Meta.Whole && (found.Damaged || w.spoiled):
		w.Fatalf("damage was forgotten")
	case !w.flipped && (!intact || found.Damaged):
		w.Fatalf("recovered %+v, want op %d, a checkpoint of %v and a meta of %v", found, w.acked, w.points, w.metas)
	case !intact && found.Meta.Whole:
		// Only the last append, of up to four entries, can pass for a torn one.
		if head+4 < w.acked || !slices.Contains(w.points, point) || !slices.Contains(w.metas, found.Meta) {
			w.Fatalf("damage went unnoticed: recovered %+v, want op %d", found, w.acked)
		}
		w.seen["damage taken for a tear"]++
	case found.Damaged:
		w.seen["damaged"]++
		w.spoiled = true
		if point > 0 && point < w.points[0] {
			w.seen["fell back to the older checkpoint"]++
		}
	case head > w.acked && head < w.top():
		w.seen["part of an unfinished change kept"]++
	}
	if point > 0 {
		if state, err := w.state(); err != nil || state != string(w.states[point]) {
			w.Fatalf("the checkpoint at op %d reads wrong: %v", point, err)
		}
	}
	if _, _, hole := w.Hole(point+1, head); hole {
		w.Fatalf("a hole after the checkpoint")
	}
	w.shorten(head)
	w.view++
	w.acked, w.committed = head, max(min(w.committed, head), point)
	w.points, w.metas = []vsr.Op{point}, []vsr.Meta{found.Meta}
	for op := range head + 5 {
		w.read(op + 1)
	}
}

func (w *world) run() {
	for range 150 {
		if w.rng.IntN(12) == 0 {
			w.arm()
		}
		if w.decay && w.rng.IntN(40) == 0 {
			w.flipped = true
			w.mem.FlipRandomBit()
		}
		switch err := w.step(); {
		case err == nil && w.rng.IntN(30) > 0:
			continue
		case err == nil && w.rng.IntN(2) == 0:
			if err := w.Close(); err != nil && !injected(err) {
				w.Fatalf("closing: %v", err)
			}
		case err == nil:
		case !injected(err):
			w.Fatalf("%v", err)
		case !errors.Is(w.SaveMeta(vsr.Meta{}), err):
			w.Fatalf("the store went on after: %v", err)
		}
		w.restart()
	}
	w.restart()
}

func TestRandomCrashes(t *testing.T) { crashAtRandom(t, false, false) }

func TestRandomCrashesAmongShortFrames(t *testing.T) { crashAtRandom(t, true, false) }

func TestRandomCrashesAmongFramesWithPicks(t *testing.T) { crashAtRandom(t, true, true) }

func crashAtRandom(t *testing.T, commits, steps bool) {
	slow.Skip(t)
	t.Parallel()
	seen, count := map[string]int{}, *seeds
	if steps { // its entries take longer to make
		count = max(1, count/8)
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		rng := rand.New(rand.NewPCG(seed, 3))
		opts := Options{SegmentSize: 100 << rng.IntN(7), CacheSize: rng.IntN(3)*1000 - 1000}
		w := &world{
			rig: newRig(t, vfs.NewMem(seed), seed, opts), seed: seed, decay: seed%2 == 1, seen: seen,
			held: map[vsr.Op]bool{}, states: map[vsr.Op][]byte{}, metas: []vsr.Meta{{Whole: true}}, points: []vsr.Op{0},
		}
		if w.commits = commits; steps {
			w.steps = map[int]int{}
		}
		w.run()
	}
	t.Log(seen)
	for _, path := range []string{
		"recycled", "appended to the reserve", "filled", "crash in truncate", "crash in install", "crash in open", "damaged",
		"lost to damage", "fell back to the older checkpoint", "part of an unfinished change kept",
	} {
		if seen[path] == 0 && *seeds >= 1000 {
			t.Errorf("never reached: %s", path)
		}
	}
}
