package moving

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Follower may write only to a folder that holds nothing which its own lineup counts on. Read errors can hide
// what shows that, and then only the replica may give the folder up, unless the old primary proves that there has been no fork.

// disown makes a mere copy of a disk that was once the replica's. The group stopped counting on it when the replica left.
// Its last entries may never have been committed, so they go. Until a source serves, the disk may be the best that is left, and is not changed.
func (f *Follower) disown(source State) error {
	if source.Applied < f.held.Head.Commit {
		return f.leaveLaggingSource()
	}
	if !f.Leftover.disown() {
		return errReached
	}
	f.Leftover, f.held.Meta.Whole = nil, false
	if err := f.Disk.SaveMeta(f.held.Meta); err != nil {
		return err
	}
	committed := f.held.Checkpoint
	if op := f.held.Head.Commit; op > committed.Op {
		if entries, err := f.Disk.Read(op, 1); err == nil { // or else it copies all that follows the checkpoint
			committed = entries[0].Header
		}
	}
	f.held.Head = committed
	return f.Disk.Truncate(committed)
}

// MayBeACopy reports whether a folder may have yet to reach the fork that begins a lineup. Fork.IsOnlyACopy settles that.
func MayBeACopy(disk vsr.Disk, found vsr.Recovered, own vsr.Lineup) bool {
	metaIsRead := found.Meta.View != 0
	begun := metaIsRead && found.MayBeWhole || disk.Provisional() && found.Meta.View > own.FirstView()
	return !found.Meta.Whole && found.Head.View.Lineup() != own && !begun
}

// IsOnlyACopy reports whether a follower may write to a folder that MayBeACopy. If read errors hide the meta record,
// it waits until a replica of either lineup can tell. It returns vsr.ErrReopen if the errors pass first.
func (k *Fork) IsOnlyACopy(ctx context.Context, f *Follower, found vsr.Recovered) (unforked bool, err error) {
	if !found.MayBeWhole {
		return true, nil
	}
	err = f.repeat(ctx, nil, func() (time.Duration, error) {
		if err := f.Disk.Retry(); err != nil {
			return 0, err
		}
		for k.peer = range k.Size {
			if k.peer != k.Index && k.askPeer(ctx, f.Clock).Current == k.Lineup {
				return 0, errReached
			}
		}
		a, err := k.withdraw(ctx, f)
		if unforked = err == nil && a.Unforked; unforked || err == nil && (a.Ended || a.SplitOff) {
			return 0, errReached
		}
		if f.nextSource(); err == nil {
			err = setback{errors.New("its meta files give read errors, and no primary of the old replicas has confirmed that the folder is only a copy")}
		}
		return 0, err
	})
	return unforked, err
}

// withdraw takes back any offer of an earlier run, and returns the source's answer once that proves something, or no longer can.
func (k *Fork) withdraw(ctx context.Context, f *Follower) (answer, error) {
	a, err := f.ask(ctx, f.source, request{Want: wantWithdrawal, Offer: lineup.Offer{Lineup: k.Lineup}})
	for end := f.Clock.Now().Add(answerTimeout); err == nil && !a.Unforked && a.Primary == f.source && f.Clock.Now().Before(end); {
		if err = f.Clock.Sleep(ctx, pollPause); err == nil {
			a, err = f.ask(ctx, f.source, request{})
		}
	}
	return a, err
}
