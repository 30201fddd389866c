package telemetry

import (
	"bytes"
	"io"
	"testing"
)

func TestLogQueueKeepsWhatFitsInOrderAndCountsTheRest(t *testing.T) {
	r, w := io.Pipe()
	q, before := NewLogQueue(w), droppedLines.Load()
	var kept []byte
	for i := range byte(10) {
		line := bytes.Repeat([]byte{i}, maxQueuedLog/8)
		if _, _ = q.Write(line); i < 8 {
			kept = append(kept, line...)
		}
	}
	got := make([]byte, len(kept))
	if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, kept) {
		t.Errorf("the reader did not get the first eight lines (%v)", err)
	}
	if dropped := droppedLines.Load() - before; dropped != 2 {
		t.Errorf("%d lines were counted as dropped, not 2", dropped)
	}
}
