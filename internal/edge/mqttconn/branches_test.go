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
	if storyFormat < wire.Format5 {
		t.Skip("a consumer reads several groups only from format 5 on")
	}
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
	d.sendWindow = 1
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
	d.sendWindow = 1
	d.serve(0, 30, 20, 21, 22)
	d.serve(1, 30, 20, 21)
	for _, topic := range []string{"a", "b", "a", "b", "a"} {
		id := d.got[0].ID
		d.expect("publish own/" + topic)
		d.send(d.Ack(nil, mqtt.PubAck, id))
	}
}
