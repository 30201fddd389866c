package mqttconn

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// badMessage has the topic of rig.message, and is too large.
func (r *rig) badMessage(id uint16) []byte {
	return r.Publish(nil, 1, id, "own/t", make([]byte, wire.MaxPayload+1))
}

func skippingRig(t *testing.T) *rig {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.config.SkipRefused = true
	return r
}

func TestInMQTT311NothingBehindARefusalIsAcknowledgedOrStored(t *testing.T) {
	for _, qos := range []uint8{1, 2} {
		for _, topic := range []string{"forbidden", "own/invalid\t", "own/beyond-the-limit"} {
			r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
			r.send(mqttclient.MarkRepeat(r.Publish(nil, qos, 1, topic, nil)), r.Publish(nil, qos, 2, "own/other", nil), r.Publish(nil, qos, 3, "own/other", nil))
			if r.submit != nil {
				if last := r.submit.Writes[len(r.submit.Writes)-1]; string(last.Topic) != topic {
					t.Fatalf("behind %q at QoS %d, a message on %s is stored", topic, qos, last.Topic)
				}
				r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Refused}}})
			}
			if r.send(r.Publish(nil, qos, 4, "own/other", nil)); r.submit != nil || r.hungUp {
				t.Fatalf("behind %q at QoS %d, a later message is stored, or there is no time for commands", topic, qos)
			}
			r.send(r.Publish(nil, 0, 0, "own/unconfirmed", nil))
			r.commit()
			r.now += refusalDelay
			if r.poll(); !r.hungUp {
				t.Errorf("after %q at QoS %d the connection goes on", topic, qos)
			}
			r.expect("")
		}
	}
}

func TestInMQTT311JustTheMessagesBeforeARefusalAreAcknowledged(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1), mqttclient.MarkRepeat(r.badMessage(2)), r.message(1, 3))
	r.commit()
	r.expect("puback 1")

	r = connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1), r.message(1, 2), r.message(2, 3), r.message(1, 4), r.message(1, 5))
	stored := wire.Reply{Result: wire.Applied}
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{stored, {Result: wire.Refused}, stored, stored, stored}})
	r.expect("puback 1")
}

func TestAMessageThatMQTT311CannotRefuseKeepsNoLaterOneOut(t *testing.T) {
	r := skippingRig(t)
	r.send(r.Publish(nil, 1, 1, "own/a\t", nil), r.message(1, 2))
	r.commit()
	r.expect("puback 2")
	r.now = r.last.Wake
	if r.poll(); !r.hungUp || r.now != refusalDelay {
		t.Errorf("at %v it has hung up: %t", r.now, r.hungUp)
	}
}

func TestInMQTT311NoPubAckPassesANewMessageThatIsRefused(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1), r.badMessage(2), r.message(1, 3))
	r.commit()
	if r.expect("puback 1"); !r.hungUp {
		t.Error("the connection goes on")
	}
}

func TestInMQTT311TheLastAcknowledgementNeverPassesARepeatThatIsRefused(t *testing.T) {
	r := skippingRig(t)
	r.send(mqttclient.MarkRepeat(r.badMessage(1)), r.Ack(nil, mqtt.PubRel, 2))
	r.commit()
	r.expect("")
	r.send(r.message(1, 3))
	r.commit()
	r.expect("pubcomp 2")
	r.now += refusalDelay
	if r.send(mqttclient.MarkRepeat(r.message(1, 3))); r.submit != nil || r.hungUp {
		t.Fatal("the newest message is stored again, or will be on the next connection")
	}
	r.expect("")
	r.send(r.message(2, 4), r.message(1, 5))
	r.commit()
	r.send(r.Ack(nil, mqtt.PubRel, 4))
	r.commit()
	r.expect("puback 3, pubrec 4, pubcomp 4")
}

func TestInMQTT311TheLastAcknowledgementNeverPassesAMessageThatTheClusterRefuses(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1), r.message(1, 2), r.message(1, 3))
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Applied}, {Result: wire.Refused}, {Result: wire.Applied}}})
	if r.expect("puback 1"); !r.hungUp {
		t.Error("the connection goes on")
	}
}

func TestInMQTT311TheLastAcknowledgementOfABurstPassesNoRefusalOnAnotherTopic(t *testing.T) {
	for _, forbidden := range []bool{false, true} {
		r := skippingRig(t)
		refused := r.badMessage(1)
		if forbidden {
			refused = r.Publish(nil, 1, 1, "forbidden", nil)
		}
		r.send(mqttclient.MarkRepeat(refused), r.Publish(nil, 1, 2, "own/a", nil), r.Publish(nil, 1, 3, "own/b", nil))
		r.commit()
		r.expect("puback 2")
		r.send(r.Publish(nil, 1, 4, "own/c", nil))
		r.commit()
		r.expect("puback 3")
	}
}

// One program waits for each acknowledgement before it sends more, and another takes its last for all. Both send these packets.
func TestInMQTT311ALoneMessagePassesARefusalOnlyOnAnotherTopic(t *testing.T) {
	for topic, want := range map[string]string{"own/t": "", "own/other": "puback 2"} {
		r := skippingRig(t)
		r.send(mqttclient.MarkRepeat(r.badMessage(1)), r.Publish(nil, 1, 2, topic, nil))
		r.commit()
		r.expect(want)
	}
}

// A program can overlook a refusal in that version, so the operator must not.
func TestInMQTT311EachRefusedMessageIsNotedOnce(t *testing.T) {
	r := skippingRig(t)
	r.send(mqttclient.MarkRepeat(r.badMessage(1)), r.Publish(nil, 1, 2, "forbidden", nil), r.Publish(nil, 1, 3, "own/new", nil), r.Publish(nil, 0, 0, "own/newer", nil), r.Publish(nil, 0, 0, "other", nil))
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Refused}, {Result: wire.Refused}}})
	var topics []string
	for _, note := range r.notes {
		topics = append(topics, note.Topic)
	}
	if want := []string{"own/t", "forbidden", "other", "own/new", "own/newer"}; !slices.Equal(topics, want) {
		t.Errorf("the notes are of %q, and not of %q", topics, want)
	}
}

// refuseFirst has the cluster refuse the command under way, which must have just one message.
func (r *rig) refuseFirst() {
	r.t.Helper()
	if len(r.submit.Writes) != 1 {
		r.t.Fatalf("%d messages share the refused one's command", len(r.submit.Writes))
	}
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Refused}}})
}

func TestInMQTT311ARepeatThatTheClusterRefusesStopsJustTheMessagesBehindIt(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	repeat := func(id uint16, topic string) []byte { return mqttclient.MarkRepeat(r.Publish(nil, 2, id, topic, nil)) }
	r.send(repeat(1, "own/t"), repeat(2, "own/new"), repeat(3, "own/t"))
	r.commit()
	r.expect("pubrec 1")
	r.refuseFirst()
	r.send(r.Ack(nil, mqtt.PubRel, 1))
	r.commit()
	r.expect("pubcomp 1")
}

// An earlier connection has stored the second message in the first's command.
func TestInMQTT311AStoredRepeatIsAcknowledgedInItsTurn(t *testing.T) {
	first := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	first.send(first.message(2, 2))
	first.commit()
	for _, early := range []bool{false, true} {
		for want, verdict := range map[string]func(*rig){"": (*rig).refuseFirst, "pubrec 1, pubrec 2": func(r *rig) { r.commit() }} {
			r := newRig(t, mqtt.V311)
			repeats := slices.Concat(mqttclient.MarkRepeat(r.Publish(nil, 2, 1, "own/new", nil)), mqttclient.MarkRepeat(r.message(2, 2)))
			if r.send(r.Connect("c", true, 10)); early {
				r.send(repeats)
			}
			if r.grant(wire.MQTTSession{Held: slices.Clone(first.pub.held)}); !early {
				r.send(repeats)
			}
			r.expect("connack")
			verdict(r)
			r.expect(want)
		}
	}
}
