package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// maxIdentifier is the longest name that PostgreSQL does not cut short.
const maxIdentifier = 63

type column struct {
	Name, Type string
	Nullable   bool
}

// columns are those that the sink fills, in the order of rowSource.appendRow.
var columns = []column{
	{"commit", "bigint", false},
	{"topic_offset", "bigint", false},
	{"session", "bigint", false},
	{"request", "bigint", false},
	{"time", "timestamp with time zone", true},
	{"replica_group", "smallint", false},
	{"view", "text", true},
	{"topic", "text", false},
	{"credential", "text", false},
	{"payload", "bytea", false},
	{"tag", "numeric", true},
	{"expires", "timestamp with time zone", true},
	{"headers", "jsonb", true},
}

func columnNames() string {
	var names []string
	for _, c := range columns {
		names = append(names, c.Name)
	}
	return strings.Join(names, ", ")
}

// columnDefinitions is the list in a CREATE TABLE.
func columnDefinitions() string {
	var definitions []string
	for _, c := range columns {
		definition := c.Name + " " + c.Type
		if !c.Nullable {
			definition += " NOT NULL"
		}
		definitions = append(definitions, definition)
	}
	return "(" + strings.Join(definitions, ", ") + ")"
}

// A Table names a table. Without a Schema, the connection's search path finds it.
type Table struct{ Schema, Name string }

// ParseTable reads "name" or "schema.name". Each part is taken as it is written, as if SQL had it in double quotes.
func ParseTable(text string) (Table, error) {
	parts := strings.Split(text, ".")
	if len(parts) > 2 || slices.ContainsFunc(parts, func(part string) bool { return part == "" || len(part) > maxIdentifier }) {
		return Table{}, fmt.Errorf("%q is not NAME or SCHEMA.NAME, with 1 to %d bytes in each part", text, maxIdentifier)
	}
	if parts[len(parts)-1] == progressTable {
		return Table{}, fmt.Errorf("%s is the table in which sinks keep their cursors", progressTable)
	}
	if len(parts) == 1 {
		return Table{Name: text}, nil
	}
	return Table{parts[0], parts[1]}, nil
}

// String is the name as SQL.
func (t Table) String() string { return t.identifier().Sanitize() }

func (t Table) identifier() pgx.Identifier {
	if t.Schema == "" {
		return pgx.Identifier{t.Name}
	}
	return pgx.Identifier{t.Schema, t.Name}
}

// find returns the table with its schema, or pgx.ErrNoRows.
func (t Table) find(ctx context.Context, conn *pgx.Conn) (Table, error) {
	err := conn.QueryRow(ctx, `SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass($1)`, t.String()).Scan(&t.Schema)
	return t, err
}

// ensure creates the table unless it exists, and returns it with its schema. Unlike
// CREATE TABLE IF NOT EXISTS, it needs the right to create only when it does so.
func (t Table) ensure(ctx context.Context, tx pgx.Tx, definitions string) (_ Table, created bool, err error) {
	if t, err = t.find(ctx, tx.Conn()); !errors.Is(err, pgx.ErrNoRows) {
		return t, false, err
	}
	if _, err = tx.Exec(ctx, "CREATE TABLE "+t.String()+definitions); err != nil {
		return t, false, fmt.Errorf("create table %s: %w", t, err)
	}
	t, err = t.find(ctx, tx.Conn())
	return t, true, err
}

// check refuses a table that could not take every record, or could lose one.
func (t Table) check(ctx context.Context, tx pgx.Tx) error {
	var isTable, unlogged bool
	var encoding string
	err := tx.QueryRow(ctx, `
		SELECT relkind IN ('r', 'p'), current_setting('server_encoding'),
			relpersistence <> 'p' OR EXISTS (SELECT FROM pg_partition_tree(c.oid) JOIN pg_class part ON part.oid = relid WHERE part.relpersistence <> 'p')
		FROM pg_class c WHERE oid = to_regclass($1)`, t.String()).Scan(&isTable, &encoding, &unlogged)
	switch {
	case err != nil:
		return err
	case !isTable:
		return fmt.Errorf("%s is not a table", t)
	case unlogged:
		return fmt.Errorf("table %s or a partition of it is unlogged, so a crash of the database would empty it", t)
	case encoding != "UTF8" && encoding != "SQL_ASCII":
		return fmt.Errorf("the database's encoding is %s, which cannot hold every topic; use a database in UTF8", encoding)
	}

	type found struct {
		Name, Type       string
		Nullable, Filled bool
	}
	rows, _ := tx.Query(ctx, `
		SELECT attname, format_type(atttypid, atttypmod), NOT attnotnull, atthasdef OR attidentity <> ''
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, t.String())
	others, err := pgx.CollectRows(rows, pgx.RowToStructByPos[found])
	if err != nil {
		return err
	}
	var faults []string
	for _, want := range columns {
		i := slices.IndexFunc(others, func(f found) bool { return f.Name == want.Name })
		switch {
		case i < 0:
			faults = append(faults, fmt.Sprintf("column %q is missing (%s)", want.Name, want.Type))
			continue
		case others[i].Type != want.Type:
			faults = append(faults, fmt.Sprintf("column %q is %s, and must be %s", want.Name, others[i].Type, want.Type))
		case want.Nullable && !others[i].Nullable:
			faults = append(faults, fmt.Sprintf("column %q is NOT NULL, but a record need not have a value for it", want.Name))
		}
		others = slices.Delete(others, i, i+1)
	}
	for _, other := range others {
		if !other.Nullable && !other.Filled {
			faults = append(faults, fmt.Sprintf("column %q is NOT NULL without a default, and the sink does not fill it", other.Name))
		}
	}
	if len(faults) > 0 {
		return fmt.Errorf("table %s has the wrong shape; alter it, or name a new table:\n  %s", t, strings.Join(faults, "\n  "))
	}
	return nil
}
