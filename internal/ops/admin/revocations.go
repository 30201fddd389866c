package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

const pathRevoked = "/v1/revoked"

type revokedRequest struct {
	Names []string `json:"names"`
}

// Revoked is what a group has applied of some names' revocations.
type Revoked struct {
	Before []uint64  `json:"issued_before"` // for each name, or 0
	Date   time.Time `json:"date"`          // the cluster's
	// Unnamed are the names whose revocation a primary has committed again after a restore. It ends no hold until it is repeated.
	Unnamed []string `json:"unnamed,omitempty"`
}

func (s *server) revoked(ctx context.Context, c call[revokedRequest]) (Revoked, error) {
	if len(c.body.Names) > MaxRevoke {
		return Revoked{}, fmt.Errorf("%w: %d names at once; the most is %d", ErrInvalid, len(c.body.Names), MaxRevoke)
	}
	has, err := s.backend.Revocations(ctx, c.body.Names)
	has.Date = s.backend.Date()
	return has, err
}

// Revoked asks the primary of an overview about any number of names.
func (c *Client) Revoked(ctx context.Context, o Overview, names []string) (all Revoked, _ error) {
	if o.Primary == nil {
		return all, ErrNoPrimary
	}
	for chunk := range slices.Chunk(names, MaxRevoke) {
		answer, err := ask[Revoked](ctx, c.replicas, *o.Primary, workTimeout, pathRevoked, revokedRequest{chunk})
		if err != nil {
			return all, err
		}
		if len(answer.Before) != len(chunk) {
			return all, fmt.Errorf("replica %d answered for %d of %d names", *o.Primary, len(answer.Before), len(chunk))
		}
		all = Revoked{append(all.Before, answer.Before...), answer.Date, append(all.Unnamed, answer.Unnamed...)}
	}
	return all, nil
}

// Supersede revokes every earlier certificate with this one's name.
func (c *Client) Supersede(ctx context.Context, current *pki.Credential) error {
	return c.SupersedeSince(ctx, current, 0)
}

// SupersedeSince is Supersede for a replica's name. It fails with ErrInvalid if another machine has taken over as that replica after a commit number.
func (c *Client) SupersedeSince(ctx context.Context, current *pki.Credential, surveyed uint64) error {
	ahead := current.Issued > uint64(time.Now().UnixNano()) // as its predecessor was, which another clock dated
	changed, err := c.Commit(ctx, Change{Revoke: []Revocation{{Name: current.Name, IssuedBefore: current.Issued}}, Since: surveyed, Postdated: ahead})
	if err != nil {
		return err
	}
	return c.AwaitRevocationsSaved(ctx, changed.Commit)
}

// AwaitRevocationsSaved waits until a majority of the replicas would enforce the revocations through
// a commit number from the moment they start. Every start of the cluster needs one of those.
func (c *Client) AwaitRevocationsSaved(ctx context.Context, commit uint64) error {
	enough := func(o Overview) bool {
		saved := 0
		for _, r := range o.Replicas {
			if r.Commit >= commit && !r.RevocationsUnsaved {
				saved++
			}
		}
		return saved >= o.majority()
	}
	for !enough(c.survey(ctx, enough)) {
		if !pause(ctx) {
			return fmt.Errorf("the revocation is committed, but most replicas have yet to store it beside their data, so check their logs: %w", ctx.Err())
		}
	}
	return nil
}

// Lags returns, for each group whose primary answers, how far its date is behind this machine's clock.
func (gs Groups) Lags(ctx context.Context) []time.Duration {
	lags, _ := AskGroups(gs, func(c *Client) (*time.Duration, error) {
		told, err := c.Revoked(ctx, c.Glance(ctx), []string{pki.AdminName})
		if err != nil {
			return nil, err
		}
		return new(time.Since(told.Date)), nil
	})
	var told []time.Duration
	for _, lag := range lags {
		if lag != nil {
			told = append(told, *lag)
		}
	}
	return told
}
