package mqttsessions

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An idle MQTT connection says nothing to the cluster. So from format 5 on the primary summons a connection
// when it must learn something or show that it lives, and its edge then sends a check: see wire.Summons.
const (
	// When another client wants a session, its connection is summoned
	// to show that it lives, if it has been unused for quietTime.
	quietTime = time.Second
	// One that has been used within heardTime keeps its session. That is longer than quietTime and a CONNECT's wait together.
	heardTime = 5 * time.Second
)

// TakeSummons returns the connections that have been summoned since it was last called.
func (t *Table) TakeSummons() (connections []wire.SessionID) {
	connections, t.summoned = t.summoned, nil
	return connections
}

// summon changes no replicated state.
func (r *run) summon(s *session) {
	if r.Format.Has(rule.MQTTConnectedStay) && r.isConnected(s) && len(r.summoned) < wire.MaxSummons {
		r.summoned = append(r.summoned, s.connection)
	}
}

// contest summons the quiet connections of the running command's credential. It
// returns the session that can best give way of those whose connections have not answered, or 0.
func (r *run) contest() (silent flat.Ref) {
	if r.DiskFull {
		return 0 // it logs no checks, so no connection could answer
	}
	for seat := range wire.MaxMQTTSeats {
		ref := r.table.Find(seatKey(&r.Command.Key, seat))
		if ref == 0 || !r.isConnected(r.table.At(ref)) || r.isOffLimits(r.table.At(ref)) {
			continue
		}
		s := r.table.At(ref)
		if r.Time-s.used >= quietTime {
			r.summon(s)
		}
		if r.Time-s.used >= heardTime && !r.isNeeded(s) && (silent == 0 || r.givesWayBefore(s, r.table.At(silent))) {
			silent = ref
		}
	}
	return silent
}
