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
	pathGiveUp   = "/v1/backup/give-up"
	pathTryEntry = "/v1/backup/try-entry"
)

// A GiveUpBackend is a [BackupBackend] whose group can give up archived entries.
type GiveUpBackend interface {
	// GiveUp returns ErrNotPrimary on any replica but the primary. It takes an encoded archived.GiveUp.
	GiveUp(ctx context.Context, encoded []byte) error
	// TryEntry reads an archived entry from its store, as a reader would. It reports whether an object for that is missing or damaged.
	TryEntry(ctx context.Context, op vsr.Op) (lost bool, _ error)
}

func (s *server) routeGiveUps(mux *http.ServeMux) {
	backend, ok := s.backend.(GiveUpBackend)
	if !ok {
		return
	}
	mux.Handle("POST "+pathGiveUp, handle(s, func(ctx context.Context, c call[[]byte]) (struct{}, error) {
		return struct{}{}, backend.GiveUp(ctx, c.body)
	}))
	mux.Handle("POST "+pathTryEntry, handle(s, func(ctx context.Context, c call[vsr.Op]) (bool, error) { return backend.TryEntry(ctx, c.body) }))
}

// ConfirmLost fails if any replica can read an archived entry. Unless its store is gone, most must also find it missing or damaged.
func (c *Client) ConfirmLost(ctx context.Context, op vsr.Op, storeIsGone bool) error {
	var failures []error
	answers := askAll[bool](ctx, c.replicas, workTimeout, pathTryEntry, op)
	for index, a := range answers {
		if a.Err != nil {
			failures = append(failures, fmt.Errorf("replica %d: %w", index, a.Err))
		} else if !a.Value {
			return fmt.Errorf("replica %d can read entry %d, so it does not see the store as this machine does", index, op)
		}
	}
	if !storeIsGone && len(failures) > len(answers)/2 {
		return fmt.Errorf("most replicas have not confirmed the loss:\n%w", errors.Join(failures...))
	}
	return nil
}

// GiveUp commits one. It may be repeated.
func (c *Client) GiveUp(ctx context.Context, g *archived.GiveUp) error {
	_, err := askPrimary[struct{}](ctx, c, pathGiveUp, g.Append(nil))
	return err
}
