package clock

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const began = 60 * 365 * 24 * time.Hour

// A rig is a lone replica with a right wall clock, whose log ends a minute ago.
type rig struct {
	*Keeper
	now time.Duration
	log Log
}

func newRig() *rig {
	r := &rig{log: Log{Count: Count{Clock: began - time.Minute}}}
	r.Keeper = New(Config{
		Replicas: 1, Wall: func() time.Time { return time.Unix(0, int64(began+r.now)) },
		Elapsed: func() time.Duration { return r.now }, Log: func() Log { return r.log },
	})
	return r
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; r.Tick() {
		r.now += 5 * time.Millisecond
	}
}

// hear takes a count that was made so long ago.
func (r *rig) hear(age time.Duration) { r.Hear(Count{Clock: began + r.now - age}) }

func TestCountsThatHaveWaitedAreNotBelieved(t *testing.T) {
	r := newRig()
	for age := 30 * time.Second; age > 20*time.Second; age -= 200 * time.Millisecond {
		r.hear(age)
		r.now += time.Millisecond
	}
	if r.IsTold() {
		t.Fatalf("the clock is taken to be %v slow", began+r.now-r.Now().Clock)
	}
	r.hear(time.Millisecond)
	r.pass(200 * time.Millisecond)
	if r.hear(5 * time.Millisecond); (began + r.now - r.Told().Clock).Abs() > 2*time.Millisecond {
		t.Errorf("after two fresh counts the clock is %+v", r.Told())
	}
}

func TestAFreezeDoesNotCountAsWaitingForACount(t *testing.T) {
	r := newRig()
	r.Lead(true, true)
	r.now += time.Minute
	if r.Tick(); r.Lead(true, true) {
		t.Fatal("it led without having run for its patience")
	}
	if r.pass(Patience); !r.Lead(true, true) || r.Now() != (Count{began + r.now + wire.ClockJump, wire.ClockJump}) {
		t.Errorf("after its patience the clock is %+v", r.Now())
	}
}

func TestAJumpIsToldOnlyOnceItIsCommitted(t *testing.T) {
	for _, committed := range []bool{false, true} {
		r := newRig()
		if r.pass(Patience); !r.Lead(true, true) || r.Told() != (Count{}) {
			t.Fatalf("before the commit it tells %+v", r.Told())
		}
		if committed {
			r.Logged()
		}
		if r.Resign(); r.IsTold() != committed || (r.Now() != Count{}) != committed {
			t.Errorf("with the jump committed %t, the clock is %+v after the view", committed, r.Now())
		}
	}
}

func TestANodeThatHasMissedAJumpForgetsItsCount(t *testing.T) {
	r := newRig()
	r.hear(0)
	r.pass(200 * time.Millisecond)
	if r.hear(0); !r.IsTold() {
		t.Fatal("two counts were not believed")
	}
	r.log.Count = Count{began + wire.ClockJump, wire.ClockJump}
	if r.Lead(false, true); r.Lead(true, true) || r.IsTold() {
		t.Errorf("it leads by %+v", r.Now())
	}
}

func TestANewClusterNeitherWaitsNorJumps(t *testing.T) {
	r := newRig()
	r.log = Log{}
	if !r.Lead(true, false) || r.Told() != (Count{Clock: began}) {
		t.Errorf("its clock is %+v", r.Told())
	}
}

func TestTheClockStopsJumpingBeforeItOverflows(t *testing.T) {
	r := newRig()
	r.log.Clock = wire.LastJump * time.Millisecond
	if r.pass(Patience); !r.Lead(true, true) || r.Told().Millis() != wire.LastJump {
		t.Errorf("its clock is %+v", r.Told())
	}
}

// The third replica is absent, so either of the two could have the median.
func TestAWallClockThatHasBeenResetDoesNotSetTheDate(t *testing.T) {
	r := newRig()
	r.config.Replicas = 3
	r.HearWall(1, time.Unix(60, 0))
	if r.pass(time.Second); r.Date().Sub(r.config.Wall()).Abs() > time.Second {
		t.Errorf("the date is %v", r.Date())
	}
}

func TestTwoLostCountsAddAStepOfTheWallClocksOnce(t *testing.T) {
	const step = time.Hour
	r := newRig()
	r.pass(Patience)
	r.config.Wall = func() time.Time { return time.Unix(0, int64(began+r.now+step)) }
	for loss := 1; loss <= 2; loss++ {
		r.pass(Patience)
		if !r.Lead(true, true) {
			t.Fatal("it does not lead")
		}
		if ahead := r.Now().Clock - r.Now().Skipped - (began + r.now); ahead != step {
			t.Errorf("after loss %d the expiry clock is %v ahead", loss, ahead)
		}
		r.log = Log{Count: r.Now(), Lead: r.OverDate()}
		r.Keeper = New(r.config)
	}
}

func TestANewClustersPrimaryWaitsForTheWallClocksThatDecideTheMedian(t *testing.T) {
	r := newRig()
	r.log, r.config.Replicas = Log{}, 5
	r.HearWall(1, r.config.Wall())
	r.HearWall(2, r.config.Wall().Add(time.Hour))
	if r.Lead(true, false) {
		t.Fatalf("it leads with a clock that is %v ahead", r.Now().Clock-began)
	}
	if r.HearWall(3, r.config.Wall()); !r.Lead(true, false) || r.Now() != (Count{Clock: began}) {
		t.Errorf("once most wall clocks agree, the clock is %+v", r.Now())
	}
}
