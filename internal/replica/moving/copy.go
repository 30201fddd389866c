package moving

import (
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// catchUp copies until the disk has a recent checkpoint, and all that the source retains before it. With an
// old one the node would have to apply all that was written during the copy.
//
// No step waits for the copy to be level. One that gains slowly would need checkpoint after checkpoint
// to free its disk, and each would cost what it had gained. The node writes its own, so it copies the rest.
func (f *Follower) catchUp(ctx context.Context, state State) (err error) {
	// A source keeps a checkpoint, and the entries after it, for only so long. So each try that fails after it has spent time on one doubles their pace.
	defer func() {
		if err != nil && f.paced {
			f.hurry++
		}
		f.paced = false
	}()
	// The source holds all that follows its checkpoint, also what is no longer retained. It may have no checkpoint yet.
	if f.held.Head.Op < state.Checkpoint && (f.held.Head.Op+1 < state.Keep || f.held.Head.Op == 0) || f.isCrowded(&state) {
		err = f.copyCheckpoint(ctx)
	}
	if err == nil {
		err = f.copyBothEnds(ctx, state)
	}
	if err == nil {
		state, err = f.approach(ctx)
	}
	if err == nil && state.Checkpoint > f.held.Checkpoint.Op {
		if err = f.copyCheckpoint(ctx); err == nil {
			err = f.copyBothEnds(ctx, state)
		}
		if err == nil {
			state, err = f.approach(ctx)
		}
	}
	if err != nil {
		return err
	}
	// The source may have dropped entries that were still to be copied.
	keep := min(state.Keep, f.held.Checkpoint.Op+1)
	if _, _, lacking := f.Disk.Hole(max(keep, 1), f.held.Head.Op); lacking {
		if _, err := f.copyHistory(ctx, keep, never); err != nil {
			return err
		}
		return setback{errors.New("it has yet to catch up")}
	}
	meta := vsr.Meta{View: max(f.held.Meta.View, f.held.Head.View, f.Lineup.FirstView()), Keep: keep, Folder: f.held.Meta.Folder}
	if meta == f.held.Meta && !f.Disk.Provisional() {
		return nil
	}
	f.held.Meta = meta
	return errors.Join(f.Disk.SaveMeta(meta), f.Disk.Trim(meta.Keep))
}

// A limit is asked after each piece, and ends a step of the copy early.
type limit func(source *State) bool

func never(*State) bool { return false }

// tailShare is the part of the retained log by which a copy may fall behind while it takes old records.
const tailShare = 8

// copyBothEnds fills the holes, and gives them only the time that the new entries leave. The source releases
// old records meanwhile, so this ends by the time that it has replaced its log, however little the copy gains.
func (f *Follower) copyBothEnds(ctx context.Context, state State) (err error) {
	lags := func(s *State) bool { return f.behind(s) > (s.Applied-min(s.Applied, s.Keep))/tailShare }
	filled := func(s *State) bool { return f.lacksOfHistory(s) == 0 }
	for err == nil && !filled(&state) {
		if state, err = f.copyHistory(ctx, state.Keep, lags); err == nil && !filled(&state) {
			state, err = f.copyTail(ctx, f.store, filled)
		}
	}
	return err
}

// approach copies new entries for as long as the disk has room, and the copy
// gains a quarter of its distance by the time that it has covered that.
func (f *Follower) approach(ctx context.Context) (State, error) {
	var mark, distance vsr.Op
	return f.copyTail(ctx, f.store, func(s *State) (slow bool) {
		if f.held.Head.Op >= mark {
			slow = mark != 0 && f.behind(s) > distance-distance/4
			mark, distance = s.Applied, f.behind(s)
		}
		return slow || f.isCrowded(s)
	})
}

// behind returns how many entries the source has applied beyond the head.
func (f *Follower) behind(source *State) vsr.Op {
	return source.Applied - min(source.Applied, f.held.Head.Op)
}

// lacksOfHistory returns the size of the first hole in what the source retains.
func (f *Follower) lacksOfHistory(source *State) vsr.Op {
	if first, last, found := f.Disk.Hole(max(source.Keep, 1), f.held.Head.Op); found {
		return last + 1 - first
	}
	return 0
}

// copyCheckpoint takes the source's newest. If that is beyond the head, the entries between are left to copyHistory.
func (f *Follower) copyCheckpoint(ctx context.Context) error {
	f.Tell("copying a checkpoint")
	r, whole := request{Want: wantCheckpoint}, false
	for !whole {
		_, err := f.stream(ctx, r, func(a answer) (cost time.Duration, more bool, err error) {
			if len(a.Chunk.Data) == 0 || a.Chunk.Op <= f.held.Checkpoint.Op {
				return 0, false, setback{errors.New("the source has no newer checkpoint")}
			}
			// One that the source has replaced is not paced, since it is dropped with the next.
			if a.Checkpoint <= a.Chunk.Op {
				cost = f.timeFor(len(a.Chunk.Data), &a.State) >> f.hurry
			}
			r, f.paced = r.following(&a), true
			whole = r.Offset >= a.Chunk.Size
			return cost, !whole, f.Disk.ReceiveCheckpoint(a.Chunk)
		})
		if err != nil {
			return err
		}
	}
	return f.installCheckpoint()
}

func (f *Follower) installCheckpoint() error {
	at, err := f.Disk.ReadReceived(nil)
	switch {
	case errors.Is(err, vsr.ErrMissing):
		return setback{err}
	case err != nil:
		return err
	case at.Op <= f.held.Head.Op:
		if own, err := f.Disk.Read(at.Op, 1); err == nil && own[0].Sum != at.Sum {
			return otherHistory(at.Op)
		}
		err = f.Disk.AdoptReceived()
	default:
		f.held.Head, err = at, f.Disk.InstallCheckpoint()
	}
	f.held.Checkpoint = at
	return err
}

// copyHistory fills the holes from keep up to the head. It returns the source's last State, or just keep if there were none.
func (f *Follower) copyHistory(ctx context.Context, keep vsr.Op, enough limit) (state State, err error) {
	state.Keep = keep
	for ended := false; !ended; {
		first, last, found := f.Disk.Hole(max(state.Keep, 1), f.held.Head.Op)
		if !found {
			break
		}
		state, err = f.streamEntries(ctx, request{Want: wantEntries, Op: first}, func(entries []vsr.Entry, state State) (bool, error) {
			f.Tell(fmt.Sprintf("copying old records: entry %d of %d", first, f.held.Head.Op))
			if len(entries) == 0 {
				return false, f.leaveLaggingSource()
			}
			entries = entries[:min(vsr.Op(len(entries)), last-first+1)]
			first += vsr.Op(len(entries))
			err := f.Disk.Fill(entries)
			if errors.Is(err, vsr.ErrMissing) {
				err = otherHistory(entries[0].Op)
			} else if err == nil {
				err = f.makeRoom(&state)
			}
			f.lacks(1 + f.lacksOfHistory(&state) + f.behind(&state))
			ended = enough(&state)
			return state.Keep <= first && first <= last && !ended, err
		})
		// Entries that the source no longer retains are not needed.
		if err != nil && (!isSetback(err) || state.Keep <= first) {
			return state, err
		}
	}
	return state, nil
}

// An appender adds entries after the head, perhaps not all, and returns the new head.
type appender func(entries []vsr.Entry, source *State) (vsr.Header, error)

func (f *Follower) store(entries []vsr.Entry, source *State) (vsr.Header, error) {
	err := f.Disk.Append(entries)
	if err == nil {
		err = f.makeRoom(source)
	}
	f.unfilled = f.lacksOfHistory(source)
	return entries[len(entries)-1].Header, err
}

// copyTail appends entries until it has all that the source had applied a moment ago.
func (f *Follower) copyTail(ctx context.Context, add appender, enough limit) (State, error) {
	for {
		before, ended := f.held.Head.Op, false
		state, err := f.streamEntries(ctx, request{Want: wantEntries, Op: before + 1}, func(entries []vsr.Entry, state State) (bool, error) {
			more, err := f.extend(entries, state, add)
			ended = more && enough(&state)
			return more && !ended, err
		})
		switch {
		case err != nil || ended:
			return state, err
		case f.held.Head.Op < state.Applied:
			continue
		}
		if f.failed = 0; f.held.Head.Op == before {
			err = f.checkHead(ctx, state)
		}
		return state, err
	}
}

// leaveLaggingSource is for one that lacks entries which the copy needs. It may never get them: it can be out of room, or shut out.
func (f *Follower) leaveLaggingSource() error {
	f.nextSource()
	return setback{errors.New("the source is behind this copy")}
}

// checkHead is for a copy that has had nothing to append. It may be of a history that a restore has left behind.
func (f *Follower) checkHead(ctx context.Context, state State) error {
	head := f.held.Head
	if head.Op > state.Applied {
		f.nextSource() // this one may have been cut off, or shut out
		return setback{errors.New("this copy is ahead of its source; if the cluster has been restored, empty the data folder, and start again")}
	}
	if head.Op == 0 || head.Op < state.Keep || f.linked && f.haste.on {
		return nil
	}
	_, err := f.streamEntries(ctx, request{Want: wantEntries, Op: head.Op}, func(entries []vsr.Entry, _ State) (bool, error) {
		switch {
		case len(entries) == 0:
			return false, f.leaveLaggingSource()
		case entries[0].Sum != head.Sum:
			return false, otherHistory(head.Op)
		}
		return false, nil
	})
	return err
}

// extend appends entries, and reports whether the source had more.
func (f *Follower) extend(entries []vsr.Entry, state State, add appender) (more bool, err error) {
	if len(entries) == 0 {
		return false, nil
	}
	head := f.held.Head
	for _, e := range entries {
		if e.Op != head.Op+1 || e.Parent != head.Sum {
			return false, otherHistory(e.Op)
		}
		head = e.Header
	}
	f.held.Head, err = add(entries, &state)
	if f.linked = true; err != nil || f.held.Head != head || head.Op >= state.Applied {
		return false, err
	}
	f.lacks(f.unfilled + f.behind(&state))
	f.Tell(fmt.Sprintf("copying the log: entry %d of %d", head.Op, state.Applied))
	return true, nil
}

func otherHistory(op vsr.Op) error {
	return fmt.Errorf("entry %d does not follow this disk's log: empty the data folder, and start again", op)
}

// streamEntries passes pieces to store, at the mover's rate or at twice the rate at which they were
// written, whichever is faster. So a copy leaves the source's network to writes, and yet gains on them.
func (f *Follower) streamEntries(ctx context.Context, first request, store func([]vsr.Entry, State) (more bool, err error)) (State, error) {
	return f.stream(ctx, first, func(a answer) (cost time.Duration, more bool, err error) {
		entries, size := make([]vsr.Entry, len(a.Entries)), 0
		for i, b := range a.Entries {
			if entries[i], err = vsr.DecodeEntry(b); err != nil {
				return 0, false, setback{err}
			}
			size += len(b)
		}
		if len(entries) > 0 {
			f.reviewSource(a.Primary)
			cost = min(f.timeFor(size, &a.State), (entries[len(entries)-1].Time-entries[0].Time)/2)
		}
		more, err = store(entries, a.State)
		return cost, more, err
	})
}

func (f *Follower) timeFor(bytes int, source *State) time.Duration {
	return time.Duration(int64(bytes) * int64(time.Second) / f.rateBeside(source))
}

// writesWeight is how many bytes a second a copy gives up for each that the group logs. The machines carry each of those several times.
const writesWeight = 5

// rateBeside returns what a group's writes leave of QuietRate, and at least Rate.
func (f *Follower) rateBeside(source *State) int64 {
	if source.WritesWait {
		return f.Rate
	}
	return max(f.Rate, f.QuietRate-writesWeight*source.LogRate)
}
