package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A witness is stored with the cursor, and tells whether the target has since been truncated or restored without it.
// Users may delete any rows, so a missing row shows nothing by itself.
type witness struct {
	Files    files `json:"files"`    // of the target
	Progress files `json:"progress"` // of the progress table
	// Last is the last row that the sink stored. It is zero, which no row matches, if the sink knows only that the target had rows.
	Last rowID `json:"last"`
}

// A rowID names a row. Each group has its own commit numbers.
type rowID struct {
	Group  int    `json:"group"`
	Commit uint64 `json:"commit"`
}

// files maps the id of a table, or those of its newest partitions, to their storage.
type files map[uint32]storage

type storage struct {
	File uint32 `json:"file"`
	// Truncations changes whenever the table is truncated, or its trigger is changed. It is empty if no trigger counts those.
	Truncations string `json:"truncations,omitempty"`
}

// keeps reports whether a table certainly has not been truncated since it had an earlier storage.
func (s storage) keeps(earlier storage) bool {
	return s.File == earlier.File || s.Truncations != "" && s.Truncations == earlier.Truncations
}

// replaces reports whether a table is known to have been dropped or truncated since then. A dropped table's storage is zero.
func (s storage) replaces(earlier storage) bool {
	rise := s.count() - earlier.count()
	return s.File == 0 || s.File != earlier.File && earlier.count() != 0 && 0 < rise && rise < leastRestart
}

// count returns the counter's value, or 0 if there is none.
func (s storage) count() int64 {
	_, digits, _ := strings.Cut(s.Truncations, "/")
	count, _ := strconv.ParseInt(digits, 10, 64)
	return count
}

// filesSQL takes a table and its counter. Each storage's Truncations has only the version of its trigger.
const filesSQL = `
	SELECT has_sequence_privilege(to_regclass($2), 'SELECT') IS TRUE, jsonb_object_agg(oid::text,
		jsonb_build_object('file', relfilenode::bigint, 'truncations', (SELECT t.xmin::text FROM ` + triggerSQL + `))
	) FROM (
		SELECT oid, relfilenode FROM pg_class
		WHERE relkind = 'r' AND oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass($1))) || to_regclass($1)::oid)
		ORDER BY oid DESC LIMIT 64
	) c`

func (t Table) files(ctx context.Context, tx pgx.Tx) (f files, err error) {
	var readable bool
	var count int64
	if err = tx.QueryRow(ctx, filesSQL, t.String(), t.counter().String()).Scan(&readable, &f); err == nil && readable {
		err = tx.QueryRow(ctx, countSQL+t.counter().String(), t.counter().String()).Scan(&count)
	}
	for id, s := range f {
		if count == 0 || s.Truncations == "" {
			f[id] = storage{File: s.File}
		} else {
			f[id] = storage{s.File, fmt.Sprint(s.Truncations, "/", count)}
		}
	}
	return f, err
}

// observe returns a witness for the tables as they are now.
func (p *progress) observe(ctx context.Context, tx pgx.Tx) (w witness, err error) {
	if w.Files, err = p.target.files(ctx, tx); err == nil {
		w.Progress, err = p.in.files(ctx, tx)
	}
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

// checkWitness refuses a target that may have been truncated or replaced and lacks the last row, unless the cursor was restored with it.
func (p *progress) checkWitness(ctx context.Context, tx pgx.Tx, w watchdog, stored, now witness) error {
	kept := len(stored.Files) == 0
	for id, earlier := range stored.Files {
		kept = kept || now.Files[id].keeps(earlier)
	}
	for id, earlier := range stored.Progress {
		kept = kept || now.Progress[id].replaces(earlier)
	}
	if kept {
		return nil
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
	what := "was truncated or restored"
	for id, earlier := range stored.Files {
		if !now.Files[id].replaces(earlier) {
			what = "has lost its last row and its file, and no trigger shows how. Either rows were deleted and it was rewritten, as by VACUUM FULL, or it was truncated or restored"
		}
	}
	return fmt.Errorf("table %s %s without its cursor in %s, and may lack rows; restore that too, "+
		"or drop the table to have it filled again, or set the column witness of the sink's cursors to null to go on without those rows", p.target, what, p.in)
}
