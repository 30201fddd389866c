package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/consuming"
)

const (
	// A transaction takes batches for so long. One that rereads takes all until it has caught up.
	transactionSpan = time.Second
	// batchGap is how long a transaction waits for one more batch.
	batchGap = 100 * time.Millisecond
	// leastSpan keeps a sink that follows a busy cluster from making a transaction of every few records.
	leastSpan = 50 * time.Millisecond
	// verifyPeriod is how often a sink without records looks whether its tables have been changed.
	verifyPeriod = 2 * time.Second
	// releasePeriod is how often the named position follows the stored cursor.
	releasePeriod = time.Second
)

// copyRecords reads from the progress's cursor with a new consumer, until that or the connection fails.
func (s *sink) copyRecords(ctx context.Context, conn *pgx.Conn) error {
	config := s.Consumer
	config.Cursor = new(s.progress.cursor)
	consumer, err := client.NewConsumer(config)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()

	stored := make(chan client.Cursor, 1)
	group, running := errgroup.WithContext(ctx)
	releasing, stop := context.WithCancel(running)
	group.Go(func() error { s.removeHolder(running, consumer); return nil })
	group.Go(func() error { return release(releasing, consumer, stored) })
	group.Go(func() error {
		defer stop()
		return s.storeBatches(running, conn, consumer, stored)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	err = consuming.UnlessSilent(ctx, consumer, s.Timeout, func(ctx context.Context) error {
		if err := consumer.CommitCursor(ctx, s.progress.cursor); err != nil {
			return err
		}
		return consumer.Flush(ctx)
	})
	if err != nil {
		return fmt.Errorf("the rows are stored, but the cluster keeps their records until the next run: %w", err)
	}
	return nil
}

// release moves the named position, which only tells the cluster what it may delete.
func release(ctx context.Context, consumer *client.Consumer, stored <-chan client.Cursor) error {
	for tick := time.Tick(releasePeriod); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		select {
		case cursor := <-stored:
			// After a restore the reading fails too, and only that error says where to go on.
			if err := consumer.CommitCursor(ctx, cursor); err != nil && ctx.Err() == nil && !errors.Is(err, client.ErrOtherCluster) {
				return err
			}
		default:
		}
	}
}

// storeBatches makes one transaction after another, and leaves the newest cursor in stored.
func (s *sink) storeBatches(ctx context.Context, conn *pgx.Conn, consumer *client.Consumer, stored chan client.Cursor) error {
	feed := feed{consumer: consumer, tell: s.Tell, pace: &s.pace}
	for {
		first, ok := feed.next(ctx, s.patience())
		if ok {
			rows := s.rowsFrom(ctx, first, &feed)
			if err := s.transact(ctx, conn, rows); err != nil {
				return cmp.Or(feed.err, err)
			}
			select {
			case <-stored:
			default:
			}
			stored <- s.progress.cursor
			if rows.batch.CaughtUp && !s.Follow {
				return nil
			}
			first = rows.batch
		} else if feed.err == nil && s.Follow {
			if err := s.verifyTables(ctx, conn); err != nil {
				return err
			}
		}
		if feed.err != nil {
			return feed.err
		}
		if !s.Follow && feed.isSilent(&first, ok, s.Timeout) {
			return s.silence()
		}
	}
}

func (s *sink) patience() time.Duration {
	if s.Follow {
		return verifyPeriod
	}
	return s.Timeout
}

func (s *sink) silence() error {
	return fmt.Errorf("no answer in %v from the cluster, or from one of its groups, so there may be more records", s.Timeout)
}

// rowsUntilCaughtUp returns the rows of a transaction that rereads. If they end sooner, the feed has an error.
func (s *sink) rowsUntilCaughtUp(ctx context.Context, first client.Batch, feed *feed) *rowSource {
	return &rowSource{batch: first, more: func(last *client.Batch) (client.Batch, bool) {
		for !last.CaughtUp && feed.err == nil {
			next, ok := feed.next(ctx, s.patience())
			if feed.err == nil && !s.Follow && feed.isSilent(&next, ok, s.Timeout) {
				feed.err = s.silence()
			} else if ok {
				return next, true
			}
		}
		return client.Batch{}, false
	}}
}

// rowsFrom returns the rows of one transaction.
func (s *sink) rowsFrom(ctx context.Context, first client.Batch, feed *feed) *rowSource {
	if len(s.progress.rereading) > 0 {
		return s.rowsUntilCaughtUp(ctx, first, feed)
	}
	began, taken := time.Now(), 0
	return &rowSource{batch: first, more: func(last *client.Batch) (client.Batch, bool) {
		left := transactionSpan - time.Since(began)
		if last.CaughtUp {
			left = leastSpan - time.Since(began)
		}
		if taken += len(last.Records); taken >= s.pace.rows || left <= 0 || last.CaughtUp && !s.Follow {
			return client.Batch{}, false
		}
		return feed.next(ctx, min(left, batchGap))
	}}
}

// transact stores the rows with the cursor that follows them. After an error, the progress must be taken again.
func (s *sink) transact(ctx context.Context, conn *pgx.Conn, rows *rowSource) error {
	var count int64
	var verified bool
	p, began, divisible := &s.progress, time.Now(), len(s.progress.rereading) == 0
	err := watch(ctx, s.pace.patience, func(ctx context.Context, w watchdog) error {
		rows.watchdog = w
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
			proof, now, err := p.verify(ctx, tx, w)
			if err != nil {
				return err
			}
			verified = true
			if divisible {
				count, err = p.target.insert(ctx, tx, rows)
			} else {
				count, err = p.target.insertAbsent(ctx, tx, rows, p.cursor, p.rereading)
			}
			if err != nil {
				return fmt.Errorf("copy into table %s: %w", p.target, err)
			}
			if count > 0 {
				now.Last = rows.last
			}
			if count > 0 || proof != nil {
				proof = now
			}
			return p.save(ctx, tx, rows.batch.Cursor, proof)
		})
	})
	if err != nil {
		if verified {
			s.pace.failed(err, time.Since(began), divisible)
		}
		return err
	}
	p.advance()
	s.pace.stored(rows.count, time.Since(began), s.Timeout)
	s.committed(count)
	return nil
}

// verifyTables is for a sink that has had nothing to store.
func (s *sink) verifyTables(ctx context.Context, conn *pgx.Conn) error {
	return watch(ctx, s.Timeout, func(ctx context.Context, w watchdog) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			stored, now, err := s.progress.verify(ctx, tx, w)
			if err != nil || stored == nil || *stored.text() == *now.text() {
				return err
			}
			return s.progress.save(ctx, tx, s.progress.saved, now)
		})
	})
}
