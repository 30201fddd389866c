package recall

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// File is the book's name in an edge's folder.
	File = "listeners.bin"
	// saveEvery is how often new records are appended and synced. Beyond maxUnsaved bytes of them, more are dropped.
	// While a listener waits for that, it is done sooner: after a rest of restFactor times as long as the last save took.
	saveEvery  = 50 * time.Millisecond
	restFactor = 9
	maxUnsaved = 16 << 20
	// The file is rewritten when it has doubled, and grown by leastGrowth. That keeps the newest maxKept bytes.
	leastGrowth = 4 << 20
	maxKept     = 128 << 20
)

// A Book is the file of an edge's listeners. It is safe for concurrent use, and only Run and Recall wait for the disk.
type Book struct {
	path     string
	run      uint32        // tells this run's records from earlier ones
	awaited  chan struct{} // has a value once Saved has been called
	recalled atomic.Bool   // those are no longer needed

	mu      sync.Mutex
	unsaved []byte
	saved   chan struct{} // see Saved; nil unless somebody waits

	// These belong to Run.
	size, rewritten int // the file's bytes, now and after it was last rewritten
	begun, purged   bool
}

// NewBook returns the book of an edge's folder. The caller calls Run.
func NewBook(dir string) *Book {
	return &Book{path: filepath.Join(dir, File), run: rand.Uint32(), awaited: make(chan struct{}, 1)}
}

// Registered notes a listener by UDP, which waits until a date in the cluster's Unix seconds.
func (b *Book) Registered(l Listener, until uint32) { b.note(l, until) }

// Connected notes a connection on which a client may wait in silence.
func (b *Book) Connected(ends Ends) { b.note(Listener{Ends: ends}, math.MaxUint32) }

// Closed notes the end of such a connection.
func (b *Book) Closed(ends Ends) { b.note(Listener{Ends: ends}, 0) }

func (b *Book) note(l Listener, until uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.unsaved) < maxUnsaved {
		b.unsaved = appendRecord(b.unsaved, b.run, until, l)
	}
}

// Saved returns a channel that is closed once all that has been noted is on the disk, or has failed to get there.
func (b *Book) Saved() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.saved == nil {
		b.saved = make(chan struct{})
		nowait.Send(b.awaited)
	}
	return b.saved
}

// Run keeps the file current until ctx ends. date returns the cluster's, or 0. failed is told of the first error of each series.
func (b *Book) Run(ctx context.Context, date func() uint32, failed func(error)) {
	for failing, rest := false, time.Duration(0); sleep(ctx, rest); {
		select {
		case <-ctx.Done():
			return
		case <-b.awaited:
		case <-time.After(saveEvery - rest):
		}
		began := time.Now()
		err := b.save(date())
		rest = min(restFactor*time.Since(began), saveEvery)
		if err != nil && !failing {
			failed(err)
		}
		failing = err != nil
	}
}

func (b *Book) save(date uint32) error {
	b.mu.Lock()
	fresh, saved := b.unsaved, b.saved
	b.unsaved, b.saved = nil, nil
	b.mu.Unlock()
	if saved != nil {
		defer close(saved)
	}
	purge := b.recalled.Load()
	switch {
	case purge && !b.purged, len(fresh) > 0 && (!b.begun || b.size+len(fresh) > 2*b.rewritten+leastGrowth):
		return b.rewrite(fresh, date, purge)
	case len(fresh) == 0:
		return nil
	}
	f, err := os.OpenFile(b.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := f.Write(fresh)
	b.size += n
	return errors.Join(err, f.Sync(), f.Close())
}

// rewrite leaves only the records that stand. With purge, those are this run's.
func (b *Book) rewrite(fresh []byte, date uint32, purge bool) error {
	all, _ := b.read() // a file that cannot be read is best replaced
	all = slices.DeleteFunc(append(all, records(fresh)...), func(r record) bool { return purge && r.run() != b.run })
	kept := slices.Concat(standing(all, date, maxKept)...)
	if err := config.WritePrivate(b.path, kept); err != nil {
		return err
	}
	b.size, b.rewritten, b.begun, b.purged = len(kept), len(kept), true, purge
	return nil
}

func (b *Book) read() ([]record, error) {
	data, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return records(data), err
}

// Former returns the listeners of earlier runs that still wait at a date, and have not registered with this one.
func (b *Book) Former(date uint32) (listeners []Listener, err error) {
	all, err := b.read()
	all, returned := standing(all, date, math.MaxInt), map[Ends]bool{}
	for _, r := range all {
		if r.run() == b.run {
			returned[r.listener().Ends] = true
		}
	}
	for _, r := range all {
		if l := r.listener(); !returned[l.Ends] {
			listeners = append(listeners, l)
		}
	}
	return listeners, err
}
