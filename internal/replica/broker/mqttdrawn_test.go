package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestACredentialsCountOfPacketIDsOutlastsItsMQTTSessions(t *testing.T) {
	p := mqttPrimary(4)
	p.head.Format = uint8(wire.Format6)
	const visits = 3 * wire.MaxMQTTSeats
	for client := range uint64(visits) {
		e := p.dial(t, "billing", wire.MQTTCommand{Client: client, Clean: true}).log(wire.Registered)
		if want := (client + 1) / 2; e.Drawn != want || e.Revision != 0 {
			t.Fatalf("client %d finds %+v", client, e.MQTTOutbox)
		}
		if client%2 == 0 {
			e.run(e.check(wire.MQTTCommand{Client: client, Sends: true, MQTTOutbox: wire.MQTTOutbox{Revision: 1, Drawn: e.Drawn + 1}}), wire.OK, 0)
		}
		if client%5 < 4 {
			e.run(e.next(wire.MQTTCommand{Ends: true}), wire.OK, 0)
		}
	}
	p.commitEntry(AppendDisown(nil))
	if e := p.dial(t, "billing", persistent).log(wire.Registered); e.Drawn < visits+wire.MaxMQTTOutgoing {
		t.Errorf("after a salvage the count is %d, which the lost history may have passed", e.Drawn)
	}
}
