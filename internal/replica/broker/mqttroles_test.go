package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The gateway and the consumer of these tests are both named "scada".

var alarms = wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "alarms/#", Options: 1}}}

func (p *primary) connectScada(t *testing.T, gateway bool, part wire.MQTTCommand) *mqttEdge {
	t.Helper()
	return p.dialAs(t, "scada", gateway, part).log(wire.Registered)
}

// startSession leaves the gateway's client with a held packet id, or the consumer's with a position.
func (p *primary) startSession(t *testing.T, gateway bool, client uint64) {
	t.Helper()
	e := p.connectScada(t, gateway, wire.MQTTCommand{Client: client, Persistent: true})
	p.answered(t, e.next(alarms))
	if gateway {
		p.answered(t, e.next(wire.MQTTCommand{IDs: []uint16{5}}))
	} else {
		p.positioned(t, p.positionNow("scada", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("scada")), client, "alarms/#"), 0))
	}
}

func (p *primary) requireSession(t *testing.T, gateway bool, client uint64) {
	t.Helper()
	e := p.connectScada(t, gateway, wire.MQTTCommand{Client: client, Persistent: true})
	hasPosition := p.topicLog.HasConsumer(wire.MQTTPosition(new(wire.KeyOf("scada")), client, "alarms/#"))
	if !e.Present || len(e.Subscriptions) != 1 || (len(e.Held) == 1) != gateway || !gateway && !hasPosition {
		t.Fatalf("client %d, a gateway's: %v, finds %+v; its position is there: %v", client, gateway, e.MQTTSession, hasPosition)
	}
}

func TestOneRolesClientsLeaveTheOthersMQTTSessionsAlone(t *testing.T) {
	for _, madeIn := range []wire.Format{wire.Format7, wire.Format8} {
		for _, gateway := range []bool{true, false} {
			t.Run(fmt.Sprint("made in ", madeIn, " by a gateway: ", gateway), func(t *testing.T) {
				p := mqttPrimary(1000)
				p.upgradeTo(madeIn)
				for client := range uint64(wire.MaxMQTTClients) {
					p.startSession(t, gateway, client)
				}
				p.upgradeTo(wire.Format8)
				for client := range uint64(wire.MaxMQTTClients) {
					p.startSession(t, !gateway, client)
				}
				for client := range uint64(wire.MaxMQTTClients) {
					p.requireSession(t, !gateway, client)
				}
				for client := range uint64(2 * wire.MaxMQTTSeats) {
					e := p.connectScada(t, !gateway, wire.MQTTCommand{Client: client, Clean: true})
					p.answered(t, e.next(wire.MQTTCommand{Ends: true, Swept: true}))
				}
				for client := range uint64(wire.MaxMQTTClients) {
					p.requireSession(t, gateway, client)
				}
			})
		}
	}
}

func TestAConsumersConnectionLeavesTheWillOfItsNamesake(t *testing.T) {
	p := mqttPrimary(64)
	p.upgradeTo(wire.Format8)
	writer := p.connectScada(t, true, wire.MQTTCommand{Client: 1, Lease: 1, Will: (&wire.MQTTWill{Topic: []byte("t")}).Append(nil)})
	p.connectScada(t, false, wire.MQTTCommand{Client: 1, Lease: 1})
	writer.run(writer.next(wire.MQTTCommand{IDs: []uint16{0}}), wire.OK, 1)
	for range p.Wills {
		return
	}
	t.Error("the will is gone")
}

func TestOneRolesEndedMQTTSessionsDoNotShutOutTheOther(t *testing.T) {
	p := mqttPrimary(1000)
	p.upgradeTo(wire.Format8)
	var readers []*mqttEdge
	for client := range uint64(wire.MaxMQTTSeats) {
		readers = append(readers, p.connectScada(t, false, wire.MQTTCommand{Client: client, Clean: true}))
	}
	p.dialAs(t, "scada", true, persistent).log(wire.Refused)
	for _, e := range readers {
		p.answered(t, e.next(wire.MQTTCommand{Expiry: 1}))
	}
	p.startSession(t, true, 1)
	p.requireSession(t, true, 1)
}

func TestAnOlderMQTTSessionThatShowsNoRoleOutlastsTheUpgrade(t *testing.T) {
	for _, gateway := range []bool{true, false} {
		p := mqttPrimary5()
		p.answered(t, p.connectScada(t, gateway, persistent).next(alarms))
		p.upgradeTo(wire.Format8)
		if e := p.connectScada(t, gateway, persistent); !e.Present || len(e.Subscriptions) != 1 {
			t.Errorf("a gateway: %v, finds %+v", gateway, e.MQTTSession)
		}
	}
}

// The release lets either role's CONNECT replace the other's session and will, and its logs must replay so.
func TestBeforeTheUpgradeToFormat8TwoRolesShareAnMQTTSession(t *testing.T) {
	p := mqttPrimary(64)
	p.upgradeTo(wire.Format7)
	p.connectScada(t, true, wire.MQTTCommand{Client: 1, Lease: 1, Will: (&wire.MQTTWill{Topic: []byte("t")}).Append(nil)})
	if p.connectScada(t, false, wire.MQTTCommand{Client: 1, Lease: 1}); p.mqtt.Len() != 1 {
		t.Errorf("there are %d sessions", p.mqtt.Len())
	}
	for range p.Wills {
		t.Error("the will is still there")
	}
}
