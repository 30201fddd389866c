package rig

import (
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// writesBeforeSplit are acknowledged before a split begins.
const writesBeforeSplit = 200

// NeedsRelays reports whether a fault cuts the relays, which lead only to the groups that the cluster began with.
func NeedsRelays(fault string) bool { return fault == "cut-off-edge" || fault == "strand" }

// MovingName returns a gateway's name that Split gives to the new group.
func MovingName(stem string) string {
	after := &wire.Map{Roots: 1, Splits: make([]wire.GroupSplit, 1)}
	for try := 0; ; try++ {
		if name := fmt.Sprint(stem, ".", try); wire.Owner(after, name) == 1 {
			return name
		}
	}
}

// Split divides the cluster's only group under load, and makes the new one the run's.
// The old primary loses its power a while after the new replicas have started.
func (l *Local) Split(ctx context.Context, load Load, powerCutAfter time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	for load.Acked() < writesBeforeSplit && ctx.Err() == nil {
		Sleep(ctx, 10*time.Millisecond)
	}
	status, err := l.Settle(ctx, patience)
	if err = errors.Join(err, l.Command(ctx, nil, "split", "0")); err != nil {
		return err
	}
	made, err := l.nodes.Successors()
	if err = errors.Join(err, local.Each(made, (*local.Replica).Start)); err != nil {
		return err
	}
	Sleep(ctx, powerCutAfter)
	primary := l.replicas[status.Primary]
	if err := errors.Join(primary.PowerLoss(), primary.Start()); err != nil {
		return err
	}
	if err := l.Command(ctx, nil, "status", "--wait", "--timeout", patience.String()); err != nil {
		return err
	}
	if split, err := l.nodes.FollowResizes(ctx); !split {
		return errors.Join(errors.New("status --wait returned before the new group served"), err)
	}
	l.Groups, l.replicas = 2, l.nodes.Group(1)
	return nil
}
