package store

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

func wantMissing(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, vsr.ErrMissing) {
		t.Fatalf("got %v, want ErrMissing", err)
	}
}

func TestCheckpointOfEverySizeAroundAPage(t *testing.T) {
	r, peer := memRig(t), memRig(t)
	// Sizes fall, so each overwrites a longer file.
	for size := 2*pageContents - prologueSize + 10; size >= 0; size-- {
		if rest := (size + prologueSize + 20) % pageContents; rest > 30 && size > 0 {
			continue
		}
		want := string(noise(r.rng, size))
		r.add(1)
		r.checkpoint(r.top(), want)
		r.crash(r.top(), false)
		_, sent, err := sendCheckpoint(r.Store, peer.Store, 1000)
		if got := must(r.state()); got != want || string(sent) != want || err != nil {
			t.Fatalf("%d bytes: read %d, sent %d, %v", size, len(got), len(sent), err)
		}
	}
	if names := r.files("checkpoint"); len(names) != keptCheckpoints+1 {
		t.Fatalf("files %q", names)
	}
}

func TestDamagedCheckpointFallsBackToTheOneBefore(t *testing.T) {
	r := memRig(t)
	r.add(12)
	r.checkpoint(7, "older")
	check(t, r.Trim(7))
	r.checkpoint(10, strings.Repeat("newer", 2000))
	r.mem.FlipBit(checkpointName(10), 8*5000)

	must(r.CheckpointChunk(10, 0, pageSize))
	_, err := r.CheckpointChunk(10, pageSize, 1)
	wantMissing(t, err)
	got, err := r.state()
	wantMissing(t, err)
	if len(got) > pageSize {
		t.Fatal("the damaged page was passed on")
	}

	if found := r.crash(12, true); found.Checkpoint.Op != 7 || must(r.state()) != "older" {
		t.Fatalf("recovered %+v", found)
	}
	r.mem.FlipBit(checkpointName(7), 0)
	r.crash(0, true)
}

func TestOnlyTheLastTwoCheckpointsAreServed(t *testing.T) {
	r := memRig(t)
	_, err := r.CheckpointChunk(0, 0, 100)
	wantMissing(t, err)
	r.add(3)
	for op := range vsr.Op(3) {
		r.checkpoint(op+1, "state")
	}
	if must(r.CheckpointChunk(0, 0, 100)).Op != 3 || must(r.CheckpointChunk(2, 0, 100)).Op != 2 {
		t.Fatal("wrong checkpoint")
	}
	for _, ask := range [][2]int64{{1, 0}, {4, 0}, {3, -1}, {3, 1 << 40}} {
		_, err := r.CheckpointChunk(vsr.Op(ask[0]), ask[1], 100)
		wantMissing(t, err)
	}
}

func TestBadTransferIsRefusedAndCanStartAgain(t *testing.T) {
	// Two peers hold different bytes for the same op.
	a, b, r := memRig(t), memRig(t), memRig(t)
	a.add(9)
	b.add(9)
	r.add(2)
	a.checkpoint(9, strings.Repeat("a", 6000))
	b.checkpoint(9, strings.Repeat("b", 6000))
	refused := func() {
		t.Helper()
		_, err := r.ReadReceived(func(io.Reader) error { t.Fatal("loaded a bad file"); return nil })
		wantMissing(t, err)
	}
	second := must(b.CheckpointChunk(9, pageSize, pageSize))
	wantMissing(t, r.ReceiveCheckpoint(second))
	refused()
	check(t, r.ReceiveCheckpoint(must(a.CheckpointChunk(0, 0, pageSize))))
	wantMissing(t, r.ReceiveCheckpoint(must(a.CheckpointChunk(9, pageSize+1, pageSize))))
	refused()
	check(t, r.ReceiveCheckpoint(second))
	refused()

	b.id.Cluster[0]++
	b.add(1)
	b.checkpoint(10, "foreign")
	_, _, err := sendCheckpoint(b.Store, r.Store, 100)
	wantMissing(t, err)
	wantError(t, err, "another cluster")

	_, _, err = sendCheckpoint(a.Store, r.Store, 100)
	check(t, errors.Join(err, r.InstallCheckpoint()))
	r.want = a.want
	r.crash(9, false)
	r.holds(1, 2)
	r.lacks(3, 9)
}

type writerToFunc func(io.Writer) (int64, error)

func (f writerToFunc) WriteTo(w io.Writer) (int64, error) { return f(w) }

func TestInstallOvertakesACheckpointBeingWritten(t *testing.T) {
	peer, r := memRig(t), memRig(t)
	peer.add(9)
	peer.checkpoint(9, "theirs")
	r.add(2)
	_, _, err := sendCheckpoint(peer.Store, r.Store, 100)
	check(t, err)
	check(t, r.WriteCheckpoint(r.want[2].Header, writerToFunc(func(w io.Writer) (int64, error) {
		check(t, r.InstallCheckpoint())
		return bytes.NewReader([]byte("ours")).WriteTo(w)
	})))
	before := must(r.state())
	r.want = peer.want
	r.crash(9, false)
	if after := must(r.state()); before != "theirs" || after != "theirs" {
		t.Fatalf("the state is %q, then %q", before, after)
	}
}

func TestStartAtACheckpoint(t *testing.T) {
	r := memRig(t)
	r.extend(1, 2, 3, 4, 5)
	check(t, errors.Join(r.StartAt(r.want[4].Header, strings.NewReader("state")), r.Fill(r.want[3:5]), r.Append(r.want[5:])))
	if found := r.crash(5, false); found.Checkpoint != r.want[4].Header || must(r.state()) != "state" {
		t.Fatalf("recovered %+v", found)
	}
	r.lacks(1, 2)
	r.holds(3, 5)
	wantError(t, r.StartAt(r.want[5].Header, nil), "with the head at op 5")
}
