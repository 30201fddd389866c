package mqttdoor

import (
	"sync/atomic"

	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// refusals counts the connections, messages and subscriptions that the edge has refused or ended, by reason code.
type refusals [256]atomic.Uint64

func (r *refusals) count(note mqttconn.Note) {
	if !note.ByClient {
		r[note.Why.Reason].Add(1)
	}
}

// Refusals returns those counts, by the name of each reason.
func (d *Door) Refusals() map[string]uint64 {
	counts := map[string]uint64{}
	for reason, name := range mqtt.RefusalNames {
		counts[name] = d.refusals[reason].Load()
	}
	return counts
}
