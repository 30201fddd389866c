package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// sessions implements tags.Sessions.
type sessions struct{ b *Broker }

func (s sessions) Inspect(key wire.Key) session.Record { return s.b.table.Inspect(key) }
func (s sessions) RemembersMQTT(key wire.Key) bool     { return s.b.mqtt.Remembers(&key) }
