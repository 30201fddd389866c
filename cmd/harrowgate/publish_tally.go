package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
)

const (
	// flushPeriod is the longest that a printed outcome waits in a buffer.
	flushPeriod = 50 * time.Millisecond
	// noticePeriod is how long publish makes no progress before it says why.
	noticePeriod = 5 * time.Second
)

// A tally counts and prints what became of the lines.
type tally struct {
	queued atomic.Uint64 // lines of this run's input

	mu            sync.Mutex
	out           *bufio.Writer
	json, outbox  bool
	finished      uint64 // of queued
	ran           uint64
	fromOutbox    uint64 // of ran
	notRun, doubt uint64
	kept          uint64 // left in the outbox
	last          client.Result
	firstFailure  error
}

type lineOutcome struct {
	Line      uint64  `json:"line"`
	Recovered bool    `json:"recovered,omitempty"` // a line of an earlier run, from the outbox
	Result    string  `json:"result"`
	Commit    *uint64 `json:"commit,omitempty"`
	Offset    *uint64 `json:"offset,omitempty"`
	Session   uint64  `json:"session,omitempty"`
	Request   uint64  `json:"request,omitempty"`
	Error     string  `json:"error,omitempty"`
}

func newTally(out io.Writer, asJSON, outbox bool) *tally {
	return &tally{out: bufio.NewWriterSize(out, 64<<10), json: asJSON, outbox: outbox}
}

func (t *tally) recovered(w client.Write, r client.Result, err error) {
	t.add(lineOf(w.Tag), true, r, err)
}

func (t *tally) add(line uint64, recovered bool, r client.Result, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o := lineOutcome{Line: line, Recovered: recovered, Result: t.count(r, err), Session: r.Session, Request: r.Request}
	switch {
	case !recovered:
		t.finished++
	case err == nil:
		t.fromOutbox++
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
	case t.outbox && (errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrRejected)):
		t.kept++
		return "in_outbox"
	}
	t.doubt++
	return "may_have_run"
}

// watch flushes the output, and says why when the lines stop moving, until the
// function that it returns is called.
func (t *tally) watch(stderr io.Writer, clients []*client.Client) (stop func()) {
	done := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		ticks := time.Tick(flushPeriod)
		for seen, moved := uint64(0), time.Now(); ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			t.mu.Lock()
			_ = t.out.Flush() // the writer keeps its error for conclude
			finished := t.finished
			t.mu.Unlock()
			var trouble error
			for _, c := range clients {
				trouble = cmp.Or(trouble, c.Trouble())
			}
			if finished != seen || finished == t.queued.Load() && trouble == nil {
				seen, moved = finished, time.Now()
			} else if time.Since(moved) > noticePeriod {
				fmt.Fprintln(stderr, "harrowgate: still trying:", cmp.Or(trouble, errors.New("the cluster has not answered")))
				moved = time.Now()
			}
		}
	})
	return func() {
		close(done)
		watcher.Wait()
	}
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
	return errors.Join(stopped, failure, t.out.Flush())
}
