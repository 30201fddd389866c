package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// A sleeper is a consumer that stops early in the load, just past a record that will be kept.
// After the load something else deletes its position, and makes it anew once the log has been
// released. The new position starts at that kept record, and so behind the sleeper.
type sleeper struct {
	*run
	https    *raw.HTTPS
	consumer *client.Consumer
	reading  history.Reading
}

func (s *sleeper) position() string { return s.name + "-remade" }

func (s *sleeper) start() (*client.Consumer, error) {
	return s.newConsumer(client.ConsumerConfig{Edges: s.cluster.Edges, Prefix: s.header.Prefix + allowedTopics, Name: s.position()})
}

func (s *sleeper) call(ctx context.Context, method string) (commit uint64, err error) {
	target := s.position()
	if method == http.MethodPost {
		target += "?prefix=" + url.QueryEscape(s.header.Prefix+allowedTopics)
	}
	err = s.insist(ctx, func(ctx context.Context) (err error) {
		commit, err = s.https.Position(ctx, s.anHTTPS(), method, target)
		return err
	})
	return commit, err
}

// readTo extends a reading by one batch, and then up to a commit number or its truncation.
func (s *sleeper) readTo(ctx context.Context, consumer *client.Consumer, reading *history.Reading, to uint64) error {
	ctx, cancel := context.WithTimeout(ctx, s.Settle)
	defer cancel()
	for {
		batch, err := consumer.Next(ctx)
		reading.Truncated = errors.Is(err, client.ErrTruncated)
		if reading.Truncated {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", reading.Reader, err)
		}
		s.extend(reading, batch)
		reading.Gone = reading.Gone || batch.Released
		if reading.Through >= to {
			return nil
		}
	}
}

// open makes the position, and takes a first batch.
func (s *sleeper) open(ctx context.Context) (err error) {
	if s.consumer, err = s.start(); err != nil {
		return err
	}
	s.reading = history.Reading{Reader: "a consumer of a deleted position", Prefix: allowedTopics, Remade: history.OfOld}
	s.problem(s.reading.Reader, s.readTo(ctx, s.consumer, &s.reading, 0))
	return nil
}

// fallAsleep reads on until it has a record of a rare topic, or the load ends.
func (s *sleeper) fallAsleep(load context.Context) {
	rare := func(r client.Record) bool { return strings.HasPrefix(r.Topic, s.header.Prefix+rareTopics) }
	for {
		batch, err := s.consumer.Next(load)
		if err != nil {
			return // one that is final comes again when it wakes
		}
		s.extend(&s.reading, batch)
		if slices.ContainsFunc(batch.Records, rare) {
			return
		}
	}
}

// wake makes the position anew, and records what readers of the old one and the new one get.
// The load's records end at about end.
func (s *sleeper) wake(ctx context.Context, end uint64) error {
	opened, err := s.call(ctx, http.MethodPost)
	if err != nil {
		return err
	}
	if err := s.readTo(ctx, s.consumer, &s.reading, end); err != nil {
		return err
	}
	s.log.Add(history.Event{Reading: &s.reading})

	// Any number but the one that the open gave.
	ask := history.Reading{Prefix: allowedTopics, After: max(opened+1, end/2), Remade: history.OfOld}
	err = s.insist(ctx, func(ctx context.Context) error {
		reading, err := s.https.Read(ctx, s.anHTTPS(), s.header.Prefix, -1, ask)
		if err == nil {
			s.log.Add(history.Event{Reading: &reading})
		}
		return err
	})
	return errors.Join(err, s.commit(ctx, opened, end), s.succeed(ctx, end))
}

// commit has the old consumer commit beyond the new position.
func (s *sleeper) commit(ctx context.Context, opened, end uint64) (err error) {
	limited, cancel := context.WithTimeout(ctx, s.Settle)
	defer cancel()
	c := history.StaleCommit{Before: opened}
	to := max(opened+1, end)
	var refusal error
	if groups := s.cluster.Groups; groups > 1 {
		refusal = errors.Join(s.consumer.CommitCursor(limited, client.Cursor(groups.Cursor(to))), s.consumer.Flush(limited))
	} else {
		refusal = s.consumer.Commit(limited, to)
	}
	if refusal != nil {
		c.Error = refusal.Error()
	}
	if c.After, err = s.call(ctx, http.MethodPost); err == nil {
		s.log.Add(history.Event{StaleCommit: &c})
	}
	return err
}

// succeed reads from the name alone.
func (s *sleeper) succeed(ctx context.Context, end uint64) error {
	consumer, err := s.start()
	if err != nil {
		return err
	}
	reading := history.Reading{Reader: "a consumer of a new position", Prefix: allowedTopics, Remade: history.OfNew, Kept: rareTopics}
	if err = s.readTo(ctx, consumer, &reading, end); err == nil {
		s.log.Add(history.Event{Reading: &reading})
	}
	return errors.Join(err, consumer.Close())
}
