package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"corvale.example/harrowgate/client"
)

// maxWaiting is how many reports may wait for the cluster. Beyond it the next command waits too.
const maxWaiting = 1000

// A report tells the control room what came of the commands through a commit number.
type report struct {
	Commit uint64 `json:"commit"`
	Topic  string `json:"topic"`
	Text   string `json:"text"`
}

// A reporter stores each report once, in order, with its commit number as the tag.
type reporter struct {
	writer  *client.Client
	waiting chan report
	stored  atomic.Uint64 // the cluster has the reports through this commit number
	inDoubt []report      // these may have been stored, or not
}

// newReporter takes the reports that an earlier run saved, and may have sent.
func newReporter(writer *client.Client, saved []report) *reporter {
	return &reporter{writer: writer, waiting: make(chan report, maxWaiting), inDoubt: slices.Clone(saved)}
}

func (rs *reporter) isStored(r report) bool { return r.Commit <= rs.stored.Load() }

func (rs *reporter) add(ctx context.Context, r report) error {
	select {
	case rs.waiting <- r:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (rs *reporter) run(ctx context.Context) error {
	for {
		select {
		case r := <-rs.waiting:
			if err := rs.store(ctx, r); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// store publishes a report unless the cluster has it.
func (rs *reporter) store(ctx context.Context, r report) error {
	for {
		if err := rs.settle(ctx); err != nil || rs.isStored(r) {
			return err
		}
		_, err := rs.writer.PublishWrite(ctx, client.Write{Topic: "reports/" + *name + "/" + r.Topic, Payload: []byte(r.Text), Tag: r.Commit})
		switch {
		case err == nil:
			rs.stored.Store(r.Commit)
			return nil
		case errors.Is(err, client.ErrUnknown):
			rs.inDoubt = []report{r}
		default:
			return err
		}
	}
}

// settle finds out which reports the cluster has, after a reboot or after a cluster that was restored
// from a backup has lost track of a write. Only the very tag of one of them counts. Any other,
// however high, is that of an older report or of some other write, so they are all sent.
func (rs *reporter) settle(ctx context.Context) error {
	if len(rs.inDoubt) == 0 {
		return nil
	}
	tag, err := rs.writer.LastAppliedTag(ctx)
	if err != nil && !errors.Is(err, client.ErrUnknown) {
		return err
	}
	if slices.ContainsFunc(rs.inDoubt, func(r report) bool { return r.Commit == tag }) {
		rs.stored.Store(tag)
	}
	rs.inDoubt = nil
	return nil
}
