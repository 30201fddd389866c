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
	// A source keeps a checkpoint, and the entries after it, for only so long. So each try that fails after it has spent time on one doubles their pace.
	defer func() {
		if err != nil && m.paced {
			m.hurry++
		}
		m.paced = false
	}()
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
	meta := vsr.Meta{View: max(m.held.Meta.View, m.held.Head.View), Keep: keep, Replicas: len(m.peers)}
	if meta == m.held.Meta {
		return nil
	}
	m.held.Meta = meta
	return errors.Join(m.Disk.SaveMeta(meta), m.Disk.Trim(meta.Keep))
}

// copyCheckpoint takes the source's newest. If that is beyond the head, the entries between are left to copyHistory.
func (m *Mover) copyCheckpoint(ctx context.Context) error {
	m.Tell("copying a checkpoint")
	r, whole := request{Want: wantCheckpoint}, false
	for !whole {
		_, err := m.stream(ctx, r, func(a answer) (cost time.Duration, more bool, err error) {
			if len(a.Chunk.Data) == 0 || a.Chunk.Op <= m.held.Checkpoint.Op {
				return 0, false, setback{errors.New("the source has no newer checkpoint")}
			}
			// One that the source has replaced is not paced, since it is dropped with the next.
			if a.Checkpoint <= a.Chunk.Op {
				cost = m.timeFor(len(a.Chunk.Data)) >> m.hurry
			}
			r, m.paced = r.following(&a), true
			whole = r.Offset >= a.Chunk.Size
			return cost, !whole, m.Disk.ReceiveCheckpoint(a.Chunk)
		})
		if err != nil {
			return err
		}
	}
	return m.installCheckpoint()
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
		if own, err := m.Disk.Read(at.Op, 1); err == nil && own[0].Sum != at.Sum {
			return otherHistory(at.Op)
		}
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
		state, err := m.streamEntries(ctx, first, func(entries []vsr.Entry, state State) (bool, error) {
			m.Tell(fmt.Sprintf("copying old records: entry %d of %d", first, m.held.Head.Op))
			if len(entries) == 0 {
				return false, m.leaveLaggingSource()
			}
			entries = entries[:min(vsr.Op(len(entries)), last-first+1)]
			first += vsr.Op(len(entries))
			err := m.Disk.Fill(entries)
			if errors.Is(err, vsr.ErrMissing) {
				err = otherHistory(entries[0].Op)
			}
			return state.Keep <= first && first <= last, err
		})
		keep = state.Keep
		// Entries that the source no longer retains are not needed.
		if _, passing := errors.AsType[setback](err); err != nil && (!passing || keep <= first) {
			return err
		}
	}
}

// copyTail appends entries until it has all that the source had applied a moment ago.
func (m *Mover) copyTail(ctx context.Context) (State, error) {
	for {
		before := m.held.Head.Op
		state, err := m.streamEntries(ctx, before+1, m.extend)
		switch {
		case err != nil:
			return state, err
		case m.held.Head.Op < state.Applied:
		case m.held.Head.Op == before:
			return state, m.checkHead(ctx, state)
		default:
			return state, nil
		}
	}
}

// leaveLaggingSource is for one that lacks entries which the copy needs. It may never get them: it can be out of room, or shut out.
func (m *Mover) leaveLaggingSource() error {
	m.nextSource()
	return setback{errors.New("the source is behind this copy")}
}

// checkHead is for a copy that has had nothing to append. It may be of a history that a restore has left behind.
func (m *Mover) checkHead(ctx context.Context, state State) error {
	head := m.held.Head
	if head.Op > state.Applied {
		m.nextSource() // this one may have been cut off, or shut out
		return setback{errors.New("this copy is ahead of its source; if the cluster has been restored, empty the data folder, and start again")}
	}
	if head.Op == 0 || head.Op < state.Keep {
		return nil
	}
	_, err := m.streamEntries(ctx, head.Op, func(entries []vsr.Entry, _ State) (bool, error) {
		switch {
		case len(entries) == 0:
			return false, m.leaveLaggingSource()
		case entries[0].Sum != head.Sum:
			return false, otherHistory(head.Op)
		}
		return false, nil
	})
	return err
}

// extend appends entries, and reports whether the source had more.
func (m *Mover) extend(entries []vsr.Entry, state State) (more bool, err error) {
	if len(entries) == 0 {
		return false, nil
	}
	head := m.held.Head
	for _, e := range entries {
		if e.Op != head.Op+1 || e.Parent != head.Sum {
			return false, otherHistory(e.Op)
		}
		head = e.Header
	}
	if err := m.Disk.Append(entries); err != nil {
		return false, err
	}
	m.held.Head = head
	if head.Op >= state.Applied {
		return false, nil
	}
	m.Tell(fmt.Sprintf("copying the log: entry %d of %d", head.Op, state.Applied))
	return true, nil
}

func otherHistory(op vsr.Op) error {
	return fmt.Errorf("entry %d does not follow this disk's log: empty the data folder, and start again", op)
}

// streamEntries passes pieces to store, at the mover's rate or at twice the rate at which they were
// written, whichever is faster. So a copy leaves the source's network to writes, and yet gains on them.
func (m *Mover) streamEntries(ctx context.Context, from vsr.Op, store func([]vsr.Entry, State) (more bool, err error)) (State, error) {
	return m.stream(ctx, request{Want: wantEntries, Op: from}, func(a answer) (cost time.Duration, more bool, err error) {
		entries, size := make([]vsr.Entry, len(a.Entries)), 0
		for i, b := range a.Entries {
			if entries[i], err = vsr.DecodeEntry(b); err != nil {
				return 0, false, setback{err}
			}
			size += len(b)
		}
		if len(entries) > 0 {
			m.reviewSource(a.Primary)
			cost = min(m.timeFor(size), (entries[len(entries)-1].Time-entries[0].Time)/2)
		}
		more, err = store(entries, a.State)
		return cost, more, err
	})
}

func (m *Mover) timeFor(bytes int) time.Duration {
	return time.Duration(int64(bytes) * int64(time.Second) / m.Rate)
}
