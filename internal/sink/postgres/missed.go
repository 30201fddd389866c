package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
)

// A MissedError is the client.ErrTruncated of a sink. It says when the gap begins and ends, since a backup is read by time.
type MissedError struct {
	Err error
	// Since is not after any record that the table lacks. It is zero if the table does not show such a time.
	Since time.Time
	// Until is after every record that is gone so far. It is zero if no later record shows such a time.
	Until time.Time
}

func (e *MissedError) Error() string { return e.Err.Error() }
func (e *MissedError) Unwrap() error { return e.Err }

// copiedThrough returns the earliest, among the groups, of the times of the last rows before the saved cursor.
// It returns zero if a group has no such row, or the table cannot be searched in time.
func (s *sink) copiedThrough(ctx context.Context, conn *pgx.Conn) (earliest time.Time) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	saved, err := cursor.Parse(string(s.progress.saved))
	if err != nil {
		return time.Time{}
	}
	query := "SELECT time FROM " + s.progress.target.String() + ` WHERE replica_group = $1 AND "commit" <= $2 ORDER BY "commit" DESC LIMIT 1`
	for group, place := range saved.Groups {
		var last time.Time
		if conn.QueryRow(ctx, query, group, int64(place.After)).Scan(&last) != nil {
			return time.Time{}
		}
		if group == 0 || last.Before(earliest) {
			earliest = last
		}
	}
	return earliest
}

// gapEnds follows a reader's batches, to find the time of the first record after each loss.
type gapEnds struct {
	open map[int]bool // the groups that have had no record since a loss
}

// after returns a time after all the records that a group has skipped, if the batch is the first to show one.
func (g *gapEnds) after(batch *client.Batch) (end time.Time) {
	if g.open == nil {
		g.open = map[int]bool{}
	}
	if batch.Released {
		g.open[batch.ServedBy] = true
	}
	if n := len(batch.Records); n > 0 && g.open[batch.ServedBy] {
		delete(g.open, batch.ServedBy)
		first := batch.Records[0]
		if batch.Released { // the loss may lie among its records
			first = batch.Records[n-1]
		}
		if !first.Time.IsZero() {
			end = first.Time.Add(time.Millisecond)
		}
	}
	return end
}

// missedUntil reads on from the saved cursor for a while, and returns the end of the last loss that it meets.
func (s *sink) missedUntil(ctx context.Context) (until time.Time) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	var gaps gapEnds
	s.peek(ctx, s.progress.saved, func(batch *client.Batch) bool {
		end := gaps.after(batch)
		if batch.Released && len(batch.Records) > 1 { // the loss usually lies before them all
			first := &batch.Records[0]
			s.peek(ctx, batch.CursorAt(first), func(rest *client.Batch) bool {
				passed := rest.ServedBy == batch.ServedBy && (rest.Released || rest.Through >= batch.Through)
				if passed && !rest.Released && !first.Time.IsZero() {
					end = first.Time.Add(time.Millisecond)
				}
				return !passed
			})
		}
		if end.After(until) {
			until = end
		}
		return true
	})
	if len(gaps.open) > 0 {
		return time.Time{}
	}
	return until
}

// peek gives the batches after a cursor, without moving the position, until it has caught up or take wants no more.
func (s *sink) peek(ctx context.Context, after client.Cursor, take func(*client.Batch) (more bool)) {
	config := s.Consumer
	config.Name, config.Cursor, config.SkipReleased = "", &after, true
	consumer, err := client.NewConsumer(config)
	if err != nil {
		return
	}
	defer func() { _ = consumer.Close() }()
	for {
		if batch, err := consumer.Next(ctx); err != nil || !take(&batch) || batch.CaughtUp {
			return
		}
	}
}
