package publishing

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsTimedFromItsArrivalHoweverLongItWaits(t *testing.T) {
	for _, end := range []string{"\n", "\r"} {
		synctest.Test(t, func(t *testing.T) {
			r, w := io.Pipe()
			input, began := newStream(t.Context(), r, time.Now()), time.Now()
			for range 100 {
				_, _ = io.WriteString(w, "line"+end)
				time.Sleep(time.Second)
			}
			_ = w.Close()
			lines := newLineReader(input)
			for lines.arrived = input.arrived; lines.next(); {
				want := time.Duration(lines.number-1) * time.Second
				if got := lines.at.Sub(began); got > want || end == "\n" && got != want {
					t.Fatalf("line %d came after %v, and is timed at %v", lines.number, want, got)
				}
			}
			if lines.number != 101 {
				t.Errorf("the lines ended at %d", lines.number)
			}
		})
	}
}

func TestALineThatWaitedUnreadIsTimedFromWhenReadingStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		many := strings.Repeat("x\n", aheadBytes)
		input, began := newStream(t.Context(), io.MultiReader(strings.NewReader(many), strings.NewReader("last\n")), time.Now()), time.Now()
		time.Sleep(time.Minute)
		lines := newLineReader(input)
		for lines.arrived = input.arrived; lines.next(); {
		}
		if waited := lines.at.Sub(began); waited != 0 || lines.number != aheadBytes+2 {
			t.Errorf("the last of %d lines is timed at %v", lines.number-1, waited)
		}
	})
}

// A stagedPipe gives a first part, and then reads a pipe into which one line comes after a pause.
type stagedPipe struct {
	first *strings.Reader
	r, w  *os.File
	pause time.Duration
}

func (p *stagedPipe) SyscallConn() (syscall.RawConn, error) { return p.r.SyscallConn() }

func (p *stagedPipe) Read(b []byte) (int, error) {
	if p.first.Len() > 0 {
		return p.first.Read(b)
	}
	time.Sleep(p.pause)
	_, _ = p.w.WriteString("last\n") // it fails the second time
	_ = p.w.Close()
	return p.r.Read(b)
}

func TestALineThatComesAfterAStallIsNotBackdated(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(r.Close(), w.Close()) }()
	synctest.Test(t, func(t *testing.T) {
		pipe := &stagedPipe{strings.NewReader(strings.Repeat("x\n", aheadBytes)), r, w, time.Hour}
		input, began := newStream(t.Context(), pipe, time.Now()), time.Now()
		time.Sleep(time.Minute)
		lines := newLineReader(input)
		for lines.arrived = input.arrived; lines.next(); {
		}
		if at := lines.at.Sub(began); at != time.Minute+time.Hour || lines.number != aheadBytes+2 {
			t.Errorf("the last of %d lines is timed at %v", lines.number-1, at)
		}
	})
}

// A slowPipe lets something happen between a read and its return.
type slowPipe struct {
	*os.File
	afterRead func()
}

func (p slowPipe) Read(b []byte) (int, error) {
	defer p.afterRead()
	return p.File.Read(b)
}

func TestWhatWasTakenFromAPipeAsASignalCameIsStillGiven(t *testing.T) {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = in.Close(), out.Close() }()
	ctx, interrupt := context.WithCancel(t.Context())
	s := newStream(ctx, slowPipe{in, func() { interrupt(); time.Sleep(50 * time.Millisecond) }}, time.Now())
	if _, err := out.WriteString("line\n"); err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(s); string(got) != "line\n" || !errors.Is(err, context.Canceled) {
		t.Errorf("the stream gave %q, and ended with %v", got, err)
	}
}

// countedReads counts the reads of an input.
type countedReads struct {
	io.Reader
	reads int
}

func (c *countedReads) Read(b []byte) (int, error) {
	c.reads++
	return c.Reader.Read(b)
}

// Each read of a pipe may wait for its writer to run, and finishTime bounds them all.
func TestALineThatIsTooLongIsPassedInWholePipefuls(t *testing.T) {
	const pipefuls = 64
	input := &countedReads{Reader: strings.NewReader(strings.Repeat("x", pipefuls*readSize-1) + "\n")}
	s := &stream{chunks: make(chan chunk, 2*pipefuls*readSize/aheadBytes)}
	if ended := s.finishLine(input, make([]byte, readSize), openLine{size: maxRawLine + 1, sawLF: true}, time.Now()); !ended || input.reads > pipefuls {
		t.Errorf("it took %d reads, and reached the line's end: %v", input.reads, ended)
	}
}
