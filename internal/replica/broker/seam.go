package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// BeginsHistory reports whether an entry is the first that a salvage or a restore added to the log, and returns that history's id.
func BeginsHistory(e *vsr.Entry) (id [16]byte, begins bool) {
	if e.Kind != vsr.KindBatch || e.Numbers != 1 {
		return id, false
	}
	var cmd wire.Command
	if _, err := cmd.Next(e.Body()); err != nil || cmd.Kind != kindBeginHistory || len(cmd.Body) < len(id) {
		return id, false
	}
	return [16]byte(cmd.Body), true
}
