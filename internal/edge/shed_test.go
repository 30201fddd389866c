package edge

import (
	"testing"
	"time"
)

func TestWriteLargerThanTheGrantIsNotTurnedAwayForLong(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 128, MaxPendingBytes: 4096})
	first, second := w.registered("first"), w.registered("second")
	large := writeOf("t", string(make([]byte, 100_000)))
	first.submitWrites(1, large)
	second.submitWrites(1, large)
	answers := second.answers()
	if len(answers) != 1 {
		t.Fatalf("got %d answers, want one refusal", len(answers))
	}
	if hint := time.Duration(answers[0].RetryAfter) * time.Millisecond; hint == 0 || hint > 2*overloadHint {
		t.Errorf("it was told to wait for %v", hint)
	}
}
