package client

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/gateway"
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
		outbox.content = f.seen()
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

func TestFailedCommitStopsTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, full := newFake(t, nil), errors.New("no space left")
		c := f.client(Config{Outbox: &slowOutbox{MemoryOutbox: MemoryOutbox{content: f.seen()}, err: full}})
		_, err := c.Publish(t.Context(), "t", []byte("1"))
		wantError(t, err, MayHaveRun, full)
		if err := c.Close(t.Context()); !errors.Is(err, full) {
			t.Errorf("Close returned %v", err)
		}
		f.wantStored()
	})
}

func TestOutboxOfAnotherCredentialIsRefused(t *testing.T) {
	state := encodeState(gateway.State{}, "gw1")
	if _, err := decodeState(state, "gw1"); err != nil {
		t.Error(err)
	}
	if _, err := decodeState(state, "gw2"); err == nil || !strings.Contains(err.Error(), `"gw1"`) {
		t.Errorf("got %v", err)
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

var sampleChange = Change{Add: []Write{{Topic: "meters/1", Payload: []byte("42.5 kWh"), Tag: 7}}, State: []byte("state")}

func sampleOutbox(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "outbox")
	o, err := OpenOutbox(path)
	check(t, err)
	check(t, errors.Join(o.Commit(sampleChange), o.Close()))
	return path
}

func editOutbox(t *testing.T, path string, edit func(*bolt.Tx) error) {
	db, err := bolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, errors.Join(db.Update(edit), db.Close()))
}

func TestOutboxFormat(t *testing.T) {
	var lines []string
	editOutbox(t, sampleOutbox(t), func(tx *bolt.Tx) error {
		return tx.ForEach(func(bucket []byte, b *bolt.Bucket) error {
			return b.ForEach(func(key, value []byte) error {
				lines = append(lines, string(bucket)+" "+hex.EncodeToString(key)+" "+hex.EncodeToString(value))
				return nil
			})
		})
	})
	golden, err := os.ReadFile("testdata/outbox-v1.txt")
	if got := strings.Join(lines, "\n") + "\n"; err != nil || got != string(golden) {
		t.Errorf("the outbox holds\n%s%v", got, err)
	}
}

func TestBadOutboxFileIsRefusedAndLeftAlone(t *testing.T) {
	rewrite := func(change func([]byte) []byte) func(*testing.T, string) {
		return func(t *testing.T, path string) {
			b, err := os.ReadFile(path)
			check(t, errors.Join(err, os.WriteFile(path, change(b), 0o600)))
		}
	}
	for name, c := range map[string]struct {
		spoil func(*testing.T, string)
		want  string
	}{
		"newer version": {func(t *testing.T, path string) {
			editOutbox(t, path, func(tx *bolt.Tx) error { return tx.Bucket(metaBucket).Put(versionKey, seal([]byte{2})) })
		}, "version 2"},
		"another database": {func(t *testing.T, path string) {
			editOutbox(t, path, func(tx *bolt.Tx) error { return tx.DeleteBucket(metaBucket) })
		}, "not a Harrowgate outbox"},
		"in use": {func(t *testing.T, path string) {
			o, err := OpenOutbox(path)
			check(t, err)
			t.Cleanup(func() { check(t, o.Close()) })
		}, "in use"},
		"text":            {rewrite(func([]byte) []byte { return []byte("my notes\n") }), "outbox"},
		"flipped payload": {rewrite(func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("42.5"), []byte("43.5")) }), "damaged"},
		"cut short":       {rewrite(func(b []byte) []byte { return b[:2*os.Getpagesize()] }), "damaged"},
		"zeroed pages": {rewrite(func(b []byte) []byte {
			clear(b[2*os.Getpagesize():])
			return b
		}), "damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			path := sampleOutbox(t)
			c.spoil(t, path)
			before, _ := os.ReadFile(path)
			o, err := OpenOutbox(path)
			if err == nil {
				_, err = o.Load()
				check(t, o.Close())
			}
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want an error with %q", err, c.want)
			}
			if after, _ := os.ReadFile(path); !bytes.Equal(before, after) {
				t.Error("the file was changed")
			}
		})
	}
}

func FuzzDecodeStoredWrite(f *testing.F) {
	stored := encodeStoredWrite(sampleChange.Add[0])
	f.Add(stored[:len(stored)-4])
	f.Fuzz(func(t *testing.T, b []byte) {
		value := seal(slices.Clone(b))
		if w, err := decodeStoredWrite(value); err == nil && !bytes.Equal(encodeStoredWrite(w), value) {
			t.Errorf("%x does not survive a round trip", value)
		}
	})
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
