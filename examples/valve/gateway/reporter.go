package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"corvale.example/harrowgate/client"
)

// maxWaiting is how many reports may wait for the cluster. Beyond it the next command waits too.
const maxWaiting = 1000

// maxText is how many characters of a report are sent. A command that it quotes may be too long for a record.
const maxText = 1000

// startTag is below any command's commit number.
const startTag = 1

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
	// begin is set until the gateway's very first report, and durably notes that one may have been sent.
	begin func() error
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
	if rs.begin != nil {
		if err := rs.clearOldTag(ctx, r.Commit); err != nil {
			return err
		}
		if err := rs.begin(); err != nil {
			return err
		}
		rs.begin, rs.inDoubt = nil, nil
	}
	for {
		if err := rs.settle(ctx); err != nil || rs.isStored(r) {
			return err
		}
		err := rs.publish(ctx, r)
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

func (rs *reporter) publish(ctx context.Context, r report) error {
	_, err := rs.writer.PublishWrite(ctx, client.Write{Topic: "reports/" + *name + "/" + r.Topic, Payload: fmt.Appendf(nil, "%.*s", maxText, r.Text), Tag: r.Commit})
	return err
}

// clearOldTag replaces a tag that an earlier program has left, if it could be taken for that of the
// first report or a later one.
func (rs *reporter) clearOldTag(ctx context.Context, first uint64) error {
	tag, err := rs.writer.LastAppliedTag(ctx)
	if err != nil && !errors.Is(err, client.ErrUnknown) {
		return err
	}
	for again := tag >= first; again; again = errors.Is(err, client.ErrUnknown) {
		err = rs.publish(ctx, report{Commit: startTag, Topic: "started", Text: "tags are now commands' commit numbers"})
		if err != nil && !errors.Is(err, client.ErrUnknown) {
			return err
		}
	}
	return nil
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
