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
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// A program that subscribes to a new topic for each reply uses ever more filters.
func TestAFilterThatReturnsAfterManyOthersRepeatsNoCommand(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, _ := c.valveAndControl(1)
	p, room := c.connectMQTT(valve, 0), c.connectMQTT(c.issue("other-room", pki.RoleGateway), 0)
	use := func(filter, command string) {
		p.renewPatience()
		room.renewPatience()
		room.ask(room.Publish(nil, 1, 1, filter, []byte(command)), mqtt.PubAck)
		p.ask(p.Subscribe(1, 1, filter), mqtt.SubAck)
		p.take(command)
		p.ask(p.Unsubscribe(2, filter), mqtt.UnsubAck)
	}
	for i := range topiclog.MaxGatewayFilters {
		use(fmt.Sprint("commands/gw/", i), "open")
	}
	p.expectRefusal(p.Subscribe(1, 1, "commands/gw/more"), mqtt.SubAck, mqtt.OverQuota)
	use("commands/gw/0", "close")

	c.command(argv("topics commands/gw/ --delete --discard"))
	c.eventually("there is room for another filter", func() error {
		_, err := p.Ask(p.Subscribe(1, 1, "commands/gw/more"), mqtt.SubAck)
		return err
	})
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
