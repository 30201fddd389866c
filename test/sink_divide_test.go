package test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/pgtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestASinkThatHasRunCanBeDividedIntoShares(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2}).backOffice()
	var want []string
	write := func() {
		for range 12 {
			want = append(want, o.store(fmt.Sprint("gw", len(want), "-"), 2)...)
		}
	}
	run := func(shares ...string) {
		for _, share := range shares {
			o.command(o.sink("--share", share))
		}
	}
	write()
	o.command(o.sink())
	write()
	whole := o.follow()
	o.awaitRows(len(want))
	write()
	run("1/2")
	o.expectEnd(whole, 1)
	o.commandFails(o.sink(), "divided into 2 shares")
	o.commandFails(o.sink("--share", "0/3"), "divided into 2 shares")

	// The two shares now stand at different cursors, and all of the new ones start together.
	write()
	run("0/2")
	write()
	for i := range 4 {
		o.follow("--share", fmt.Sprint(i, "/4"))
	}
	o.awaitRows(len(want))
	run("0/4", "1/4", "2/4", "3/4")
	o.expectPayloads(want)
	for group := range 2 {
		if positions := o.positionsIn(group, ""); len(positions) != 4 {
			t.Errorf("group %d has the positions %+v", group, positions)
		}
	}
}

// The new positions are made after the loss, and must not excuse it.
func TestDividingASinkHidesNoLoss(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}).backOffice()
	meter := o.client(nameInShare(wire.Share{Count: 2}, ""), 1)
	o.publish(meter, "t", "stored")
	o.command(o.sink())
	o.dropAll(o.publish(meter, "t", "lost").Commit)
	o.commandFails(o.sink("--share", "0/2"), "--skip-released")
}

func TestASinkDeletesThePositionThatAnInterruptedDivisionHasLeft(t *testing.T) {
	o := calmBackOffice(t)
	o.commandFails([]string{"consume", "--name", "dividing billing", "--exec", "false", "--limit", fmt.Sprint(len(o.store("r", 1)))}, "failed")
	o.command(o.sink())
	if positions := o.positionsIn(0, ""); len(positions) != 1 || positions[0].Name != "billing" {
		t.Errorf("the positions are %+v", positions)
	}
}

func TestADividedSinkGoesOnInAClusterFromBeforeItsDivision(t *testing.T) {
	o := start(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	var want []string
	write := func() {
		for share := range uint16(2) {
			want = append(want, o.store(nameInShare(wire.Share{Index: share, Count: 2}, fmt.Sprint(len(want))), 2)...)
		}
	}
	runShares := func() {
		o.command(o.sink("--share", "0/2"))
		o.command(o.sink("--share", "1/2"))
	}
	write()
	o.command(o.sink())
	restore := o.backUpGroup(0, o.forgetNames)
	write()
	runShares()
	restore()
	o.finishRestore()
	write()
	runShares()
	o.expectPayloads(want)
}

func TestANewSinkLeavesAnotherReadersPositionOfItsName(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	o.command(argv("consume other/ --name billing --discard"))
	for range 2 {
		o.commandFails(o.sink("--share", "0/2"), "another prefix")
	}
}

// A service manager restarts the undivided sink for as long as nobody has disabled it.
func TestASinkThatIsRefusedEndsNoSessionOfTheOneThatRuns(t *testing.T) {
	o := calmBackOffice(t)
	o.follow("--share", "0/2")
	const sessions = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock'"
	o.awaitSQL("SELECT FROM harrowgate_sinks WHERE shares = 2")
	before := pgtest.Column[int](o.db, sessions)
	o.commandFails(o.sink(), "divided into 2 shares")
	o.commandFails(o.sink("--share", "0/3"), "divided into 2 shares")
	o.commandFails(o.sink("other/", "--share", "0/2"), "a name keeps both")
	if after := pgtest.Column[int](o.db, sessions); len(before) != 1 || !slices.Equal(after, before) {
		t.Errorf("its session was %v, and is %v", before, after)
	}
}

func TestADivisionEndsTheSessionOfASinkThatIsFrozenInACopy(t *testing.T) {
	o := calmBackOffice(t)
	o.onEachRow("PERFORM pg_sleep(3600) WHERE current_setting('application_name') = 'frozen'")
	stored, frozen := o.store("a", 3), o.follow("--dsn", o.db.DSN+" application_name=frozen", "--timeout", "1h")
	o.awaitSQL("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	o.must(frozen.Process.Signal(syscall.SIGSTOP))
	o.command(o.sink("--share", "1/2"))
	o.command(o.sink("--share", "0/2"))
	o.must(frozen.Process.Signal(syscall.SIGCONT))
	o.expectEnd(frozen, 1)
	o.expectPayloads(stored)
}
