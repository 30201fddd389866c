package broker

import (
	"bytes"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// refusalOf returns why a write with a deadline is refused, or 0.
func (p *primary) refusalOf(t *testing.T, deadline uint64) uint64 {
	t.Helper()
	w := newWrite("valves/7", "open")
	w.Deadline = deadline
	if reply := p.answered(t, p.visitNow("control", w)).Replies[0]; reply.Result == wire.Refused {
		return reply.Offset
	}
	return 0
}

func (p *primary) retime(change func(*Timing)) {
	to := p.Timing()
	change(&to)
	commands, _ := AppendTiming(nil, p.Timing(), to)
	p.commitEntry(commands)
}

func millis(d time.Duration) uint64 { return uint64(d.Milliseconds()) }

func TestEachRefusalOfADeadlineHasItsOwnReason(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	before := p.head.Clock
	p.head.Clock += millis(wire.ClockJump)
	p.retime(func(t *Timing) { t.Skipped, t.Margin = wire.ClockJump, 2*time.Second })
	if got := p.ExpiryClock(); got != before {
		t.Errorf("the jump moved the expiry clock from %d to %d", before, got)
	}
	p.requireRestartChangesNothing(t)

	p.head.Clock += millis(time.Minute)
	now := p.head.Clock
	for deadline, want := range map[uint64]uint64{
		wire.Overdue:                      wire.RefusedLate,
		before + millis(wire.MaxDeadline): wire.RefusedTimeUnknown,
		now - 1:                           wire.RefusedLate,
		now + 1999:                        wire.RefusedTooSlow,
		now + 2000:                        0,
		now + millis(wire.MaxDeadline):    0,
		now + millis(wire.ClockJump):      wire.RefusedTimeUnknown,
	} {
		if got := p.refusalOf(t, deadline); got != want {
			t.Errorf("at %d, a deadline of %d got reason %d, and not %d", now, deadline, got, want)
		}
	}

	p.head.Clock = wire.LastJump
	if got := p.refusalOf(t, wire.LastJump+5000); got != wire.RefusedTimeUnknown {
		t.Errorf("once the clock can jump no more, a deadline got reason %d", got)
	}
}

func TestFormat4LimitsNoDeadline(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format4)
	if got := p.refusalOf(t, p.head.Clock+millis(2*wire.ClockJump)); got != 0 {
		t.Errorf("a deadline that is far off got reason %d", got)
	}
}

func TestAFarDeadlineIsTakenUnlessTheLogMayHaveGoneBack(t *testing.T) {
	p := newPrimary2(nil)
	p.upgradeTo(wire.LatestFormat)
	far := p.head.Clock + millis(wire.ClockJump)
	if got := p.refusalOf(t, far); got != 0 {
		t.Errorf("it got reason %d", got)
	}
	p.commitEntry(AppendPutBack(nil, PutBack{Shared: 1, Seen: 2}))
	p.commitEntry(AppendConfirmDisks(nil))
	if got := p.refusalOf(t, far); got != wire.RefusedTimeUnknown {
		t.Errorf("on disks that were put back it got reason %d", got)
	}
}

// refusalAfterAJump is refusalOf for a deadline that was so far ahead before the cluster lost count of the time.
func refusalAfterAJump(t *testing.T, ahead time.Duration) uint64 {
	p := newPrimary2(nil)
	for format := wire.Format5; format <= wire.LatestFormat; format++ { // one at a time, so without a stop
		p.upgradeTo(format)
	}
	deadline := p.head.Clock + millis(ahead)
	p.head.Clock += millis(wire.ClockJump)
	p.retime(func(t *Timing) { t.Skipped = wire.ClockJump })
	return p.refusalOf(t, deadline)
}

func TestAFarDeadlineIsRefusedAfterAJump(t *testing.T) {
	if got := refusalAfterAJump(t, 2*wire.ClockJump); got != wire.RefusedTimeUnknown {
		t.Errorf("it got reason %d", got)
	}
}

func TestAFarDeadlineIsTakenAfterTheUpgradesJumpAlone(t *testing.T) {
	p := newPrimary2(nil)
	jump := func() {
		p.head.Clock += millis(wire.ClockJump)
		p.retime(func(t *Timing) { t.Skipped += wire.ClockJump })
	}
	p.upgradeTo(wire.Format4)
	earlier := p.head.Clock + millis(wire.MaxDeadline)
	p.upgradeTo(wire.LatestFormat)
	jump()
	if got := p.refusalOf(t, p.head.Clock+millis(wire.ClockJump)); got != 0 {
		t.Errorf("it got reason %d", got)
	}
	if got := p.refusalOf(t, earlier); got != wire.RefusedTimeUnknown {
		t.Errorf("a deadline from before the jump got reason %d", got)
	}
	var saved bytes.Buffer
	if _, err := p.Snapshot().WriteTo(&saved); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(&saved); err != nil || loaded.Timing() != p.Timing() || !bytes.Equal(checkpointOf(t, loaded), checkpointOf(t, p.Broker)) {
		t.Errorf("a checkpoint does not keep the timing: %v", err)
	}
	jump()
	if got := p.refusalOf(t, p.head.Clock+millis(wire.ClockJump)); got != wire.RefusedTimeUnknown {
		t.Errorf("after another jump it got reason %d", got)
	}
}

func TestAFarDeadlineIsTakenAfterTheStopsOfTwoUpgrades(t *testing.T) {
	p := newPrimary2(nil)
	p.upgradeTo(wire.Format4)
	for _, format := range []wire.Format{wire.Format6, wire.Format8} {
		p.upgradeTo(format)
		p.head.Clock += millis(wire.ClockJump)
		p.retime(func(t *Timing) { t.Skipped += wire.ClockJump })
	}
	if got := p.refusalOf(t, p.head.Clock+millis(wire.ClockJump)); got != 0 {
		t.Errorf("it got reason %d", got)
	}
}

// Only a client of 0.4.0 sets a deadline that far ahead.
func TestAJumpEndsOnlyTheDeadlinesThatLieWithinIt(t *testing.T) {
	if within, beyond := refusalAfterAJump(t, wire.ClockJump-time.Hour), refusalAfterAJump(t, wire.ClockJump+time.Hour); within != wire.RefusedTimeUnknown || beyond != 0 {
		t.Errorf("one within it got reason %d, and one beyond it %d", within, beyond)
	}
}

// See journal/bugs/old-outbox-with-far-deadlines-was-emptied.md.
func TestAGroupThatHasGoneBackSaysThatItCannotJudgeAFarDeadline(t *testing.T) {
	p := newPrimary2(nil)
	p.upgradeTo(wire.LatestFormat)
	p.commitEntry(AppendPutBack(nil, PutBack{Shared: 1, Seen: 2}))
	p.commitEntry(AppendConfirmDisks(nil))
	if got := p.refusalOf(t, p.head.Clock+millis(6*24*time.Hour)); got != 0 {
		t.Fatalf("a deadline in 6 days got reason %d", got)
	}
	if got := p.refusalOf(t, p.head.Clock+millis(10*24*time.Hour)); got != wire.RefusedTimeUnknown {
		t.Errorf("a deadline in 10 days got reason %d", got)
	}
}
