package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A checkpoint does not say which sessions may be forgotten. A replica that loads one works that out, and must agree with those that ran on.
func TestARestartedReplicaForgetsTheSameMQTTSessionsAfterACheck(t *testing.T) {
	p := mqttPrimary(1)
	p.head.Format = uint8(wire.Format6)
	e, revised := p.dial(t, "first", persistent).log(wire.Registered), persistent
	revised.Sends, revised.Revision = true, 1
	e.run(e.check(revised), wire.OK, 0)
	p.dial(t, "second", persistent).log(wire.Registered) // the table has room for one
	p.requireRestartChangesNothing(t)
}
