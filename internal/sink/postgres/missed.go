package postgres

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A MissedError is the client.ErrTruncated of a sink. It says when the gap begins and ends, since a backup is read by time.
type MissedError struct {
	Err error
	// Since is not after any record that the table lacks. It is zero if the table does not show such a time.
	Since time.Time
	// Until is after every record that is gone so far. It is zero if no later record shows such a time.
	Until time.Time
	// Gaps has one for each group that has lost records. It is nil if those could not be found.
	Gaps []Gap
	// Groups is how many the cluster had as those were found.
	Groups int
	// From is the sink's cursor, if a gap's group has been split off since. That gap begins at its parent's place.
	From client.Cursor
}

// A Gap is the commit numbers of one group, after one and through another, among which the lost records lie.
type Gap struct {
	Group          int
	After, Through uint64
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

// missed describes the loss. It reads on from the cursor for a while, to find where that ends.
func (s *sink) missed(ctx context.Context, conn *pgx.Conn, truncated error) *MissedError {
	e := &MissedError{Err: truncated, Since: s.copiedThrough(ctx, conn)}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	from, _ := cursor.Parse(string(s.progress.cursor))     // after a restore, the saved one is of another history
	through, next := map[int]uint64{}, map[int]time.Time{} // by group; the time is that of the first record after its gap
	heard, groups := map[int]bool{}, 1
	s.peek(ctx, s.progress.cursor, func(batch *client.Batch) bool {
		group := batch.ServedBy
		e.Groups = cmp.Or(e.Groups, batch.Groups)
		if heard[group], groups = true, batch.Groups; batch.Released {
			through[group], next[group] = s.lossEnd(ctx, batch), time.Time{}
		}
		end, lost := through[group]
		if at := slices.IndexFunc(batch.Records, func(r client.Record) bool { return r.Commit > end }); lost && at >= 0 && next[group].IsZero() {
			through[group], next[group] = batch.Records[at].Commit-1, batch.Records[at].Time
		}
		return true
	})
	if len(heard) < groups || e.Groups != groups { // another may have lost more, or a split has divided a gap meanwhile
		return e
	}
	for _, group := range slices.Sorted(maps.Keys(through)) {
		gap := Gap{Group: group, Through: through[group]}
		if group < len(from.Groups) {
			gap.After = uint64(from.Groups[group].After)
		} else {
			e.From = s.progress.cursor
		}
		e.Gaps = append(e.Gaps, gap)
	}
	if s.progress.cursor != s.progress.saved && !slices.ContainsFunc(e.Gaps, func(g Gap) bool { return g.After <= uint64(wire.BeforeRecords) }) {
		e.Since = time.Time{} // no backup has all the time since a lost history's row, and the gaps say where to begin
	}
	if ends := slices.SortedFunc(maps.Values(next), time.Time.Compare); len(ends) > 0 && !ends[0].IsZero() {
		e.Until = ends[len(ends)-1].Add(time.Millisecond)
	}
	return e
}

// lossEnd returns a commit number through which a batch may have skipped records. Those usually lie before all of its own.
func (s *sink) lossEnd(ctx context.Context, batch *client.Batch) uint64 {
	end := batch.Through
	if len(batch.Records) > 0 {
		s.peek(ctx, batch.CursorAt(&batch.Records[0]), func(rest *client.Batch) bool {
			passed := rest.ServedBy == batch.ServedBy && (rest.Released || rest.Through >= batch.Through)
			if passed && !rest.Released {
				end = batch.Records[0].Commit - 1
			}
			return !passed
		})
	}
	return end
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
