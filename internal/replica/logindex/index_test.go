package logindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const writeBytes = 200

// A world is a log and its decoder. An entry's body is its topics, each padded
// to writeBytes. Every write is a record, and an entry's time is its op / 3.
type world struct {
	entries []vsr.Entry
	topics  []string // by commit number, from 1
	floor   wire.Commit
	read    int // bytes of the log
	fs      *vfs.Mem
	index   *Index
	builder *Builder
	unit    int64
	lag     vsr.Op // if set, an entry carries the verdicts of the one so far before it
}

func newWorld(unit int64) *world {
	w := &world{fs: vfs.NewMem(1), unit: unit}
	w.fs.SetCapacity(1 << 40)
	w.restart()
	return w
}

func (w *world) restart() {
	w.index = New(w.fs)
	w.builder = NewBuilder(w.index, w, w, w.unit)
}

func (w *world) Parcel(*vsr.Entry, wire.Commit) ([]byte, bool) { return nil, false }

func (w *world) build() {
	for w.builder.Step() {
	}
}

func (w *world) add(topics ...string) {
	buf, parent := make([]byte, vsr.HeaderSize), uint64(0)
	for _, topic := range topics {
		buf = fmt.Appendf(buf, "%-*s", writeBytes, topic)
	}
	if len(w.entries) > 0 {
		parent = w.entries[len(w.entries)-1].Sum
	}
	w.topics = append(w.topics, topics...)
	h := vsr.Header{Parent: parent, Op: vsr.Op(len(w.entries) + 1), Last: wire.Commit(len(w.topics)), Numbers: uint32(len(topics))}
	w.entries = append(w.entries, vsr.Seal(h, buf))
}

func (w *world) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	end := int(from) - 1
	if end >= len(w.entries) {
		return nil, vsr.ErrMissing
	}
	for size := 0; end < len(w.entries) && size < max(1, maxBytes); end++ {
		size, w.read = size+w.entries[end].Size(), w.read+w.entries[end].Size()
	}
	return w.entries[from-1 : end], nil
}

func (w *world) Locate(number wire.Commit) vsr.Op {
	op := sort.Search(len(w.entries), func(i int) bool { return w.entries[i].First() > number })
	return vsr.Op(max(min(op, 1), op-op%4))
}

func (w *world) View() logread.View {
	return logread.View{Op: vsr.Op(len(w.entries)), Commit: wire.Commit(len(w.topics)), Floor: w.floor}
}

func (w *world) Time(e *vsr.Entry) (int64, bool) { return int64(e.Op / 3), e.Numbers > 0 }

func (w *world) Decode(writes []wire.Record, e *vsr.Entry, want func([]byte) bool, carry func(vsr.Op, []byte)) []wire.Record {
	if w.lag != 0 && e.Op > w.lag {
		carry(e.Op-w.lag, verdictsOf(e.Op-w.lag))
	}
	for i := range uint64(e.Numbers) {
		if topic := bytes.TrimRight(e.Body()[i*writeBytes:][:writeBytes], " "); want(topic) {
			writes = append(writes, wire.Record{Commit: e.First() + wire.Commit(i), Topic: topic, Time: int64(e.Op / 3)})
		}
	}
	return writes
}

func verdictsOf(op vsr.Op) []byte { return fmt.Append(nil, op) }

func (w *world) Pending(op vsr.Op) ([]byte, bool, vsr.Op) {
	applied := vsr.Op(len(w.entries))
	return verdictsOf(op), w.lag == 0 || op+w.lag > applied, applied
}

func (w *world) Judge(writes []wire.Record, e *vsr.Entry, verdicts []byte) []wire.Record {
	if !bytes.Equal(verdicts, verdictsOf(e.Op)) {
		return nil
	}
	return writes
}

// check serves the fetches together to their ends, and compares them with the log.
func (w *world) check(t *testing.T, fetches ...wire.Fetch) {
	t.Helper()
	reader := logread.New(w, w, w.index)
	got := make([][]wire.Commit, len(fetches))
	var open []*logread.Query
	for i, f := range fetches {
		f.ID = uint64(i)
		open = append(open, &logread.Query{Fetch: f})
	}
	end := func(f *wire.Fetch) wire.Commit {
		if f.Until != 0 {
			return min(f.Until, wire.Commit(len(w.topics)))
		}
		return wire.Commit(len(w.topics))
	}
	for len(open) > 0 {
		if err := reader.Serve(open...); err != nil {
			t.Fatal(err)
		}
		open = slices.DeleteFunc(open, func(q *logread.Query) bool {
			var r wire.Record
			for data := q.Answer.Data; len(data) > 0; got[q.ID] = append(got[q.ID], r.Commit) {
				data, _ = r.NextStamped(data)
			}
			if q.Room != 0 && len(q.Frame) > int(q.Room) {
				t.Fatalf("%d bytes in a room of %d", len(q.Frame), q.Room)
			}
			q.After = q.Answer.Through
			return q.After >= end(&q.Fetch)
		})
	}
	for i, f := range fetches {
		var want []wire.Commit
		for _, e := range w.entries {
			for commit := max(e.First(), f.After+1, w.floor+1); commit <= min(e.Last, end(&f)); commit++ {
				if int64(e.Op/3) >= f.Since && strings.HasPrefix(w.topics[commit-1], string(f.Prefix)) {
					want = append(want, commit)
				}
			}
		}
		if !slices.Equal(got[i], want) {
			t.Fatalf("%+v gave %d records, want %d", f, len(got[i]), len(want))
		}
	}
}

func (w *world) files() (names []string) {
	names, _ = w.fs.List()
	return names
}

func TestReadsMatchTheLogWhateverBefallsTheIndex(t *testing.T) {
	mostFiles := 0
	for seed := range uint64(12) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld(1500)
		topic := func() string {
			return fmt.Sprintf("%c/%d", 'a'+random.IntN(1+random.IntN(5)), random.IntN(1+random.IntN(3000)))
		}
		for range 25 {
			for range random.IntN(300) {
				topics := make([]string, random.IntN(6))
				for i := range topics {
					topics[i] = topic()
				}
				w.add(topics...)
			}
			switch random.IntN(8) {
			case 0:
				w.fs.PowerCut()
				w.restart()
			case 1:
				w.restart()
			case 2:
				w.fs.FlipRandomBit()
			case 3:
				w.floor += wire.Commit(random.Uint64N(uint64(1 + (wire.Commit(len(w.topics))-w.floor)/4)))
			}
			for n := random.IntN(500); n > 0 && w.builder.Step(); n-- {
			}
			fetches := make([]wire.Fetch, 1+random.IntN(2)*random.IntN(20))
			for i := range fetches {
				name, sometimes := topic(), func(n int) wire.Commit { return wire.Commit(random.IntN(2) * random.IntN(n+1)) }
				fetches[i] = wire.Fetch{
					Prefix: []byte(name[:len(name)-random.IntN(1+random.IntN(len(name)+1))]), After: sometimes(len(w.topics)),
					Until: sometimes(len(w.topics)), Since: int64(sometimes(len(w.entries) / 3)), Room: uint32(sometimes(1) * 2000),
				}
			}
			w.check(t, fetches...)
			mostFiles = max(mostFiles, len(w.files()))
		}
	}
	if mostFiles < fanIn-1 {
		t.Errorf("there were never more than %d files", mostFiles)
	}
}

// fleet returns an indexed log of so many entries, ten of which have a write to "needle".
func fleet(entries int) *world {
	random, w := rand.New(rand.NewPCG(1, 2)), newWorld(32<<10)
	for i := range entries {
		topics := make([]string, 40)
		for i := range topics {
			topics[i] = fmt.Sprint("meters/", random.IntN(100_000))
		}
		if i%(entries/10) == 0 {
			topics[7] = "needle"
		}
		w.add(topics...)
	}
	w.build()
	return w
}

func TestANarrowPrefixOrATimeCostsTheSameInALargerLog(t *testing.T) {
	cost := func(w *world, f wire.Fetch) int {
		w.read = 0
		w.check(t, f)
		return w.read
	}
	needle := wire.Fetch{Prefix: []byte("needle")}
	small, large := fleet(1_030), fleet(10_300)
	if a, b := cost(small, needle), cost(large, needle); b > 2*a {
		t.Errorf("a narrow prefix reads %d bytes of a small log, and %d of a large one", a, b)
	}
	recent := func(w *world) wire.Fetch { return wire.Fetch{Since: int64(len(w.entries)/3 - 2)} }
	if a, b := cost(small, recent(small)), cost(large, recent(large)); b > 2*a {
		t.Errorf("a time reads %d bytes of a small log, and %d of a large one", a, b)
	}

	before := cost(large, needle)
	large.restart()
	large.builder.Step()
	if after := cost(large, needle); after > before+FileUnits*int(large.unit)*2 {
		t.Errorf("a narrow prefix reads %d bytes just after a restart, and %d before", after, before)
	}
	if size, log := large.index.FileBytes(), int64(len(large.topics)*writeBytes); size == 0 || size > log/20 {
		t.Errorf("%d bytes of index for %d of log", size, log)
	}
	large.floor = wire.Commit(len(large.topics))
	if large.build(); len(large.files()) > 1 {
		t.Errorf("a released log leaves %q", large.files())
	}
}

func TestVerdictsThatComeLateAreNotSoughtInEveryPass(t *testing.T) {
	w := newWorld(4 << 20)
	w.lag = 120 // 12 MB
	for range 400 {
		w.add(slices.Repeat([]string{"t"}, 1000)...)
		w.add("t") // a small entry says nothing of how far its verdicts have come
	}
	logsRead := func() float64 {
		w.read = 0
		w.check(t, wire.Fetch{})
		return float64(w.read) / float64(len(w.topics)*writeBytes)
	}
	unseen := logsRead()
	w.restart()
	w.build()
	if seen := logsRead(); unseen > 2.5 || seen > 1.3 {
		t.Errorf("the log was read %.1f times, and %.1f times once the builder had seen it", unseen, seen)
	}
}

// lateVerdicts returns a world whose verdicts come 6 MB late, and whose index is nearly all in files.
func lateVerdicts(topic func(i int) string) *world {
	w := newWorld(256 << 10)
	w.lag = 300
	for range 3650 {
		topics := make([]string, 100)
		for i := range topics {
			topics[i] = topic(len(w.topics) + i)
		}
		w.add(topics...)
	}
	w.build()
	return w
}

func TestVerdictsThatComeLateAreKnownAfterARestart(t *testing.T) {
	for name, topic := range map[string]func(int) string{
		"one topic":                    func(int) string { return "t" },
		"too many topics to be listed": func(i int) string { return fmt.Sprintf("%d/%080d", i, i) },
	} {
		w := lateVerdicts(topic)
		w.restart()
		w.read = 0
		w.build()
		w.check(t, wire.Fetch{})
		if times := float64(w.read) / float64(len(w.topics)*writeBytes); times > 1.2 {
			t.Errorf("%s: the log was read %.1f times", name, times)
		}
	}
}

func TestDamagedVerdictsInTheIndexAreNotBelieved(t *testing.T) {
	w := lateVerdicts(func(int) string { return "t" })
	w.restart()
	w.build()
	r := w.index.list()[0]
	f, err := w.fs.Open(r.name(), 0)
	if err == nil {
		_, err = f.WriteAt([]byte("x"), r.verdicts[0].end-1)
	}
	if err != nil {
		t.Fatal(err)
	}
	w.check(t, wire.Fetch{})
	if !r.damaged.Load() {
		t.Error("no damage was met")
	}
}

func TestAnotherLogsFilesAreNotBelieved(t *testing.T) {
	old, w := fleet(600), newWorld(32<<10)
	for range 600 {
		w.add(slices.Repeat([]string{"other"}, 40)...)
	}
	w.fs = old.fs
	w.restart()
	w.builder.Step()
	w.check(t, wire.Fetch{Prefix: []byte("other")})
}

func TestAFullDiskLeavesAStretchToScans(t *testing.T) {
	w := fleet(600)
	w.fs = vfs.NewMem(1)
	w.fs.SetCapacity(0)
	w.restart()
	if w.build(); w.index.FileBytes() != 0 || len(w.files()) > 0 {
		t.Errorf("a full disk holds %q", w.files())
	}
	w.check(t, wire.Fetch{Prefix: []byte("needle")})
}

func BenchmarkBuild(b *testing.B) {
	w := fleet(40_000)
	w.unit = 4 << 20
	for b.Loop() {
		w.fs = vfs.NewMem(1)
		w.fs.SetCapacity(1 << 40)
		w.restart()
		w.build()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(w.topics)), "ns/write")
	b.ReportMetric(float64(w.index.FileBytes())/float64(FileUnits*w.unit/writeBytes), "B/write")
}
