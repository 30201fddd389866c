package salvage

import (
	"bytes"
	"slices"
	"sort"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestSeamCommitsRevocationsWhateverTheSurvivorsLead(t *testing.T) {
	backup := time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)
	for _, lead := range []time.Duration{0, 24 * time.Hour} {
		state := broker.New()
		head := vsr.Seal(vsr.Header{
			Op: 1, Last: 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format3), Clock: uint64(backup.Add(lead).UnixMilli()),
		}, broker.AppendLead(make([]byte, vsr.HeaderSize), lead))
		state.Apply(head, nil)
		revoked := uint64(backup.Add(time.Hour).UnixNano())
		seam := Seam{Now: backup.Add(2 * time.Hour), Revocations: []registry.RevokedName{{Name: "thief", Pending: []uint64{revoked}}}}
		due, later := seam.due(head.Header, state.Lead())
		err := checkRevoked(state, seam.entries(head.Header, 1000, state.Timing(), due), due)
		if got := state.RevokedBefore(wire.KeyOf("thief"), seam.Now); err != nil || got != revoked || len(later) > 0 || state.Lead()-state.Timing().Skipped != lead {
			t.Errorf("with a lead of %v it is revoked before %d, and %q are put off: %v", state.Lead(), got, later, err)
		}
	}
}

var lost = time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)

// survivorOf returns a log whose clock has jumped once, and which ends when its cluster was lost.
func survivorOf(format wire.Format) (*broker.Broker, vsr.Header) {
	state := broker.New()
	buf, numbers := broker.AppendTiming(make([]byte, vsr.HeaderSize), broker.Timing{}, broker.Timing{Lead: wire.ClockJump, Skipped: wire.ClockJump})
	head := following(vsr.Header{Format: uint8(format), Clock: uint64(lost.Add(wire.ClockJump).UnixMilli())}, 0, numbers, buf)
	state.Apply(head, nil)
	return state, head.Header
}

func TestTheOperatorsClockMovesNeitherTheDateNorTheExpiryClock(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour, 48 * time.Hour} {
		state, head := survivorOf(wire.Format8)
		expiry := state.ExpiryClock()
		for _, e := range (Seam{Now: lost.Add(ahead)}).entries(head, 1000, state.Timing(), nil) {
			state.Apply(e, nil)
			if date, _ := state.Leads().Date(&e.Header); date.Sub(lost) != time.Millisecond || state.ExpiryClock() != expiry+1 || state.Err() != nil {
				t.Errorf("a clock that is %v ahead gives the date %v, and adds %d ms to the expiry clock: %v", ahead, date, state.ExpiryClock()-expiry, state.Err())
			}
		}
	}
}

// A successor whose clock was behind another's would take that one's deadlines after they had passed.
func TestEverySuccessorOfALogHasTheSameClock(t *testing.T) {
	const day = 24 * time.Hour
	for format, wrongs := range map[wire.Format][]time.Duration{wire.Format7: {-time.Hour, 0}, wire.Format8: {-time.Hour, 0, time.Hour, day}} {
		for _, age := range []time.Duration{0, time.Minute, day, 3 * day, 9 * day, 25 * day} {
			for _, wrong := range wrongs {
				for _, seams := range []int{1, 2, 5} { // of which all but the last never ran
					now := lost.Add(age)
					state, head := survivorOf(format)
					for range seams {
						for _, e := range (Seam{Now: now.Add(wrong)}).entries(head, 1000, state.Timing(), nil) {
							state.Apply(e, nil)
							head = e.Header
						}
					}
					if format == wire.Format7 && state.Timing().Skipped != wire.ClockJump {
						t.Fatal("the seam has begun a jump that a primary of 0.7.0 would not end")
					}
					got, _ := firstLead(head, state.Timing(), now)
					if off := got.Clock - time.Duration(now.UnixNano()) - 2*wire.ClockJump; off.Abs() > time.Second || got.Skipped != 2*wire.ClockJump {
						t.Errorf("format %d, age %v, error %v, %d seams: the clock is %v off, and has skipped %v", format, age, wrong, seams, off, got.Skipped)
					}
				}
			}
		}
	}
}

const firstCountTick = 10 * time.Millisecond

// firstLead returns the count of a lone replica which starts on a log at a time, and when it began to lead. The count is zero if it does not.
func firstLead(head vsr.Header, timing broker.Timing, now time.Time) (clock.Count, time.Time) {
	var elapsed time.Duration
	k := clock.New(clock.Config{
		Replicas: 1, Wall: func() time.Time { return now.Add(elapsed - clock.Patience) }, Elapsed: func() time.Duration { return elapsed },
		Log: func() clock.Log {
			return clock.Log{Count: clock.CountOf(wire.Clock{Millis: head.Clock, Skipped: uint64(timing.Skipped.Milliseconds())}), Lead: timing.Lead}
		},
	})
	for ; !k.Lead(true, true) && elapsed < 2*clock.Patience; k.Tick() {
		elapsed += firstCountTick
	}
	return k.Now(), now.Add(elapsed - clock.Patience)
}

// Between the revocation of a rotated certificate and word of the new one, a gateway's commands would be released.
func TestSeamTellsOfNewCertificatesBeforeItRevokesOldOnes(t *testing.T) {
	follow := broker.AppendFollow(nil, 0, broker.RegisterMark{}, []broker.Follower{{Name: "valve", Issued: 2, Prefixes: []string{"commands/"}}})
	entries := Seam{Follow: [][]byte{follow}}.entries(vsr.Header{}, 1000, broker.Timing{}, []registry.Revocation{{Name: "valve", IssuedBefore: 2}})
	find := func(command []byte) int {
		return slices.IndexFunc(entries, func(e vsr.Entry) bool { return bytes.Contains(e.Body(), command) })
	}
	if told, revoked := find(follow), find(broker.AppendRevoke(nil, "valve", 2)); told < 0 || revoked < told {
		t.Errorf("the new certificate is in entry %d, and the revocation in entry %d", told, revoked)
	}
}

func TestAFastClockEndsNoExpiryInASeamOfFormat7(t *testing.T) {
	state, head := survivorOf(wire.Format7)
	expiry := state.ExpiryClock()
	for _, e := range (Seam{Now: lost.Add(time.Hour), Unchecked: true}).entries(head, 1000, state.Timing(), nil) {
		state.Apply(e, nil)
	}
	if added := state.ExpiryClock() - expiry; added > 1 || state.Err() != nil {
		t.Errorf("the seam adds %d ms to the expiry clock: %v", added, state.Err())
	}
}

// The command sees the same as with a right clock and data that is three days old. The replicas do not.
func TestAClockThatIsThreeDaysFastEndsNoExpiry(t *testing.T) {
	const day, room = 24 * time.Hour, wire.LongestBegunJump
	for _, age := range []time.Duration{0, day, 25 * day} {
		for _, ahead := range []time.Duration{0, day, room + 2*time.Second, room + 30*time.Minute, 3 * day, 400 * day} {
			for seams := range 3 { // before the fast one, which never ran
				state, head := survivorOf(wire.Format8)
				now := lost.Add(age)
				for _, shown := range append(slices.Repeat([]time.Time{now}, seams), now.Add(ahead)) {
					for _, e := range (Seam{Now: shown, Unchecked: true}).entries(head, 1000, state.Timing(), nil) {
						state.Apply(e, nil)
						head = e.Header
					}
				}
				count, began := earliestLead(head, state.Timing(), now, ahead+day)
				slack, longest := time.Duration(seams+1)*time.Millisecond, ahead-room // each seam is a millisecond later than its survivor
				if seams > 0 {
					longest += min(age, room) // which the earlier ones have used
				}
				byLog, byPrimary := time.UnixMilli(int64(state.ExpiryClock())).Sub(began), time.Unix(0, int64(count.Clock-count.Skipped)).Sub(began)
				if waited := began.Sub(now); count.Clock == 0 || max(byLog, byPrimary) > slack || waited > max(0, longest)+firstCountTick {
					t.Errorf("age %v, error %v, after %d seams: the primary waits %v, and ends expiries %v early, and its log %v", age, ahead, seams, waited, byPrimary, byLog)
				}
			}
		}
	}
}

// earliestLead is firstLead for the earliest start with which the replica leads, to a millisecond.
func earliestLead(head vsr.Header, timing broker.Timing, now time.Time, within time.Duration) (clock.Count, time.Time) {
	start := func(millis int) time.Time { return now.Add(time.Duration(millis) * time.Millisecond) }
	return firstLead(head, timing, start(sort.Search(int(within.Milliseconds()), func(millis int) bool {
		count, _ := firstLead(head, timing, start(millis))
		return count.Clock != 0
	})))
}

func TestAnUnaskedSalvageStaysSoUntilItsRestoreIsFinished(t *testing.T) {
	state, head := survivorOf(wire.Format7)
	for _, e := range (Seam{Now: lost, Unasked: true}).entries(head, 1000, state.Timing(), nil) {
		state.Apply(e, nil)
		head = e.Header
	}
	var saved bytes.Buffer
	snapshot := state.Snapshot()
	defer snapshot.Release()
	if _, err := snapshot.WriteTo(&saved); err != nil {
		t.Fatal(err)
	}
	state, err := broker.Load(&saved)
	if err != nil || !state.Lineage().Unasked {
		t.Fatalf("its checkpoint has forgotten that: %v", err)
	}
	state.Apply(following(head, 0, 1, broker.AppendFinishRestore(make([]byte, vsr.HeaderSize), state.Lineage().History.Began, false)), nil)
	if l := state.Lineage(); l.Unasked || l.Unfinished {
		t.Errorf("once it is finished, it has %+v", l)
	}
}
