package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
)

// progressTable is in the schema of the records' table, and has a row for each share of each sink.
const progressTable = "harrowgate_sinks"

const progressDefinitions = `(
	name text, share integer, shares integer NOT NULL, prefix text NOT NULL, target text NOT NULL,
	cursor text NOT NULL DEFAULT '', run bigint NOT NULL DEFAULT 1,
	saved timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (name, share))`

// setUpLock is the key of the advisory lock under which sinks start, one at a time. Its bytes spell "harrowgt".
const setUpLock = int64(0x686172726f776774)

// ErrTakenOver ends a sink when another copy of it has started.
var ErrTakenOver = errors.New("a newer copy of this sink has taken over")

// A progress is one sink's row in the progress table.
type progress struct {
	name, prefix string
	share        client.Share
	target, in   Table

	// run counts the connections that have taken the row. Only the last may change it.
	run    int64
	cursor client.Cursor
	// rereading has the groups in which the cursor has moved back, and the commit number that it went back to. The target
	// may already have the records that follow. Such a cursor is not saved until all of those have been read.
	rereading map[int]uint64
}

// take prepares the tables, and loads the row. No transaction that began earlier can then commit,
// whether of another copy or of this one's lost connection.
func (p *progress) take(ctx context.Context, conn *pgx.Conn) error {
	p.rereading = map[int]uint64{}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
		if _, err = tx.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", setUpLock); err != nil {
			return err
		}
		var created bool
		if p.target, created, err = p.target.ensure(ctx, tx, columnDefinitions()); err != nil {
			return err
		}
		if err = p.target.check(ctx, tx); err != nil {
			return err
		}
		if p.in, _, err = (Table{p.target.Schema, progressTable}).ensure(ctx, tx, progressDefinitions); err != nil {
			return err
		}
		if created { // a new table lacks all that a dropped one of its name had
			if _, err = tx.Exec(ctx, "DELETE FROM "+p.in.String()+" WHERE target = $1", p.target.Name); err != nil {
				return err
			}
		}
		if err = p.checkOthers(ctx, tx); err != nil {
			return err
		}
		err = tx.QueryRow(ctx, "INSERT INTO "+p.in.String()+` AS stored (name, share, shares, prefix, target) VALUES ($1, $2, $3, $4, $5)
			ON CONFLICT (name, share) DO UPDATE SET run = stored.run + 1 WHERE stored.run <= $6 OR $6 = 0
			RETURNING run, cursor`,
			p.name, p.share.Index, p.share.Count, p.prefix, p.target.Name, p.run).Scan(&p.run, &p.cursor)
		if errors.Is(err, pgx.ErrNoRows) {
			return ErrTakenOver
		}
		return err
	})
}

// checkOthers refuses a start after which a record would be two rows, or none.
func (p *progress) checkOthers(ctx context.Context, tx pgx.Tx) error {
	var name, prefix, target string
	var shares int
	rows, _ := tx.Query(ctx, "SELECT name, prefix, target, shares FROM "+p.in.String()+" WHERE name = $1 OR target = $2", p.name, p.target.Name)
	found, err := pgx.ForEachRow(rows, []any{&name, &prefix, &target, &shares}, func() error {
		switch {
		case name != p.name && (strings.HasPrefix(prefix, p.prefix) || strings.HasPrefix(p.prefix, prefix)):
			return fmt.Errorf("the sink named %q already copies %q into table %s, so records would be stored twice; use that name, or a new table", name, prefix, p.target)
		case name == p.name && (target != p.target.Name || prefix != p.prefix || shares != p.share.Count):
			return fmt.Errorf("the sink named %q copies %q into table %q, in %d shares, and a name keeps all three; use a new name and a new table", name, prefix, target, shares)
		}
		return nil
	})
	if err != nil || found.RowsAffected() > 0 {
		return err
	}
	var hasRows bool
	if err = tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+p.target.String()+")").Scan(&hasRows); hasRows {
		return fmt.Errorf("table %s has rows, but %s has no cursor for it, so records could be stored twice; restore both tables together, or use an empty table", p.target, p.in)
	}
	return err
}

// save stores the cursor, unless the row has been taken since.
func (p *progress) save(ctx context.Context, tx pgx.Tx) error {
	updated, err := tx.Exec(ctx, "UPDATE "+p.in.String()+" SET cursor = $1, saved = now() WHERE name = $2 AND share = $3 AND run = $4",
		string(p.cursor), p.name, p.share.Index, p.run)
	if err == nil && updated.RowsAffected() == 0 {
		return ErrTakenOver
	}
	return err
}
