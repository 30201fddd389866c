package admin

import (
	"context"
	"time"
)

// InspectCurrent is Inspect, and also marks the answers that are Current.
//
// It first looks for a primary that a majority follows. No later view can have
// acknowledged anything before that majority answered, and a primary applies an
// entry before it acknowledges it. So its commit number is at or above every
// acknowledgement made before the call. Without a primary no answer is current.
func (c *Client) InspectCurrent(ctx context.Context, name string) []Answer[Credential] {
	patience := c.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	search, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	primary, err := c.Primary(search)
	answers := c.Inspect(ctx, name)
	for i := range answers {
		seen := &answers[i].Value
		seen.Current = err == nil && answers[i].Err == nil && seen.Commit >= primary.Commit
	}
	return answers
}
