package admin

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// CheckVersion refuses a primary whose release is too old for this program to operate.
func (s Status) CheckVersion() error {
	if s.LatestFormat >= int(wire.OldestFormat) {
		return nil
	}
	return fmt.Errorf("%w: the cluster runs %s; use that version's program, or stop every node and upgrade them all", ErrInvalid, wire.TooOld)
}
