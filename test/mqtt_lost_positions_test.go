package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand(t *testing.T) {
	if err := returnToAFilter(t, 14); err != nil {
		t.Error(err)
	}
}

func TestAFilterThatReturnsAfterSixteenOthersWithCommandsRepeatsNone(t *testing.T) {
	knownbug.Expect(t, returnToAFilter(t, 16))
}

// returnToAFilter has a gateway use 18 other filters in between, so many of which bring it a command.
func returnToAFilter(t *testing.T, withCommands int) error {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, _ := c.valveAndControl(1)
	p, room := c.connectMQTT(valve, 0), c.connectMQTT(c.issue("other-room", pki.RoleGateway), 0)
	audit := c.connectMQTT(c.issue("audit", pki.RoleConsumer), 0) // it keeps the commands in the log
	audit.ask(audit.Subscribe(1, 1, "commands/#"), mqtt.SubAck)
	for i := range 19 {
		filter := fmt.Sprint("commands/gw/", i)
		if p.ask(p.Subscribe(1, 1, filter), mqtt.SubAck); i <= withCommands {
			room.ask(room.Publish(nil, 1, 1, filter, []byte("open")), mqtt.PubAck)
			p.take("open")
		}
		p.ask(p.Unsubscribe(2, filter), mqtt.UnsubAck)
	}
	room.ask(room.Publish(nil, 1, 1, "commands/gw/0", []byte("close")), mqtt.PubAck)
	p.ask(p.Subscribe(1, 1, "commands/gw/0"), mqtt.SubAck)
	if got := p.ask(nil, mqtt.Publish).Payload; string(got) != "close" {
		return fmt.Errorf("%q came again", got)
	}
	return nil
}

func TestACleanStartEndsThePositionOfASessionThatItsGroupsSalvageLost(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	valve := c.mqttGatewayIn(1, 2, "gw", "commands/gw/")
	visit := func(persistent bool) {
		p := c.connectMQTTAs(valve, 0, "valve", persistent)
		p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
		p.leave()
	}
	restore := c.backUpGroup(1, func(*local.Replica) {})
	visit(true)
	restore()
	c.ready()
	c.command(argv("restore finish --timeout 50s"))
	visit(false)
	var shown error
	if strings.Contains(c.command(argv("consumers")), "mqtt-session-") {
		shown = errors.New("the lost session's position still holds the gateway's commands")
	}
	knownbug.Expect(t, shown)
}
