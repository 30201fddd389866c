package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// failuresSuffix makes the name of an outbox's list of failed lines.
	failuresSuffix = ".failed"
	// maxFailedRuns bounds that list. Beyond it, the last run grows to cover all later failures.
	maxFailedRuns = 1000
	shownFailures = 10
)

// A failedRun is lines of the input that left the outbox without being stored.
type failedRun struct {
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Unknown bool   `json:"may_have_run"`
}

// A publishOutbox remembers which lines of its latest input failed, so that
// --resume does not pass over them as if they were stored. The client reports a
// write before it has the outbox forget it, and the list is saved in between.
type publishOutbox struct {
	*client.FileOutbox
	file string

	mu     sync.Mutex
	failed []failedRun
	dirty  bool
	anew   bool // the next line added begins another input
	moved  bool // that has happened, so the lines found in the outbox are not this input's
}

func openPublishOutbox(path string, resume bool) (*publishOutbox, error) {
	outbox, err := client.OpenOutbox(path)
	if err != nil {
		return nil, err
	}
	o := &publishOutbox{FileOutbox: outbox, file: path + failuresSuffix, anew: !resume}
	text, err := os.ReadFile(o.file)
	if err == nil {
		err = json.Unmarshal(text, &o.failed)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("read the list of failed lines, %s: %w", o.file, err), outbox.Close())
	}
	return o, nil
}

// note records a line's outcome, if it is a failure that takes it out of the outbox.
func (o *publishOutbox) note(line uint64, recovered bool, err error) {
	unknown := errors.Is(err, client.ErrUnknown)
	if !unknown && !errors.Is(err, client.ErrRefused) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if recovered && o.moved {
		return
	}
	o.dirty = true
	if n := len(o.failed); n > 0 {
		// A crash can make the client report a line again.
		last := &o.failed[n-1]
		if n == maxFailedRuns || line >= last.First && line <= last.Last+1 && last.Unknown == unknown {
			last.Last, last.Unknown = max(last.Last, line), unknown || n == maxFailedRuns
			return
		}
	}
	o.failed = append(o.failed, failedRun{line, line, unknown})
}

// Commit implements [client.Outbox]. A crash at any point leaves too many lines
// in the list, never too few.
func (o *publishOutbox) Commit(change client.Change) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.dirty {
		text, _ := json.Marshal(o.failed)
		if err := config.WritePrivate(o.file, text); err != nil {
			return err
		}
		o.dirty = false
	}
	if err := o.FileOutbox.Commit(change); err != nil || !o.anew || len(change.Add) == 0 {
		return err
	}
	o.anew, o.moved, o.failed = false, true, nil
	if err := os.Remove(o.file); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// resumeAfter returns an error that names the failed lines up to the last one taken.
func (o *publishOutbox) resumeAfter(tag uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.anew = tag == 0; o.anew || len(o.failed) == 0 {
		return nil // any list beside an unused outbox is a predecessor's
	}
	var runs []string
	for _, run := range o.failed[:min(len(o.failed), shownFailures)] {
		text := fmt.Sprintf("lines %d to %d", run.First, run.Last)
		if run.First == run.Last {
			text = fmt.Sprint("line ", run.First)
		}
		if run.Unknown {
			runs = append(runs, text+" may have run")
		} else {
			runs = append(runs, text+" did not run")
		}
	}
	return fmt.Errorf("--resume skipped lines that an earlier run failed to store: %s. %s lists them all; "+
		"publish those that are missing, then delete that file", strings.Join(runs, ", "), o.file)
}
