package uplink

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A course is an uplink whose primary keeps announcing itself, and answers tests after a set time.
type course struct {
	*Uplink
	t     *testing.T
	now   time.Duration
	delay time.Duration   // of a test
	rival wire.PathReport // what the primary says of the other edges
	rate  int             // bytes of batches that complete in a second

	test   *wire.PathTest // under way
	testAt time.Duration
}

type noClients struct{ Clients }

func (noClients) PrimaryHeard(time.Duration, *wire.State) {}

func newCourse(t *testing.T) *course {
	c := &course{Uplink: New(Config{Replicas: 3}, noClients{}), t: t, now: time.Hour, rival: wire.PathReport{Sound: true}}
	c.expect(2*time.Second, AsGood)
	return c
}

func (c *course) take(m wire.Message) {
	if err := c.Frame(c.now, 0, m.Append(nil)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *course) step() {
	const steps = 20 // in a second
	c.now += time.Second / steps
	c.Tick(c.now)
	c.take(&wire.State{Serving: true, Primary: true, Commit: 1})
	c.paths.completed(&batch{frame: make([]byte, c.rate/steps)})
	if c.now%TestEvery == 0 {
		c.take(&c.rival)
		if frame := wire.Frame(c.AppendPathTest(c.now, nil, 0)); len(frame) > 0 {
			c.test, c.testAt = new(wire.PathTest), c.now
			if err := c.test.Decode(frame.Body()); err != nil {
				c.t.Fatal(err)
			}
		}
	}
	if c.test != nil && c.now-c.testAt >= c.delay {
		answer := c.rival
		answer.Answers, answer.Padded, c.test = true, c.test.Padded, nil
		c.take(&answer)
	}
}

// expect lets time pass, and then requires an outlook.
func (c *course) expect(after time.Duration, want Outlook) {
	c.t.Helper()
	for end := c.now + after; c.now < end; {
		c.step()
	}
	if got, _ := c.Outlook(c.now); got != want {
		c.t.Fatalf("the outlook is %d, and not %d", got, want)
	}
}

func TestALatePathSendsClientsAwayOnlyWhileAnotherEdgeIsSound(t *testing.T) {
	c := newCourse(t)
	c.delay = 2 * time.Second
	c.expect(time.Second, AsGood)
	c.expect(time.Second/2, Slower)
	c.rival.Sound = false
	c.expect(2*time.Second, AsGood)
	if !c.Unfit(c.now, 0) {
		t.Error("the primary is not told")
	}
	c.rival.Sound, c.delay = true, time.Hour
	c.expect(stuckAfter+time.Second, Worse)
}

func TestAFullLinkIsNoFaultUnlessASoundEdgeCompletesMore(t *testing.T) {
	c := newCourse(t)
	c.delay, c.rate, c.rival.Rate = 2*time.Second, 1<<20, 1<<19
	if c.expect(10*time.Second, AsGood); c.Unfit(c.now, 0) {
		t.Error("the path is called unfit")
	}
	c.rival.Rate = 1 << 21
	c.expect(3*time.Second, Slower)
}

// Its losses hold it to 128 KiB/s, and its queue to 2 s. The sound edges are idle, and could carry far more.
func TestTheBusiestEdgeSendsClientsAwayFromALossyPath(t *testing.T) {
	c := newCourse(t)
	c.delay, c.rate = 2*time.Second, 2*leastRate
	for end := c.now + time.Minute; c.now < end; c.step() {
		if c.HasBetterRival() {
			knownbug.Expect(t, nil)
		}
	}
	knownbug.Expect(t, errors.New("it has kept its clients for a minute"))
}

func TestEachRelapseLengthensAPathsProbation(t *testing.T) {
	c := newCourse(t)
	for _, probation := range []time.Duration{leastProbation, 2 * time.Second, 8 * time.Second, longestProbation, longestProbation} {
		c.delay = time.Hour
		c.expect(3*time.Second/2, Slower)
		c.delay = 0
		c.expect(probation-TestEvery, Slower)
		c.expect(3*TestEvery, AsGood)
	}
}

func TestAnEdgeDoesNotHoldItsOwnPauseAgainstThePath(t *testing.T) {
	c := newCourse(t)
	c.delay = time.Hour
	c.expect(TestEvery, AsGood)
	c.now, c.delay = c.now+5*time.Second, 0
	c.expect(TestEvery/2, AsGood)
}

func TestAPathFailsIfItsLinkEndsWhileBatchesHoldUpTheHost(t *testing.T) {
	c := newCourse(t)
	c.Down(0)
	c.AppendPathTest(c.now, nil, 0)
	c.take(&wire.PathReport{Answers: true})
	for range 20 {
		c.now += 100 * time.Millisecond
		c.Tick(c.now)
	}
	if c.Down(0); !c.Unfit(c.now, 0) {
		t.Error("the path still counts as fit")
	}
}
