package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
)

const (
	// commitPeriod is how often consume stores a named position while it runs.
	commitPeriod = time.Second
	// survivalTime is how long the program at the other end of a pipe must outlive its
	// reading of a record, for that record to count as delivered.
	survivalTime = 200 * time.Millisecond
	// drainPoll is how often a pipe that still holds records is looked at.
	drainPoll = 5 * time.Millisecond
	// programTimeouts is how many timeouts a pipeline's programs get to end after their input has.
	programTimeouts = 360
)

var errReaderGone = errors.New("the program that reads the output ended before its input did, so the position stays before the last records")

// A positionKeeper is the output of a named consumer. It moves the position over what has
// reached a file's disk, or has been taken out of a pipe by a program that is still running.
// If it can see how that program ends, and is to await that, it moves only after a success.
type positionKeeper struct {
	out      io.Writer
	notes    io.Writer // for the person
	consumer *client.Consumer
	timeout  time.Duration

	// Set by the first write.
	first sync.Once
	early []program // those that were there before any record could make them fail

	mu      sync.Mutex
	written int64        // bytes
	marks   []outputMark // oldest first

	// Of whoever calls store.
	secured outputMark // the position may go here
	stored  outputMark
	stuck   bool // the position will not move again

	awaitsPrograms bool      // they have yet to be looked for
	programs       []program // the position waits until these have succeeded
}

// An outputMark is the place in the cluster that goes with the output's first bytes.
type outputMark struct {
	bytes  int64
	cursor client.Cursor
}

func (k *positionKeeper) Write(b []byte) (int, error) {
	k.first.Do(func() {
		if k.awaitsPrograms && isPipe(k.out) {
			time.Sleep(survivalTime) // for the shell to start the later stages
			k.early = programsReading(k.out)
		}
	})
	n, err := k.out.Write(b)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.written += int64(n)
	return n, err
}

// printed says that the output so far holds every record up to a place.
func (k *positionKeeper) printed(cursor client.Cursor) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if last := len(k.marks) - 1; last >= 0 && k.marks[last].bytes == k.written {
		k.marks = k.marks[:last]
	}
	k.marks = append(k.marks, outputMark{k.written, cursor})
}

// taken removes the marks that the output's reader has passed, and returns the last of them.
func (k *positionKeeper) taken() (mark outputMark, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// A write that is under way is not yet counted in written, which only makes this lower.
	for passed := k.written - unreadBytes(k.out); len(k.marks) > 0 && k.marks[0].bytes <= max(passed, k.secured.bytes); {
		mark, found, k.marks = k.marks[0], true, k.marks[1:]
	}
	return mark, found
}

// run stores the position now and then, until ctx ends. If it is patient, it outlasts any outage.
func (k *positionKeeper) run(ctx context.Context, patient bool) error {
	ticker := time.NewTicker(commitPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		err := k.store(ctx)
		if err != nil && (!patient || !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil) {
			return err
		}
	}
}

// finish waits until the output's reader has taken everything, and stores the position.
// Once ctx has ended it waits only for the timeout.
func (k *positionKeeper) finish(ctx context.Context) error {
	for began, said := time.Now(), false; !k.stuck && unreadBytes(k.out) > 0; time.Sleep(drainPoll) {
		overdue := time.Since(began) > k.timeout
		switch {
		case readerGone(k.out):
			return k.whyGone()
		case overdue && ctx.Err() != nil:
			return k.storeEverywhere(ctx)
		case overdue && !said:
			said = true
			fmt.Fprintln(k.notes, "harrowgate: waiting for the output to be read; the position moves only then")
		}
	}
	return k.storeEverywhere(ctx)
}

// storeEverywhere also waits for any group that store has left behind.
func (k *positionKeeper) storeEverywhere(ctx context.Context) error {
	if err := k.advance(); err != nil || k.stuck {
		return err
	}
	if err := k.awaitPrograms(ctx); err != nil {
		return err
	}
	if err := k.commit(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), k.timeout)
	defer cancel()
	if err := k.consumer.Flush(ctx); err != nil {
		return fmt.Errorf("store position %s: %w", k.stored.cursor, err)
	}
	return nil
}

// awaitPrograms ends the output, and fails unless its programs then succeed. Once ctx has ended it waits only for the timeout.
// It does without the status of programs that are held up by a process which is probably waiting for this one.
func (k *positionKeeper) awaitPrograms(ctx context.Context) error {
	if len(k.programs) == 0 {
		return nil
	}
	if _, err := stillRunning(k.programs); err != nil {
		return err
	}
	if slices.ContainsFunc(k.programs, program.leftEarly) {
		return k.whyGone()
	}
	if err := endPipe(k.out); err != nil {
		return err
	}
	began, said := time.Now(), false
	looked, moved, written := began, began, int64(0)
	for ; ; time.Sleep(drainPoll) {
		running, err := stillRunning(k.programs)
		if err != nil || len(running) == 0 {
			return err
		}
		if time.Since(looked) > survivalTime {
			looked = time.Now()
			if bytes, held := heldUp(running); !held || bytes != written {
				moved, written = looked, bytes
			}
		}
		switch name, waited := running[0].name, time.Since(began); {
		case waited <= k.timeout:
		case ctx.Err() != nil:
			return fmt.Errorf("interrupted while %q was still running, so the position has not moved", name)
		case looked.Sub(moved) > k.timeout:
			fmt.Fprintf(k.notes, "harrowgate: nothing reads the pipeline's output, so the position moves without waiting for %q to succeed\n", name)
			return nil
		case waited/programTimeouts > k.timeout:
			return fmt.Errorf("%q was still running %v after its input had ended, so the position has not moved; give a longer --timeout, or --discard not to wait", name, waited.Round(time.Second))
		case !said:
			said = true
			fmt.Fprintf(k.notes, "harrowgate: waiting for %q to end; the position moves only then\n", name)
		}
	}
}

// whyGone explains that the output has lost its reader, by a program's failure if one is known.
func (k *positionKeeper) whyGone() error {
	_, failure := stillRunning(slices.Concat(k.early, k.programs))
	return cmp.Or(failure, errReaderGone)
}

// stillRunning returns the programs that have not ended, or the first failure.
func stillRunning(programs []program) (running []program, err error) {
	for _, p := range programs {
		if ended, err := p.outcome(); err != nil {
			return nil, fmt.Errorf("%q, which reads the output, %w, so the position has not moved; to move it whatever the program's status, give --discard", p.name, err)
		} else if !ended {
			running = append(running, p)
		}
	}
	return running, nil
}

func (k *positionKeeper) store(ctx context.Context) error {
	if err := k.advance(); err != nil || len(k.programs) > 0 {
		return err
	}
	return k.commit(ctx)
}

// advance secures what the output's reader has taken.
func (k *positionKeeper) advance() error {
	if mark, found := k.taken(); found && !k.stuck {
		if err := k.secure(mark.bytes); err != nil {
			k.stuck = true // a second sync could succeed for data that is lost
			return err
		}
		k.secured = mark
	}
	return nil
}

func (k *positionKeeper) commit(ctx context.Context) error {
	mark := k.secured
	if k.stuck || mark.cursor == k.stored.cursor {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), k.timeout)
	defer cancel()
	err := k.consumer.CommitCursor(ctx, mark.cursor)
	switch {
	case errors.Is(err, client.ErrUnread):
		k.stuck = true
		return fmt.Errorf("the position has not moved: %w. Read them without --since, or give them up with --discard", err)
	case err != nil:
		return fmt.Errorf("store position %s: %w", mark.cursor, err)
	default:
		k.stored = mark
	}
	return nil
}

// secure returns once the output's first bytes, which its reader has taken, can count as delivered.
func (k *positionKeeper) secure(bytes int64) error {
	if bytes <= k.secured.bytes {
		return nil
	}
	if file, ok := k.out.(*outputFile); ok {
		return file.secure()
	}
	if !isPipe(k.out) {
		return nil
	}
	time.Sleep(survivalTime)
	if k.awaitsPrograms { // a stage may have been started late
		k.programs, k.awaitsPrograms = slices.Concat(k.early, programsReading(k.out)), false
	}
	if readerGone(k.out) {
		return k.whyGone()
	}
	return nil
}
