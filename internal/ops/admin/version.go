package admin

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrTooOld means that the primary's release is too old for this program to operate.
var ErrTooOld = fmt.Errorf("%w: the cluster runs %s; use that version's program, or stop every node and upgrade them all", ErrInvalid, wire.TooOld)

// CheckVersion returns ErrTooOld for such a primary.
func (s Status) CheckVersion() error {
	if s.LatestFormat >= int(wire.OldestFormat) {
		return nil
	}
	return ErrTooOld
}
