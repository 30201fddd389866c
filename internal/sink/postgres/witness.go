package postgres

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A witness is stored with the cursor, and tells whether the target has since been truncated or restored without it.
// Users may delete any rows, so a missing row shows nothing by itself. But deleting leaves a table its files.
type witness struct {
	// Files maps the ids of the target, or of its newest partitions, to their files.
	Files map[uint32]storage `json:"files"`
	// Cursors is the id and the file of the progress table.
	Cursors string `json:"cursors"`
	// Last is the last row that the sink stored. It is zero, which no row matches, if the sink knows only that the target had rows.
	Last rowID `json:"last"`
}

// A rowID names a row. Each group has its own commit numbers.
type rowID struct {
	Group  int    `json:"group"`
	Commit uint64 `json:"commit"`
}

// A storage is one table's file, and the id of its TOAST table.
type storage struct {
	File  uint32 `json:"file"`
	Toast uint32 `json:"toast"`
}

// observeSQL takes the target and the progress table.
const observeSQL = `
	SELECT (
		SELECT jsonb_object_agg(oid::text, jsonb_build_object('file', relfilenode::bigint, 'toast', reltoastrelid::bigint)) FROM (
			SELECT oid, relfilenode, reltoastrelid FROM pg_class
			WHERE relkind = 'r' AND oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass($1))) || to_regclass($1)::oid)
			ORDER BY oid DESC LIMIT 64
		) newest
	), concat(to_regclass($2)::oid, '/', pg_relation_filenode(to_regclass($2)))`

// keptSQL reports whether any table among some files is still the target or its partition, and has that file or a copy of it.
// ALTER TABLE gives a copy a new TOAST table.
// VACUUM FULL and CLUSTER give a table and its TOAST table new files in one command, whereas TRUNCATE takes one for each.
const keptSQL = `
	SELECT EXISTS (
		SELECT FROM jsonb_each_text($1) JOIN pg_class c ON c.oid = key::oid LEFT JOIN pg_class toast ON toast.oid = c.reltoastrelid
		WHERE (c.oid = to_regclass($2) OR c.oid IN (SELECT relid FROM pg_partition_tree(to_regclass($2))))
			AND (c.relfilenode = (value::jsonb ->> 'file')::oid OR c.reltoastrelid <> (value::jsonb ->> 'toast')::oid OR c.xmin = toast.xmin AND c.cmin = toast.cmin))`

// observe returns a witness for the tables as they are now.
func (p *progress) observe(ctx context.Context, tx pgx.Tx) (w witness, err error) {
	err = tx.QueryRow(ctx, observeSQL, p.target.String(), p.in.String()).Scan(&w.Files, &w.Cursors)
	return w, err
}

// addWitnessColumn is for a progress table of 0.5.0, whose sinks ignore the column.
func (p *progress) addWitnessColumn(ctx context.Context, tx pgx.Tx) error {
	var has bool
	err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = 'witness')", p.in.String()).Scan(&has)
	if has || err != nil {
		return err
	}
	alter := "ALTER TABLE " + p.in.String() + " ADD witness jsonb"
	if _, err = tx.Exec(ctx, alter); hasCode(err, insufficientPrivilege) {
		return fmt.Errorf("%w; have its owner run: %s", err, alter)
	}
	return err
}

// ensureWitness gives the row a witness if it has none, and the target has rows.
func (p *progress) ensureWitness(ctx context.Context, tx pgx.Tx) error {
	w, err := p.observe(ctx, tx)
	if err == nil {
		_, err = tx.Exec(ctx, "UPDATE "+p.in.String()+" SET witness = $1 WHERE name = $2 AND share = $3 AND witness IS NULL AND EXISTS (SELECT FROM "+p.target.String()+")",
			w.text(), p.name, p.share.Index)
	}
	return err
}

// text returns the column's value, which is null for no witness.
func (w *witness) text() *string {
	if w == nil {
		return nil
	}
	encoded, _ := json.Marshal(w) // which cannot fail for these fields
	return new(string(encoded))
}

// checkWitness refuses a target that has lost both its files and the last row, unless the cursor was restored with it.
func (p *progress) checkWitness(ctx context.Context, tx pgx.Tx, w watchdog, stored, now witness) error {
	kept := stored.Cursors != now.Cursors || len(stored.Files) == 0
	for id, file := range stored.Files {
		kept = kept || now.Files[id] == file
	}
	if kept {
		return nil
	}
	files, _ := json.Marshal(stored.Files)
	if err := tx.QueryRow(ctx, keptSQL, string(files), p.target.String()).Scan(&kept); kept || err != nil {
		return err
	}
	w.pause() // the search may read the whole table
	defer w.restart()
	if _, err := tx.Exec(ctx, liftTimeoutsSQL); err != nil {
		return err
	}
	err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+p.target.String()+" WHERE replica_group = $1 AND commit = $2)", stored.Last.Group, stored.Last.Commit).Scan(&kept)
	if kept || err != nil {
		return err
	}
	return fmt.Errorf("table %s was truncated or restored without its cursor in %s, and may lack rows; restore that too, "+
		"or drop the table to have it filled again, or set the column witness of the sink's cursors to null to go on without those rows", p.target, p.in)
}
