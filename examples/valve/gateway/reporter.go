package main

import (
	"context"
	"errors"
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
	asked   bool          // stored is the cluster's last tag
}

func newReporter(writer *client.Client) *reporter {
	return &reporter{writer: writer, waiting: make(chan report, maxWaiting)}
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

// store publishes a report unless the cluster has it. The last tag tells that after a
// reboot, and after a cluster that was restored from a backup has lost track of a write.
func (rs *reporter) store(ctx context.Context, r report) error {
	for {
		if !rs.asked {
			tag, err := rs.writer.LastAppliedTag(ctx)
			if errors.Is(err, client.ErrUnknown) {
				tag, err = rs.writer.LastTag(), nil // the outbox's is the best that is left
			}
			if err != nil {
				return err
			}
			rs.stored.Store(tag)
			rs.asked = true
		}
		if rs.isStored(r) {
			return nil
		}
		_, err := rs.writer.PublishWrite(ctx, client.Write{Topic: "reports/" + *name + "/" + r.Topic, Payload: []byte(r.Text), Tag: r.Commit})
		switch {
		case err == nil:
			rs.stored.Store(r.Commit)
		case errors.Is(err, client.ErrUnknown):
			rs.asked = false
		default:
			return err
		}
	}
}
