package hub

import (
	"testing"
	"time"
)

func TestADoorIsBehindOnlyAfterInputHasWaitedWithoutABreak(t *testing.T) {
	lag := Lag{Hub: new(Hub)}
	at := time.Now().Add(time.Hour) // so that the verdict outlasts a slow test
	for i := range 100 {
		if lag.Turn(at.Add(time.Duration(i)*behindAfter/3), i%3 == 0); lag.Hub.Behind() {
			t.Fatalf("it is behind after turn %d, though every third left nothing", i)
		}
	}
	lag.Turn(at, false)
	if lag.Turn(at.Add(behindAfter), false); !lag.Hub.Behind() {
		t.Fatal("it is not behind")
	}
}

func TestAReaderThatWakesLateIsBehind(t *testing.T) {
	lag, now := Lag{Hub: new(Hub)}, time.Now().Add(time.Hour) // so that no stall of the test lets it lapse
	lag.Rested(now.Add(-behindAfter/2), now)
	if lag.Hub.Behind() {
		t.Error("a short delay counts")
	}
	lag.Rested(now.Add(-behindAfter), now)
	if !lag.Hub.Behind() {
		t.Error("a long delay does not count")
	}
}
