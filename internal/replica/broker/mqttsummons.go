package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An idle MQTT connection says nothing to the cluster. So from format 5 on the primary summons a connection
// when it must learn something or show that it lives, and its edge then sends a check: see wire.Summons.
const (
	// A connection is summoned to defend its session once it has been unused for mqttQuiet.
	mqttQuiet = time.Second
	// One that has been used within mqttHeard keeps its session. That is longer than mqttQuiet and a CONNECT's wait together.
	mqttHeard = 5 * time.Second
)

// TakeSummons returns the connections that have been summoned since it was last called.
func (b *Broker) TakeSummons() (connections []wire.SessionID) {
	connections, b.mqtt.summoned = b.mqtt.summoned, nil
	return connections
}

// summon changes no replicated state. A replica that nobody asks for the list keeps only its start.
func (b *Broker) summon(s *mqttSession) {
	if b.format >= wire.Format5 && b.isConnected(s) && len(b.mqtt.summoned) < wire.MaxSummons {
		b.mqtt.summoned = append(b.mqtt.summoned, s.connection)
	}
}

// isContested reports whether a gateway's CONNECT could only have the seat of a session that may be in use.
// A full disk logs no checks, so no connection could defend its session then.
func (b *Broker) isContested(victim flat.Ref) bool {
	return b.format >= wire.Format5 && b.walk.command.Gateway && !b.table.Frozen() && b.isConnected(b.mqtt.table.At(victim))
}

// contest summons the quiet connections of the running command's credential. It
// returns the session that can best give way of those whose connections have not answered, or 0.
func (b *Broker) contest() (silent flat.Ref) {
	m := &b.mqtt
	for seat := range wire.MaxMQTTSeats {
		ref := m.table.Find(seatKey(&b.walk.command.Key, seat))
		if ref == 0 || !b.isConnected(m.table.At(ref)) {
			continue
		}
		s := m.table.At(ref)
		if b.time-s.used >= mqttQuiet {
			b.summon(s)
		}
		if b.time-s.used >= mqttHeard && !b.isNeeded(s) && (silent == 0 || b.givesWayBefore(s, m.table.At(silent))) {
			silent = ref
		}
	}
	return silent
}
