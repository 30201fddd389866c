package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/consuming"
)

var errSpanUntimed = errors.New("the records that release 0.1.0 stored have no times, and some may be of that time. " +
	"Read them without --since and --until, or give --skip-released for those that have times")

// checkUntimed fails if records without a time may be of the span, since a read from a time passes over those.
// They come before all others, so they are older than the span if a record that has a time is.
func (f *follower) checkUntimed(ctx context.Context) error {
	// A gateway does not look, since the cluster takes a command that it has read to be handed over.
	if f.span.until.IsZero() || f.cfg.SkipReleased || f.cfg.Credential.IsGateway() {
		return nil
	}
	oldest, err := f.firstTimes(ctx, time.Time{})
	if err != nil {
		return err
	}
	for group, at := range oldest {
		if !at.IsZero() {
			continue
		}
		timed, err := f.firstTimes(ctx, time.Unix(0, 1))
		if err != nil {
			return err
		} else if at, found := timed[group]; !found || !at.Before(f.span.since) {
			return errSpanUntimed
		}
	}
	return nil
}

// firstTimes returns, for each group that has one, the time of the first record that a read from a time gets.
func (f *follower) firstTimes(ctx context.Context, since time.Time) (map[int]time.Time, error) {
	config := f.cfg
	config.Since, config.SkipReleased = since, true
	reader, err := client.NewConsumer(config)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	times := map[int]time.Time{}
	lacks := func(group int) bool { _, found := times[group]; return !found }
	var heard consuming.Silences
	for {
		asked := time.Now()
		batch, err := f.next(ctx, reader, false, time.Time{})
		if err != nil {
			return nil, err
		}
		heard.Wait(time.Since(asked))
		if heard.Hear(batch.ServedBy); len(batch.Records) > 0 && lacks(batch.ServedBy) {
			times[batch.ServedBy] = batch.Records[0].Time
		}
		awaited := slices.DeleteFunc(slices.Clone(batch.Awaited), func(group int) bool { return !lacks(group) })
		if batch.CaughtUp || len(times) > 0 && len(awaited) == 0 {
			return times, nil
		} else if heard.Stopped(awaited, f.timeout) {
			return nil, f.errSilent(awaited)
		}
	}
}
