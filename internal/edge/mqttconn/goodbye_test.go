package mqttconn

import (
	"cmp"
	"slices"
	"testing"
	"unicode"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// releasedRig is a clean session behind a proxy, which has been sent the PUBREL of record 11.
func releasedRig(t *testing.T, client string, habits uint64) *rig {
	r := newRig(t, mqtt.V311)
	r.config.ReadAll = func() bool { return true } // the proxy has
	r.send(r.Connect(client, false, 0), r.Subscribe(1, 2, "own/#"))
	r.grant(wire.MQTTSession{MQTTOutbox: wire.MQTTOutbox{Habits: habits}})
	r.positioned(wire.PositionOpen, 10)
	r.commit()
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	r.got, r.session = nil, 100 // the record was waiting
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	return r
}

// habitsAfter returns what a client's next session begins with.
func (r *rig) habitsAfter() uint64 { return cmp.Or(r.sub.learnt, r.sub.habits) }

// habitual returns the habits of a client that has left twice at one command.
func habitual(t *testing.T, client string) (habits uint64) {
	for _, answers := range [][]uint16{nil, {emptyID, emptyID}} {
		r := releasedRig(t, client, habits)
		r.leave(answers...)
		habits = r.habitsAfter()
	}
	return habits
}

// Each letter is a visit. The client leaves at its first command (f) or at its second (s) having answered all tracers,
// or at its second after one tracer (t), or with nothing owed (n). A capital says that the goodbye passes the command.
func TestAGoodbyeBehindAProxyPassesACommandOnlyOnceTheClientAlwaysLeavesThere(t *testing.T) {
	for program, visits := range map[string]string{
		"subscribe.simple":               "fFFF",
		"the same, for two messages":     "ssSS",
		"one that leaves at some":        "fFnFnS",
		"a timer, now and then":          "fnfnsnsn",
		"a timer, during a backlog":      "ftststtsn",
		"a timer that had a run of luck": "ssnsts",
	} {
		for _, client := range []string{"", "c"} {
			var habits uint64
			for i, visit := range visits {
				r, kind := releasedRig(t, client, habits), unicode.ToLower(visit)
				answers := slices.Repeat([]uint16{emptyID}, r.sub.emptyReleases)
				commit := wire.Commit(11)
				if kind != 'f' {
					for _, id := range append(answers, 12) {
						r.send(r.Ack(nil, mqtt.PubComp, id))
					}
					commit++
				}
				if kind == 's' || kind == 't' {
					r.deliverTo(1, wire.Delivery{}, record(commit, "own/valve"))
					r.send(r.Ack(nil, mqtt.PubRec, 12)) // the id is used again
				}
				if kind == 't' {
					answers = answers[:len(answers)/2]
				}
				r.leave(answers...)
				if passes := slices.ContainsFunc(r.notes, func(n Note) bool { return n.Loss }); passes != unicode.IsUpper(visit) {
					t.Errorf("at visit %d of %s, with the identifier %q, the goodbye passes command %d: %t", i, program, client, commit, passes)
				}
				habits = r.habitsAfter()
			}
		}
	}
}

// leave answers the PUBRELs of some ids and says goodbye. It reports whether the position then moves.
func (r *rig) leave(ids ...uint16) (passes bool) {
	for _, id := range ids {
		r.send(r.Ack(nil, mqtt.PubComp, id))
	}
	r.send(mqttclient.Goodbye)
	r.Closed(r.now)
	r.poll()
	return len(r.positions) > 0
}

func TestAGoodbyeThatCrossesAPubRelInAProxyLosesNothing(t *testing.T) {
	for _, client := range []string{"", "c"} {
		var habits uint64
		for visit := range 3 {
			r := releasedRig(t, client, habits)
			if r.leave() {
				t.Errorf("at visit %d of client %q the position passes the command", visit, client)
			}
			habits = r.habitsAfter()
		}
	}
}

func TestOnlyAClientThatLeavesBeforeItsPubCompsGoesOnGettingTracers(t *testing.T) {
	for _, client := range []string{"", "c"} {
		releasedRig(t, client, 0).expect("pubrel 12")
		habits := habitual(t, client)
		r := releasedRig(t, client, habits)
		if r.expect("pubrel 32768, pubrel 32768, pubrel 12"); r.last.Break != len(r.last.Write)*2/3 {
			t.Errorf("a TLS record begins at %d", r.last.Break)
		}
		if !r.leave(emptyID, emptyID) || r.sub.learnt != 0 {
			t.Errorf("the goodbye of client %q does not count, or changes its habits to %x", client, r.sub.learnt)
		}
		r = releasedRig(t, client, habits)
		r.Closed(r.now) // its library fails at the tracer
		r.poll()
		releasedRig(t, client, r.sub.learnt).expect("pubrel 12")
	}
}

func TestAGoodbyeFinishesOnlyADeliveryWhosePubRelItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		read, completes bool
		want            wire.Commit
	}{"it answers the first": {true, false, 11}, "it leaves that unread": {false, false, 0}, "it follows the first's PUBCOMP": {true, true, 11}} {
		r := listeningRig(t, 2, 10)
		r.sub.habits, r.config.ReadAll = withHabit(0, r.sub.habitSlot(r.sub.list[0]), leavesHere), func() bool { return c.read }
		r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
		r.send(r.Ack(nil, mqtt.PubRec, 12))
		if r.send(r.Ack(nil, mqtt.PubComp, emptyID), r.Ack(nil, mqtt.PubComp, emptyID)); c.completes {
			r.send(r.Ack(nil, mqtt.PubComp, 12))
		}
		r.leave()
		if to := r.advances()["mqtt own/#"]; to != c.want {
			t.Errorf("if %s, the position goes to %d", name, to)
		}
	}
}

func TestAnOrdinaryVisitDoesNotEndAClientsTracers(t *testing.T) {
	r := releasedRig(t, "", habitual(t, ""))
	r.leave(emptyID, emptyID, 12)
	if !releasedRig(t, "", r.habitsAfter()).leave(emptyID, emptyID) {
		t.Error("a program that leaves only at some commands runs each of those twice")
	}
}

// Behind a proxy, a client that leaves between a tracer and its PUBREL sends the same packets as Paho's subscribe.simple, which has read both.
func TestAGoodbyeInPlaceOfAPubCompProvesNoDelivery(t *testing.T) {
	r := listeningRig(t, 2, 10)
	r.sub.habits, r.config.ReadAll = withHabit(0, r.sub.habitSlot(r.sub.list[0]), leavesHere), func() bool { return true }
	r.deliverTo(1, wire.Delivery{}, fleetCommand(11))
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.deliverTo(r.sub.review.reader, wire.Delivery{}, fleetCommand(11))
	if !r.leave(emptyID, emptyID) || !r.positions[0].Unhanded.Has(11) || !r.notes[len(r.notes)-1].Loss {
		t.Errorf("the advances are %+v, and the edge logs %+v", r.positions, r.notes)
	}
}

// These are the packets of Paho's subscribe.simple, and of a client that has not read the command.
func TestAGoodbyeInPlaceOfAPubAckConfirmsNothing(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	if r.expect("publish own/valve"); r.leave() {
		t.Errorf("the advances are %+v", r.positions)
	}
}
