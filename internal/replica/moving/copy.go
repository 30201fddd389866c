package moving

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// catchUp copies until the disk has all that the source retains. Its checkpoint is then a
// recent one, so that the replica has little to apply while the group is without it.
func (m *Mover) catchUp(ctx context.Context, state State) (err error) {
	// The source holds all that follows its checkpoint, also what is no longer retained. It may have no checkpoint yet.
	if m.held.Head.Op < state.Checkpoint && (m.held.Head.Op+1 < state.Keep || m.held.Head.Op == 0) {
		err = m.copyCheckpoint(ctx)
	}
	if err == nil {
		err = m.copyHistory(ctx, state.Keep)
	}
	if err == nil {
		state, err = m.copyTail(ctx)
	}
	if err == nil && state.Checkpoint > m.held.Checkpoint.Op {
		err = m.copyCheckpoint(ctx)
		if err == nil {
			state, err = m.copyTail(ctx)
		}
	}
	if err != nil {
		return err
	}
	// The source may have dropped entries that were still to be copied.
	keep := min(state.Keep, m.held.Checkpoint.Op+1)
	if _, _, lacking := m.Disk.Hole(max(keep, 1), m.held.Head.Op); lacking {
		if err := m.copyHistory(ctx, keep); err != nil {
			return err
		}
		return setback{errors.New("it has yet to catch up")}
	}
	meta := vsr.Meta{View: max(m.held.Meta.View, m.held.Head.View), Keep: max(m.held.Meta.Keep, keep), Replicas: len(m.peers)}
	if meta == m.held.Meta {
		return nil
	}
	m.held.Meta = meta
	return errors.Join(m.Disk.SaveMeta(meta), m.Disk.Trim(meta.Keep))
}

// copyCheckpoint takes the source's newest. If that is beyond the head, the entries between are left to copyHistory.
func (m *Mover) copyCheckpoint(ctx context.Context) error {
	m.Tell("copying a checkpoint")
	for r := (request{Want: wantCheckpoint}); ; {
		began := m.Clock.Now()
		a, err := m.fetch(ctx, r)
		if err != nil {
			return err
		}
		if len(a.Chunk.Data) == 0 || a.Chunk.Op <= m.held.Checkpoint.Op {
			return setback{errors.New("the source has no newer checkpoint")}
		}
		if err := m.Disk.ReceiveCheckpoint(a.Chunk); err != nil {
			return err
		}
		r.Op, r.Offset = a.Chunk.Op, r.Offset+int64(len(a.Chunk.Data))
		if r.Offset >= a.Chunk.Size {
			return m.installCheckpoint()
		}
		if err := m.Clock.Sleep(ctx, m.timeFor(len(a.Chunk.Data))-m.Clock.Now().Sub(began)); err != nil {
			return err
		}
	}
}

func (m *Mover) installCheckpoint() error {
	var state bytes.Buffer
	at, err := m.Disk.ReadReceived(func(r io.Reader) error {
		_, err := state.ReadFrom(r)
		return err
	})
	switch {
	case errors.Is(err, vsr.ErrMissing):
		return setback{err}
	case err != nil:
		return err
	case at.Op <= m.held.Head.Op:
		err = m.Disk.WriteCheckpoint(at, &state)
	default:
		m.held.Head, err = at, m.Disk.InstallCheckpoint()
	}
	m.held.Checkpoint = at
	return err
}

// copyHistory fills the holes from keep up to the head.
func (m *Mover) copyHistory(ctx context.Context, keep vsr.Op) error {
	for {
		first, last, found := m.Disk.Hole(max(keep, 1), m.held.Head.Op)
		if !found {
			return nil
		}
		m.Tell(fmt.Sprintf("copying old records: entry %d of %d", first, m.held.Head.Op))
		entries, state, err := m.entries(ctx, first)
		keep = state.Keep
		if keep > first {
			continue
		}
		if err == nil && len(entries) == 0 {
			err = setback{errors.New("the source is behind this copy")}
		}
		if err == nil {
			err = m.Disk.Fill(entries[:min(vsr.Op(len(entries)), last-first+1)])
		}
		if err != nil {
			return err
		}
	}
}

// copyTail appends entries until it has all that the source had applied a moment ago.
func (m *Mover) copyTail(ctx context.Context) (State, error) {
	for {
		entries, state, err := m.entries(ctx, m.held.Head.Op+1)
		if err != nil || len(entries) == 0 {
			return state, err
		}
		head := m.held.Head
		for _, e := range entries {
			if e.Op != head.Op+1 || e.Parent != head.Sum {
				return state, fmt.Errorf("entry %d does not follow this disk's log: empty the data folder, and start again", e.Op)
			}
			head = e.Header
		}
		if err := m.Disk.Append(entries); err != nil {
			return state, err
		}
		m.held.Head = head
		if head.Op >= state.Applied {
			return state, nil
		}
		m.Tell(fmt.Sprintf("copying the log: entry %d of %d", head.Op, state.Applied))
	}
}

// entries fetches some, at the mover's rate or at twice the rate at which they were written,
// whichever is faster. So a copy leaves the source's network to writes, and yet always ends.
func (m *Mover) entries(ctx context.Context, from vsr.Op) (entries []vsr.Entry, _ State, err error) {
	began := m.Clock.Now()
	a, err := m.fetch(ctx, request{Want: wantEntries, Op: from})
	if err != nil || len(a.Entries) == 0 {
		return nil, a.State, err
	}
	m.reviewSource(a.Primary)
	size := 0
	for _, b := range a.Entries {
		e, err := vsr.DecodeEntry(b)
		if err != nil {
			return nil, a.State, setback{err}
		}
		entries, size = append(entries, e), size+len(b)
	}
	written := entries[len(entries)-1].Time - entries[0].Time
	return entries, a.State, m.Clock.Sleep(ctx, min(m.timeFor(size), written/2)-m.Clock.Now().Sub(began))
}

func (m *Mover) timeFor(bytes int) time.Duration {
	return time.Duration(int64(bytes) * int64(time.Second) / m.Rate)
}

// fetch asks the source, and turns to another if that cannot give it.
func (m *Mover) fetch(ctx context.Context, r request) (answer, error) {
	a, err := m.ask(ctx, m.source, r)
	if err != nil {
		m.nextSource()
	}
	return a, err
}
