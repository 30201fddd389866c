package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

func TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, send := c.valveAndControl(1)
	p := c.connectMQTT(valve, 0)
	p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
	send("open")
	p.take("open")
	p.ask(p.Unsubscribe(2, valveFilter), mqtt.UnsubAck)
	for i := range 18 {
		filter := fmt.Sprint("commands/gw/", i)
		p.ask(p.Subscribe(1, 1, filter), mqtt.SubAck)
		p.ask(p.Unsubscribe(2, filter), mqtt.UnsubAck)
	}
	send("close")
	p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
	var shown error
	if got := p.ask(nil, mqtt.Publish).Payload; string(got) != "close" {
		shown = fmt.Errorf("%q came again", got)
	}
	knownbug.Expect(t, shown)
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
