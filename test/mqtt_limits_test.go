package test

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// These tests are of what holds where two clients that mean different things send the same packets. docs/reference/mqtt.md states the limits.

// A client that has restarted may mean a new message by an unfinished one's packets, and Paho may mean a repeat by a finished one's.
func TestAtQoS2OnlyATagTellsARepeatFromAnEqualMessage(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	for name, story := range map[string]struct {
		releasesFirst bool
		tags          [2]string
		records       int
	}{
		"unfinished":              {false, [2]string{}, 1},
		"finished":                {true, [2]string{}, 2},
		"unfinished-with-new-tag": {false, [2]string{"1", "2"}, 2},
		"finished-with-same-tag":  {true, [2]string{"1", "1"}, 1},
	} {
		credential := c.issue(name, pki.RoleGateway)
		for i, releases := range []bool{story.releasesFirst, true} {
			p := c.connectMQTT(credential, 0)
			codec := p.Codec
			if story.tags[i] != "" {
				codec = p.WithUser("harrowgate-tag", story.tags[i])
			}
			if p.ask(codec.Publish(nil, 2, 1, name+"/t", []byte("pulse")), mqtt.PubRec); releases {
				p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
			}
			c.must(p.Close())
		}
		c.expectRecords(name+"/", slices.Repeat([]string{"pulse"}, story.records)...)
	}
}

// Mosquitto's library keeps both copies of a PUBLISH that was repeated, and hands on one at each PUBREL.
func TestACommandThatMosquittoMayHaveRunTwiceIsNotCalledDelivered(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	program := c.link.subscriber("-c -t commands/valve/#")
	c.link.hold(mqtt.PubRec, 1, func() { c.tell("open") })
	c.link.hold(mqtt.PubComp, 1, c.link.cut)
	c.link.cut()
	c.tell("close")
	program.expect("open", "open", "close")
	c.awaitFates("open", 0, 0, 0, 0, 1)
}
