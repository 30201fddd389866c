package store

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// extendByCommit adds to the expected log the commit of a consumer with a name of about that length, or an empty entry for 0.
func (r *rig) extendByCommit(nameLength int) []vsr.Entry {
	parent, buf, waited := r.want[r.top()].Header, make([]byte, vsr.HeaderSize), time.Duration(r.rng.Int64N(int64(20*time.Millisecond)))
	h := vsr.Header{
		Parent: parent.Sum, View: r.view, Op: parent.Op + 1, Commit: parent.Op, Last: parent.Last, Kind: vsr.KindBatch,
		Format: uint8(wire.Format5), Time: parent.Time + waited, Clock: parent.Clock + uint64(waited.Milliseconds()),
	}
	if nameLength > 0 {
		name := strings.Repeat("n", nameLength%100)
		p := wire.Position{ID: uint64(h.Op), Op: wire.PositionAdvance, Commit: h.Last, Name: []byte(name)}
		cmd := wire.Command{Kind: wire.KindPosition, Heard: h.Last + 1, Key: wire.KeyOf(name), Name: p.Name, Body: wire.Frame(p.Append(nil)).Body()}
		buf, h.Numbers, h.Last = cmd.Append(buf), 1, h.Last+1
	}
	r.want = append(r.want, vsr.Seal(h, buf))
	return r.want[r.top():]
}

func rigOfCommits(t testing.TB, commits int) *rig {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 32 << 10, CacheSize: -1})
	for range commits {
		check(t, r.Append(r.extendByCommit(10)))
	}
	return r
}

func TestACommitTakesAboutTwentyBytesOfDisk(t *testing.T) {
	const commits = 3000
	r := rigOfCommits(t, commits)
	if used := r.Used(); used > 21*commits {
		t.Errorf("%d commits take %d bytes", commits, used)
	}
	r.crash(commits, false)
	for op := vsr.Op(1); op <= commits; op += 37 {
		r.holds(op, op)
	}
}

func TestDamageBeforeAShortFrameIsNotTakenForATornWrite(t *testing.T) {
	const commits = 12
	beforeLast := rigOfCommits(t, commits-1).Used()
	for at := range beforeLast {
		r := rigOfCommits(t, commits)
		r.checkpoint(commits-2, "state") // which hides the damaged entry itself, but not those that depend on it
		name := r.files(segmentPrefix)[0]
		b := readFile(r.fs, name)
		b[at] ^= 0x10
		writeFile(t, r.fs, name, b)
		r.crash(commits-2, true)
	}
}

func TestTheLayoutOfAShortFrameDoesNotChange(t *testing.T) {
	r := rigOfCommits(t, 2)
	var s series
	s.begin(&r.want[1], 0)
	got := hex.EncodeToString(s.shorten(newFrameKey(testID.Cluster, 1), &r.want[2], 200, 1))
	if want := "1a0a81cd6678d279ed8e7d0214026c022001"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzShortFrame(f *testing.F) {
	r, key := rigOfCommits(f, 2), newFrameKey(testID.Cluster, 1)
	var s series
	s.begin(&r.want[1], 0)
	f.Add(s.shorten(key, &r.want[2], 200, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, _ := key.shortFrame(data, 200)
		if frame == nil {
			return
		}
		e, ok := s.expand(frame)
		if !ok {
			return
		}
		if frame = s.shorten(key, &e, 200, 1); frame != nil {
			frame, op := key.shortFrame(frame, 200)
			if again, ok := s.expand(frame); !ok || op != e.Op || !bytes.Equal(again.Bytes, e.Bytes) {
				t.Fatalf("%+v does not survive", e.Header)
			}
		}
	})
}
