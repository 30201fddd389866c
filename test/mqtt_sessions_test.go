package test

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const valveFilter = "commands/gw/#"

// mqttGatewayIn lengthens a name until it belongs to a group, and issues a credential for it.
func (c *cluster) mqttGatewayIn(group, groups int, name string, follow ...string) *pki.Credential {
	for wire.GroupOf(name, groups) != group {
		name += "x"
	}
	credential, err := c.Authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Follow: follow})
	c.must(err)
	return credential
}

// valveAndControl returns a gateway of the last group that follows its commands, and a way to send it one.
func (c *cluster) valveAndControl(groups int) (valve *pki.Credential, send func(payload string)) {
	control := c.connectMQTT(c.mqttGatewayIn(0, groups, "control"), 0)
	return c.mqttGatewayIn(groups-1, groups, "gw", "commands/gw/"), func(payload string) {
		control.ask(control.Publish(nil, 1, 1, "commands/gw/valve", []byte(payload)), mqtt.PubAck)
	}
}

func (p mqttPeer) send(packet []byte) {
	p.c.t.Helper()
	_, err := p.Write(packet)
	p.c.must(err)
}

func (p mqttPeer) take(payload string) {
	p.c.t.Helper()
	p.send(p.Ack(nil, mqtt.PubAck, p.expectMessage(payload)))
}

func (c *cluster) awaitOnlyTheSharedPosition() {
	c.t.Helper()
	c.eventually("only the gateway's shared position is left", func() error {
		list, err := c.Admin.Consumers(c.ctx())
		if err == nil && (len(list) != 1 || list[0].Name != "mqtt "+valveFilter) {
			err = fmt.Errorf("the positions are %+v", list)
		}
		return err
	})
}

func TestMQTTConnectionThatIsReplacedElsewhereGetsNothing(t *testing.T) {
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Groups: groups})
			valve, send := c.valveAndControl(groups)
			old := c.connectMQTT(valve, 0)
			old.ask(old.Subscribe(1, 1, valveFilter), mqtt.SubAck)
			current := c.connectMQTT(valve, 1)
			send("close")
			old.expectRefusal(nil, mqtt.Disconnect, mqtt.TakenOver)
			current.expectMessage("close")
		})
	}
}

func TestMQTTSessionsOfOneGatewayEachGetEveryCommand(t *testing.T) {
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Groups: groups})
			valve, send := c.valveAndControl(groups)
			subscribed := func(client string, persistent bool) mqttPeer {
				p := c.connectMQTTAs(valve, 0, client, persistent)
				p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
				return p
			}
			subscribed("valve", true).leave()
			logger := subscribed("logger", true)
			send("close")
			logger.take("close")
			logger.leave()
			p := c.connectMQTTAs(valve, 0, "valve", true)
			p.take("close")

			// A new session begins after what any other has acknowledged.
			send("open")
			subscribed("new", false).expectMessage("open")

			p.expectMessage("open")
			p.ask(p.Unsubscribe(2, valveFilter), mqtt.UnsubAck)
			c.connectMQTTAs(valve, 1, "logger", false)
			c.awaitOnlyTheSharedPosition()
		})
	}
}

func TestMQTTMessagesAtQoS0OutlastTheNextConnect(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	for next, topic := range []string{"here", "elsewhere"} {
		p, want, packets := c.connectMQTTAs(credential, 0, "gw", false), []string(nil), []byte(nil)
		for i := range 2000 {
			want = append(want, strconv.Itoa(i))
			packets = p.Publish(packets, 0, 0, topic, []byte(want[i]))
		}
		p.send(append(packets, mqttclient.Goodbye...))
		c.connectMQTTAs(credential, next, "gw", false).leave()
		c.eventually("the last message is stored", func() error {
			if stored := strings.Count(c.command(argv("consume "+topic)), "\n"); stored < len(want) {
				return fmt.Errorf("%d are", stored)
			}
			return nil
		})
		c.expectRecords(topic, want...)
	}
}

func TestMQTTPositionsEndWhenTheirSessionExpires(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, _ := c.valveAndControl(1)
	for _, credential := range []*pki.Credential{valve, c.issue("screen", pki.RoleConsumer)} {
		p := c.connectMQTT(credential, 0)
		p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
		const sessionExpiry = 0x11
		p.send(mqtt.AppendPacket(nil, byte(mqtt.Disconnect<<4), []byte{0, 5, sessionExpiry, 0, 0, 0, 1}))
	}
	c.awaitOnlyTheSharedPosition()
}

func TestMQTTPositionsOfAGatewayInAnotherGroupEndWhenTheirSessionExpires(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2, Groups: 2})
	valve, _ := c.valveAndControl(2)
	for _, client := range []string{"a", "b"} {
		p := c.connectMQTTAs(valve, 0, client, true)
		p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
		const sessionExpiry = 0x11
		p.send(mqtt.AppendPacket(nil, byte(mqtt.Disconnect<<4), []byte{0, 5, sessionExpiry, 0, 0, 0, 1}))
	}
	c.awaitOnlyTheSharedPosition()
}

func TestMQTTRefusalsOfEachCredentialAreLogged(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	names := []string{"refused-1", "refused-2", "refused-3"}
	for _, name := range names {
		p := c.connectMQTT(c.issue(name, pki.RoleConsumer), 0)
		p.expectRefusal(p.Publish(nil, 1, 1, "t", nil), mqtt.PubAck, mqtt.NotAuthorized)
	}
	c.eventually("the log names each", func() error {
		for _, name := range names {
			if !strings.Contains(c.Edges[0].LogTail(), name) {
				return fmt.Errorf("it lacks %s", name)
			}
		}
		return nil
	})
}

func TestAnMQTTSessionExpiresWhileTheClusterIsIdle(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	p := c.connectMQTT(c.issue("billing", pki.RoleConsumer), 0)
	p.ask(p.Subscribe(1, 1, "a/#"), mqtt.SubAck)
	p.leaveFor(5) // longer than the entries that follow any command go on
	if !strings.Contains(c.command(argv("consumers")), "mqtt") {
		t.Fatal("the subscription has no position")
	}
	c.awaitNoMQTTPosition()
}

func TestAnExpiredMQTTSessionSwallowsNoMessage(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	credential := c.issue("gw", pki.RoleGateway)
	publisher := c.connectMQTT(credential, 0)
	message := publisher.Publish(nil, 2, 700, "t", []byte("open"))
	publisher.ask(message, mqtt.PubRec)
	publisher.leaveFor(1)
	_, _ = publisher.Ask(nil, mqtt.Disconnect) // until the edge hangs up

	// The end of a later and longer session shows that the interval has passed.
	witness := c.connectMQTT(c.issue("billing", pki.RoleConsumer), 0)
	witness.ask(witness.Subscribe(1, 1, "a/#"), mqtt.SubAck)
	witness.leaveFor(3)
	c.awaitNoMQTTPosition()

	c.connectMQTT(credential, 0).ask(message, mqtt.PubRec)
	c.expectRecords("t", "open", "open")
}

// leaveFor disconnects with a Session Expiry Interval.
func (p mqttPeer) leaveFor(seconds byte) {
	const sessionExpiry = 0x11
	p.send(mqtt.AppendPacket(nil, byte(mqtt.Disconnect<<4), []byte{0, 5, sessionExpiry, 0, 0, 0, seconds}))
}

func (c *cluster) awaitNoMQTTPosition() {
	c.t.Helper()
	c.eventually("the session has expired", func() error {
		if left := c.command(argv("consumers")); strings.Contains(left, "mqtt") {
			return fmt.Errorf("it still has a position: %s", left)
		}
		return nil
	})
}

func TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientMovesBetweenEdges(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential, want := c.issue("gw", pki.RoleGateway), []string(nil)
	for visit := range 8 {
		p, packets := c.connectMQTTAs(credential, visit%2, "gw", visit < 4), []byte(nil)
		// The first is stored before the client moves, so the test does not depend on how busy the edge is.
		p.send(p.Publish(nil, 0, 0, "other", nil))
		p.ask(p.Publish(nil, 1, 1, "other", nil), mqtt.PubAck)
		for range 1000 {
			want = append(want, strconv.Itoa(len(want)))
			packets = p.Publish(packets, 0, 0, "t", []byte(want[len(want)-1]))
		}
		p.send(append(packets, mqttclient.Goodbye...))
	}
	c.connectMQTTAs(credential, 0, "gw", false)
	c.expectRecords("t", want...)
}

func TestMQTTMessagesAtQoS0KeepTheirOrderWhenAClientLeavesAStalledEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	old := c.connectMQTT(credential, 0)
	c.must(c.Edges[0].Pause())
	old.send(old.Publish(nil, 0, 0, "t", []byte("first")))
	p := c.connectMQTT(credential, 1)
	p.ask(p.Publish(nil, 1, 1, "t", []byte("second")), mqtt.PubAck)
	c.must(c.Edges[0].Resume())
	c.eventually("the edge logs the loss", func() error {
		if !strings.Contains(c.Edges[0].LogTail(), "dropped messages at QoS 0") {
			return errors.New("it has not")
		}
		return nil
	})
	c.expectRecords("t", "second")
}

func TestAnMQTTMessageAtQoS0IsStoredThoughItsSessionHasGivenWay(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	p := c.connectMQTTAs(credential, 0, "idle", false)
	c.must(c.Edges[0].Pause()) // so that it cannot defend its session
	var last mqttPeer
	for i := range wire.MaxMQTTClients {
		last = c.connectMQTTAs(credential, 1, strconv.Itoa(i), true)
	}
	last.leave() // or it would be the ninth
	_, err := p.Write(p.Publish(nil, 0, 0, "t", []byte("kept")))
	c.must(err, c.Edges[0].Resume())
	p.expectRefusal(nil, mqtt.Disconnect, mqtt.TakenOver)
	c.expectRecords("t", "kept")
}

func TestCleanMQTTSessionsOfOneGatewayEachGetEveryCommand(t *testing.T) {
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: groups})
			valve, send := c.valveAndControl(groups)
			subscribed := func(client string) mqttPeer {
				p := c.connectMQTTAs(valve, 0, client, false)
				p.ask(p.Subscribe(1, 1, valveFilter), mqtt.SubAck)
				return p
			}
			subscribed("valve").leave()
			logger := subscribed("logger")
			send("close")
			logger.take("close")
			logger.leave()
			for i := range 2 * wire.MaxMQTTClients {
				c.connectMQTTAs(valve, 0, strconv.Itoa(i), false).leave()
			}
			send("open")
			p := subscribed("valve")
			p.take("close")
			p.take("open")
			p.leave()

			send("stop")
			subscribed("valve").expectMessage("stop")
			subscribed("new").expectMessage("stop")
			subscribed("logger").expectMessage("open")
			c.awaitOnlyTheSharedPosition()
		})
	}
}

func TestNoLocalCoversASessionsEarlierConnections(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, send := c.valveAndControl(1)
	p := c.connectMQTT(valve, 0)
	p.ask(p.Subscribe(1, 1|mqtt.OptionNoLocal, valveFilter), mqtt.SubAck)
	send("unacknowledged")
	p.expectMessage("unacknowledged")
	p.ask(p.Publish(nil, 1, 1, "commands/gw/valve", []byte("its own")), mqtt.PubAck)
	p.leave()
	other := c.connectMQTTAs(valve, 0, "other", false)
	other.ask(other.Publish(nil, 1, 1, "commands/gw/valve", []byte("another client's")), mqtt.PubAck)
	p = c.connectMQTT(valve, 0)
	p.take("unacknowledged")
	p.take("another client's")
}

func TestWaitingCommandsKeepTheirOrderAcrossMQTTFilters(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, _ := c.valveAndControl(1)
	control := c.connectMQTT(c.issue("panel", pki.RoleGateway), 0)
	topics := []string{"commands/gw/open", "commands/gw/close", "commands/gw/idle"}
	const count = 40 // which take several reads
	payload := func(i int) string { return fmt.Sprintf("%1000d", i) }
	send := func() {
		for i := range count {
			control.ask(control.Publish(nil, 1, 1, topics[min(i%3, 1)], []byte(payload(i))), mqtt.PubAck)
		}
	}
	take := func(p mqttPeer) {
		for i := range count {
			p.take(payload(i))
		}
	}
	send()
	p := c.connectMQTT(valve, 0)
	p.ask(p.Subscribe(1, 1, topics...), mqtt.SubAck)
	take(p)
	send()
	take(p)
	p.leave()
	send()
	take(c.connectMQTT(valve, 0))
}

// See journal/bugs/mqtt-expiry-late-after-edge-stop.md.
func TestAnMQTTSessionExpiresAfterItsEdgeWasStopped(t *testing.T) {
	const sessionExpiry = "\x11"
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	credential := c.issue("billing", pki.RoleConsumer)
	connect := func(edge int) (p mqttPeer, answer mqttclient.Packet) {
		c.eventually("it is connected", func() (err error) {
			p = c.dialMQTT(credential, edge)
			forOneSecond := bytes.Replace(p.Connect("device", true, 0), []byte(sessionExpiry+"\x00\x00\x01\x00"), []byte(sessionExpiry+"\x00\x00\x00\x01"), 1)
			answer, err = p.Ask(forOneSecond, mqtt.ConnAck)
			return err
		})
		return p, answer
	}
	p, _ := connect(0)
	p.ask(p.Subscribe(1, 1, "a/#"), mqtt.SubAck)
	c.must(c.Edges[0].Stop())
	c.awaitNoMQTTPosition()
	if _, answer := connect(1); answer.Present {
		t.Error("the session is present, though its position has expired")
	}
}
