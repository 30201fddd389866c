package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestWritePastItsDeadlineIsRefusedForGood(t *testing.T) {
	p := newPrimary2(nil)
	due := func(payload string, deadline uint64) wire.Write {
		w := newWrite("valves/7", payload)
		w.Deadline = deadline
		return w
	}
	visit := p.visitNow("control", due("just in time", p.head.Clock), due("late", p.head.Clock-1), due("any time", 0))
	first := p.answered(t, visit)
	if r := first.Replies; r[0].Result != wire.Applied || r[1].Result != wire.Refused || r[1].Offset != wire.RefusedLate || r[2].Result != wire.Applied {
		t.Fatalf("the replies are %+v", r)
	}

	p.head.Clock += 10_000
	again := wire.Submit{Session: first.Session, First: 1, Writes: []wire.Write{due("just in time", 1), due("late", 2*p.head.Clock)}}
	r := p.answered(t, command("control", wire.KindSubmit, again.Append(nil))).Replies
	if r[0].Commit != first.Replies[0].Commit || r[0].Result == wire.Refused || r[1] != first.Replies[1] {
		t.Errorf("repeats with other deadlines gave %+v", r)
	}
	if records, _ := readAll(t, p.NewReader(&p.log), wire.Fetch{}); len(records) != 2 {
		t.Errorf("the records are %+v", records)
	}
}

func TestLastTagIsOfTheLatestRecordThatHasOne(t *testing.T) {
	p := newPrimary2(nil)
	tagged := func(tag, deadline uint64) wire.Write {
		w := newWrite("t", "")
		w.Tag, w.Deadline = tag, deadline
		return w
	}
	old := p.answered(t, p.visitNow("g", tagged(4410, 0), tagged(4411, 0), tagged(4412, 1), tagged(0, 0)))
	p.answered(t, p.visitNow("other", tagged(7, 0)))
	p.requireRestartChangesNothing(t)
	want := wire.LastTag{Tag: 4411, Commit: old.Replies[1].Commit}
	if got, none := p.Inspect("g").LastTag, p.Inspect("nobody").LastTag; got != want || none != (wire.LastTag{}) {
		t.Errorf("the operator is told %+v and %+v, want %+v and none", got, none, want)
	}

	// The answer comes with a new session, so no straggler of the old one can make it untrue.
	ask := wire.Submit{Nonce: wire.Nonce{15: 1}, Since: p.entry.Commit, Window: 1, AsksTag: true, Finished: old.Nonce}
	if a := p.answered(t, command("g", wire.KindSubmit, ask.Append(nil))); !a.HasLastTag || a.LastTag != want {
		t.Errorf("the gateway is told %+v, want %+v", a, want)
	}
	straggler := wire.Submit{Session: old.Session, First: 5, Writes: []wire.Write{tagged(4413, 0)}}
	if a := p.answered(t, command("g", wire.KindSubmit, straggler.Append(nil))); a.Result != wire.SessionEnded || p.Inspect("g").LastTag != want {
		t.Errorf("a straggler gave %+v", a)
	}
}

// An edge drops tags in format 1, so "none" would have such a gateway send it all again.
func TestLastTagIsUnknownForAWriterOfFormat1(t *testing.T) {
	p := newPrimary()
	p.commitEntry(AppendInitialLimits(nil, DefaultLimits()))
	visit := wire.Submit{Nonce: wire.Nonce{1}, Since: p.entry.Commit, Window: 1, First: 1, Writes: []wire.Write{newWrite("t", "")}}
	p.commitEntry(command("old", wire.KindSubmit, visit.Append(nil)).Append(nil))

	p.head.Format = uint8(wire.Format2)
	p.answered(t, p.visitNow("new", newWrite("t", "")))
	p.requireRestartChangesNothing(t)
	if old, recent := p.Inspect("old").LastTag, p.Inspect("new").LastTag; !old.Forgotten || recent != (wire.LastTag{}) {
		t.Errorf("the last tags are %+v and %+v, want one unknown and none", old, recent)
	}
}
