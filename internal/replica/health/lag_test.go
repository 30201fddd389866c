package health

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestLagStaysTrueForHours(t *testing.T) {
	const tick, ticks = 5 * time.Millisecond, 3_000_000
	var record milestones
	for i := range vsr.Op(ticks + 1) {
		record.note(3*i, time.Duration(i)*tick)
	}
	if len(record) > maxMilestones {
		t.Fatalf("it keeps %d milestones", len(record))
	}
	for _, want := range []time.Duration{0, 250 * time.Millisecond, 30 * time.Second, 10 * time.Minute, 4 * time.Hour} {
		if got := record.age(3*vsr.Op(ticks-want/tick), ticks*tick); (got - want).Abs() > 2*tick {
			t.Errorf("a lag of %v is given as %v", want, got)
		}
	}
}

func TestIdleTimeIsNoLag(t *testing.T) {
	var record milestones
	record.note(100, time.Second)
	record.note(105, time.Minute)
	if got := record.age(102, time.Minute+time.Millisecond); got != time.Millisecond {
		t.Errorf("the lag is %v", got)
	}
}
