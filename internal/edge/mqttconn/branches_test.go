package mqttconn

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A dashboard is a consumer with one stored subscription, whose position is 10 in every group.
type dashboard struct {
	*rig
	groups *wire.Map
}

func newDashboard(t *testing.T, roots int) *dashboard {
	d := &dashboard{newRig(t, mqtt.V5), &wire.Map{Roots: roots}}
	d.config.Gateway, d.config.Groups = false, func() *wire.Map { return d.groups }
	d.send(d.Connect("c", true, 0))
	d.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	for range roots {
		d.Positioned(d.now, &wire.Positioned{ID: d.positions[0].ID, Result: wire.OK, Commit: 10, Made: 3})
		d.positions = d.positions[1:]
		d.poll()
	}
	d.expect("connack")
	return d
}

// serve answers a group's last read.
func (d *dashboard) serve(group int, through wire.Commit, commits ...wire.Commit) (read Fetch) {
	for _, f := range d.fetches {
		if f.Group == group {
			read = f
		}
	}
	var records []byte
	for _, commit := range commits {
		records = (&wire.Record{Commit: commit, Topic: []byte("own/" + "ab"[group:group+1])}).AppendStamped(records)
	}
	d.Delivered(d.now, &wire.Delivery{ID: read.ID, Result: wire.OK, Through: through, CaughtUp: true}, records)
	d.poll()
	return read
}

func (d *dashboard) split() {
	d.groups = d.groups.With(wire.GroupSplit{At: 100})
	d.poll()
}

func (d *dashboard) expectAdvances(want ...wire.Commit) {
	d.t.Helper()
	if !slices.EqualFunc(d.positions, want, func(p wire.Position, to wire.Commit) bool { return p.Op == wire.PositionAdvance && p.Commit == to }) {
		d.t.Fatalf("it asks for %+v, and not for advances to %v", d.positions, want)
	}
}

func TestAPubAckFromBeforeASplitCountsInBothGroups(t *testing.T) {
	d := newDashboard(t, 1)
	d.sub.sendWindow = 1
	d.serve(0, 30, 20, 25)
	id := d.got[0].ID
	d.expect("publish own/a")
	d.split()
	d.expectAdvances()
	d.send(d.Ack(nil, mqtt.PubAck, id))
	d.expectAdvances(20, 20)
	d.expect("") // record 25 may be the child's by now
	for group := range 2 {
		if read := d.serve(group, 24); read.After != 24 {
			t.Errorf("group %d is read after %d", group, read.After)
		}
	}
}

func TestAnIdleSubscriptionPassesASplit(t *testing.T) {
	d := newDashboard(t, 1)
	d.split()
	if read := d.serve(0, 100); read.Wait != 0 {
		t.Errorf("the read waits for %d ms", read.Wait)
	}
	d.expectAdvances(100)
}

func TestABusyGroupLeavesTheOthersATurn(t *testing.T) {
	d := newDashboard(t, 2)
	d.sub.sendWindow = 1
	d.serve(0, 30, 20, 21, 22)
	d.serve(1, 30, 20, 21)
	for _, topic := range []string{"a", "b", "a", "b", "a"} {
		id := d.got[0].ID
		d.expect("publish own/" + topic)
		d.send(d.Ack(nil, mqtt.PubAck, id))
	}
}

func TestATopicsRetainedMessageIsTheNewestOfAnyGroup(t *testing.T) {
	d := newDashboard(t, 2)
	d.holdsQueries = true
	d.send(d.Subscribe(2, 1, "own/#"))
	d.commit()
	d.got = nil
	at := func(time int64, topic, payload string) wire.Record {
		return wire.Record{Commit: wire.Commit(time), Time: time, Topic: []byte("own/" + topic), Payload: []byte(payload)}
	}
	d.serve(0, 11, 11)
	d.retained(11, "", at(1, "a", "replaced"), at(4, "b", "b"), at(5, "c", "cleared"), at(7, "e", "e"))
	d.expect("")
	d.retained(11, "own/b", at(2, "a", "a"), at(3, "b", "replaced"))
	d.poll()
	d.retained(11, "", at(6, "c", ""), at(8, "d", "d"))
	d.poll()
	var got []string
	for _, p := range d.got {
		got = append(got, string(p.Payload))
	}
	if !slices.Equal(got, []string{"a", "b", "d", "e", ""}) { // the last is the record
		t.Errorf("the client got %q", got)
	}
}

func TestNoRetainedMessageWithoutATimeHidesAnothers(t *testing.T) {
	d := newDashboard(t, 2)
	d.holdsQueries = true
	d.send(d.Subscribe(2, 1, "own/#"))
	d.commit()
	d.retained(11, "", retainedRecord(2, "own/a"))
	d.retained(11, "", retainedRecord(1, "own/a"))
	d.expect("suback 2 (01), publish own/a, publish own/a")
}

func TestRetainedMessagesDoNotWaitLongForAGroupThatIsDown(t *testing.T) {
	d := newDashboard(t, 2)
	d.holdsQueries = true
	d.send(d.Subscribe(2, 1, "own/#"))
	d.commit()
	d.serve(0, 11, 11)
	d.retained(11, "", retainedRecord(1, "own/old"))
	d.expect("suback 2 (01)")
	d.now += mergePatience
	d.poll()
	d.expect("publish own/old, publish own/a")
	d.serve(1, 11, 11)
	d.retained(11, "", retainedRecord(2, "own/late"))
	d.expect("publish own/late, publish own/b")
}

// A client that is told of no session drops the messages at QoS 2 that await their PUBREL.
func TestASessionIsPresentThoughItsSubscriptionHasBranchesOrShares(t *testing.T) {
	for filter, groups := range map[string]int{"own/#": 2, "$share/g/own/#": 1} {
		r := newRig(t, mqtt.V5)
		r.manual, r.config.Gateway, r.config.Lease, r.config.Groups = true, false, 1, func() *wire.Map { return &wire.Map{Roots: groups} }
		r.send(r.Connect("c", true, 0))
		r.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: filter, Options: 2}}})
		if flags := r.last.Write[2]; flags != 1 {
			t.Errorf("with %s on %d groups, the CONNACK has the flags %d", filter, groups, flags)
		}
	}
}

func TestAPubRelWaitsUntilTheEdgeKnowsItsRecordsGroup(t *testing.T) {
	exactRig(t, wire.MQTTOutgoing{ID: 700, Group: 1, Commit: 200}).expect("")
}
