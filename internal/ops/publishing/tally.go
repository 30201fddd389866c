package publishing

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/client"
)

// A tally counts and prints what became of the lines.
type tally struct {
	queued atomic.Uint64 // lines of this run's input
	ended  atomic.Bool   // no more will be queued, so the run only waits

	mu            sync.Mutex
	out           *bufio.Writer
	json          bool
	outbox        *publishOutbox // or nil
	found         uint64         // lines in the outbox at the start
	outcomes      uint64         // of those, and of the queued ones
	ran           uint64
	fromOutbox    uint64 // of ran
	notRun, doubt uint64
	kept          uint64 // left in the outbox
	last          client.Result
	firstFailure  error
	losses        lostLines
	firstDoubt    error
	refused       bool   // a line of this run was
	skipped       uint64 // by --resume
	earlier       error  // a failure among those
}

type Outcome struct {
	Line      uint64  `json:"line"`
	Recovered bool    `json:"recovered,omitempty"` // a line of an earlier run, from the outbox
	Result    string  `json:"result"`
	Commit    *uint64 `json:"commit,omitempty"`
	Offset    *uint64 `json:"offset,omitempty"`
	Session   uint64  `json:"session,omitempty"`
	Request   uint64  `json:"request,omitempty"`
	Error     string  `json:"error,omitempty"`
}

func newTally(out io.Writer, asJSON bool) *tally {
	return &tally{out: bufio.NewWriterSize(out, 64<<10), json: asJSON}
}

func (t *tally) recovered(w client.Write, r client.Result, err error) {
	t.add(lineOf(w.Tag), true, r, err)
}

// of returns the callback for a line of this run.
func (t *tally) of(line uint64) func(client.Result, error) {
	return func(r client.Result, err error) { t.add(line, false, r, err) }
}

func (t *tally) add(line uint64, recovered bool, r client.Result, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outbox != nil {
		t.outbox.note(line, recovered, err)
	}
	t.record(line, recovered, r, err)
}

// neverQueued gives an outcome to lines that no client was given.
func (t *tally) neverQueued(lines []uint64, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, line := range lines {
		t.record(line, false, client.Result{}, &client.Error{Outcome: client.DidNotRun, Err: why})
	}
}

func (t *tally) record(line uint64, recovered bool, r client.Result, err error) {
	o := Outcome{Line: line, Recovered: recovered, Result: t.count(r, err), Session: r.Session, Request: r.Request}
	t.outcomes++
	if recovered {
		t.losses.note(line, err)
	}
	if recovered && err == nil {
		t.fromOutbox++
	}
	t.refused = t.refused || !recovered && errors.Is(err, client.ErrRefused)
	if t.firstDoubt == nil && errors.Is(err, client.ErrUnknown) {
		t.firstDoubt = fmt.Errorf("line %d: %w", line, err)
	}
	switch {
	case err != nil:
		o.Error = err.Error()
		if t.firstFailure == nil && o.Result != "in_outbox" {
			t.firstFailure = fmt.Errorf("line %d: %w", line, err)
		}
	case !r.ReplyLost:
		o.Commit, o.Offset = &r.Commit, &r.Offset
	}
	if t.json {
		_ = json.NewEncoder(t.out).Encode(o) // the writer keeps its error for conclude
	}
}

// count returns the name of the outcome that it counted.
func (t *tally) count(r client.Result, err error) string {
	switch {
	case err == nil && r.ReplyLost:
		t.ran++
		return "applied_reply_lost"
	case err == nil:
		t.ran, t.last = t.ran+1, r
		return "applied"
	case client.OutcomeOf(err) == client.DidNotRun:
		t.notRun++
		return "did_not_run"
	case t.outbox != nil && (errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrRejected)):
		t.kept++
		return "in_outbox"
	}
	t.doubt++
	return "may_have_run"
}

// progress is a tally at one moment.
type progress struct {
	outcomes uint64
	waiting  bool // lines have no outcome yet
	refused  bool
	doubt    error // of the first line that ended unknown
	unread   bool  // the output has been given up
}

// flush prints the outcomes so far.
func (t *tally) flush() progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	unread := errors.Is(t.out.Flush(), errOutputUnread) // the writer keeps its error for conclude
	return progress{t.outcomes, t.ended.Load() || t.outcomes < t.found+t.queued.Load(), t.refused, t.firstDoubt, unread}
}

// skip notes the lines that --resume passed over, and any failure among them.
func (t *tally) skip(lines uint64, failure error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipped, t.earlier = lines, failure
}

// conclude prints the summary and returns the command's error. stopped is why
// the input was not published to its end, if it was not.
func (t *tally) conclude(topic string, stopped error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.json {
		noun := "records"
		if t.ran == 1 {
			noun = "record"
		}
		fmt.Fprintf(t.out, "published %d %s to %s", t.ran, noun, topic)
		if t.fromOutbox > 0 {
			fmt.Fprintf(t.out, " (%d from the outbox, to their own topics)", t.fromOutbox)
		}
		if t.skipped > 0 {
			fmt.Fprintf(t.out, "; skipped %d that the outbox had already taken", t.skipped)
		}
		if t.last.Commit != 0 {
			fmt.Fprintf(t.out, "; the last has commit %d and offset %d", t.last.Commit, t.last.Offset)
		}
		fmt.Fprintln(t.out)
	}
	failure := t.firstFailure
	if failure != nil {
		failure = fmt.Errorf("lines that did not run: %d; that may have run: %d. The first is %w", t.notRun, t.doubt, failure)
	}
	if t.kept > 0 {
		failure = errors.Join(failure, fmt.Errorf("lines left in the outbox for the next run: %d", t.kept))
	}
	return errors.Join(stopped, t.earlier, failure, t.losses.err(), t.out.Flush())
}
