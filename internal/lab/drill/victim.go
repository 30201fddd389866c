package drill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

// reviveTimeout bounds the one way of coming back that waits for the cluster: a replacement.
const reviveTimeout = time.Minute

// victim is a process that actions may overlap on. It is down, or paused, until the last of them ends.
type victim struct {
	node    *local.Node
	replica *local.Replica // nil for an edge
	actions atomic.Int32

	mu           sync.Mutex
	down, paused int
	revive       func(context.Context) error // nil for a plain start
}

func (v *victim) takeDown(stop func() error, revive func(context.Context) error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if revive != nil {
		v.revive = revive
	}
	v.down++
	if v.down > 1 {
		return nil
	}
	return stop()
}

// cutPower leaves the process's peers to hear silence. An edge has no disk, so it is frozen, and killed on its return.
func (v *victim) cutPower() error {
	if v.replica != nil {
		return v.takeDown(v.replica.PowerLoss, nil)
	}
	return v.takeDown(v.node.Pause, func(context.Context) error {
		if err := v.node.Kill(); err != nil {
			return err
		}
		return v.node.Start()
	})
}

func (v *victim) bringBack(ctx context.Context) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.down--
	if v.down > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reviveTimeout)
	defer cancel()
	var err error
	if v.revive != nil {
		err, v.revive = v.revive(ctx), nil
	} else {
		err = v.node.Start()
	}
	if err == nil && v.paused > 0 {
		return v.node.Pause()
	}
	return err
}

// pause adds or removes a reason to be paused.
func (v *victim) pause(reasons int) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.paused += reasons
	if v.paused > 0 {
		return v.node.Pause()
	}
	return v.node.Resume()
}
