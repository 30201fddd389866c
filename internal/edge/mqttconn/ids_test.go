package mqttconn

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A mosquitto keeps every copy of a message, and hands on the oldest under an id at each PUBREL.
type mosquitto struct {
	held map[uint16][]string
	got  []string
}

// take reads what a connection has sent. Its answers are lost unless the link is up.
func (m *mosquitto) take(r *rig, up bool) {
	for len(r.got) > 0 {
		var answers []byte
		for _, p := range r.got {
			if held := m.held[p.ID]; p.Type == mqtt.Publish {
				m.held[p.ID], answers = append(held, p.Topic), r.Ack(answers, mqtt.PubRec, p.ID)
			} else if answers = r.Ack(answers, mqtt.PubComp, p.ID); len(held) > 0 {
				m.held[p.ID], m.got = held[1:], append(m.got, held[0])
			}
		}
		if r.got = nil; up {
			r.send(answers)
			r.advances()
		}
	}
}

func numbered(after wire.Commit, count int) (list []wire.Record, topics []string) {
	for commit := after + 1; len(list) < count; commit++ {
		topics = append(topics, "own/"+strconv.Itoa(int(commit)))
		list = append(list, record(commit, topics[len(list)]))
	}
	return list, topics
}

func TestMosquittoGetsEachRecordOnceAfterThousandsOfFailuresWithAFullWindow(t *testing.T) {
	client, session := mosquitto{held: map[uint16][]string{}}, atQoS2("own/#")
	for failure := range wire.Commit(3000) {
		at := 10 + 45*failure
		list, want := numbered(at, 45)
		for _, up := range []bool{false, true} {
			r := resumedRig(t, false, session, at)
			r.deliverTo(1, wire.Delivery{}, list...)
			client.take(r, up)
			session = r.kept
		}
		if !slices.Equal(client.got, want) {
			t.Fatalf("after %d failures the program gets %q in place of %q", failure+1, client.got, want)
		}
		client.got = nil
	}
}

func TestACleanStartAvoidsTheIDsOfUnreleasedMessages(t *testing.T) {
	client, r := mosquitto{held: map[uint16][]string{}}, listeningRig(t, 2, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/cancelled"))
	client.take(r, false)

	session := r.kept
	session.End()
	r = listeningRig(t, 2, 11)
	r.sub.inheritOutbox(&session.MQTTOutbox)
	list, want := numbered(11, 1<<16)
	r.deliverTo(1, wire.Delivery{}, list...)
	if client.take(r, true); !slices.Equal(client.got, want) {
		t.Errorf("the program gets %d records, and the cancelled one at %d", len(client.got), slices.Index(client.got, "own/cancelled"))
	}
	if drawn := r.kept.Drawn - session.Drawn; drawn > assumedMaximum {
		t.Errorf("the connection has drawn %d ids", drawn)
	}
}

func TestAPacketIDThatWasGivenUpIsUsedAgainOnlyAfterAllOthers(t *testing.T) {
	r := exactRig(t)
	givenUp, others := r.sub.drawID(0), 0
	for r.sub.drawID(0) != givenUp {
		others++
	}
	if others != math.MaxUint16-2 { // all but that one and emptyID
		t.Errorf("it comes again after %d others", others)
	}
}
