package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// A replica's new machine takes over from a group that serves. If the old machines' disks have been carried to the new ones, none may ever serve.

const pathTakePlace = "/v1/take-place"

// Carried reports whether only a replica's new machine answers, which has yet to take over, and has a whole disk from before the move.
func (r Replica) Carried() bool { return r.Arriving && r.OnCopy }

func (s *server) takePlace(_ context.Context, c call[struct{}]) (none struct{}, err error) {
	if err = s.backend.TakePlace(); err == nil {
		s.log.Warn("operator had this machine take the replica's place, with the disk that it has", "operator", c.by)
	}
	return none, err
}

// seatCarried has the Carried machines of a group that has yet to start take their replicas' places. It returns the overview once they have.
func (c *Client) seatCarried(ctx context.Context, o Overview, absent []int) (_ Overview, err error) {
	var seated []int
	for _, r := range o.Replicas {
		if !r.Carried() || o.started() || slices.Contains(absent, r.Index) {
			continue
		}
		if _, refusal := ask[struct{}](ctx, c.replicas, r.Index, c.Timeout, pathTakePlace, struct{}{}); refusal != nil {
			err = errors.Join(err, fmt.Errorf("replica %d refused: %w", r.Index, refusal))
		}
		seated = append(seated, r.Index)
	}
	for err == nil && slices.ContainsFunc(seated, func(i int) bool { return o.Replicas[i].Absent() || o.Replicas[i].Opening }) {
		if !pause(ctx) {
			return o, fmt.Errorf("no disk is confirmed, since %s did not open in time; run this again", ListReplicas(seated))
		}
		o = c.Status(ctx)
	}
	return o, err
}
