package salvage

import (
	"context"
	"errors"
	"fmt"
	"math"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A scrub is how far a Rebuild has come in reading its folder again.
type scrub struct {
	op, end    vsr.Op // the next to read, and the last of this pass
	checkpoint vsr.Op
	offset     int64 // in that
}

// Mend reads a little more of the folder, and copies any entries that are known to be damaged again.
// A standby calls it after each Advance, so that damage is found while the backup can still mend it.
func (r *Rebuild) Mend(ctx context.Context, from *backup.Archive, chain *catalog.Chain) error {
	if err := errors.Join(r.scrubLog(), r.scrubCheckpoint()); err != nil {
		return r.fail(err)
	}
	for next := max(r.found.Meta.Keep, chain.First); ; {
		first, last, found := r.disk.Hole(next, min(r.found.Head.Op, chain.Head))
		if !found {
			return nil
		}
		for entries, err := range from.EntriesThrough(ctx, chain, first, last) {
			if err == nil {
				err = r.fail(r.disk.Fill(entries))
			}
			if err != nil {
				return fmt.Errorf("its entries %d to %d are damaged, and cannot be copied again: %w", first, last, err)
			}
		}
		next = last + 1
	}
}

// scrubLog turns a damaged entry into a hole, by reading it.
func (r *Rebuild) scrubLog() error {
	from := max(r.scrub.op, r.found.Meta.Keep)
	entries, err := r.disk.Reread(from, chunkBytes)
	if r.scrub.op = from + vsr.Op(max(1, len(entries))); r.scrub.op > r.scrub.end {
		r.scrub.op, r.scrub.end = 0, r.found.Head.Op
	}
	if errors.Is(err, vsr.ErrMissing) {
		return nil
	}
	return err
}

// scrubCheckpoint makes a new checkpoint due if the last is damaged.
func (r *Rebuild) scrubCheckpoint() error {
	s, at := &r.scrub, r.found.Checkpoint.Op
	if at == 0 || at == r.found.Head.Op || r.saving != nil {
		return nil
	}
	if s.checkpoint != at {
		s.checkpoint, s.offset = at, 0
	}
	chunk, err := r.disk.CheckpointChunk(at, s.offset, chunkBytes/8)
	if s.offset += int64(len(chunk.Data)); s.offset >= chunk.Size {
		s.offset = 0
	}
	if errors.Is(err, vsr.ErrMissing) {
		r.sinceCheckpoint = math.MaxInt64 / 2
		return nil
	}
	return err
}
