package moving

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// move runs a Follower against the stage's Source in the test's own time, which is not the machine's.
// It gives up after the limit.
func (s *stage) move(t *testing.T, limit time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		s.began = time.Now()
		s.mover = &Follower{Home: 1, Goal: Move{Since: 1}, Rate: s.rate, QuietRate: s.quietRate, Book: s, Clock: SystemClock{}, Disk: &newDisk{stage: s}, Dial: s.dial, Tell: func(string) {}}
		var held vsr.Recovered
		if held, err = s.mover.Copy(ctx, s.found); err == nil && s.ended {
			err = s.mover.Follow(ctx, &node{head: held.Head})
		}
		took = time.Since(s.began)
		s.serving.Wait()
	})
	t.Logf("%d entries and %d MB in %v, which is %.0f entries/s", s.stored, s.sent/1e6, took.Round(time.Millisecond), float64(s.stored)/took.Seconds())
	return took, err
}

// At twice the rate of the writes, a copy catches up in as long as it was behind.
func TestACopyGainsOnABusyLogFromAnyDistance(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := &stage{roundTrip: roundTrip, rate: 32 << 20, behind: 3 * time.Second}
			if _, err := s.move(t, s.behind+10*roundTrip+100*time.Millisecond); err != nil {
				t.Fatalf("it did not catch up: %v", err)
			}
		})
	}
}

func TestACopyLeavesTheRestOfTheNetworkToWrites(t *testing.T) {
	for _, c := range []struct {
		name string
		*stage
		pace float64
	}{
		{"twice the writes", &stage{rate: 1 << 20, behind: 2 * time.Second}, 2 * entryBytes * float64(time.Second/entryEvery)},
		{"its rate", &stage{rate: 120e6, behind: 2 * time.Second}, 120e6},
		{"a quiet group", &stage{rate: 1 << 20, quietRate: 120e6, behind: 5 * time.Second, ended: true}, 120e6},
		{"what writes leave", &stage{rate: 1 << 20, quietRate: 120e6, logRate: 4e6, behind: 5 * time.Second, ended: true}, 100e6},
		{"writes that wait", &stage{rate: 100e6, quietRate: 120e6, writesWait: true, behind: 5 * time.Second, ended: true}, 100e6},
		{"a checkpoint", &stage{rate: 1 << 20, behind: time.Second, checkpointBytes: 20 << 20, checkpointEvery: time.Second, ended: true}, 1 << 20},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.roundTrip = 2 * time.Millisecond
			took, err := c.move(t, time.Minute)
			if got := float64(c.sent) / took.Seconds(); err != nil || got > 1.1*c.pace || got < 0.9*c.pace {
				t.Errorf("it copied %.0f bytes/s, with a pace of %.0f: %v", got, c.pace, err)
			}
			if c.mostAhead > 2 {
				t.Errorf("it asked for %d pieces at once, of a source that is near", c.mostAhead)
			}
		})
	}
}

func TestACopyThatCannotKeepItsPaceAsksOnlySoFarAhead(t *testing.T) {
	s := &stage{roundTrip: 300 * time.Millisecond, rate: 1 << 30, behind: time.Second, ended: true}
	if _, err := s.move(t, time.Minute); err != nil || s.mostAhead != maxAhead {
		t.Errorf("it asked for %d pieces at once: %v", s.mostAhead, err)
	}
}

func TestACheckpointIsCopiedBeforeItsSourceDropsIt(t *testing.T) {
	s := &stage{roundTrip: 10 * time.Millisecond, rate: 4 << 20, behind: time.Second, checkpointBytes: 20 << 20, checkpointEvery: time.Second}
	if _, err := s.move(t, 10*time.Second); err != nil {
		t.Fatalf("it did not catch up: %v", err)
	}
}

func TestACopyThatNeverPausesCanBeStopped(t *testing.T) {
	s := &stage{roundTrip: 10 * time.Millisecond, rate: 1 << 40, behind: time.Minute}
	if took, err := s.move(t, 100*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) || took > time.Second {
		t.Fatalf("it ended after %v: %v", took, err)
	}
}

func TestASlowCopyHurriesAfterItHasLostACheckpoint(t *testing.T) {
	s := &stage{roundTrip: 10 * time.Millisecond, rate: 1 << 20, behind: time.Second, checkpointBytes: 6 << 20, checkpointEvery: 500 * time.Millisecond}
	if _, err := s.move(t, 30*time.Second); err != nil {
		t.Fatalf("it did not catch up: %v", err)
	}
}

func TestACopyOfAnotherHistoryNeverTakesOver(t *testing.T) {
	for _, ahead := range []vsr.Op{0, 7} {
		s := &stage{rate: 1 << 20, behind: 10 * entryEvery, ended: true}
		s.found.Head = vsr.Header{Op: 10 + ahead, Sum: 1}
		if _, err := s.move(t, 10*time.Second); err == nil {
			t.Errorf("it took over, %d entries ahead", ahead)
		}
	}
}

func TestALongCopyEndsWithARecentCheckpoint(t *testing.T) {
	s := &stage{rate: 32 << 20, behind: 1900 * time.Millisecond, checkpointBytes: 1 << 20, checkpointEvery: time.Second}
	if _, err := s.move(t, time.Minute); err != nil {
		t.Fatal(err)
	}
	if first := vsr.Op(time.Second / entryEvery); s.mover.held.Checkpoint.Op <= first {
		t.Errorf("the node would apply all since op %d, where the copy began", first)
	}
}
