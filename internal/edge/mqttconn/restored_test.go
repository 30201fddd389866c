package mqttconn

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The session is not doubted, since it may be in another group than the one that was restored.
func TestAGatewayGetsNoPubRelForACommandThatARestoreHasTakenAway(t *testing.T) {
	for name, answer := range map[string]wire.Delivery{"cancelled": {Through: 20, Released: true, WentBack: 15}, "lost": {Through: 20, WentBack: 15}} {
		for _, received := range []bool{false, true} {
			for _, subscribed := range []bool{false, true} {
				found := atQoS2("own/#")
				found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: received}}
				var r *rig
				if subscribed {
					r = resumedRig(t, true, found, 10)
					r.deliverTo(1, answer)
				} else {
					found.Former, found.Subscriptions = []wire.MQTTFormer{{MQTTSubscription: found.Subscriptions[0], Through: []wire.Commit{11}}}, nil
					if r = resumedRig(t, true, found); r.sub.review.reader != 0 {
						r.deliverTo(r.sub.review.reader, answer)
					}
				}
				if len(r.got) > 0 || !slices.Contains(r.kept.Withheld, 12) {
					t.Errorf("%s, received %v, subscribed %v: the client gets %+v, and the withheld ids are %v", name, received, subscribed, r.got, r.kept.Withheld)
				}
			}
		}
	}
}

func TestAGatewayGetsThePubRelOfACommandThatALimitHasDeletedSinceTheRestore(t *testing.T) {
	found := atQoS2("own/#")
	found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: true}}
	r := resumedRig(t, true, found, 10)
	r.deliverTo(1, wire.Delivery{Through: 20, Released: true, WentBack: 10})
	r.expect("pubrel 12")
}

func TestAfterARestoreAGatewaysDeliveriesBeginAgainUnderNewIDs(t *testing.T) {
	for _, received := range []bool{false, true} {
		for _, finishing := range []bool{false, true} {
			found := atQoS2("own/#")
			found.Revision, found.Drawn, found.Outgoing = 1, 500, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: received}}
			found.Doubt(0)
			found.Doubted, found.Publishes, found.Finishing = true, true, finishing
			r := resumedRig(t, true, found, 10)
			r.deliverTo(1, wire.Delivery{}, record(11, "own/close"))
			if len(r.got) != 1 || r.got[0].Type != mqtt.Publish || r.got[0].ID == 12 || r.kept.Outgoing[0].ID != r.got[0].ID {
				t.Fatalf("received %v, finishing %v: the client gets %+v, and the session has %+v", received, finishing, r.got, r.kept.Outgoing)
			}
			r.send(r.Ack(nil, mqtt.PubRec, r.got[0].ID))
			next := r.kept
			next.Present, next.Doubted, next.Finishing = true, true, true
			later := resumedRig(t, true, next, 10)
			if later.deliverTo(1, wire.Delivery{}, record(11, "own/close")); len(later.got) != 1 || later.got[0].Type != mqtt.PubRel || later.got[0].ID != r.got[0].ID {
				t.Errorf("after the PUBREC of the new id, the next connection gets %+v", later.got)
			}
			if got := r.run(true); !slices.Equal(got, []string{"own/close"}) || !slices.Contains(r.kept.Withheld, 12) {
				t.Errorf("the program gets %q, and the withheld ids are %v", got, r.kept.Withheld)
			}
		}
	}
}

// The session stays doubted while no connection is seen to end.
func TestARestoreGivesADeliveryANewIDOnlyOnce(t *testing.T) {
	for name, restored := range map[string]wire.MQTTOutbox{
		"begun since": {Revision: 1, Drawn: 500},
		"restored":    {Revision: 1, Drawn: 500, Outgoing: []wire.MQTTOutgoing{{ID: 12, Commit: 11}}},
		"of format 5": {Outgoing: []wire.MQTTOutgoing{{ID: 12, Commit: 11, AnyCopy: true}}},
	} {
		session := atQoS2("own/#")
		session.MQTTOutbox = restored
		connect := func() (*rig, mqttclient.Packet) {
			session.Present, session.Doubted, session.Finishing = true, true, true
			r := resumedRig(t, true, session, 10)
			if r.deliverTo(1, wire.Delivery{}, record(11, "own/close")); len(r.got) != 1 {
				t.Fatalf("%s: the client gets %+v", name, r.got)
			}
			session = r.kept
			return r, r.got[0]
		}
		session.Doubt(0)
		_, first := connect()
		r, second := connect()
		r.send(r.Ack(nil, mqtt.PubRec, second.ID))
		session = r.kept
		if _, third := connect(); first.ID == 12 || second.ID != first.ID || third.ID != first.ID || third.Type != mqtt.PubRel {
			t.Errorf("%s: the connections get ids %d, %d and %d, the last in a %v", name, first.ID, second.ID, third.ID, third.Type)
		}
		session.Doubt(0)
		if _, again := connect(); again.ID == first.ID || again.Type != mqtt.Publish {
			t.Errorf("%s: after another restore, the client gets a %v with id %d", name, again.Type, again.ID)
		}
	}
}

func TestAGatewayThatMayNoLongerReadACommandGetsNoPubRelOnceARestoreMayHaveCancelledIt(t *testing.T) {
	for wentBack, want := range map[wire.Commit]string{10: "pubrel 12", 15: ""} {
		r, found := newRig(t, mqtt.V5), atQoS2("forbidden/#")
		r.config.WentBack = func() wire.Commit { return wentBack }
		found.Present, found.Revision, found.Outgoing = true, 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: true}}
		r.send(r.Connect("c", true, 0))
		r.grant(found)
		r.got = r.got[1:]
		r.expect(want)
	}
}

// Its first connection since the restore has failed before the PUBCOMP.
func TestASessionIsNotCalledAbsentWhileACommandSinceTheRestoreIsUnfinished(t *testing.T) {
	r, found := newRig(t, mqtt.V5), atQoS2("own/#")
	found.Revision, found.Drawn, found.Spare, found.Outgoing = 1, 500, []uint16{13}, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: true}}
	found.Present, found.Doubted, found.Publishes, r.config.Reads = true, true, true, true
	r.send(r.Connect("c", true, 0))
	if r.grant(found); !r.got[0].Present || !r.sub.outgoing[0].Received || r.reopensAt == 0 {
		t.Errorf("the client gets %+v, the delivery is %+v, and the next connection is due at %v", r.got, r.sub.outgoing[0], r.reopensAt)
	}
}

func TestTwoRestoresOfOneCopyInFormat7GoOnFromOtherIDs(t *testing.T) {
	ids := map[uint16]bool{}
	for connection := range byte(2) {
		r, found := newRig(t, mqtt.V5), atQoS2("own/#")
		found.Revision, found.Drawn, found.Outgoing = 1, 500, []wire.MQTTOutgoing{{ID: 12, Commit: 11}}
		found.Doubt(0)
		found.Present, found.Doubted, r.config.Nonce[0] = true, true, connection
		r.send(r.Connect("c", true, 0))
		r.grant(found)
		ids[r.sub.outgoing[0].ID] = true
	}
	if len(ids) != 2 {
		t.Errorf("both give the command the id %v", ids)
	}
}

// The seams have chosen how far each skips, and the id that the client gets must keep that distance.
func TestRestoresWhoseSeamsAreApartGiveTheClientIDsAsFarApart(t *testing.T) {
	for connection := range byte(20) {
		for _, skip := range []uint64{2048, 4096, 14000} {
			found := atQoS2("own/#")
			found.Revision, found.Drawn = 1, 500
			found.Doubt(skip)
			found.MarkApart()
			found.Doubted, found.Finishing = true, true
			r := resumedRig(t, true, found, 10)
			r.sub.config.Nonce[0] = connection
			r.deliverTo(1, wire.Delivery{}, record(11, "own/close"))
			if got, want := r.got[len(r.got)-1], uint16(1+500+wire.MQTTLostDraws+skip); got.Type != mqtt.Publish || got.ID != want {
				t.Fatalf("after a skip of %d the client gets %+v, and not the id %d", skip, got, want)
			}
		}
	}
}
