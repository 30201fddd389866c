package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// This file notices what others have done to the two tables while the sink runs.

// errRowChanged says that the sink's row is not as this connection left it. Taking the row again shows why.
var errRowChanged = errors.New("the sink's cursor has been changed")

// errRemoved ends a sink rather than have it fill tables that somebody may be in the middle of restoring.
var errRemoved = errors.New("the table or its cursor in " + progressTable + " was dropped, renamed or deleted while the sink ran; " +
	"let any restore finish, and start the sink again")

// A witness tells whether a table that has been given new storage still has its rows.
// It does after VACUUM FULL. It does not after TRUNCATE, or a restore from an older dump.
type witness struct {
	storage string // the table's id and file; "" if it is not known to have had rows
	commit  uint64 // of the last row that this sink stored, or 0 if it has stored none
}

const storageSQL = "concat(to_regclass($1)::oid, '/', pg_relation_filenode(to_regclass($1)))"

// newWitness returns one for a table as it is now.
func newWitness(ctx context.Context, tx pgx.Tx, t Table) (w witness, err error) {
	err = tx.QueryRow(ctx, "SELECT CASE WHEN EXISTS (SELECT FROM "+t.String()+") THEN "+storageSQL+" ELSE '' END", t.String()).Scan(&w.storage)
	return w, err
}

// verify begins each transaction. It keeps the target from being altered until the transaction
// ends, and checks that both tables are still as the sink knows them. It returns the target's storage.
func (p *progress) verify(ctx context.Context, tx pgx.Tx) (storage string, err error) {
	var own bool
	if _, err = tx.Exec(ctx, "LOCK ONLY "+p.target.String()+" IN ROW EXCLUSIVE MODE"); err == nil {
		err = tx.QueryRow(ctx, "SELECT "+storageSQL+", EXISTS (SELECT FROM "+p.in.String()+" WHERE "+ownRowSQL+")",
			p.target.String(), p.name, p.share.Index, p.run, string(p.saved)).Scan(&storage, &own)
	}
	switch {
	case hasCode(err, undefinedTable):
		return "", errRemoved
	case err != nil:
		return "", err
	case !own:
		return "", errRowChanged
	}
	// COPY's binary format has no types, so the server would take a bigint's bytes for whatever the column has become.
	if err = p.target.check(ctx, tx); err != nil || p.witness.storage == "" || p.witness.storage == storage {
		return storage, err
	}
	// VACUUM FULL keeps the table's id, and counts its rows. TRUNCATE leaves the count unknown.
	var kept bool
	err = tx.QueryRow(ctx, "SELECT oid::text = split_part($2, '/', 1) AND reltuples >= 0 OR EXISTS (SELECT FROM "+p.target.String()+
		" WHERE $3::bigint IN (0, commit)) FROM pg_class WHERE oid = to_regclass($1)", p.target.String(), p.witness.storage, p.witness.commit).Scan(&kept)
	if kept {
		p.witness.storage = storage
	} else if err == nil {
		err = fmt.Errorf("table %s was truncated or restored without its cursor in %s, and has lost rows; "+
			"start the sink again to go on without them, or first drop the table to have it filled again", p.target, progressTable)
	}
	return storage, err
}
