package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// blocksSQL reports whether uncommitted rows in a table can make another session's rows wait, and whether this user may stage them.
const blocksSQL = `
	SELECT has_database_privilege(current_database(), 'TEMPORARY') AND EXISTS (SELECT FROM pg_index WHERE (indisunique OR indisexclusion)
		AND indrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass($1))) || to_regclass($1)::oid))`

func (t Table) copySQL() string {
	return fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", t, columnNames())
}

// insert stores rows. No timeout of the server ends a COPY whose sink is frozen, and a successor may lack the right to end it.
// So rows that could make the successor's wait are staged in a temporary table, and reach this one by a statement that needs no more input.
func (t Table) insert(ctx context.Context, tx pgx.Tx, rows *rowSource) (int64, error) {
	var blocks bool
	if err := tx.QueryRow(ctx, blocksSQL, t.String()).Scan(&blocks); err != nil {
		return 0, err
	} else if !blocks {
		return rows.copyInto(ctx, tx, t)
	}
	staged := Table{"pg_temp", "harrowgate_staged"}
	if _, err := tx.Exec(ctx, "CREATE TEMPORARY TABLE IF NOT EXISTS "+staged.Name+columnDefinitions()+" ON COMMIT DELETE ROWS"); err != nil {
		return 0, err
	}
	if count, err := rows.copyInto(ctx, tx, staged); count == 0 || err != nil {
		return 0, err
	}
	inserted, err := tx.Exec(ctx, fmt.Sprintf("INSERT INTO %s (%s) TABLE %s", t, columnNames(), staged))
	return inserted.RowsAffected(), err
}
