package moving

import (
	"context"
	"errors"
	"time"
)

// A Move is the goal of a replica's new machine: to have the old one shut out.
type Move struct {
	Since uint64 // see config.Residence
	// Address is where the peers will dial this machine. It must accept their connections meanwhile.
	Address string
}

func (m Move) sign(r *request) { r.Since = m.Since }

func (Move) judge(a *answer) error {
	if a.ShutOut {
		return errReached
	}
	return nil
}

func (Move) stranded(context.Context, *Follower, Node) error { return nil }

// pursue asks for the take-over only when the node has applied the log, so that the group is a replica short for just a moment.
func (m Move) pursue(ctx context.Context, f *Follower, node Node) (time.Duration, error) {
	if err := f.Clock.Sleep(ctx, closeEnough); err != nil {
		return 0, err
	}
	if _, done := node.Inherit(nil); done < f.held.Head.Commit {
		f.Tell("applying the log")
		return 0, nil
	}
	if f.lacks(0); f.primary < 0 {
		f.nextSource()
		return 0, setback{errors.New("the group has no primary")}
	}
	_, err := f.ask(ctx, f.primary, request{Want: wantTakeOver, Address: m.Address})
	if err == nil {
		err = setback{errors.New("the primary has yet to shut the old machine out")}
	}
	return 0, err
}
