package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
)

// A content is what an outbox holds. A write that is lost is the zero Write.
type content struct {
	state   string
	lastTag uint64
	writes  []Write
}

func (c content) String() string {
	return fmt.Sprintf("%d writes through %d, state %.12q", len(c.writes), c.lastTag, c.state)
}

func (c content) after(change Change) content {
	if len(change.Add) > 0 {
		c.lastTag = change.Add[len(change.Add)-1].Tag
	}
	c.state, c.writes = string(change.State), slices.Concat(c.writes, change.Add)[change.Remove:]
	return c
}

func sameWrite(a, b Write) bool {
	return a.Tag == b.Tag && a.Topic == b.Topic && bytes.Equal(a.Extra, b.Extra) && bytes.Equal(a.Payload, b.Payload)
}

func (c content) equal(o content) bool {
	return c.state == o.state && c.lastTag == o.lastTag && slices.EqualFunc(c.writes, o.writes, sameWrite)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contentOf(t testing.TB, l *Log) content {
	t.Helper()
	c := content{state: string(l.State()), lastTag: l.LastTag()}
	for i := range uint64(l.Len()) {
		w, err := l.Read(l.First() + i)
		if !errors.Is(err, ErrDamaged) {
			check(t, err)
		}
		c.writes = append(c.writes, w)
	}
	return c
}

func create(t testing.TB, disk *vfs.Mem) *Log {
	file, err := disk.Open("outbox", vfs.Create)
	check(t, errors.Join(err, disk.SyncDir()))
	l, err := Format(file, 7)
	check(t, err)
	return l
}

func reopen(t testing.TB, disk *vfs.Mem) (*Log, error) {
	file, err := disk.Open("outbox", 0)
	check(t, err)
	return Load(file)
}

func imageOf(t testing.TB, l *Log) []byte {
	b := make([]byte, l.size)
	check(t, l.readFile(b, 0))
	return b
}

// An image is a File that is quick to make.
type image []byte

func (m *image) ReadAt(b []byte, at int64) (int, error) { return bytes.NewReader(*m).ReadAt(b, at) }
func (m *image) Size() (int64, error)                   { return int64(len(*m)), nil }
func (m *image) Truncate(size int64) error              { *m = (*m)[:size]; return nil }
func (m *image) Sync() error                            { return nil }
func (m *image) Close() error                           { return nil }

func (m *image) WriteAt(b []byte, at int64) (int, error) {
	*m = append(*m, make([]byte, max(int(at)+len(b)-len(*m), 0))...)
	return copy((*m)[at:], b), nil
}

func numbered(tag uint64, size int) Write {
	return Write{Tag: tag, Topic: fmt.Sprint("meters/", tag), Extra: make([]byte, tag%3), Payload: bytes.Repeat([]byte{byte(tag)}, size)}
}

func randomChange(random *rand.Rand, c content) Change {
	change := Change{State: bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(MaxState+1)), Revocable: random.IntN(2) == 0}
	largest := []int{20, 500, 9000}[random.IntN(3)]
	for i := range uint64(random.IntN(3) * random.IntN(5)) {
		change.Add = append(change.Add, numbered(c.lastTag+1+i, random.IntN(largest)))
	}
	change.Remove = random.IntN(min(len(c.writes)+len(change.Add), 3+50*(random.IntN(20)/19)) + 1)
	return change
}

func TestACommitCutAtAnyPointHappensWhollyOrNotAtAll(t *testing.T) {
	slow.Skip(t)
	var kept, undone int
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem(seed)
		l, before := create(t, disk), content{}
		for range 150 {
			change := randomChange(random, before)
			after := before.after(change)
			disk.HaltAfter(random.IntN(12))
			committed := l.Commit(change, nil) == nil
			if random.IntN(3) == 0 { // the process dies, and the power goes while or after it starts again
				disk.Kill()
				disk.HaltAfter(random.IntN(6))
				if l, err := reopen(t, disk); err == nil {
					committed, after = true, contentOf(t, l)
					if !after.equal(before) && !after.equal(before.after(change)) {
						t.Fatalf("seed %d: a killed process left %v", seed, after)
					}
				}
			}
			disk.PowerCut()
			var err error
			l, err = reopen(t, disk)
			check(t, err)
			switch got := contentOf(t, l); {
			case got.equal(after):
				before, kept = after, kept+1
			case got.equal(before) && !committed:
				undone++
			default:
				t.Fatalf("seed %d: got %v; before: %v; after: %v; committed: %v", seed, got, before, after, committed)
			}
		}
	}
	if kept < 500 || undone < 500 {
		t.Errorf("%d commits were kept and %d undone", kept, undone)
	}
}

// sample has writes in the data area and in its roots.
func sample(t testing.TB) (stored []byte, want content) {
	l := create(t, vfs.NewMem(1))
	for tag := uint64(1); tag <= 14; tag++ {
		change := Change{Add: []Write{numbered(tag, 400)}, Remove: int(tag / 14), State: fmt.Append(nil, "state ", tag)}
		check(t, l.Commit(change, nil))
		want = want.after(change)
	}
	if len(l.root.extents) == 0 || len(l.root.tail) == 0 {
		t.Fatalf("the sample has the extents %v and a tail of %d bytes", l.root.extents, len(l.root.tail))
	}
	return imageOf(t, l)[:l.root.extents[0].end()], want
}

func TestNoFlippedBitChangesAnything(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	stored, want := sample(t)
	for bit := range 8 * len(stored) {
		file := image(slices.Clone(stored))
		file[bit/8] ^= 1 << (bit % 8)
		l, err := Load(&file)
		check(t, err)
		if got := contentOf(t, l); !got.equal(want) {
			t.Fatalf("with bit %d flipped: got %v, want %v", bit, got, want)
		}
	}
}

// wantNothingHidden lets writes be lost, as long as each loss is reported, and
// requires the outbox to go on working. It returns how many were lost.
func wantNothingHidden(t *testing.T, l *Log, want content) (lost int) {
	t.Helper()
	got := contentOf(t, l)
	want.writes = slices.Clone(want.writes)
	for i, w := range got.writes {
		if reflect.ValueOf(w).IsZero() {
			want.writes[i], lost = w, lost+1
		}
	}
	for _, change := range []Change{{State: []byte(want.state)}, {Add: []Write{numbered(99, 3000)}, Remove: 4}} {
		check(t, l.Commit(change, nil))
		if got, want = contentOf(t, l), want.after(change); !got.equal(want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	return lost
}

func TestEveryLengthIsRefusedOrReportsWhatItLost(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	stored, want := sample(t)
	for size := range len(stored) - 1 {
		file := image(slices.Clone(stored[:size]))
		l, err := Load(&file)
		if err == nil {
			// Mending may even restore a last byte, if it had only one bit set.
			wantNothingHidden(t, l, want)
		} else if size >= rootSize || !errors.Is(err, ErrDamaged) || len(file) != size {
			t.Fatalf("cut to %d bytes, it has %d and the error %v", size, len(file), err)
		}
	}
}

func TestARuinedSectorLosesOnlyItsOwnWrites(t *testing.T) {
	stored, want := sample(t)
	for at := 0; at < len(stored); at += 64 {
		for _, fill := range []byte{0, 0xff} {
			file := image(slices.Clone(stored))
			sector := file[at:min(at+512, (at/rootSize+1)*rootSize, len(file))]
			copy(sector, bytes.Repeat([]byte{fill}, 512))
			l, err := Load(&file)
			check(t, err)
			if lost := wantNothingHidden(t, l, want); lost > 3 || at < dataStart && lost > 0 {
				t.Fatalf("%d writes were lost with the sector at %d", lost, at)
			}
		}
	}
}

func TestALostRootUndoesOnlyARevocableChange(t *testing.T) {
	random, l := rand.New(rand.NewPCG(3, 0)), create(t, vfs.NewMem(1))
	var before content
	for range 500 {
		change := randomChange(random, before)
		check(t, l.Commit(change, nil))
		after := before.after(change)
		for i := range 2 {
			file := image(imageOf(t, l))
			clear(file[i*rootSize:][:rootSize])
			damaged, err := Load(&file)
			check(t, err)
			if got := contentOf(t, damaged); !got.equal(after) && (!change.Revocable || len(change.Add) > 0 || !got.equal(before)) {
				t.Fatalf("without root %d: got %v, want %v", i, got, after)
			}
		}
		before = after
	}
}

func TestAFullDiskStillLetsWritesThrough(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(4, 0)), vfs.NewMem(1)
	disk.SetCapacity(70_000)
	l, want, refused := create(t, disk), content{}, 0
	for range 3000 {
		change := randomChange(random, want)
		fit, err := l.Reserve(change.Add)
		if Full(err) != (fit < len(change.Add)) || fit == 0 && err != nil && l.Len() == 0 {
			t.Fatalf("%d of %d fit beside %d: %v", fit, len(change.Add), l.Len(), err)
		}
		if err != nil {
			if refused++; !Full(l.Commit(change, nil)) || l.Bytes() < 30_000 && fit == 0 {
				t.Fatalf("a write was refused beside %d bytes, or then taken", l.Bytes())
			}
		}
		change.Add, change.Remove = change.Add[:fit], min(change.Remove, l.Len()+fit)
		check(t, l.Commit(change, nil))
		want = want.after(change)
	}
	if got := contentOf(t, l); !got.equal(want) || refused < 100 {
		t.Errorf("after %d refusals: got %v, want %v", refused, got, want)
	}
	check(t, l.Commit(Change{Remove: l.Len()}, nil))
	if size, _ := l.file.Size(); size != leastSize {
		t.Errorf("an empty outbox keeps %d bytes", size)
	}
}

func TestTheFileStaysNearTheSizeOfItsBacklog(t *testing.T) {
	l, most := create(t, vfs.NewMem(1)), 0
	for step := range 6000 {
		change := Change{Add: []Write{numbered(1, 2500), numbered(2, 900)}, Remove: 2}
		if step < 400 {
			change.Remove = step % 3 // it grows while it is wrapped round
		}
		check(t, l.Commit(change, nil))
		most = max(most, l.Bytes())
	}
	if l.size > 2*int64(most) {
		t.Errorf("a file of %d bytes for at most %d", l.size, most)
	}
}

func TestAFailedSyncIsRetriedOrEndsTheLog(t *testing.T) {
	disk := vfs.NewMem(1)
	l, change := create(t, disk), Change{Add: []Write{numbered(1, 9000)}, State: []byte("s")}
	disk.FailNextSync()
	check(t, l.Commit(change, func(error) bool { return true }))
	disk.PowerCut()
	l, err := reopen(t, disk)
	check(t, err)
	if got := contentOf(t, l); !got.equal(content{}.after(change)) {
		t.Errorf("got %v", got)
	}
	disk.FailNextSync()
	if failed := l.Commit(change, nil); failed == nil || l.Commit(change, nil) == nil {
		t.Error("a commit succeeded after a failed sync")
	}
}

// FuzzLoad seals its input as a root, since no search would find a checksum.
func FuzzLoad(f *testing.F) {
	stored, _ := sample(f)
	f.Add(stored[:rootFields+16])
	f.Fuzz(func(t *testing.T, fields []byte) {
		file := image(slices.Clone(stored))
		copy(file[:rootSize], fields)
		copy(file[rootSize:], seal(file[:rootSize-sealSize], 0, 0))
		if l, err := Load(&file); err == nil && l.Len() < 100 && l.Bytes() < 1<<20 {
			contentOf(t, l)
		}
	})
}
