package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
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
func TestAGatewaysPositionTakesInItsParentTopicUnlessItHasPassedARecordOfThat(t *testing.T) {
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
	exchange(listOf("a", "b/2"), "a", "b/2")

	p = c.connectMQTT(narrow, 0)
	exchange(listOf("a", "a/3"), "a/3")

	p = c.connectMQTT(wide, 0)
	p.ask(p.Subscribe(1, 1, "orders/b"), mqtt.SubAck)
	p.expectMessage("b")
}
