package edge

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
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

func TestRefusalsDuringAStallDoNotKeepAGatewayAwayLongAfterIt(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 128, MaxPendingBytes: 4096})
	first, second, third := w.registered("first"), w.registered("second"), w.registered("third")
	for request := range wire.RequestNum(8) { // commits are slow
		first.submit(1 + request)
		batches := w.take()
		w.now += time.Second
		for _, batch := range batches {
			w.fromReplica(w.leader(), w.commit(batch))
		}
		w.announce()
	}
	large := writeOf("t", string(make([]byte, 100_000)))
	first.submitWrites(9, large)
	for range 100 { // one write is booked again each time that it is refused
		second.submitWrites(1, large)
	}
	third.submitWrites(1, large)
	answers := third.answers()
	if len(answers) != 1 {
		t.Fatalf("got %d answers, want one refusal", len(answers))
	}
	var shown error
	if hint := time.Duration(answers[0].RetryAfter) * time.Millisecond; hint > 10*time.Second {
		shown = fmt.Errorf("with two writes ahead of it, it was told to wait for %v", hint)
	}
	knownbug.Expect(t, shown)
}
