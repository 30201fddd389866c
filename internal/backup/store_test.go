package backup_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"corvale.example/harrowgate/internal/backup/bucket"
)

var errFault = errors.New("an injected fault")

// A fate is what becomes of one call to a store.
type fate int

const (
	answered   fate = iota
	refused         // it fails, as one that stalls does
	unanswered      // it takes effect, and its answer is cut
	delayed         // it fails, and takes effect at some later time
	// From this call on the store is gone, like an unmounted one. It seems empty, and takes objects without keeping them.
	vanished
	throttled // it is refused for now
)

// A memory is a store that fails when it is told to.
type memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	fate    func() fate // of the next call
	changed func()
	// unlisted is a prefix whose listings are wrongly empty.
	unlisted string

	late []func() error
	gone bool
}

func (m *memory) call(changes bool, do func(objects map[string][]byte) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	run := func() error {
		err := do(m.objects)
		if changes && err == nil && m.changed != nil {
			m.changed()
		}
		return err
	}
	next := answered
	if m.fate != nil {
		next = m.fate()
	}
	switch {
	case m.gone || next == vanished:
		m.gone = true
		return do(map[string][]byte{})
	case next == answered:
		return run()
	case next == throttled:
		return bucket.ErrRefused
	case next == unanswered:
		_ = run()
	case next == delayed && changes:
		m.late = append(m.late, run)
	}
	return errFault
}

// deliver lets the chosen ones of the delayed calls take effect, newest first.
func (m *memory) deliver(chosen func() bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, run := range slices.Backward(m.late) {
		if chosen() {
			m.late = slices.Delete(m.late, i, i+1)
			_ = run()
		}
	}
}

func (m *memory) comeBack() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gone = false
}

func (m *memory) Attach(context.Context) error { return nil }

func (m *memory) String() string { return "memory" }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	return m.call(true, func(objects map[string][]byte) error { objects[name] = append([]byte{}, data...); return nil })
}

func (m *memory) Swap(_ context.Context, name string, old, data []byte) error {
	return m.call(true, func(objects map[string][]byte) error {
		if m.gone || !bytes.Equal(objects[name], old) {
			return bucket.ErrChanged
		}
		objects[name] = data
		return nil
	})
}

func (m *memory) Delete(_ context.Context, name string) error {
	return m.call(true, func(objects map[string][]byte) error { delete(objects, name); return nil })
}

func (m *memory) Get(_ context.Context, name string) (data []byte, err error) {
	if err = m.call(false, func(objects map[string][]byte) error { data = objects[name]; return nil }); err == nil && data == nil {
		err = bucket.ErrMissing
	}
	return data, err
}

func (m *memory) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	data, err := m.Get(ctx, name)
	return data[min(offset, len(data)):min(offset+length, len(data))], err
}

func (m *memory) List(_ context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var names []string
		if err := m.call(false, func(objects map[string][]byte) error { names = slices.Sorted(maps.Keys(objects)); return nil }); err != nil {
			yield("", err)
			return
		}
		for _, name := range names {
			if strings.HasPrefix(name, prefix) && name > after && prefix != m.unlisted && !yield(name, nil) {
				return
			}
		}
	}
}
