package client

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
)

func TestKilledClientsReportEachWriteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, j, outbox := newFake(t, func(l *broker.Limits) { l.Sessions = 1 }), new(journal), new(MemoryOutbox)
		c := f.client(Config{Outbox: outbox})
		j.publish(t, c, names(2000)...)
		for kills := 0; ; kills++ {
			time.Sleep(time.Duration(kills%4) * fakeTrip / 2) // half of the kills race an answer
			if c.Kill(); len(outbox.content.Writes) == 0 {
				break
			}
			if kills%3 == 0 {
				f.endSession()
			}
			if c = f.client(Config{Outbox: outbox, Recovered: j.note}); c.LastTag() != 2000 {
				t.Fatalf("the last tag is %d", c.LastTag())
			}
		}
		f.wantStored(names(2000)...)
		for i := range 2000 {
			if len(j.tags) != 2000 || j.tags[i] != uint64(i+1) || j.errs[i] != nil {
				t.Fatalf("%d outcomes, and number %d is of write %d: %v", len(j.tags), i, j.tags[i], j.errs[i])
			}
		}
	})
}

// A slowOutbox takes a second over each commit, and can fail.
type slowOutbox struct {
	MemoryOutbox
	commits atomic.Int32
	err     error
}

func (o *slowOutbox) Commit(c Change) error {
	time.Sleep(time.Second)
	if o.commits.Add(1); o.err != nil {
		return o.err
	}
	return o.MemoryOutbox.Commit(c)
}

func TestNothingIsSentBeforeItIsSavedAndWritesShareCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, outbox := newFake(t, nil), new(slowOutbox)
		c := f.client(Config{Outbox: outbox})
		new(journal).publish(t, c, names(100)...)
		time.Sleep(time.Second - time.Millisecond)
		f.wantStored()
		check(t, c.Sync(t.Context()))
		if saved, _ := outbox.Load(); saved.LastTag != 100 || outbox.commits.Load() > 2 {
			t.Errorf("%d commits stored writes through %d", outbox.commits.Load(), saved.LastTag)
		}
		check(t, c.Close(t.Context()))
		if saved, _ := outbox.Load(); len(saved.Writes) != 0 {
			t.Errorf("%d writes are left", len(saved.Writes))
		}
		f.wantStored(names(100)...)
	})
}

func TestWritesAreSentWhileASlowOutboxIsKeptBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, j := newFake(t, nil), new(journal)
		c := f.client(Config{Outbox: new(slowOutbox)})
		for _, payload := range names(100) {
			j.publish(t, c, payload)
			time.Sleep(100 * time.Millisecond)
		}
		f.with(func() {
			if len(f.cluster.Records()) == 0 {
				t.Error("nothing was stored in ten seconds")
			}
		})
	})
}

func TestFailedCommitStopsTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, full := newFake(t, nil), errors.New("no space left")
		c := f.client(Config{Outbox: &slowOutbox{err: full}})
		_, err := c.Publish(t.Context(), "t", []byte("1"))
		wantError(t, err, MayHaveRun, full)
		if err := c.Close(t.Context()); !errors.Is(err, full) {
			t.Errorf("Close returned %v", err)
		}
		f.wantStored()
	})
}

func TestOutboxOfAnotherCredentialIsRefused(t *testing.T) {
	firstRelease := append(append([]byte{1}, make([]byte, firstReleaseSize-1)...), "gw1"...)
	for _, state := range [][]byte{(&saved{owner: "gw1"}).encode(), firstRelease} {
		if err := (&saved{owner: "gw1"}).decode(state); err != nil {
			t.Error(err)
		}
		if err := (&saved{owner: "gw2"}).decode(state); err == nil || !strings.Contains(err.Error(), `"gw1"`) {
			t.Errorf("got %v", err)
		}
	}
}

func TestFileOutboxMatchesTheMemoryOneAcrossReopening(t *testing.T) {
	path, model := filepath.Join(t.TempDir(), "outbox"), new(MemoryOutbox)
	random := rand.New(rand.NewPCG(1, 2))
	for tag := uint64(0); tag < 400; {
		file, err := OpenOutbox(path)
		check(t, err)
		for range 3 {
			change := Change{State: []byte{byte(tag)}}
			for range random.IntN(12) {
				tag++
				change.Add = append(change.Add, Write{Topic: "t", Payload: bytes.Repeat([]byte{byte(tag)}, random.IntN(3000)), Tag: tag})
			}
			change.Remove = random.IntN(len(model.content.Writes) + len(change.Add) + 1)
			check(t, errors.Join(file.Commit(change), model.Commit(change)))
		}
		got, err := file.Load()
		check(t, errors.Join(err, file.Close()))
		if want, _ := model.Load(); !reflect.DeepEqual(got, want) {
			t.Fatalf("the file has %d writes through %d, want %d through %d", len(got.Writes), got.LastTag, len(want.Writes), want.LastTag)
		}
	}
}

// BenchmarkFileOutbox commits steps of a full window of 256-byte writes.
func BenchmarkFileOutbox(b *testing.B) {
	o, err := OpenOutbox(filepath.Join(b.TempDir(), "outbox"))
	check(b, err)
	defer func() { check(b, o.Close()) }()
	step := Change{Add: slices.Repeat([]Write{{Topic: "t", Payload: make([]byte, 256)}}, 16), State: make([]byte, 100)}
	for b.Loop() {
		check(b, o.Commit(step))
		step.Remove = 16
	}
}
