package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/wire"
)

var unreachable = faults{down: map[string]bool{"edge": true}}

// outboxOn makes or opens a file outbox on a disk in memory.
func outboxOn(t *testing.T, disk *vfs.Mem) *FileOutbox {
	t.Helper()
	file, err := disk.Open("outbox", 0)
	var log *outbox.Log
	if err == nil {
		log, err = outbox.Load(file)
	} else {
		file, err = disk.Open("outbox", vfs.Create)
		check(t, errors.Join(err, disk.SyncDir()))
		log, err = outbox.Format(file, 1)
	}
	check(t, err)
	return &FileOutbox{path: "outbox", log: log}
}

func padded(n, size int) (payloads []string) {
	for _, name := range names(n) {
		payloads = append(payloads, name+strings.Repeat(".", size-len(name)))
	}
	return payloads
}

// resume publishes, as an application does, the payloads after the last tag.
func resume(t *testing.T, c *Client, payloads []string) {
	for n := c.LastTag(); n < uint64(len(payloads)); n++ {
		if c.PublishAsync(t.Context(), Write{Topic: "t", Payload: []byte(payloads[n]), Tag: n + 1}, nil) != nil {
			return
		}
	}
}

func TestPowerCutsAndFlippedBitsNeitherDoubleNorDropAWrite(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			f, disk, payloads := newFake(t, nil), vfs.NewMem(seed), padded(600, 200)
			for boots := 0; ; boots++ {
				file := outboxOn(t, disk)
				if file.log.LastTag() == 600 && file.log.Len() == 0 {
					break
				}
				disk.HaltAfter(boots*7%23 + int(seed))
				f.set(faults{loseAnswers: boots%3 == 0})
				c := f.client(Config{Outbox: file, Recovered: func(w Write, _ Result, err error) {
					if errors.Is(err, ErrUnknown) || OutcomeOf(err) == DidNotRun {
						t.Errorf("write %d: %v", w.Tag, err)
					}
				}})
				resume(t, c, payloads[:min(600, 25*boots)])
				time.Sleep(10 * fakeTrip)
				c.Kill()
				if disk.PowerCut(); boots%10 == 0 {
					disk.FlipRandomBit()
				}
			}
			f.wantStored(payloads...)
		})
	}
}

func TestAFullDiskMakesWritesWaitAndTheBacklogDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk, payloads := newFake(t, nil), vfs.NewMem(1), padded(10_000, 256)
		disk.SetCapacity(1 << 20)
		f.set(unreachable)
		c := f.client(Config{Outbox: outboxOn(t, disk)})
		go resume(t, c, payloads)
		time.Sleep(time.Minute)
		if !errors.Is(c.Trouble(), syscall.ENOSPC) || c.LastTag() < 3400 {
			t.Fatalf("%d writes are stored, and the trouble is: %v", c.LastTag(), c.Trouble())
		}
		c.Kill()

		c = f.client(Config{Outbox: outboxOn(t, disk)})
		f.set(faults{})
		resume(t, c, payloads)
		check(t, c.Close(within(t, time.Minute)))
		f.wantStored(payloads...)
	})
}

func TestWritesThatNeverFoundRoomAreReportedAtAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk, j := newFake(t, nil), vfs.NewMem(1), new(journal)
		disk.SetCapacity(40_000)
		c := f.client(Config{Outbox: outboxOn(t, disk)})
		j.publish(t, c, "small", strings.Repeat("x", 100_000))
		time.Sleep(time.Minute)
		c.Kill()
		check(t, j.errs[0])
		if wantError(t, j.errs[1], DidNotRun, ErrClosed); c.LastTag() != 1 || !strings.Contains(j.errs[1].Error(), "no space") {
			t.Errorf("the last tag is %d: %v", c.LastTag(), j.errs[1])
		}
	})
}

func TestWritesThatTheFileHasLostAreReportedAndTheRestSent(t *testing.T) {
	for name, c := range map[string]struct {
		ruin    string
		unsure  int
		arrived func(all []string) []string
	}{
		"unsent": {"w100.", 0, func(all []string) []string { return slices.Delete(all, 99, 100) }},
		"sent":   {"w3.", 16, func(all []string) []string { return all }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, disk, j := newFake(t, nil), vfs.NewMem(1), new(journal)
				first := f.client(Config{Outbox: outboxOn(t, disk)})
				_, err := first.Register(t.Context())
				check(t, err)
				f.set(faults{loseAnswers: true})
				resume(t, first, padded(200, 100))
				time.Sleep(time.Second)
				first.Kill()
				file, _ := disk.Open("outbox", 0)
				stored, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
				_, err = file.WriteAt([]byte("ruined"), int64(bytes.Index(stored, []byte(c.ruin))))
				check(t, err)
				f.set(faults{})

				if _, err := New(Config{Edges: []string{"edge"}, Transport: f, Outbox: outboxOn(t, disk)}); !errors.Is(err, ErrOutboxDamaged) {
					t.Errorf("with nobody to tell, New returned %v", err)
				}
				check(t, f.client(Config{Outbox: outboxOn(t, disk), Recovered: j.note}).Close(within(t, time.Minute)))
				f.wantStored(c.arrived(padded(200, 100))...)
				for i := range 200 {
					switch {
					case i < c.unsure:
						wantError(t, j.errs[i], MayHaveRun, ErrOutboxDamaged)
					case c.ruin == fmt.Sprint("w", i+1, "."):
						wantError(t, j.errs[i], DidNotRun, ErrOutboxDamaged)
					case j.errs[i] != nil || j.tags[i] != uint64(i+1):
						t.Fatalf("outcome %d is of write %d: %v", i, j.tags[i], j.errs[i])
					}
				}
				if left := outboxOn(t, disk).log.Len(); left > 0 {
					t.Errorf("%d writes are left", left)
				}
			})
		})
	}
}

func TestEveryWriteOfABacklogIsReportedOnceAtClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk, j := newFake(t, nil), vfs.NewMem(1), new(journal)
		f.set(unreachable)
		c := f.client(Config{Outbox: outboxOn(t, disk)})
		j.publish(t, c, names(300)...)
		c.Kill()
		c = f.client(Config{Outbox: outboxOn(t, disk), Recovered: j.note})
		j.publish(t, c, names(100)...)
		_, err := c.Publish(within(t, time.Second), "t", []byte("last"))
		wantError(t, err, MayHaveRun, context.DeadlineExceeded)
		wantError(t, c.Close(within(t, time.Second)), MayHaveRun, context.DeadlineExceeded)
		for i := range 400 {
			if wantError(t, j.errs[i], MayHaveRun, ErrClosed); len(j.tags) != 400 || j.tags[i] != uint64(i%300+1) {
				t.Fatalf("%d outcomes, and number %d is of write %d", len(j.tags), i, j.tags[i])
			}
		}
		f.set(faults{})
		check(t, f.client(Config{Outbox: outboxOn(t, disk)}).Close(t.Context()))
		f.wantStored(slices.Concat(names(300), names(100), []string{"last"})...)
	})
}

func TestABacklogIsNotHeldInMemory(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	synctest.Test(t, func(t *testing.T) {
		f, path := newFake(t, nil), filepath.Join(t.TempDir(), "outbox")
		f.set(unreachable)
		for _, writes := range []int{30_000, 0} { // and then a restart
			before := heap()
			file, err := OpenOutbox(path)
			check(t, err)
			c := f.client(Config{Outbox: file})
			for range writes {
				check(t, c.PublishAsync(t.Context(), Write{Topic: "t", Payload: make([]byte, 1000)}, nil))
			}
			check(t, c.Sync(t.Context()))
			if grown := heap() - before; grown > 2<<20 || file.log.Len() != 30_000 {
				t.Errorf("%d writes take %d bytes of memory", file.log.Len(), grown)
			}
			c.Kill()
			check(t, file.Close())
		}
	})
}

// A meteredFile counts the bytes that reach the disk, which takes whole pages.
type meteredFile struct {
	vfs.File
	written atomic.Int64
}

func (m *meteredFile) WriteAt(b []byte, at int64) (int, error) {
	m.written.Add((at+int64(len(b))+4095)&^4095 - at&^4095)
	return m.File.WriteAt(b, at)
}

func TestALoneWriteCostsThreePagesOfFlash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := vfs.NewMem(1).Open("outbox", vfs.Create)
		check(t, err)
		meter := &meteredFile{File: file}
		log, err := outbox.Format(meter, 1)
		check(t, err)
		c := newFake(t, nil).client(Config{Outbox: &FileOutbox{log: log}})
		for i := range 11 {
			_, err := c.Publish(t.Context(), "t", make([]byte, 50))
			check(t, err)
			if time.Sleep(time.Second); i == 0 {
				meter.written.Store(0)
			}
		}
		if written := meter.written.Load(); written > 10*3*4096 {
			t.Errorf("ten writes cost %d bytes", written)
		}
	})
}

// Commit 0f406fd wrote the file, with write 1 finished, 2 sent and 3 queued.
func TestAnOutboxOfTheFirstReleaseCarriesOn(t *testing.T) {
	packed, err := os.ReadFile("testdata/outbox-v1.gz")
	check(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	stored, err := io.ReadAll(r)
	path := filepath.Join(t.TempDir(), "outbox")
	check(t, errors.Join(err, os.WriteFile(path, stored, 0o600)))
	synctest.Test(t, func(t *testing.T) {
		f, j := newFake(t, nil), new(journal)
		file, err := OpenOutbox(path)
		check(t, err)
		defer func() { check(t, file.Close()) }()
		var s saved
		check(t, s.decode(file.log.State()))
		sent := wire.Submit{Nonce: s.session.Nonce, Since: s.session.Since, Window: s.session.Window, First: 1}
		for _, payload := range names(2) { // as the cluster of that run got them
			sent.Writes = []wire.Write{new(Write).onWire([]byte("t"), []byte(payload))}
			f.cluster.Handle(0, "gw", sent.Append(nil))
			sent.Session, sent.First = s.session.Session, 2
		}
		f.wantStored("w1", "w2")
		c := f.client(Config{Outbox: file, Recovered: j.note})
		resume(t, c, names(4))
		check(t, errors.Join(c.Close(t.Context()), errors.Join(j.errs...)))
		if f.wantStored(names(4)...); !slices.Equal(j.tags, []uint64{2, 3}) {
			t.Errorf("the writes %v were recovered", j.tags)
		}
	})
}

func TestALostPageOfTheOutboxLosesNoReply(t *testing.T) {
	for page := range int64(2) {
		for writes := 1; writes <= 3; writes++ {
			synctest.Test(t, func(t *testing.T) {
				f, disk := newFake(t, nil), vfs.NewMem(1)
				first := f.client(Config{Outbox: outboxOn(t, disk)})
				resume(t, first, padded(writes, 100))
				check(t, first.Close(within(t, time.Minute)))
				file, _ := disk.Open("outbox", 0)
				_, err := file.WriteAt(make([]byte, 4096), page*4096)
				check(t, err)
				recovered := func(w Write, r Result, err error) {
					if err != nil || r.ReplyLost {
						t.Errorf("without page %d, write %d of %d ended with %+v, %v", page, w.Tag, writes, r, err)
					}
				}
				check(t, f.client(Config{Outbox: outboxOn(t, disk), Recovered: recovered}).Close(within(t, time.Minute)))
			})
		}
	}
}
