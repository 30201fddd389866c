package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// This file notices what others have done to the two tables while the sink runs.

// errRowChanged says that the sink's row is not as this connection left it. Taking the row again shows why.
var errRowChanged = errors.New("the sink's cursor has been changed")

// errRemoved ends a sink rather than have it fill tables that somebody may be in the middle of restoring.
var errRemoved = errors.New("the table or its cursor in " + progressTable + " was dropped, renamed or deleted while the sink ran; " +
	"let any restore finish, and start the sink again")

// errAbsent is an outage. A sink that ended might be restarted by its supervisor, and fill tables to which a restore then adds the same rows.
var errAbsent = errors.New("the database has lost the table or its cursor in " + progressTable + "; " +
	"restore both, or restart the sink to have the table filled again")

// checkStillThere keeps a sink that has had its row from making that or the tables again.
func (p *progress) checkStillThere(ctx context.Context, tx pgx.Tx, sameServer bool) error {
	if p.serverStart.IsZero() {
		return nil
	}
	var exists bool
	_, err := tx.Exec(ctx, "LOCK ONLY "+p.target.String()+" IN ACCESS SHARE MODE")
	if err == nil {
		err = tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+p.in.String()+" WHERE name = $1 AND share = $2)", p.name, p.share.Index).Scan(&exists)
	}
	switch {
	case exists || err != nil && !hasCode(err, undefinedTable, undefinedSchema):
		return err
	case sameServer:
		return errRemoved
	}
	return errAbsent
}

// verify begins each transaction. It keeps the target from being altered until the transaction ends, and checks that both
// tables are still as the sink knows them. It returns the stored witness, or nil, and one for the same row as things are now.
func (p *progress) verify(ctx context.Context, tx pgx.Tx, w watchdog) (stored, now *witness, err error) {
	if _, err = tx.Exec(ctx, "LOCK ONLY "+p.target.String()+" IN ROW EXCLUSIVE MODE"); err == nil {
		err = tx.QueryRow(ctx, "SELECT witness FROM "+p.in.String()+" WHERE "+ownRowSQL, p.name, p.share.Index, p.run, string(p.saved)).Scan(&stored)
	}
	switch {
	case hasCode(err, undefinedTable):
		return nil, nil, errRemoved
	case errors.Is(err, pgx.ErrNoRows) || hasCode(err, undefinedColumn):
		return nil, nil, errRowChanged
	case err != nil:
		return nil, nil, err
	}
	// COPY's binary format has no types, so the server would take a bigint's bytes for whatever the column has become.
	if err = p.target.check(ctx, tx); err != nil {
		return nil, nil, err
	}
	observed, err := p.observe(ctx, tx)
	if err == nil && stored != nil {
		observed.Last = stored.Last
		err = p.checkWitness(ctx, tx, w, *stored, observed)
	}
	return stored, &observed, err
}
