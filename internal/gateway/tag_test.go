package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAWithheldAnswerDoesNotAnswerALaterQuestionForTheTag(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	var withheld []byte
	d.tamper = func(a *wire.Answer) { withheld, d.tamper = a.Append(nil), nil }
	d.core.AskTag()
	d.step()
	w.run(d.rttMax)
	d.core.Add(Write{Write: wire.Write{Topic: []byte("t"), Checksum: wire.Checksum([]byte("t"), nil), Tag: 7}})
	d.stored = append(d.stored, Write{})
	d.step()
	w.run(d.rttMax)
	d.wantOutcomes(Acknowledged)

	d.core.AskTag()
	if err := d.core.Receive(w.now, 0, withheld); err != nil {
		t.Fatal(err)
	}
	d.step()
	w.run(time.Second)
	if tag, done := d.core.LastTag(); !done || tag.Tag != 7 {
		t.Errorf("after a write with tag 7, the answer is %+v (done: %t)", tag, done)
	}
}
