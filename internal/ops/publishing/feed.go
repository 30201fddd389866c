package publishing

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"corvale.example/harrowgate/client"
)

// A feeder queues an input's lines on the clients.
type feeder struct {
	*Order
	began  time.Time
	topic  string
	input  source
	lines  *lineReader
	shares *shares
	stderr io.Writer

	// queuing ends when no more lines are to be queued, and sending when the queued ones are given up.
	queuing, sending context.Context
	stopReading      context.CancelCauseFunc
}

// read gives the feeder its input.
func (f *feeder) read(input source) {
	f.input, f.lines = input, newLineReader(input)
	f.lines.arrived = input.arrived
	f.lines.bind(f.topic)
}

func (f *feeder) feed() error {
	lines := f.lines
	lines.beforeRead = f.beforeRead
	if f.Resume {
		err := f.skipTaken(lines)
		if lines.owed = lines.again; err != nil { // an earlier run has reported the others
			return err
		}
	}
	for lines.next() {
		if err := f.checkWhole(lines); err != nil {
			return cmp.Or(f.beforeRead(), err)
		}
		if err := f.queue(lines); err != nil {
			return cmp.Or(err, f.beforeRead())
		}
		lines.owed = false
	}
	return cmp.Or(f.beforeRead(), lines.err())
}

// unqueued ends a stream that has stopped for a reason, and returns the lines that were taken from it and given to no client.
func (f *feeder) unqueued(why error) []uint64 {
	if why == nil || !f.isStream() {
		return nil
	}
	f.stopReading(why)
	rest := f.lines.rest()
	if s, _ := f.input.(*stream); s.pipe && s.torn {
		fmt.Fprintln(f.stderr, "harrowgate: the last line that was taken from the pipe had not ended, so the pipe's next reader may get the rest of it as a line")
	}
	return rest
}

// isStream reports that a line which has been read cannot be read again, and so is owed an outcome.
func (f *feeder) isStream() bool {
	_, is := f.input.(*stream)
	return is
}

// beforeRead queues the lines that are held for several clients.
func (f *feeder) beforeRead() error {
	if f.isStream() {
		// It ends by itself, once it has given what it has read.
		if err := f.shares.queue(f.sending); err != nil {
			f.stopReading(err)
		}
		return nil
	}
	if f.queuing.Err() != nil {
		return context.Cause(f.queuing)
	}
	return f.shares.queue(f.sending)
}

func (f *feeder) skipTaken(lines *lineReader) error {
	tally, tag := f.shares.tally, f.shares.clients[0].LastTag()
	earlier := tally.outbox.resumeAfter(tag)
	resumed, err := lines.skipThrough(tag)
	if err != nil {
		return err
	}
	if resumed.bare {
		fmt.Fprintf(f.stderr, "harrowgate: an older version took the first %d lines, and kept neither their topic nor their outcomes\n", lineOf(tag))
	}
	if resumed.cutAt > 0 {
		earlier = tally.outbox.resumeWithin(tag)
		fmt.Fprintf(f.stderr, "harrowgate: an earlier run took only the first %d bytes of line %d as a record; the whole line follows it now\n", resumed.cutAt, lineOf(tag))
	}
	tally.skip(resumed.skipped, earlier)
	return nil
}

// checkWhole refuses a last line that may be only the start of one.
func (f *feeder) checkWhole(lines *lineReader) error {
	switch {
	case !lines.open || f.Complete:
		return nil
	case f.Resume:
		return fmt.Errorf("line %d has no line end, so it may still be being written, and is left for the next run; "+
			"if the input is finished, add --complete", lines.number)
	case f.isStream():
		return fmt.Errorf("line %d has no line end, so its producer may have died in the middle of it, and it was not published; "+
			"if this input always ends so, add --complete", lines.number)
	}
	return nil
}

func (f *feeder) queue(lines *lineReader) error {
	line, clients, tally := lines.number, f.shares.clients, f.shares.tally
	w := client.Write{Topic: f.topic, Payload: lines.text, Tag: lines.tag(), Headers: f.Headers}
	if f.Tag != 0 {
		if line-1 > math.MaxUint64-f.Tag {
			return fmt.Errorf("stopped at line %d: its tag would be above the highest, %d", line, uint64(math.MaxUint64))
		}
		w.Tag = f.Tag + line - 1
	}
	if f.Deadline > 0 {
		w.Deadline = lines.at.Add(f.Deadline)
	}
	if f.Expires > 0 && f.isStream() {
		w.Expires = lines.at.Add(f.Expires)
	} else if f.Expires > 0 {
		w.Expires = f.began.Add(f.Expires) // a line that is read late, behind an outage, gets no longer life
	}
	if len(clients) > 1 {
		f.shares.hold(line, w)
		return nil
	}
	tally.queued.Add(1)
	if err := clients[0].PublishAsync(f.queuing, w, tally.of(line)); err != nil {
		return fmt.Errorf("stopped at line %d: %w", line, cmp.Or(context.Cause(f.queuing), err))
	}
	return nil
}
