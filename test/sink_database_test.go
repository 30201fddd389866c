package test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/pgtest"
	"corvale.example/harrowgate/internal/lab/releases"
)

// These tests change the database, or make it slow, under a sink.

func calmBackOffice(t *testing.T) *backOffice {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.command(o.sink())
	return o
}

func (o *backOffice) awaitSQL(query string) {
	o.t.Helper()
	o.eventually("a query has a row", func() error {
		if !pgtest.Column[bool](o.db, "SELECT EXISTS ("+query+")")[0] {
			return fmt.Errorf("%s has none", query)
		}
		return nil
	})
}

// hold runs statements in a transaction, and returns what ends that.
func (o *backOffice) hold(sql string) (release func()) {
	conn := o.db.Connect()
	_, err := conn.Exec(o.ctx(), "BEGIN; "+sql)
	o.must(err)
	return func() { o.must(conn.Close(o.ctx())) }
}

// onEachRow has the table run a statement of PL/pgSQL when it has taken a row.
func (o *backOffice) onEachRow(statement string) {
	o.db.Exec(`CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + statement + `; RETURN NULL; END $$;
		CREATE TRIGGER work AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION work()`)
}

func TestARunningSinkRefillsTablesThatAreSetBack(t *testing.T) {
	o := calmBackOffice(t)
	o.follow()
	const cursorBack = "TRUNCATE harrowgate_sinks; INSERT INTO harrowgate_sinks SELECT * FROM old_sinks;"
	var want []string
	for i, restore := range []string{"TRUNCATE readings; INSERT INTO readings SELECT * FROM old_readings;" + cursorBack, "LOCK readings;" + cursorBack} {
		want = append(want, o.store(fmt.Sprint("dumped", i), 3)...)
		o.awaitRows(len(want))
		o.db.Exec("CREATE TABLE old_readings AS TABLE readings; CREATE TABLE old_sinks AS TABLE harrowgate_sinks")
		want = append(want, o.store(fmt.Sprint("undone", i), 3)...)
		o.awaitRows(len(want))
		o.db.Exec(restore + "DROP TABLE old_readings, old_sinks")
		want = append(want, o.store(fmt.Sprint("later", i), 3)...)
		o.awaitSQL("SELECT FROM readings WHERE payload = '" + want[len(want)-1] + "'")
		o.expectPayloads(want)
	}
}

func TestARunningSinkRefusesATableThatWasChanged(t *testing.T) {
	o := calmBackOffice(t)
	var want []string
	for change, word := range map[string]string{
		"ALTER TABLE readings ALTER topic_offset TYPE numeric": `"topic_offset" is numeric`,
		"ALTER TABLE readings SET UNLOGGED":                    "unlogged",
		"ALTER TABLE readings RENAME TO earlier":               "renamed",
		"TRUNCATE readings":                                    "truncated",
		"TRUNCATE readings, harrowgate_sinks":                  "deleted",
	} {
		sink := o.follow()
		for _, sql := range []string{"VACUUM FULL readings", "ALTER TABLE readings ADD note text", change} {
			want = append(want, o.store(fmt.Sprint("gw", len(want)), 1)...)
			o.awaitRows(len(want))
			o.db.Exec(sql)
		}
		want = append(want, o.store(fmt.Sprint("gw", len(want)), 1)...)
		o.expectEnd(sink, 1, word)
		o.db.Exec("DROP TABLE IF EXISTS readings")
		o.command(o.sink())
		o.expectPayloads(want)
	}
}

func TestASinkYieldsToTheCopyThatHasMadeItsTableAnew(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	before, first := o.store("before", 3), o.follow()
	o.awaitSQL("SELECT FROM pg_class WHERE relname = 'readings'")
	o.awaitRows(3)
	release := o.hold("LOCK readings") // so that the sink is frozen outside a transaction that has the table
	o.must(first.Process.Signal(syscall.SIGSTOP))
	o.db.Exec("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted")
	release()
	o.db.Exec("ALTER TABLE readings RENAME TO earlier")
	o.follow()
	o.awaitSQL("SELECT FROM pg_class WHERE relname = 'readings'")
	after := o.store("after", 3)
	o.awaitRows(6)
	o.must(first.Process.Signal(syscall.SIGCONT))
	o.expectEnd(first, 1, "taken over")
	o.expectPayloads(before, after)
}

// The first copy's COPY has put its rows in the index, and stays active.
func TestASinkThatIsFrozenInACopyDoesNotBlockItsSuccessor(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec("CREATE UNIQUE INDEX ON readings (replica_group, commit, view)")
	o.onEachRow("PERFORM pg_sleep(3600) WHERE current_setting('application_name') = 'frozen'")
	stored, frozen := o.store("a", 3), o.follow("--dsn", o.db.DSN+" application_name=frozen")
	o.awaitSQL("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	o.must(frozen.Process.Signal(syscall.SIGSTOP))
	o.command(o.sink())
	o.must(frozen.Process.Signal(syscall.SIGCONT))
	o.expectEnd(frozen, 1, "taken over")
	o.expectPayloads(stored)
}

func TestASilentDatabaseIsAnOutage(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec("CREATE SEQUENCE tries")
	o.onEachRow("PERFORM pg_sleep(3600) WHERE nextval('tries') <= 2")
	stored := o.store("a", 3)
	o.commandFails(o.sink("--timeout", "5s"), "has not answered for 5s")
	o.follow("--timeout", "2s")
	o.awaitRows(3)
	o.expectPayloads(stored)
}

func TestAFollowingSinkOutlastsTheServersTimeouts(t *testing.T) {
	o := calmBackOffice(t)
	o.onEachRow("PERFORM pg_sleep(0.08)")
	stored, release := o.store("a", 20), o.hold("CREATE INDEX ON readings (commit)")
	sink := o.follow("--dsn", o.db.DSN+" lock_timeout=700 statement_timeout=1000")
	waited := map[int]bool{}
	o.eventually("a second connection waits for the index", func() error {
		for _, pid := range pgtest.Column[int](o.db, "SELECT pid FROM pg_locks WHERE NOT granted") {
			waited[pid] = true
		}
		if len(waited) < 2 {
			return fmt.Errorf("%d have", len(waited))
		}
		return nil
	})
	release()
	o.awaitRows(len(stored))
	o.must(sink.Process.Signal(syscall.SIGTERM))
	o.expectEnd(sink, 0)
	o.expectPayloads(stored)
}

// Together the rows take longer than the timeout.
func TestASinkThatDoesNotFollowFillsASlowTable(t *testing.T) {
	o := calmBackOffice(t)
	o.onEachRow("PERFORM pg_sleep(0.02)")
	stored := o.store("a", 520)
	o.command(o.sink("--timeout", "10s"))
	o.expectPayloads(stored)
}

func TestASinkThatDoesNotFollowRefillsASlowTableAfterASalvage(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	kept, restore := o.store("kept", 1), o.backUp()
	lost := o.store("lost", 1)
	o.command(o.sink())
	restore()
	later := o.store("new", 1)
	o.onEachRow("PERFORM pg_sleep(11)")
	o.command(o.sink("--timeout", "10s"))
	o.expectPayloads(kept, lost, later)
}

func TestASinkFollowsThroughTheDeletionOfAllRows(t *testing.T) {
	o := calmBackOffice(t)
	o.follow()
	o.store("a", 3)
	o.awaitRows(3)
	o.db.Exec("DELETE FROM readings")
	o.db.Exec("VACUUM FULL readings")
	later := o.store("b", 3)
	o.awaitRows(3)
	o.expectPayloads(later)
}

// partitionReadings replaces the table with one whose rows go to the partition of their gateway: "old", or the rest.
const partitionReadings = `ALTER TABLE readings RENAME TO plain; CREATE TABLE readings (LIKE plain) PARTITION BY LIST (credential);
	CREATE TABLE old PARTITION OF readings FOR VALUES IN ('old'); CREATE TABLE rest PARTITION OF readings DEFAULT;
	INSERT INTO readings TABLE plain; DROP TABLE plain`

// restoreBeside keeps the table under another name, and gives its name to one that lacks the last row.
const restoreBeside = `ALTER TABLE readings RENAME TO damaged; CREATE TABLE readings (LIKE damaged);
	INSERT INTO readings SELECT * FROM damaged WHERE commit < (SELECT max(commit) FROM damaged)`

// remake replaces a table with a new one that has some of its rows, as a restore does.
func remake(table, where string) string {
	return fmt.Sprintf(`ALTER TABLE %[1]s RENAME TO dumped; CREATE TABLE %[1]s (LIKE dumped INCLUDING ALL);
		INSERT INTO %[1]s SELECT * FROM dumped WHERE %[2]s; DROP TABLE dumped`, table, where)
}

func TestTheSinkRefusesATableThatWasTruncatedOrRestoredBetweenItsRuns(t *testing.T) {
	o := calmBackOffice(t)
	for i, step := range []struct {
		sql     []string
		refused bool
	}{
		{[]string{"TRUNCATE readings"}, true},
		{[]string{"TRUNCATE readings", "ANALYZE readings", "VACUUM readings"}, true},
		{[]string{remake("readings", "commit < (SELECT max(commit) FROM dumped)")}, true},
		{[]string{remake("readings", "true")}, false},
		{[]string{restoreBeside}, true},
		{[]string{"DELETE FROM readings", "CREATE INDEX ON readings (time)", "VACUUM FULL readings", "ANALYZE readings"}, false},
		{[]string{"DELETE FROM readings", remake("readings", "true"), remake("harrowgate_sinks", "true")}, false},
		{[]string{"DELETE FROM readings", "ALTER TABLE readings ADD luck float DEFAULT random()"}, false},
		{[]string{partitionReadings}, false},
		{[]string{"TRUNCATE readings"}, true},
		{[]string{"TRUNCATE old, rest", "VACUUM FULL readings"}, true},
		{[]string{"DELETE FROM readings", "VACUUM FULL readings"}, false},
		{[]string{"ALTER TABLE rest DISABLE TRIGGER USER; ALTER TABLE old DISABLE TRIGGER USER", "TRUNCATE readings"}, true},
		{[]string{"TRUNCATE old", "DELETE FROM readings"}, false},
		{[]string{"DROP TABLE old"}, false},
	} {
		o.store(fmt.Sprint("gw", i), 3)
		o.command(o.sink(), ": 3\n")
		t.Log(step.sql)
		for _, sql := range step.sql {
			o.db.Exec(sql)
		}
		if step.refused {
			o.commandFails(o.sink(), "truncated or restored")
			o.commandFails(o.sink(), "truncated or restored")
			o.db.Exec("UPDATE harrowgate_sinks SET witness = NULL")
		}
		o.command(o.sink(), ": 0\n")
	}
}

// The sink's user may only create tables, and another user truncates them.
func TestTheSinkTellsATruncationFromDeletedRowsWhateverFollows(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.db.Exec("CREATE USER sink; CREATE USER other; GRANT CREATE ON SCHEMA public TO sink")
	sink := o.sink("--dsn", o.db.DSN+" user=sink")
	o.command(sink)
	o.db.Exec("GRANT TRUNCATE ON readings TO other")
	for i, following := range [][]string{
		{"VACUUM FULL readings"},
		{"VACUUM FULL readings, harrowgate_sinks"},
		{"ALTER TABLE readings SET (fillfactor = 90)"},
		{"ALTER TABLE readings ADD luck float DEFAULT random()", "ALTER TABLE readings DROP luck"},
		{"VACUUM FULL readings", "GRANT SELECT ON readings TO public"},
	} {
		change := func(gateway, first string) {
			o.store(fmt.Sprint(gateway, i), 3)
			o.command(sink, ": 3\n")
			t.Log(first, following)
			for _, sql := range append([]string{first}, following...) {
				o.db.Exec(sql)
			}
		}
		change("deleted", "DELETE FROM readings")
		change("truncated", "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL ROLE other; TRUNCATE readings; COMMIT")
		o.commandFails(sink, "truncated or restored")
		o.db.Exec("UPDATE harrowgate_sinks SET witness = NULL")
	}
}

// runEmptiedAndVacuumed runs a sink after the table has lost its rows and its file, without a truncation.
func (o *backOffice) runEmptiedAndVacuumed(sink []string) error {
	o.db.Exec("DELETE FROM readings")
	o.db.Exec("VACUUM FULL readings")
	_, err := o.tryCommand(sink...)
	return err
}

func TestASuperusersSinkCountsTheTruncationsOfAnotherRolesTables(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec(`CREATE ROLE "the App"`)
	for _, table := range []string{"readings", "harrowgate_sinks"} {
		o.db.Exec(remake(table, "true") + "; ALTER TABLE " + table + ` OWNER TO "the App"`)
	}
	o.store("a", 3)
	o.command(o.sink(), ": 3\n")
	o.must(o.runEmptiedAndVacuumed(o.sink()))
}

// The crash changes both tables' counts, and the vacuum both their files.
func TestTheSinkRefusesATableThatWasTruncatedAndVacuumedAfterACrash(t *testing.T) {
	o := calmBackOffice(t)
	o.store("a", 3)
	o.command(o.sink())
	o.db.Crash()
	o.db.Start()
	o.db.Exec("TRUNCATE readings")
	o.db.Exec("VACUUM FULL readings, harrowgate_sinks")
	o.commandFails(o.sink(), "truncated or restored")
}

func TestTheSinkAcceptsATableThatWasEmptiedAndVacuumedAfterACrash(t *testing.T) {
	o := calmBackOffice(t)
	try := func(gateway, sql string) error {
		o.db.Exec(sql)
		o.store(gateway, 3)
		o.command(o.sink())
		o.db.Crash()
		o.db.Start()
		return o.runEmptiedAndVacuumed(o.sink())
	}
	o.must(try("settled", "CHECKPOINT"))
	knownbug.Expect(t, try("counted", "TRUNCATE readings; UPDATE harrowgate_sinks SET witness = NULL"))
}

// Without a trigger that has worked all along, the two leave the same rows, catalog and statistics.
func TestASinkThatCannotTellAVacuumFromATruncationSaysSo(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec("CREATE USER second; GRANT SELECT, INSERT, UPDATE ON readings, harrowgate_sinks TO second")
	sink := o.sink("--dsn", o.db.DSN+" user=second")
	try := func(gateway string) error {
		o.store(gateway, 3)
		o.command(sink)
		return o.runEmptiedAndVacuumed(sink)
	}
	o.must(try("with-the-owners-trigger"))
	o.store("counted", 3)
	o.command(sink)
	o.db.Exec("TRUNCATE readings")
	o.commandFails(sink, `"readings" was truncated or restored`)
	for i, sql := range []string{"ALTER TABLE readings DISABLE TRIGGER ALL; ALTER TABLE readings ENABLE TRIGGER ALL", "DROP TRIGGER harrowgate_truncated ON readings"} {
		o.db.Exec(sql + "; UPDATE harrowgate_sinks SET witness = NULL")
		o.must(mentions(fmt.Sprint(try(fmt.Sprint("doubted", i))), []string{"no trigger shows how", "VACUUM FULL"}))
	}
}

// The trigger runs as the transaction commits. work_mem shows that the sink's session has read the new settings.
func TestTheSinksCommitsStayDurableWhenTheServersSettingChanges(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec(`CREATE TABLE commits (work_mem text, synchronous text);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN INSERT INTO commits VALUES (current_setting('work_mem'), current_setting('synchronous_commit')); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER note AFTER INSERT ON readings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()`)
	o.follow()
	o.store("before", 1)
	o.awaitRows(1)
	for _, sql := range []string{"ALTER SYSTEM SET synchronous_commit = off", "ALTER SYSTEM SET work_mem = '7MB'", "SELECT pg_reload_conf()"} {
		o.db.Exec(sql)
	}
	const since = "SELECT DISTINCT synchronous FROM commits WHERE work_mem = '7MB'"
	gateway := o.client("after", 1)
	o.eventually("the sink has committed since", func() error {
		if o.publish(gateway, "t", ""); len(pgtest.Column[string](o.db, since)) == 0 {
			return errors.New("it has not")
		}
		return nil
	})
	o.expectRows(since, "on")
}

// restoreDump fails at any error in the dump.
func (o *backOffice) restoreDump(dump, database string) {
	o.t.Helper()
	o.db.Run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", dump, "-d", o.db.DSN+" dbname="+database)
}

func TestDumpsOfTheSinksTablesRestoreInAnotherDatabase(t *testing.T) {
	o := calmBackOffice(t)
	o.store("a", 3)
	o.command(o.sink())
	dump := filepath.Join(t.TempDir(), "dump")
	for database, tables := range map[string]string{"one": "readings", "two": "readings|harrowgate_sinks"} {
		o.db.Exec("CREATE DATABASE " + database)
		o.db.Run("pg_dump", "-t", tables, "-f", dump, o.db.DSN)
		o.restoreDump(dump, database)
	}
	o.command(o.sink("--dsn", o.db.DSN+" dbname=two"), ": 0\n")
}

func TestTheSinkRefusesOlderRowsThatAreRestoredWithTheirCountOfTruncations(t *testing.T) {
	o := calmBackOffice(t)
	o.store("dumped", 3)
	o.command(o.sink())
	dump := filepath.Join(t.TempDir(), "dump")
	o.db.Run("pg_dump", "--data-only", "--exclude-table-data", "harrowgate_sinks", "-f", dump, o.db.DSN)
	o.must(mentions(fileText(dump), []string{"setval"}))
	for _, gateway := range []string{"once", "again"} {
		o.store(gateway, 3)
		o.command(o.sink(), ": 3\n")
		o.db.Exec("TRUNCATE readings")
		o.restoreDump(dump, "postgres")
		o.commandFails(o.sink(), "truncated or restored")
		o.db.Exec("UPDATE harrowgate_sinks SET witness = NULL")
	}
}

func TestAFollowingSinkWaitsForTheRestoreOfAnEmptyServer(t *testing.T) {
	o := calmBackOffice(t)
	sink, dumped, dump := o.follow(), o.store("dumped", 3), filepath.Join(t.TempDir(), "dump")
	o.awaitRows(3)
	o.db.Run("pg_dump", "-f", dump, o.db.DSN)
	later := o.store("later", 3)
	o.awaitRows(6)
	o.must(sink.Process.Signal(syscall.SIGSTOP))
	o.db.Crash()
	o.db.Start()
	o.db.Exec("DROP TABLE readings, harrowgate_sinks")
	o.must(sink.Process.Signal(syscall.SIGCONT))
	o.awaitSQL("SELECT FROM pg_stat_database WHERE datname = current_database() AND xact_rollback > 1 OR to_regclass('readings') IS NOT NULL")
	o.restoreDump(dump, "postgres")
	o.awaitRows(6)
	o.expectPayloads(dumped, later)
}

// A restore makes triggers long after it has given the tables their rows and keys, and fails at one that exists.
func TestASinkThatConnectsDuringARestoreLeavesTheTriggersToIt(t *testing.T) {
	o := calmBackOffice(t)
	o.follow()
	o.store("dumped", 3)
	o.awaitRows(3)
	triggers := pgtest.Column[string](o.db, "SELECT string_agg(pg_get_triggerdef(oid), ';') FROM pg_trigger")[0]
	o.db.Exec("DROP TRIGGER harrowgate_truncated ON readings; DROP TRIGGER harrowgate_truncated ON harrowgate_sinks")
	o.db.Crash()
	o.db.Start()
	o.store("later", 3)
	o.awaitRows(6)
	o.db.Exec(triggers)
}

func TestARunningSinkRefusesATableThatWasRestoredBesideTheRenamedOne(t *testing.T) {
	o := calmBackOffice(t)
	sink := o.follow()
	o.store("a", 3)
	o.awaitRows(3)
	o.db.Exec(restoreBeside)
	o.expectEnd(sink, 1, "truncated or restored")
}

func TestTheSinkTakesNoOtherRowForItsLast(t *testing.T) {
	o := calmBackOffice(t)
	o.store("a", 3)
	o.command(o.sink())
	o.db.Exec(remake("readings", "true") + "; UPDATE readings SET replica_group = 1")
	o.commandFails(o.sink(), "truncated or restored")

	o.db.Exec("UPDATE harrowgate_sinks SET witness = NULL") // as 0.5.0 leaves it
	o.command(o.sink(), ": 0\n")
	o.db.Exec(remake("readings", "commit < (SELECT max(commit) FROM dumped)"))
	o.commandFails(o.sink(), "truncated or restored")
}

func TestARunningSinkRefusesAPartitionedTableThatWasTruncatedAndAnalyzed(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec(partitionReadings)
	sink := o.follow()
	o.store("a", 3)
	o.awaitRows(3)
	o.db.Exec("TRUNCATE readings; ANALYZE readings")
	o.expectEnd(sink, 1, "truncated")
}

// The trigger stands for a COPY that waits for a frozen sink's input. It lets any other statement end once the sink is frozen.
func TestAFrozenSinkOfAnotherUserDoesNotBlockItsSuccessor(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec(`CREATE UNIQUE INDEX ON readings (replica_group, commit, view); CREATE USER first; CREATE USER second;
		GRANT ALL ON readings, harrowgate_sinks TO first, second; REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC`)
	o.onEachRow("PERFORM pg_advisory_xact_lock_shared(1), pg_sleep(CASE WHEN current_user = 'first' AND current_query() LIKE 'COPY%' THEN 3600 END)")
	release := o.hold("SELECT pg_advisory_xact_lock(1)")
	stored, frozen := o.store("a", 3), o.follow("--dsn", o.db.DSN+" user=first")
	o.awaitSQL("SELECT FROM pg_locks WHERE NOT granted")
	o.must(frozen.Process.Signal(syscall.SIGSTOP))
	release()
	o.follow("--dsn", o.db.DSN+" user=second")
	o.awaitRows(3)
	o.expectPayloads(stored)
}

func TestASinkGoesOnInTheTablesOfEarlierReleases(t *testing.T) {
	for _, commit := range []string{releases.Format5, releases.Format6, releases.Format7} {
		t.Run(commit, func(t *testing.T) {
			released, o := buildRelease(t, commit), startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
			old := func() error {
				return exec.CommandContext(t.Context(), released.binary, o.folderArgs(o.sink()...)[1:]...).Run()
			}
			before := o.store("before", 3)
			o.must(old())
			during := o.store("during", 3)
			o.command(o.sink())
			after := o.store("after", 3)
			o.must(old()) // as after a rollback
			o.command(o.sink())
			o.expectPayloads(before, during, after)
		})
	}
}

func TestTheSinkStoresAnyHeaderInADatabaseWithoutAnEncoding(t *testing.T) {
	o := calmBackOffice(t)
	o.db.Exec("CREATE DATABASE plain ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")
	o.db.DSN += " dbname=plain"
	const value = "a\u2028b\u2029\\u2028"
	gateway := o.client("gw", 1)
	o.must(gateway.PublishAsync(o.ctx(), client.Write{Topic: "t", Headers: []client.Header{{Name: "note", Value: []byte(value)}}}, nil), gateway.Close(o.ctx()))
	o.command(o.sink())
	o.expectRows("SELECT headers -> 0 ->> 'value' FROM readings", value)
}

func TestTheManualsStepsMendATableWithMissingDoubledAndWrongRows(t *testing.T) {
	o := calmBackOffice(t)
	o.store("a", 5)
	o.command(o.sink())
	const all = "SELECT readings::text FROM readings"
	want := pgtest.Column[string](o.db, all)
	o.db.Exec(`DELETE FROM readings WHERE payload = 'a1'; INSERT INTO readings SELECT * FROM readings WHERE payload = 'a2';
		UPDATE readings SET topic_offset = 0 WHERE payload = 'a3'`)
	o.command(o.sink("--name", "check", "--table", "readings_check"))
	_, section, _ := strings.Cut(fileText("../docs/manual/postgres.md"), "## Check a table")
	for _, block := range regexp.MustCompile("(?s)```sql(.*?)```").FindAllStringSubmatch(section, -1) {
		o.db.Exec(block[1])
	}
	o.command(o.sink())
	o.expectRows(all, want...)
}
