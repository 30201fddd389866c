package test

import (
	"errors"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAGatewaysWildcardMatchesItsParentTopic(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	for _, topic := range []string{"pump", "pumps", "pump/7"} {
		command := shed(topic[len(topic)-1:], "valve")
		command.Topic = "commands/{name}/" + topic
		c.order(command)
	}
	c.link.subscriber("-c -t commands/valve/pump/#").expect("p", "7")
	c.awaitFates("p", 0, 1, 0, 0, 0)
	c.awaitFates("s", 1, 0, 0, 0, 0)
}

// A narrower right stands for format 5 here, since both make a position without the parent topic.
func TestAGatewaysPositionTakesInItsParentTopicUnlessThatHasHadARecord(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	control := c.client("dispatcher", 1)
	narrow, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/a/,orders/b/")
	wide, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/")
	p := c.connectMQTT(narrow, 0)
	exchange := func(topics []string, want ...string) {
		for _, topic := range topics {
			c.publish(control, "orders/"+topic, topic)
		}
		for _, payload := range want {
			p.send(p.Ack(nil, mqtt.PubAck, p.expectMessage(payload)))
		}
		p.leave()
	}
	p.ask(p.Subscribe(1, 1, "orders/a/#", "orders/b/#"), mqtt.SubAck)
	exchange(listOf("b", "a/1", "b/1"), "a/1", "b/1")

	p = c.connectMQTT(wide, 0)
	p.ask(p.Subscribe(1, 1, "orders/a/#"), mqtt.SubAck) // so its positions are open
	exchange(listOf("a", "b/2"), "a", "b/2")

	p = c.connectMQTT(narrow, 0)
	exchange(listOf("a", "a/3"), "a/3")

	p = c.connectMQTT(wide, 0)
	p.ask(p.Subscribe(1, 1, "orders/b"), mqtt.SubAck)
	p.expectMessage("b")
}

func TestAGatewayThatHasHadAParentTopicUnderItsOwnFilterDoesNotGetItAgain(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	control := c.client("dispatcher", 1)
	narrow, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/a/")
	wide, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/")
	visit := func(credential *pki.Credential, topic, payload string, filters ...string) {
		p := c.dialMQTT(credential, 0)
		p.ask(p.Connect("device", false, 0), mqtt.ConnAck)
		p.ask(p.Subscribe(1, 1, filters...), mqtt.SubAck)
		c.publish(control, topic, payload)
		p.send(p.Ack(nil, mqtt.PubAck, p.expectMessage(payload)))
		p.leave()
	}
	visit(narrow, "orders/a/1", "child", "orders/a/#")
	visit(wide, "orders/a", "parent", "orders/a")
	visit(wide, "orders/a/1", "last", "orders/a/#", "orders/a")
}

func TestAGatewayIsToldOnlyOfLossesThatItsFilterMatches(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	control := c.client("dispatcher", 1)
	c.publish(control, "commands/valve/10/set", "lost")
	c.command(argv("retention --max-age 1s"))
	c.eventually("the record is gone", func() error {
		c.publish(control, "other", "time passes")
		if strings.Contains(c.command(argv("consume commands/")), "lost") {
			return errors.New("it can be read")
		}
		return nil
	})
	c.command(argv("retention --max-age 0"))
	for valve, want := range map[string]bool{"1": false, "10": true} {
		c.publish(control, "commands/valve/"+valve+"/set", "open")
		got := c.startStock(argv("mosquitto_sub -h 127.0.0.1 -V 5 -q 1 -F %P -t commands/valve/" + valve + "/# -p " + c.link.port)...).next()
		if strings.Contains(got, "harrowgate-released") != want {
			t.Errorf("the first message of valve %s has the properties %s", valve, got)
		}
	}
}

func TestASessionFromBeforeAParentTopicWasAddedDoesNotTakeItFromAnother(t *testing.T) {
	for name, stays := range map[string]bool{"it was away": false, "it stayed connected": true} {
		t.Run(name, func(t *testing.T) {
			c := startCalm(t, oneSmallGroup)
			control := c.client("dispatcher", 1)
			narrow, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/a/")
			wide, _ := c.issueByCommand("gw --role gateway --all-topics --follow orders/")
			sibling := c.connectMQTTAs(narrow, 0, "sibling", true)
			if sibling.ask(sibling.Subscribe(1, 1, "orders/a/#"), mqtt.SubAck); !stays {
				sibling.leave()
			}
			p := c.connectMQTTAs(wide, 0, "device", true)
			p.ask(p.Subscribe(1, 1, "orders/a/#"), mqtt.SubAck)
			c.publish(control, "orders/a", "first")
			first := p.expectMessage("first")
			if stays {
				c.publish(control, "orders/a/1", "child")
				sibling.take("child")
				sibling.leave()
				p.take("child")
			}
			sibling = c.connectMQTTAs(wide, 0, "sibling", true)
			sibling.take("first")
			p.send(p.Ack(nil, mqtt.PubAck, first))
			p.leave()
			c.publish(control, "orders/a", "second")
			c.connectMQTTAs(wide, 0, "device", true).take("second")
		})
	}
}
