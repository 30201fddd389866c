package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// BeginsHistory reports whether an entry is the first that a salvage or a restore added to the log.
func BeginsHistory(e *vsr.Entry) bool {
	if e.Kind != vsr.KindBatch || e.Numbers != 1 {
		return false
	}
	var cmd wire.Command
	_, err := cmd.Next(e.Body())
	return err == nil && cmd.Kind == kindBeginHistory
}
