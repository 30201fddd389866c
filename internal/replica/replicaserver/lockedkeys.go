package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/periodic"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// lockedKeysFile lies beside the data folder, so that backups of that do not keep old keys.
	lockedKeysFile = "tickets.locked"
	// saveKeysEvery is how often the file is brought up to date.
	saveKeysEvery = 500 * time.Millisecond
)

// lockedKeys are the ticket keys as the edges have locked them. A replica cannot open them.
type lockedKeys struct {
	mu     sync.Mutex
	found  []byte // in the file, when the replica started
	latest []byte // from an edge
}

func (s *server) lockedKeysPath() string { return filepath.Join(s.config.Dir, lockedKeysFile) }

// loadLockedKeys comes before any link is served. Losing the file costs each gateway a handshake at worst.
func (s *server) loadLockedKeys() {
	body, err := os.ReadFile(s.lockedKeysPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || len(body) > seal.MaxLocked:
		s.log.Warn("cannot read the stored ticket keys", "file", s.lockedKeysPath(), "bytes", len(body), "error", err)
	default:
		s.lockedKeys.found = body
	}
}

// offerLockedKeys gives a new link what the file held, ahead of any newer keys. Another
// group than the first has no other keys, so it gives the latest that it has been sent.
func (s *server) offerLockedKeys(out *sendQueue) {
	k := &s.lockedKeys
	k.mu.Lock()
	body := k.found
	if s.config.Group().Index != 0 && k.latest != nil {
		body = k.latest
	}
	k.mu.Unlock()
	if body != nil {
		s.enter(func() { s.post(out, wire.End(append(wire.Begin(nil, wire.TypeLockedKeys), body...), 0)) })
	}
}

// takeLockedKeys takes an edge's LockedKeys frame.
func (s *server) takeLockedKeys(frame wire.Frame) error {
	if len(frame.Body()) > seal.MaxLocked {
		return fmt.Errorf("%w: locked ticket keys of %d bytes", wire.ErrTooLarge, len(frame.Body()))
	}
	k := &s.lockedKeys
	k.mu.Lock()
	defer k.mu.Unlock()
	if !seal.SameLocked(k.latest, frame.Body()) {
		k.latest = slices.Clone(frame.Body())
	}
	return nil
}

// saveLockedKeys keeps the file current until ctx ends.
func (s *server) saveLockedKeys(ctx context.Context) {
	k, saved, failing := &s.lockedKeys, []byte(nil), false
	periodic.Every(ctx, saveKeysEvery, func() {
		k.mu.Lock()
		latest := k.latest
		k.mu.Unlock()
		if len(latest) == 0 || seal.SameLocked(latest, saved) {
			return
		}
		err := config.WritePrivate(s.lockedKeysPath(), latest)
		if err == nil {
			saved = latest
		} else if !failing {
			s.log.Warn("cannot store the ticket keys; if every node stops at once, each gateway may need a handshake", "error", err)
		}
		failing = err != nil
	})
}
