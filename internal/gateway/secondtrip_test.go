package gateway

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// secondTrip makes a write, and returns an error if that takes a second round trip.
func (d *device) secondTrip(w Write) error {
	start := d.now
	w.Checksum, w.Ref = wire.Checksum(w.Topic, w.Payload), string(w.Payload)
	d.core.Add(w)
	d.unsaved = append(d.unsaved, w)
	for d.step(); len(d.outcomes) == 0 || d.outcomes[len(d.outcomes)-1].Ref != w.Ref; d.run(ms) {
		if d.now-start > time.Minute {
			d.t.Fatalf("no outcome; %+v", d.core.Stats())
		}
	}
	if took := d.now - start; took > d.rttMax*3/2 {
		return fmt.Errorf("it took %v, with round trips of %v", took, d.rttMax)
	}
	return nil
}

func TestAWriteWithADeadlineAfterAPauseTakesOneRoundTrip(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	after := func(pause time.Duration) error {
		w.run(pause)
		return d.secondTrip(Write{Write: wire.Write{Topic: []byte("t"), Payload: []byte(pause.String())}, Due: d.now + time.Minute})
	}
	_ = after(0) // which reads the cluster's clock
	if err := after(time.Second); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, after(15*time.Second))
}

func TestAWriteThatFollowsARareOneTakesOneRoundTrip(t *testing.T) {
	follower := func(w *world) error {
		d := w.connected("gw")
		for _, name := range numbered("other", 4) {
			d.timed(name)
			w.run(time.Minute)
			w.oneOff(name, "of "+name)
			w.run(time.Minute)
		}
		d.write("rare")
		w.run(d.rttMax / 4)
		return d.secondTrip(Write{Write: wire.Write{Topic: []byte("t"), Payload: []byte("next")}})
	}
	if err := follower(newWorld(t, 1, nil)); err != nil {
		t.Fatal("with slots to spare,", err)
	}
	knownbug.Expect(t, follower(newWorld(t, 1, slots(1))))
}

// The later write's answer overtakes the first one's, so the client learns of the session only from its receipt.
func TestAWriteThatFollowsARareOneNeverTakesAThirdRoundTrip(t *testing.T) {
	w := newWorld(t, 1, slots(1))
	d := w.connected("gw")
	for _, name := range numbered("other", 4) {
		d.timed(name)
		w.run(time.Minute)
		w.oneOff(name, "of "+name)
		w.run(time.Minute)
	}
	w.connected("idle").timed("takes the slot")
	d.core.forecast.stay = time.Second
	overtaken := 0
	d.tamper = func(m *wire.Answer) {
		if m.Ended {
			m.Nonce[0]++
			overtaken++
		}
	}
	d.write("rare")
	w.run(ms)
	d.write("next")
	w.run(d.rttMax * 5 / 2)
	if last := d.outcomes[len(d.outcomes)-1]; overtaken == 0 || last.Ref != "next" || last.Status != Acknowledged {
		t.Errorf("%d answers were overtaken, and the last outcome was %+v", overtaken, last)
	}
}
