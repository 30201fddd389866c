package admin

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrTooOld means that the primary's release is too old for this program to operate.
var ErrTooOld = fmt.Errorf("%w: the cluster runs %s; use that version's program, or stop every node and upgrade them all", ErrInvalid, wire.TooOld)

// CheckVersion returns ErrTooOld for such a primary. One of the last release counts too, for as long as an older node keeps it in an older format.
func (s Status) CheckVersion() error {
	if s.Format >= int(wire.OldestFormat) || s.LatestFormat >= int(wire.LatestFormat) {
		return nil
	}
	return ErrTooOld
}
