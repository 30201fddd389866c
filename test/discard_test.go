package test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A live reader keeps the edge's feed on the prefix, so the edge has the record in its memory.
func TestNoReadThatBeginsAfterADiscardHasItsRecords(t *testing.T) {
	const prefix = "commands/gw/"
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	control, live := c.client("control", 1), c.consumer(client.ConsumerConfig{Prefix: prefix})
	send := func(payload string) uint64 {
		sent := c.publish(control, prefix+"valve", payload)
		c.readUntil(live, payload)
		return sent.Commit
	}
	send("first")
	named, _ := c.caughtUpAs("named", client.ConsumerConfig{Name: "named", Prefix: prefix})
	c.must(named.Close())
	device := c.issue("device", pki.RoleConsumer)
	subscriber := c.connectMQTT(device, 0)
	subscriber.ask(subscriber.Subscribe(1, 1, prefix+"#"), mqtt.SubAck)
	acknowledge := func(payload string) {
		_, err := subscriber.Write(subscriber.Ack(nil, mqtt.PubAck, subscriber.expectMessage(payload)))
		c.must(err)
	}
	acknowledge("first")
	after := send("second")
	acknowledge("second")
	subscriber.leave()

	send("discarded")
	c.command(argv("topics --delete --discard " + prefix))
	send("later")

	payloads, _, _, err := payloadsToEnd(c.ctx(), c.consumer(client.ConsumerConfig{Prefix: prefix, After: after}))
	if len(payloads) > 0 || !errors.Is(err, client.ErrTruncated) {
		t.Errorf("a Go consumer read %q: %v", payloads, err)
	}
	named = c.consumerAs("named", client.ConsumerConfig{Name: "named", Prefix: prefix, After: after, SkipReleased: true})
	if payloads, _, released, err := payloadsToEnd(c.ctx(), named); !slices.Equal(payloads, []string{"later"}) || !released || err != nil {
		t.Errorf("a named Go consumer that skips read %q, and was told released: %t, %v", payloads, released, err)
	}
	if payloads, _, code := c.webReader("web", prefix).read(after, 0); code != http.StatusGone {
		t.Errorf("HTTPS answered %d, with %q", code, payloads)
	}
	c.connectMQTT(device, 0).expectMessage("later")
}
