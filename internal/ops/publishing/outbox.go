package publishing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"corvale.example/harrowgate/client"
)

const (
	// maxFailedRuns bounds the list of failed lines. Beyond it, the last run grows to cover all later failures.
	maxFailedRuns = 1000
	shownFailures = 10
	// mostLeadingBlanks bounds the lines that are tested for being an input's first, since a tag can match by chance.
	mostLeadingBlanks = 1000
)

// A failedRun is lines of the input that left the outbox without being stored.
type failedRun struct {
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Unknown bool   `json:"may_have_run"`
	// Lost, if not 0, says that damage to the outbox took the numbers of so many lines. They
	// are the last of these that are not blank. Last is 0 until a later line is reported.
	Lost uint64 `json:"lost,omitempty"`
}

// A publishOutbox remembers which lines of its latest input failed, so that
// --resume does not pass over them as if they were stored. The client reports a
// write before it has the outbox forget it, and the list is saved in between.
type publishOutbox struct {
	store *client.FileOutbox
	list  *failureFile
	found int // lines in it at the start
	// oldest is the first of those that is of the latest input and can be read, or 0.
	oldest uint64

	mu     sync.Mutex
	failed []failedRun
	latest uint64 // the last line that this run has reported
	dirty  bool
	anew   bool // the next line added begins another input
	moved  bool // that has happened, so the lines found in the outbox are not this input's
	// foreign is how many of those, still to be reported, were of earlier inputs already.
	foreign int
}

func openPublishOutbox(path string, resume bool) (*publishOutbox, error) {
	store, err := client.OpenOutbox(path)
	if err != nil {
		return nil, err
	}
	o := &publishOutbox{store: store, list: newFailureFile(path), anew: !resume}
	o.found, o.foreign, o.oldest = countLines(store)
	store.AroundCommit = o.aroundCommit
	if o.failed, err = o.list.load(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if run := o.openLoss(); run != nil && o.found > 0 {
		// Its lines may be reported once more, and it does not end with the last line taken.
		run.Lost, run.Unknown = 0, true
	}
	return o, nil
}

// countLines returns how many lines an outbox holds, how many of the oldest are not of its latest input, and the number of the next.
// An input begins where the line numbers stop rising, or at a line whose tag covers nothing before it.
// But a line that was cut short is followed by the whole line, under the same number.
func countLines(store *client.FileOutbox) (seen, foreign int, oldest uint64) {
	var lastRead int
	var before client.Write
	for w, err := range store.Writes() {
		if seen++; err != nil {
			continue // the client reports it
		}
		previous := lineOf(before.Tag)
		if !completes(w, before) && (lineOf(w.Tag) <= previous || previous <= mostLeadingBlanks && beginsInput(w)) {
			foreign, oldest = lastRead, 0
		}
		before, lastRead, oldest = w, seen, cmp.Or(oldest, lineOf(w.Tag))
	}
	return seen, foreign, oldest
}

// completes reports whether whole can be the line of which cut is the start. An input's
// first line counts as a new input either way, since no failure before it needs to be kept.
func completes(whole, cut client.Write) bool {
	return lineOf(whole.Tag) == lineOf(cut.Tag) && whole.Topic == cut.Topic && !beginsInput(whole) &&
		len(whole.Payload) > len(cut.Payload) && bytes.HasPrefix(whole.Payload, cut.Payload)
}

// close also moves the list to its own file, if the outbox has made room for that by now.
func (o *publishOutbox) close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return errors.Join(o.list.settle(o.failed), o.store.Close())
}

// note records a line's outcome, if it is a failure that takes it out of the outbox.
func (o *publishOutbox) note(line uint64, recovered bool, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if recovered && (o.moved || o.foreign > 0) {
		o.foreign--
		return
	}
	damaged := errors.Is(err, client.ErrOutboxDamaged)
	unknown := errors.Is(err, client.ErrUnknown) || damaged && client.OutcomeOf(err) == client.MayHaveRun
	if line == 0 {
		if damaged {
			o.noteLost(unknown)
		}
		return
	}
	o.latest = line
	if run := o.openLoss(); run != nil && line > run.First {
		run.Last, o.dirty = line-1, true
	}
	if (err == nil || unknown) && endsWith(o.failed, line) {
		// What failed under this number was only the line's start.
		o.failed, o.dirty = withoutLast(o.failed), true
	}
	if !unknown && !damaged && !errors.Is(err, client.ErrRefused) {
		return
	}
	o.dirty = true
	if n := len(o.failed); n > 0 {
		// A crash can make the client report a line again.
		last := &o.failed[n-1]
		if n >= maxFailedRuns || line >= last.First && line <= last.Last+1 && last.Unknown == unknown && last.Lost == 0 {
			last.Last, last.Unknown, last.Lost = max(last.Last, line), unknown || n >= maxFailedRuns, 0
			return
		}
	}
	o.failed = append(o.failed, failedRun{First: line, Last: line, Unknown: unknown})
}

// endsWith reports whether line is the last that a list names by its number.
func endsWith(list []failedRun, line uint64) bool {
	n := len(list)
	return n > 0 && list[n-1].Last == line && list[n-1].Lost == 0
}

// withoutLast returns a copy of a list that lacks its last line.
func withoutLast(list []failedRun) []failedRun {
	list = slices.Clone(list)
	last := &list[len(list)-1]
	if last.Last--; last.Last < last.First {
		return list[:len(list)-1]
	}
	return list
}

// openLoss returns the run of lost lines whose end is not known yet, or nil.
func (o *publishOutbox) openLoss() *failedRun {
	if n := len(o.failed); n > 0 && o.failed[n-1].Last == 0 {
		return &o.failed[n-1]
	}
	return nil
}

// noteLost records a line that the outbox has lost together with its number.
func (o *publishOutbox) noteLost(unknown bool) {
	o.dirty = true
	run := o.openLoss()
	switch {
	case run != nil && run.Lost == 0: // it covers all lines up to the next that is reported
	case run != nil:
		run.Lost, run.Unknown = run.Lost+1, run.Unknown || unknown
	case len(o.failed) >= maxFailedRuns:
		run = &o.failed[len(o.failed)-1]
		*run = failedRun{First: run.First, Unknown: true}
	default:
		o.failed = append(o.failed, failedRun{First: o.latest + 1, Unknown: unknown, Lost: 1})
	}
}

// aroundCommit keeps the list in step with the outbox. A crash at any point leaves
// too many lines in the list, never too few.
func (o *publishOutbox) aroundCommit(adds int, commit func() error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.dirty {
		if err := o.list.save(o.failed); err != nil {
			return err
		}
		o.dirty = false
	}
	if err := commit(); err != nil || !o.anew || adds == 0 {
		return err
	}
	o.anew, o.moved, o.failed, o.latest = false, true, nil, 0
	return o.list.remove()
}

// resumeAfter returns an error that names the failed lines up to the last one taken.
func (o *publishOutbox) resumeAfter(tag uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.anew = tag == 0
	if o.anew {
		return nil // any list beside an unused outbox is a predecessor's
	}
	if o.found > 0 {
		return o.skipped(tag, cmp.Or(o.oldest, lineOf(tag)))
	}
	return o.skipped(tag, lineOf(tag)+1)
}

// resumeWithin is resumeAfter for a last line of which only the start was taken.
func (o *publishOutbox) resumeWithin(tag uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.skipped(tag, cmp.Or(o.oldest, lineOf(tag)))
}

// skipped names the failed lines before firstSent. This run sends the others, and so reports their outcomes.
func (o *publishOutbox) skipped(tag, firstSent uint64) error {
	failed := slices.DeleteFunc(slices.Clone(o.failed), func(run failedRun) bool {
		return run.First >= firstSent && run.Last != 0 && run.Lost == 0
	})
	if len(failed) == 0 {
		return nil
	}
	var runs []string
	for _, run := range failed[:min(len(failed), shownFailures)] {
		if run.Lost == 0 {
			run.Last = min(run.Last, firstSent-1)
		}
		if run.Last == 0 && o.found > 0 {
			run.Lost, run.Unknown = 0, true // a line that is still in the outbox may end it
		}
		run.Last = cmp.Or(run.Last, lineOf(tag))
		text := fmt.Sprintf("lines %d to %d", run.First, run.Last)
		switch {
		case run.First == run.Last:
			text = fmt.Sprint("line ", run.First)
		case run.Lost > 0:
			text = fmt.Sprintf("the last %d of %s", run.Lost, text)
		}
		if run.Unknown {
			runs = append(runs, text+" may have run")
		} else {
			runs = append(runs, text+" did not run")
		}
	}
	return fmt.Errorf("--resume skipped lines that an earlier run failed to store: %s. %s lists them all; "+
		"publish those that are missing, then delete that file", strings.Join(runs, ", "), o.list.name())
}
