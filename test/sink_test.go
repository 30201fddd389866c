package test

import (
	"bytes"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/pgtest"
)

// A backOffice is a cluster and a database.
type backOffice struct {
	*cluster
	db *pgtest.Server
}

func (c *cluster) backOffice() *backOffice { return &backOffice{c, pgtest.New(c.t)} }

// sink is the arguments of a sink. Later flags override these.
func (o *backOffice) sink(more ...string) []string {
	return append([]string{"sink", "postgres", "--name", "billing", "--table", "readings", "--timeout", "50s", "--dsn", o.db.DSN}, more...)
}

func (o *backOffice) expectRows(query string, want ...string) {
	o.t.Helper()
	got := pgtest.Column[string](o.db, query)
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		o.t.Fatalf("%s gave %d rows, want %d:\n%.2000s\nwant %.2000s", query, len(got), len(want), fmt.Sprintf("%q", got), fmt.Sprintf("%q", want))
	}
}

func (o *backOffice) expectPayloads(want ...[]string) {
	o.t.Helper()
	o.expectRows("SELECT convert_from(payload, 'UTF8') FROM readings", slices.Concat(want...)...)
}

func (o *backOffice) awaitRows(least int) {
	o.t.Helper()
	o.eventually("the table has the rows", func() error {
		if count := pgtest.Column[int](o.db, "SELECT count(*) FROM readings")[0]; count < least {
			return fmt.Errorf("it has %d of %d", count, least)
		}
		return nil
	})
}

// A runningSink follows.
type runningSink struct {
	*exec.Cmd
	said  bytes.Buffer // read it once ended is closed
	ended chan struct{}
}

func (o *backOffice) follow(more ...string) *runningSink {
	line := o.folderArgs(o.sink(append(more, "--follow")...)...)
	s := &runningSink{Cmd: exec.CommandContext(o.t.Context(), line[0], line[1:]...), ended: make(chan struct{})}
	s.Stderr = &s.said
	o.must(s.Start())
	go func() {
		_ = s.Wait()
		close(s.ended)
	}()
	o.t.Cleanup(func() {
		if <-s.ended; o.t.Failed() {
			o.t.Logf("the sink with %q said:\n%s", more, &s.said)
		}
	})
	return s
}

func (o *backOffice) expectEnd(s *runningSink, status int, words ...string) {
	o.t.Helper()
	select {
	case <-s.ended:
	case <-time.After(localtest.Patience):
		o.t.Fatal("the sink goes on")
	}
	if o.must(mentions(s.said.String(), words)); s.ProcessState.ExitCode() != status {
		o.t.Fatalf("the sink ended with %v, want status %d", s.ProcessState, status)
	}
}

func TestTheSinkStoresEveryFieldAndTakesNoTextAsSQL(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	const sql, table, quoted = `'); DROP TABLE x; --\`, `Back Office.x"; DROP TABLE y; --`, `"Back Office"."x""; DROP TABLE y; --"`
	o.db.Exec(`CREATE SCHEMA "Back Office"`)
	gateway := o.client("gw"+sql, 1)
	for _, write := range []client.Write{
		{Topic: sql + "é", Payload: []byte("\x00\xff\n\\.\n"), Tag: math.MaxUint64, Expires: time.Now().Add(time.Hour),
			Headers: []client.Header{{Name: "unit", Value: []byte(sql)}, {Name: "n\x00", Value: []byte{0}}, {Name: "unit", Value: []byte{0xff}}}},
		{Topic: sql},
		{Topic: "elsewhere"},
	} {
		o.must(gateway.PublishAsync(o.ctx(), write, nil))
	}
	o.must(gateway.Close(o.ctx()))
	args := o.sink(sql, "--name", sql, "--table", table)
	o.command(args, ": 2\n")
	o.command(args, ": 0\n")

	// The rows of a table with a unique index go another way.
	o.db.Exec("CREATE TABLE keyed (LIKE " + quoted + ", UNIQUE (commit))")
	o.command(o.sink(sql, "--table", "keyed"), ": 2\n")
	o.expectRows("SELECT count(*)::text FROM (TABLE keyed INTERSECT TABLE "+quoted+") alike", "2")

	var want []string
	for consumer := o.consumer(client.ConsumerConfig{Prefix: sql}); len(want) < 2; {
		batch, err := consumer.Next(o.ctx())
		o.must(err)
		for _, r := range batch.Records {
			want = append(want, fmt.Sprintf("0 %d %016x %s %d %s %d %d %d %x", r.Commit, r.View, r.Topic, r.Offset, r.Credential, r.Session, r.Request, r.Time.UnixMilli(), r.Payload))
		}
	}
	o.expectRows(`SELECT concat_ws(' ', replica_group, commit, view, topic, topic_offset, credential, session, request,
		(extract(epoch FROM time) * 1000)::bigint, encode(payload, 'hex')) FROM `+quoted, want...)
	o.expectRows(`SELECT concat_ws(' ', tag, expires - time BETWEEN '58 min' AND '62 min', headers) FROM `+quoted, "",
		`18446744073709551615 t [{"name": "unit", "value": "'); DROP TABLE x; --\\"}, {"name_base64": "bgA=", "value_base64": "AA=="}, {"name": "unit", "value_base64": "/w=="}]`)
	if unread := o.command([]string{"consume", sql, "--name", sql}); unread != "" {
		t.Errorf("the named position has not passed %q", unread)
	}
}

func TestTheSinkRefusesWhatWouldLoseOrDoubleRows(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	stored := o.store("a", 3)
	o.command(o.sink("t"))
	o.db.Exec(`CREATE TABLE odd (LIKE readings, site text NOT NULL);
		ALTER TABLE odd DROP topic, ALTER payload TYPE text, ALTER tag SET NOT NULL;
		CREATE UNLOGGED TABLE quick (LIKE readings);
		CREATE TABLE copied AS SELECT * FROM readings;
		CREATE VIEW seen AS SELECT * FROM readings;
		CREATE TABLE wider (id bigint GENERATED ALWAYS AS IDENTITY, note text, LIKE readings) PARTITION BY RANGE (time);
		CREATE TABLE wider_rest PARTITION OF wider DEFAULT`)
	o.db.Exec(`CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0`)
	for flags, words := range map[string][]string{
		"t --name new --table odd":    {`"topic" is missing`, `"payload" is text, and must be bytea`, `"tag" is NOT NULL`, `"site" is NOT NULL without a default`},
		"t --name new --table quick":  {"unlogged"},
		"t --name new --table copied": {"has rows"},
		"t --name new --table seen":   {"not a table"},
		"t --table a.b.c":             {"--table"},
		"t --table nowhere.b":         {`schema "nowhere"`},
		"--name new":                  {`"billing" already copies "t"`},
		"u":                           {"a name keeps"},
		"t --table other":             {"a name keeps"},
	} {
		o.commandFails(o.sink(argv(flags)...), words...)
	}
	o.commandFails(o.sink("t", "--table", strings.Repeat("n", 64)), "63 bytes")
	o.commandFails(o.sink("t", "--dsn", o.db.DSN+" dbname=latin"), "LATIN1")
	o.commandFails(o.sink("t", "--follow", "--dsn", o.db.DSN+" dbname=absent"), `"absent" does not exist`)
	o.expectPayloads(stored)
	o.expectRows("SELECT name FROM harrowgate_sinks UNION ALL SELECT relname FROM pg_class WHERE relname = 'other'", "billing")
	o.command(o.sink(argv("t --name new --table wider")...), ": 3\n")

	o.db.Exec("DROP TABLE readings CASCADE")
	o.command(o.sink("t"))
	o.expectPayloads(stored)

	o.store("gone", 1)
	o.command(argv("topics --delete --discard t"))
	later := o.store("later", 1)
	o.commandFails(o.sink("t"), "--skip-released", `consume "t" --from BACKUP --json --since 2`)
	o.command(o.sink("t", "--skip-released"))
	o.expectPayloads(stored, later)

	other := &backOffice{&cluster{localtest.Start(t, local.Options{Replicas: 3, Edges: 1, FailureTimeout: localtest.Calm}), t}, o.db}
	foreign := other.store("foreign", 2)
	other.commandFails(o.sink("t"), "--other-cluster")
	other.command(o.sink("t", "--other-cluster"))
	o.expectPayloads(stored, later, foreign)

	o.db.Crash()
	o.commandFails(o.sink("t", "--timeout", "1s"), "the database has failed")
}

func TestEachAcknowledgedWriteIsOneRowThroughKills(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 2, Groups: 2}).backOffice()
	share := func(index int) *runningSink { return o.follow("--share", fmt.Sprint(index, "/2")) }
	o.command(o.sink("--share", "0/2"))
	workers := []*runningSink{share(0), share(1)}
	load := o.startWriting(lightTraffic)
	for round := range 6 {
		i := round % 2
		for _, fault := range []func(){
			func() { o.must(workers[i].Process.Kill()); workers[i] = share(i) },
			func() { o.db.Crash(); load.advance(50); o.db.Start() },
			func() {
				primary := o.Group(i)[o.primaryOf(i).Index]
				o.must(primary.Kill(), primary.Start())
				o.ready()
			},
			func() { o.must(o.Edges[i].Kill(), o.Edges[i].Start()) },
			func() { old := workers[i]; workers[i] = share(i); o.expectEnd(old, 1, "taken over") },
		} {
			fault()
			load.advance(50)
			o.awaitEveryGateway(load)
		}
	}

	load.stopWriting()
	o.must(load.writing.Wait())
	var want []string
	for _, w := range load.writers {
		o.must(w.client.Flush(o.ctx()))
	}
	for g, outcomes := range load.outcomes() {
		for n, outcome := range outcomes {
			write := load.writeOf(g, n)
			o.must(outcome.err)
			want = append(want, fmt.Sprintf("%s %d %s %x", gatewayName(g), outcome.Commit, write.Topic, write.Payload))
		}
	}
	o.awaitRows(len(want))
	for _, worker := range workers {
		o.must(worker.Process.Signal(syscall.SIGTERM))
		o.expectEnd(worker, 0)
	}
	o.expectRows("SELECT concat_ws(' ', credential, commit, topic, encode(payload, 'hex')) FROM readings", want...)
}

// awaitEveryGateway waits for as many rows of each gateway as it has had answers.
func (o *backOffice) awaitEveryGateway(l *load) {
	o.t.Helper()
	l.progress()
	for g, outcomes := range l.outcomes() {
		o.eventually("the table has every answered write", func() error {
			if count := pgtest.Column[int](o.db, "SELECT count(*) FROM readings WHERE credential = '"+gatewayName(g)+"'")[0]; count < len(outcomes) {
				return fmt.Errorf("it has %d of the %d of %s", count, len(outcomes), gatewayName(g))
			}
			return nil
		})
	}
}

// Without a share, the cluster serves both copies.
func TestASinkThatWakesAfterItsReplacementStoresNothing(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.command(o.sink())
	var want []string
	for _, meanwhile := range []func(){func() {}, func() { o.db.Crash(); o.db.Start() }} {
		old := o.follow()
		want = append(want, o.store(fmt.Sprint("before", len(want)), 5)...)
		o.awaitRows(len(want))
		o.must(old.Process.Signal(syscall.SIGSTOP))
		meanwhile()
		want = append(want, o.store(fmt.Sprint("during", len(want)), 5)...)
		o.command(o.sink())
		o.must(old.Process.Signal(syscall.SIGCONT))
		o.expectEnd(old, 1, "taken over")
		o.expectPayloads(want)
	}
}

func TestTheSinksCommitsAreDurableWhateverTheServersDefault(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.db.Exec("ALTER SYSTEM SET synchronous_commit = off")
	o.db.Exec("ALTER SYSTEM SET wal_writer_delay = '10s'")
	o.db.Crash()
	o.db.Start()
	stored := o.store("a", 3)
	o.command(o.sink())
	o.db.Crash()
	o.db.Start()
	o.expectPayloads(stored)
}

func TestTheSinkFollowsThroughASalvage(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	kept := o.store("kept", 20)
	o.command(o.sink())
	restore := o.backUp()
	sink := o.follow()
	lost := o.store("lost", 20)
	o.awaitRows(40)
	restore()
	fresh := o.store("new", 20)
	o.awaitRows(60)
	o.must(sink.Process.Signal(syscall.SIGTERM))
	o.expectEnd(sink, 0, "going on from")
	o.expectPayloads(kept, lost, fresh)
}

// After a start of all replicas in the lost history, the cluster can only send its readers back to the oldest record.
func TestTheSinkStoresNoRecordAgainThatASalvageMakesItReread(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	kept := o.store("same", 20)
	restore := o.backUp()
	o.must(o.EachReplica((*local.Replica).Kill), o.EachReplica((*local.Replica).Start))
	lost := o.store("lost", 20)
	o.command(o.sink(), ": 40\n")
	// The old cluster may also have had a write under another number than the salvaged replica has.
	o.db.Exec("UPDATE readings SET commit = commit + 1000, view = 'another' WHERE payload = 'same19'")
	restore()
	alike := o.store("same", 20)
	o.command(o.sink(), ": 20\n")
	o.expectPayloads(kept, lost, alike)
}

func TestTheSinkGoesOnInASuccessorThatSharesNoRowWithItsTable(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.agree()
	survivor := o.Replicas[0]
	disk := o.copyDisk(survivor)
	o.must(o.EachReplica((*local.Replica).Kill), o.EachReplica((*local.Replica).Start))
	lost := o.store("lost", 3)
	o.command(o.sink())
	o.must(survivor.Kill(), survivor.RestoreDisk(disk))
	_, err := o.Salvage(o.ctx(), survivor, "--replace-parent")
	o.must(err)
	later := o.store("later", 3)
	o.command(o.sink())
	o.expectPayloads(lost, later)
}

// A deposed primary alone has a write, and the next view stores its repeat under another session.
// All three writes here are alike, and only those two copies may become one row.
func TestTheSinkStoresOneRowForAWriteThatTwoHistoriesHaveUnderTwoSessions(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true, Dir: t.TempDir()}).backOffice()
	const reading = "the same reading"
	expect := func(o *backOffice, table string, rows int) {
		t.Helper()
		o.command(o.sink("--name", table, "--table", table, "--other-cluster"))
		o.expectRows("SELECT convert_from(payload, 'UTF8') FROM "+table, append(slices.Repeat([]string{reading}, rows), "kept0")...)
	}
	o.store("kept", 1)
	expect(o, "early", 0)
	expect(o, "late", 0)

	g := o.gateway("meter")
	first := g.registration(1)
	first.First, first.Writes = 1, g.writes(1, reading).Writes
	deposed := o.storeAtDeposedPrimary("meter", first)
	o.gateway("other").register(1) // takes the number that the first copy has
	g.connect(0)
	g.session = g.insist(first).Session
	g.retry(1, reading)
	g.retry(2, reading)
	expect(o, "early", 2)
	better, _ := o.roles()
	o.must(o.Close())

	dir, _ := o.salvaged(fmt.Sprint(deposed.Index))
	next := &backOffice{o.launchSuccessor(dir), o.db}
	next.ready()
	next.gateway("meter").register(1).retry(1, reading)
	expect(next, "early", 3)
	expect(next, "late", 2)
	o.must(next.Close())

	dir, _ = o.salvaged(fmt.Sprint(better.Index))
	last := &backOffice{o.launchSuccessor(dir), o.db}
	expect(last, "early", 3)
	expect(last, "late", 3)
}
