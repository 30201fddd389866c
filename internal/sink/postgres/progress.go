package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
)

// progressTable is in the schema of the records' table, and has a row for each share of each sink.
const progressTable = "harrowgate_sinks"

const progressDefinitions = `(
	name text, share integer, shares integer NOT NULL, prefix text NOT NULL, target text NOT NULL,
	cursor text NOT NULL DEFAULT '', run bigint NOT NULL DEFAULT 1,
	saved timestamptz NOT NULL DEFAULT now(), witness jsonb, PRIMARY KEY (name, share))`

// setUpLock is the key of the advisory lock under which sinks start, one at a time. Its bytes spell "harrowgt".
const setUpLock = int64(0x686172726f776774)

// ErrTakenOver ends a sink when another copy of it has started.
var ErrTakenOver = errors.New("a newer copy of this sink has taken over")

// A progress is one sink's row in the progress table.
type progress struct {
	name, prefix string
	share        client.Share
	target, in   Table

	// run is the number under which this connection has taken the row. Only the last to take it may change it.
	run int64
	// saved is the row's cursor, and offered the last that a transaction has tried to store.
	saved, offered client.Cursor
	// serverStart tells a server that has run all along, in which only somebody's SQL can have set the tables back.
	serverStart time.Time
	// setBack says that such SQL has changed the cursor since the last transaction. It may have left later rows in the target.
	setBack bool

	// cursor is where the reading goes on.
	cursor client.Cursor
	// rereading has the groups in which the cursor has moved back, and the commit number that it went back to. The target
	// may already have the records that follow. Such a cursor is not saved until all of those have been read.
	rereading map[int]uint64
}

// ownRowSQL selects the row by its name, share, run and saved cursor.
const ownRowSQL = "name = $1 AND share = $2 AND run = $3 AND cursor = $4"

// takeSQL gives the row a new run, unless a newer copy has it. A run is the server's time in milliseconds, followed by
// runRandomBits. So it is higher than all before it, and unlike them, even if the row has been deleted or restored.
const (
	runRandomBits = 20
	takeSQL       = `INSERT INTO %s AS stored (name, share, shares, prefix, target, run)
		VALUES ($1, $2, $3, $4, $5, ((extract(epoch FROM clock_timestamp()) * 1000)::bigint << %d) + $7::bigint)
		ON CONFLICT (name, share) DO UPDATE SET run = greatest(excluded.run, stored.run + 1 + $7::bigint) WHERE stored.run <= $6 OR $6 = 0
		RETURNING run, cursor`
)

// take prepares the tables, and loads the row. No transaction that began earlier can then commit,
// whether of another copy or of this one's lost connection.
func (p *progress) take(ctx context.Context, conn *pgx.Conn, w watchdog, config client.ConsumerConfig) error {
	if err := p.endPredecessor(ctx, conn); err != nil {
		return err
	}
	var serverStart time.Time
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, "SELECT pg_postmaster_start_time() FROM pg_advisory_xact_lock($1)", setUpLock).Scan(&serverStart); err != nil {
			return err
		}
		sameServer := serverStart.Equal(p.serverStart)
		if err := p.checkStillThere(ctx, tx, sameServer); err != nil {
			return err
		}
		if err := p.prepare(ctx, tx); err != nil {
			return err
		}
		if p.serverStart.IsZero() {
			if err := p.divide(ctx, tx, w, config); err != nil {
				return err
			}
		}
		return p.takeRow(ctx, tx, sameServer)
	})
	if err != nil {
		return err
	}
	p.serverStart, p.cursor, p.rereading = serverStart, p.saved, map[int]uint64{}
	if !p.setBack {
		return nil
	}
	from, err := cursor.Parse(string(p.saved))
	p.rereading[0] = 0
	for group, place := range from.Groups {
		p.rereading[group] = uint64(place.After)
	}
	return err
}

// endPredecessor ends the session that has the row, unless that is a newer copy's. A session whose sink is frozen or cut off
// in the middle of a COPY would keep its locks for hours. Each session is known by the advisory lock on its run.
// A sink that will divide the rows ends all their sessions, and one that checkOthers will refuse ends none.
func (p *progress) endPredecessor(ctx context.Context, conn *pgx.Conn) error {
	target, err := p.target.find(ctx, conn)
	if err == nil {
		_, err = conn.Exec(ctx, `
			WITH runs AS (SELECT pid, (classid::bigint << 32) + objid::bigint AS held FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 1)
			SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN runs USING (pid), `+Table{target.Schema, progressTable}.String()+`
			WHERE name = $1 AND prefix = $4 AND target = $5 AND (shares = $6 AND share = $2 OR $3::bigint = 0 AND shares < $6 AND $6 % greatest(shares, 1) = 0)
			AND (run <= $3 OR $3 = 0) AND datname = current_database() AND pid <> pg_backend_pid() AND held = run`,
			p.name, p.share.Index, p.run, p.prefix, target.Name, p.share.Count)
	}
	// There is no predecessor without the tables. One of another user ends by itself, or by its idle timeout.
	if errors.Is(err, pgx.ErrNoRows) || hasCode(err, undefinedTable, insufficientPrivilege) {
		return nil
	}
	return err
}

// prepare creates the tables that are missing, and checks the target.
func (p *progress) prepare(ctx context.Context, tx pgx.Tx) (err error) {
	var created bool
	if p.target, created, err = p.target.ensure(ctx, tx, columnDefinitions()); err != nil {
		return err
	}
	if err = p.target.check(ctx, tx); err != nil {
		return err
	}
	p.in, _, err = Table{p.target.Schema, progressTable}.ensure(ctx, tx, progressDefinitions)
	if err == nil {
		err = p.addWitnessColumn(ctx, tx)
	}
	if err == nil && created { // a new table lacks all that a dropped one of its name had
		_, err = tx.Exec(ctx, "DELETE FROM "+p.in.String()+" WHERE target = $1", p.target.Name)
	}
	return err
}

// takeRow gives the row a new run, and reads its cursor. sameServer says that this sink has taken it before, and the server has not stopped since.
func (p *progress) takeRow(ctx context.Context, tx pgx.Tx, sameServer bool) error {
	if err := p.checkOthers(ctx, tx); err != nil {
		return err
	}
	var stored client.Cursor
	err := tx.QueryRow(ctx, fmt.Sprintf(takeSQL, p.in, runRandomBits),
		p.name, p.share.Index, p.share.Count, p.prefix, p.target.Name, p.run, rand.Int64N(1<<runRandomBits)).Scan(&p.run, &stored)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return ErrTakenOver
	case hasCode(err, noSuchConstraint) && !p.serverStart.IsZero(): // a restore adds the primary key after the rows
		return errAbsent
	case err != nil:
		return err
	}
	if stored != p.saved && stored != p.offered {
		p.setBack = sameServer
	}
	p.saved, p.offered = stored, stored
	if _, err = tx.Exec(ctx, "SELECT pg_advisory_lock_shared($1)", p.run); err == nil {
		err = p.ensureWitness(ctx, tx)
	}
	return err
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
		case name == p.name && (target != p.target.Name || prefix != p.prefix):
			return fmt.Errorf("the sink named %q copies %q into table %q, and a name keeps both; use a new name and a new table", name, prefix, target)
		case name == p.name && shares != p.share.Count:
			return fmt.Errorf("the sink named %q is divided into %d shares; run it with --share I/%[2]d, or divide it into a multiple of that", name, shares)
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

// durableSQL makes a transaction durable, since the cluster may delete the records once it has committed.
// The server's setting can change at any time, so it is fixed for each transaction, and a stricter one is kept.
const durableSQL = "SELECT set_config('synchronous_commit', coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), true)"

// save stores a cursor and its witness, if the row is still as this connection left it.
func (p *progress) save(ctx context.Context, tx pgx.Tx, next client.Cursor, w *witness) error {
	if _, err := tx.Exec(ctx, durableSQL); err != nil {
		return err
	}
	p.offered = next
	updated, err := tx.Exec(ctx, "UPDATE "+p.in.String()+" SET cursor = $5, witness = $6, saved = now() WHERE "+ownRowSQL,
		p.name, p.share.Index, p.run, string(p.saved), string(next), w.text())
	if err == nil && updated.RowsAffected() == 0 {
		return errRowChanged
	}
	return err
}

// advance follows the commit of a transaction that has called save.
func (p *progress) advance() {
	p.saved, p.cursor, p.setBack = p.offered, p.offered, false
	clear(p.rereading)
}
