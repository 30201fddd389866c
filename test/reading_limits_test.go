package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// These tests show how a reader over MQTT or HTTPS can still miss a record.

func TestASubscriberThatRestartsBeforeAPubRelGetsItsRecord(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	valve, send := c.valveAndControl(1)
	p := c.connectMQTT(valve, 0)
	p.ask(p.Subscribe(1, 2, "commands/gw/#"), mqtt.SubAck)
	send("open")
	id := p.expectMessage("open")
	p.ask(p.Ack(nil, mqtt.PubRec, id), mqtt.PubRel) // the client dies before it hands the message on
	c.must(p.Close())

	p = c.connectMQTT(valve, 0)
	first, err := p.Receive()
	c.must(err)
	var shown error
	if first.Type == mqtt.PubRel {
		shown = errors.New("the subscriber gets only a PUBREL, for a message that it has forgotten")
	}
	knownbug.Expect(t, shown)
}

func TestASubscriberInMQTT311PassesNoLossUntold(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	reader, writer := c.issue("billing", pki.RoleConsumer), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	connect := func() (p mqttPeer) {
		c.eventually("an MQTT client is connected", func() error {
			p = c.dialMQTT(reader, 0)
			p.Version = mqtt.V311
			_, err := p.Ask(p.Connect("billing", true, 0), mqtt.ConnAck)
			return err
		})
		return p
	}
	p := connect()
	p.ask(p.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
	p.leave()
	writer.ask(writer.Publish(nil, 1, 1, "meters/1", []byte("lost")), mqtt.PubAck)
	c.command(argv("topics meters/1 --delete --discard"))
	writer.ask(writer.Publish(nil, 1, 2, "meters/2", []byte("later")), mqtt.PubAck)
	var shown error
	if got, err := connect().Ask(nil, mqtt.Publish); err == nil && string(got.Payload) == "later" {
		shown = errors.New("the subscriber gets the next record as if none were missing")
	}
	knownbug.Expect(t, shown)
}

// The gateway has learnt, from outside the cluster, a number that the lost response gave too.
func TestAnHTTPSGatewayThatNamesACommandAsSkippedIsNotTakenToHaveIt(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "web")
	c.order(shed("open", "web"))
	_, batch := c.readUntil(c.consumer(client.ConsumerConfig{Prefix: "commands/web/"}), "open")
	web, position := c.credentials["web"], "positions/commands?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/", "", "open") // this response is lost
	commit := batch.Records[0].Commit
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", commit, "&skipped=", commit), "", `"ok"`)
	c.awaitFates("open", 0, 0, 0, 0, 1)
}

func TestACommandThatTheNewestRecordsPassOverIsNotDelivered(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "web")
	web, position := c.credentials["web"], "positions/commands?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.order(shed("older", "web"))
	c.order(client.Command{ID: "aside", Topic: "commands/{name}/aside", Recipients: []string{"web"}})
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/", "", "older", "aside") // this response is lost
	c.order(shed("newer", "web"))
	var highest uint64
	for line := range strings.Lines(c.expectBody(web, http.MethodGet, "last?prefix=commands/web/", "", "aside", "newer")) {
		var record struct{ Commit uint64 }
		c.must(json.Unmarshal([]byte(line), &record))
		highest = max(highest, record.Commit)
	}
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", highest), "", `"ok"`)
	c.awaitFates("newer", 0, 1, 0, 0, 0)
	c.awaitFates("aside", 0, 1, 0, 0, 0)
	if s, err := c.control.Status(c.ctx(), "older"); err != nil || s.MayHaveHad != 1 {
		t.Errorf("the status is %+v: %v", s, err)
	}
}
