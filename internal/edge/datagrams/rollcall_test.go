package datagrams

import "testing"

func TestARollCallAsksOldTicketsEachRoundAtABoundedRate(t *testing.T) {
	const now = 40_000 * roundLength
	r := Rotation{"old", "new"}
	var roll RollCall
	called := func(r Rotation, stamp uint8, unix uint32) bool {
		var a Arrival
		a.sealed.Stamp = stamp
		roll.Call(r, unix, &a)
		return a.called
	}
	for round := range uint32(roundStamps) {
		at := now + round*roundLength
		if !called(r, 0, at) || called(r, r.Stamp(now, true), at) != (round > 0) || called(r, r.Stamp(now, false), at) || called(nil, r.Stamp(now, true), at) {
			t.Errorf("round %d calls the wrong tickets", round)
		}
	}
	for i := range maxCalls {
		if !called(r, 0, now) || roll.Skipped() != 0 {
			t.Fatalf("there was no room for call %d", i)
		}
	}
	if called(r, 0, now) || roll.Skipped() != now || !called(r, 0, now+callSpan) {
		t.Errorf("a call over the limit was not put off and noted: %d", roll.Skipped())
	}
}

func TestALostAuthoritysTicketsAreNotTakenForItsSuccessors(t *testing.T) {
	for _, pin := range (Rotation{"a", "b", "c", "d", "e", "f", "g", "h"}) {
		lost, next := Rotation{"old", pin}.Stamp(1, false), Rotation{"old", "new", pin}.Stamp(1, false)
		if next == lost || next <= roundStamps || next > spareStamp {
			t.Errorf("stamp %d follows %d", next, lost)
		}
	}
}
