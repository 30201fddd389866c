package mqttdoor

import (
	"sync/atomic"

	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// reasonCounts counts the connections, messages and subscriptions that the edge has refused or ended, by reason code.
type reasonCounts [256]atomic.Uint64

func (r *reasonCounts) count(note mqttconn.Note) {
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

// misses adds up mqttconn.Effects.Missed.
type misses [len(mqttconn.MissNames)]atomic.Uint64

func (m *misses) count(effects *mqttconn.Effects) {
	for miss, count := range effects.Missed {
		if count > 0 {
			m[miss].Add(uint64(count))
		}
	}
}

// Misses returns those counts, by the name of each reason.
func (d *Door) Misses() map[string]uint64 {
	counts := map[string]uint64{}
	for miss, name := range mqttconn.MissNames {
		counts[name] = d.misses[miss].Load()
	}
	return counts
}
