package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
)

// insertAbsentSQL inserts the reread records whose writes the table lacks.
//
// Most are known by their session and request. That fails for a write that one log has in an entry that was never
// committed, and the other has as the gateway's repeat, perhaps in a new session. Nothing in the two says that they are
// one write, so they are paired by their contents. That never joins two acknowledged writes:
//
//   - Both were first logged in one history, which the first four digits of a view's id name.
//   - The table's log lacks the record, and the cluster's log lacks the row.
//   - A history has one committed log, so one of the two was never committed, and never acknowledged.
//
// The cluster's present history is left out, since only a salvage keeps entries that were not committed.
// Each record is judged by the group that gave it, as read_in: after a split, another may have stored it, and have gone back further.
const insertAbsentSQL = `
	WITH reread AS MATERIALIZED (
		SELECT r.*, known.session IS NOT NULL AS stored FROM pg_temp.harrowgate_reread r
		LEFT JOIN (
			SELECT DISTINCT session, request, credential, topic, payload FROM %[1]s t
			JOIN pg_temp.harrowgate_reread USING (session, request, credential, topic, payload)
			WHERE t.commit >= (SELECT min(session) FROM pg_temp.harrowgate_reread)
		) known USING (session, request, credential, topic, payload)
	), parting AS (
		SELECT read_in, history, released, resumed, min(commit) AS first_commit, min(time) AS first_time
		FROM unnest($1::smallint[], $2::bigint[], $3::text[], $4::boolean[]) AS g (read_in, resumed, history, released)
		JOIN reread USING (read_in) WHERE NOT stored GROUP BY read_in, resumed, history, released
	), absent AS MATERIALIZED (
		SELECT r.*, %[3]s FROM reread r WHERE NOT stored
	), lost AS (
		SELECT %[3]s FROM %[1]s t
		JOIN (SELECT DISTINCT read_in, replica_group, credential, topic FROM absent) source USING (replica_group, credential, topic)
		JOIN parting USING (read_in)
		WHERE left(view, 4) IS DISTINCT FROM history AND commit > resumed
			AND (NOT released OR commit >= first_commit OR time > first_time) -- or else the cluster may have had it, and released it
			AND NOT EXISTS (SELECT FROM pg_temp.harrowgate_reread r
				WHERE (t.session, t.request, t.credential, t.topic, t.payload) = (r.session, r.request, r.credential, r.topic, r.payload))
	)
	INSERT INTO %[1]s (%[2]s) SELECT %[2]s FROM absent
	WHERE NOT EXISTS (SELECT FROM lost WHERE (lost.contents, lost.nth) = (absent.contents, absent.nth)) RETURNING replica_group, commit`

// pairingSQL is the columns by which a record and a row are paired: the nth of some contents with the nth.
const (
	contentsSQL = `ROW(replica_group, left(view, 4), credential, topic, sha256(payload), tag, headers)::text`
	pairingSQL  = contentsSQL + ` AS contents, row_number() OVER (PARTITION BY ` + contentsSQL + ` ORDER BY commit) AS nth`
)

// liftTimeoutsSQL is for a transaction that cannot be made smaller.
const liftTimeoutsSQL = "SELECT set_config(name, '0', true) FROM pg_settings WHERE name IN ('statement_timeout', 'transaction_timeout')"

// insertAbsent copies the rows whose writes the table lacks. They must be all that the cluster has
// after the commit numbers at which these groups resumed, since a row counts as lost if it is not among them.
// It leaves the stored row with the highest commit number in rows.last.
func (t Table) insertAbsent(ctx context.Context, tx pgx.Tx, rows *rowSource, from client.Cursor, resumed map[int]uint64) (int64, error) {
	began, err := cursor.Parse(string(from))
	if err == nil {
		_, err = tx.Exec(ctx, liftTimeoutsSQL+"; CREATE TEMPORARY TABLE harrowgate_reread "+columnDefinitions()+" ON COMMIT DROP; ALTER TABLE pg_temp.harrowgate_reread ADD read_in smallint")
	}
	if err != nil {
		return 0, err
	}
	rows.readIn = func(batch *client.Batch) int {
		if batch.ServedBy >= len(began.Groups) {
			return batch.Group // a group that the cursor lacks began where its parent did
		}
		return batch.ServedBy
	}
	released, more := map[int]bool{}, rows.more
	rows.more = func(last *client.Batch) (client.Batch, bool) {
		released[rows.readIn(last)] = released[rows.readIn(last)] || last.Released
		return more(last)
	}
	read, err := rows.copyInto(ctx, tx, Table{"pg_temp", "harrowgate_reread"})
	if err == nil && !rows.batch.CaughtUp {
		err = errors.New("the reading ended before it had caught up")
	}
	if read == 0 || err != nil {
		return 0, err
	}
	end, err := cursor.Parse(string(rows.batch.Cursor))
	if err != nil {
		return 0, err
	}
	var groups []int
	var afters []uint64
	var histories []string
	var releases []bool
	for group, place := range end.Groups {
		if after, reread := resumed[group]; reread {
			groups, afters, releases = append(groups, group), append(afters, after), append(releases, released[group])
			histories = append(histories, string(cursor.AppendView(nil, place.View)[:4]))
		}
	}
	if _, err := tx.Exec(ctx, "ANALYZE pg_temp.harrowgate_reread"); err != nil {
		return 0, err
	}
	var row rowID
	rows.last = rowID{}
	commits, _ := tx.Query(ctx, fmt.Sprintf(insertAbsentSQL, t, columnNames(), pairingSQL), groups, afters, histories, releases)
	inserted, err := pgx.ForEachRow(commits, []any{&row.Group, &row.Commit}, func() error {
		if row.Commit > rows.last.Commit {
			rows.last = row
		}
		return nil
	})
	return inserted.RowsAffected(), err
}
