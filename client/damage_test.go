package client

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/gateway/outbox"
)

const pageSize = 4096

// A badPageFile has one page that reads as zeros, or fails with err.
type badPageFile struct {
	vfs.File
	page int64
	err  error
}

func (f badPageFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(b, at)
	if from, to := max(f.page*pageSize-at, 0), min((f.page+1)*pageSize-at, int64(n)); from < to {
		clear(b[from:to])
		if f.err != nil {
			return int(from), f.err
		}
	}
	return n, err
}

// withBadPage stores the payloads while the link is down, and opens the outbox again with a bad page.
func withBadPage(f *fake, disk *vfs.Mem, payloads []string, page int64, pageErr error) *FileOutbox {
	f.set(unreachable)
	c := f.client(Config{Outbox: outboxOn(f.t, disk)})
	resume(f.t, c, payloads)
	check(f.t, c.Sync(f.t.Context()))
	c.Kill()
	f.set(faults{})
	file, err := disk.Open("outbox", 0)
	check(f.t, err)
	log, err := outbox.Load(badPageFile{file, page, pageErr})
	check(f.t, err)
	return &FileOutbox{path: "outbox", log: log}
}

func TestAnUnreadablePageLosesOnlyItsOwnWrites(t *testing.T) {
	for page, mostLost := range map[int64]int{0: 0, 5: pageSize/100 + 2} {
		synctest.Test(t, func(t *testing.T) {
			f, j := newFake(t, nil), new(journal)
			file := withBadPage(f, vfs.NewMem(1), padded(300, 100), page, syscall.EIO)
			check(t, f.client(Config{Outbox: file, Recovered: j.note}).Close(within(t, time.Minute)))
			lost := len(slices.DeleteFunc(j.errs, func(err error) bool { return !errors.Is(err, ErrOutboxDamaged) }))
			if stored := len(f.cluster.Records()); lost > mostLost || stored+lost != 300 {
				t.Errorf("without page %d, %d writes were stored and %d lost", page, stored, lost)
			}
		})
	}
}

func TestAWriteThatWasReportedLostIsNotSentWhenItsPageComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disk, lost := newFake(t, nil), vfs.NewMem(1), 0
		file := withBadPage(f, disk, padded(300, 100), 5, nil)
		file.AroundCommit = func(_ int, commit func() error) error {
			if lost > 0 {
				return errors.New("the power is cut")
			}
			return commit()
		}
		c := f.client(Config{Outbox: file, Recovered: func(_ Write, _ Result, err error) {
			if OutcomeOf(err) == DidNotRun {
				lost++
			}
		}})
		_ = c.Close(t.Context()) // it ends with the power cut
		check(t, f.client(Config{Outbox: outboxOn(t, disk), Recovered: new(journal).note}).Close(t.Context()))
		if stored := len(f.cluster.Records()); lost == 0 || stored+lost != 300 {
			t.Errorf("%d of 300 writes were stored, and %d reported as not run", stored, lost)
		}
	})
}
