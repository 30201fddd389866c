package admin

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// newMachineWait is how long an old machine's answer waits for the new one's.
const newMachineWait = 200 * time.Millisecond

// statusWherever asks a replica that was told to move at both its machines, and returns
// the answer of the one that is the replica now. Later requests go to that one.
func (c *Client) statusWherever(ctx context.Context, index int) (Status, error) {
	n := c.replicas
	if n.former == nil || n.former[index] == "" {
		return ask[Status](ctx, n, index, c.Timeout, pathStatus, nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fromOld := make(chan Answer[Status], 1)
	go func() {
		status, err := askAt[Status](ctx, n, n.former[index], c.Timeout, pathStatus, nil)
		fromOld <- Answer[Status]{status, err}
		if status.Status == Normal {
			time.AfterFunc(newMachineWait, cancel)
		}
	}()
	status, err := askAt[Status](ctx, n, n.addresses[index], c.Timeout, pathStatus, nil)
	if err == nil && !status.Arriving {
		n.unmoved[index].Store(false)
		return status, nil
	}
	old := <-fromOld
	n.unmoved[index].Store(old.Err == nil)
	if old.Err != nil {
		return status, err
	}
	old.Value.Moving = "its new machine, " + config.Host(n.addresses[index]) + ", does not answer"
	if err == nil {
		old.Value.Moving = "its new machine, " + config.Host(n.addresses[index]) + ", is " + status.Waiting
	}
	return old.Value, nil
}
