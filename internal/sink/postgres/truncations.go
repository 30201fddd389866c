package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"
)

// TRUNCATE gives a table a new file, and so do VACUUM FULL and some forms of ALTER TABLE. A trigger tells them apart, by counting
// truncations in a sequence. A dump of single tables has their triggers but no functions, and must restore without an error.
// So the trigger counts in its condition, which is never true, and finds the sequence by its name.

// counter returns the sequence that counts the truncations of a table and of its partitions.
func (t Table) counter() Table {
	return Table{t.Schema, fmt.Sprintf("harrowgate_truncations_%x", xxh3.HashString(t.Name))}
}

// countSQL is followed by the counter, which is also $1. It returns the count, or 0 if that means nothing.
// A restore sets the counter back by setval, which leaves log_cnt 0, as in a new sequence. It then starts from a number that it never had.
const countSQL = `
	SELECT CASE WHEN log_cnt > 0 THEN last_value WHEN NOT has_sequence_privilege(to_regclass($1), 'UPDATE') THEN 0
		WHEN setval(to_regclass($1), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint) > 0 THEN nextval(to_regclass($1)) END FROM `

// leastRestart tells truncations, which each add 1, from a counter that has started again from the time in microseconds.
// A crash can cause that too, so it is no evidence of a truncation.
const leastRestart = 1000

// triggerSQL selects the working trigger of the table c, if it counts in the sequence $2.
const triggerSQL = `pg_trigger t WHERE tgrelid = c.oid AND tgname = 'harrowgate_truncated' AND tgenabled = 'A' AND strpos(pg_get_triggerdef(t.oid), quote_literal($2::text)) > 0`

// createTriggersSQL returns the statements that give the tables $1 their triggers, or null if all have one.
const createTriggersSQL = `
	SELECT string_agg(format('CREATE OR REPLACE TRIGGER harrowgate_truncated AFTER TRUNCATE ON %1$s WHEN (nextval(to_regclass(%2$L)) < 0)
		EXECUTE FUNCTION suppress_redundant_updates_trigger(); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER harrowgate_truncated', c.oid::regclass, $2::text), ';')
	FROM pg_class c WHERE c.oid = ANY ($1) AND pg_has_role(relowner, 'USAGE') AND NOT EXISTS (SELECT FROM ` + triggerSQL + `)`

// maxTriggerWait bounds the wait for a table's lock, since other writers queue behind it.
const maxTriggerWait = 2 * time.Second

// countTruncations gives both tables their triggers. The server may refuse that, as it does if another user owns
// a table or is writing to it. The sink then takes any new file for a truncation, and tries again at its next start.
func (p *progress) countTruncations(ctx context.Context, conn *pgx.Conn, wait time.Duration) error {
	for _, t := range []Table{p.target, p.in} {
		err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return p.createTriggers(ctx, tx, t, min(wait, maxTriggerWait)) })
		if _, refused := errors.AsType[*pgconn.PgError](err); err != nil && (!refused || conn.IsClosed()) {
			return err
		}
	}
	return nil
}

func (p *progress) createTriggers(ctx context.Context, tx pgx.Tx, t Table, wait time.Duration) error {
	files, err := t.files(ctx, tx)
	if maps.DeleteFunc(files, func(_ uint32, s storage) bool { return s.Truncations != "" }); len(files) == 0 || err != nil {
		return err
	}
	var triggers *string
	if err = tx.QueryRow(ctx, createTriggersSQL, slices.Collect(maps.Keys(files)), t.counter().String()).Scan(&triggers); err != nil {
		return err
	}
	if _, err = tx.Exec(ctx, fmt.Sprint("SET LOCAL lock_timeout = ", wait.Milliseconds()+1)); err == nil {
		err = p.ensureCounter(ctx, tx, t.counter())
	}
	if err == nil && triggers != nil {
		_, err = tx.Exec(ctx, *triggers)
	}
	return err
}

// ensureCounter makes a sequence that is dumped and dropped with the cursors, for which it must have their owner.
// Whoever may truncate or dump the tables must be able to use it.
func (p *progress) ensureCounter(ctx context.Context, tx pgx.Tx, counter Table) error {
	var quotedOwner string
	var missing bool
	err := tx.QueryRow(ctx, "SELECT relowner::regrole::text, to_regclass($2) IS NULL FROM pg_class WHERE oid = $1::text::regclass",
		p.in.String(), counter.String()).Scan(&quotedOwner, &missing)
	if err == nil && missing {
		_, err = tx.Exec(ctx, fmt.Sprintf("CREATE SEQUENCE %[1]s; ALTER SEQUENCE %[1]s OWNER TO %[2]s; ALTER SEQUENCE %[1]s OWNED BY %[3]s.name", counter, quotedOwner, p.in))
	}
	if err == nil {
		_, err = tx.Exec(ctx, "GRANT USAGE, SELECT ON "+counter.String()+" TO PUBLIC")
	}
	return err
}
