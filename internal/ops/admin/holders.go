package admin

import (
	"context"
	"fmt"
)

const pathHolders = "/v1/holders"

// MaxHolders bounds [HolderQuery.Limit].
const MaxHolders = 100_000

// A HolderQuery asks for the Limit longest idle of the sessions that have
// leases and have run no request for IdleMS.
type HolderQuery struct {
	IdleMS int64 `json:"idle_ms"`
	Limit  int   `json:"limit"`
}

// Holders answers a [HolderQuery].
type Holders struct {
	Count   int      `json:"count"` // that are so idle, listed or not
	Holders []Holder `json:"holders"`
}

// A Holder is a session that has a lease.
type Holder struct {
	Name           string `json:"name"` // empty if the session is older than format 2, and has not been kept alive since
	Session        uint64 `json:"session"`
	AppliedThrough uint64 `json:"applied_through"`
	IdleMS         int64  `json:"idle_ms"`   // since it began or last ran a request
	SilentMS       int64  `json:"silent_ms"` // since its lease was last renewed
	Lapsed         bool   `json:"lapsed"`    // its slot goes to the next credential that wants one
}

// Holders asks the primary who has leases.
func (c *Client) Holders(ctx context.Context, query HolderQuery) (Holders, error) {
	return askPrimary[Holders](ctx, c, pathHolders, query)
}

// HoldersAt asks one replica, and waits no longer than for its status.
func (c *Client) HoldersAt(ctx context.Context, index int, query HolderQuery) (Holders, error) {
	return ask[Holders](ctx, c.replicas, index, c.Timeout, pathHolders, query)
}

func (s *server) holders(ctx context.Context, c call[HolderQuery]) (Holders, error) {
	if c.body.Limit < 1 || c.body.Limit > MaxHolders {
		return Holders{}, fmt.Errorf("%w: limit must be from 1 to %d", ErrInvalid, MaxHolders)
	}
	return s.backend.Holders(ctx, c.body)
}
