package consume

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
)

// A gatedOutput notes its calls. A write waits for the gate to open, and fails if it has the word "full".
type gatedOutput struct {
	gate  chan struct{}
	calls strings.Builder
}

func (o *gatedOutput) Write(lines []byte) (int, error) {
	if <-o.gate; string(lines) == "full" {
		return 0, io.ErrShortWrite
	}
	return o.calls.Write(lines)
}

func (o *gatedOutput) endBatch(through client.Cursor, _ bool) error {
	o.calls.WriteString("[" + string(through) + "]")
	return nil
}

func (*gatedOutput) due() time.Time { return time.Time{} }

func TestLinesAreTakenWhileAWriteWaitsAndKeepTheirOrder(t *testing.T) {
	out := &gatedOutput{gate: make(chan struct{})}
	w := newWriteBehind(out, func() { t.Error("it failed") })
	next, first := w.take([]byte("a"))
	ended := w.endBatch("1", false)
	_, second := w.take(append(next, 'b'))
	close(out.gate)
	_, noted := noteWriter{w, &out.calls}.Write([]byte("(note)"))
	err := errors.Join(first, ended, second, noted, w.endBatch("2", true))
	if got := out.calls.String(); got != "a[1]b(note)[2]" || errors.Join(err, w.close()) != nil {
		t.Errorf("the output got %q: %v", got, err)
	}
}

func TestNoPositionPassesAFailedWrite(t *testing.T) {
	out, failed := &gatedOutput{gate: make(chan struct{})}, make(chan struct{})
	w := newWriteBehind(out, func() { close(failed) })
	_, _ = w.take([]byte("full"))
	_ = w.endBatch("1", false)
	_, _ = w.take([]byte("b"))
	close(out.gate)
	<-failed
	ended := w.endBatch("2", true)
	if closed := w.close(); !errors.Is(ended, io.ErrShortWrite) || !errors.Is(closed, io.ErrShortWrite) || out.calls.Len() > 0 {
		t.Errorf("the output got %q: %v, %v", &out.calls, ended, closed)
	}
}
