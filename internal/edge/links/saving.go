package links

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
)

// savePeriod is the pause after the edge's folder could not be written.
const savePeriod = time.Second

// keepSaving has the edge's folder remember where the group is, until ctx ends. No link waits for that disk.
func (s *Links) keepSaving(ctx context.Context, kept uplink.Lineups) {
	var retry <-chan time.Time
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.unsaved:
		case <-retry:
		}
		err := s.current.Load().book.Save()
		if wanted := s.wanted(); wanted != kept {
			failure := s.config.KeepLineups(s.hub.Core.Group().Index, wanted.Current, wanted.Next)
			if err = errors.Join(err, failure); failure == nil {
				kept = wanted
			}
		}
		if err != nil && retry == nil {
			s.hub.Log.Warn("cannot keep the replicas' new addresses; it tries again, and needs a new node.toml if it restarts first", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(savePeriod)
		}
	}
}
