package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	pathGiveUp     = "/v1/backup/give-up"
	pathTryEntries = "/v1/backup/try-entries"
)

// A GiveUpBackend is a [BackupBackend] whose group can give up archived entries.
type GiveUpBackend interface {
	// GiveUp returns ErrNotPrimary on any replica but the primary. It takes an encoded archived.GiveUp.
	GiveUp(ctx context.Context, encoded []byte) error
	// TryEntries reads the first few of some archived entries from their store, as a reader would.
	TryEntries(ctx context.Context, first, last vsr.Op) (Tried, error)
}

// Tried says how far a replica has found the objects of some entries missing or damaged.
type Tried struct {
	Next     vsr.Op `json:"next"`     // the first entry beyond those
	Readable bool   `json:"readable"` // it has read that one
}

func (s *server) routeGiveUps(mux *http.ServeMux) {
	backend, ok := s.backend.(GiveUpBackend)
	if !ok {
		return
	}
	mux.Handle("POST "+pathGiveUp, handle(s, func(ctx context.Context, c call[[]byte]) (struct{}, error) {
		return struct{}{}, backend.GiveUp(ctx, c.body)
	}))
	mux.Handle("POST "+pathTryEntries, handle(s, func(ctx context.Context, c call[[2]vsr.Op]) (Tried, error) {
		return backend.TryEntries(ctx, c.body[0], c.body[1])
	}))
}

// ConfirmLost fails if any replica can read any of some archived entries. Unless their store is gone, most must also find
// them missing or damaged. If it is, reached says whether it answered some replica to the end.
func (c *Client) ConfirmLost(ctx context.Context, first, last vsr.Op, storeIsGone bool) (reached bool, _ error) {
	for first <= last {
		var failures []error
		answers, next := askAll[Tried](ctx, c.replicas, workTimeout, pathTryEntries, [2]vsr.Op{first, last}), last+1
		for index, a := range answers {
			switch {
			case a.Err != nil:
				failures = append(failures, fmt.Errorf("replica %d: %w", index, a.Err))
			case a.Value.Readable:
				return true, fmt.Errorf("replica %d can read entry %d, so it does not see the store as this machine does", index, a.Value.Next)
			default:
				next = min(next, a.Value.Next)
			}
		}
		if !storeIsGone && len(failures) > len(answers)/2 {
			return false, fmt.Errorf("most replicas have not confirmed the loss:\n%w", errors.Join(failures...))
		} else if len(failures) == len(answers) {
			return false, ctx.Err()
		}
		first = max(next, first+1)
	}
	return true, nil
}

// GiveUp commits one. It may be repeated.
func (c *Client) GiveUp(ctx context.Context, g *archived.GiveUp) error {
	_, err := askPrimary[struct{}](ctx, c, pathGiveUp, g.Append(nil))
	return err
}
