package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/internal/proto/cursor"
)

// A MissedError is the client.ErrTruncated of a sink. It says when the gap begins, since a backup is read by time.
type MissedError struct {
	Err error
	// Since is not after any record that the table lacks. It is zero if the table does not show such a time.
	Since time.Time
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
