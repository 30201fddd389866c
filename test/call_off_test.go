package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

const longWait = "status --wait --timeout 50s"

func TestAWaitFailsOnceAnotherOperatorHasCalledItsPlanOff(t *testing.T) {
	for name, tc := range map[string]struct{ plan, callOff string }{
		"move":   {"move 1 --host 127.0.0.2", "move replica-1 --call-off"},
		"resize": {"resize 5", "resize 3 --group 0 --call-off"},
		"split":  {"split 0 --force", "split 0 --call-off"},
	} {
		t.Run(name, func(t *testing.T) {
			m := startRemoval(t, smallCluster)
			day, night := m.operator, m.byAnotherOperator().operator
			day.command(argv(tc.plan))
			waited := make(chan error, 1)
			go func() {
				_, err := day.tryCommand(argv(longWait)...)
				waited <- err
			}()
			night.commandFails(argv("status --wait --timeout 1s"))
			night.command(argv(tc.callOff))
			m.must(mentions(fmt.Sprint(<-waited), []string{"called off"}))

			day.commandFails(argv(longWait), "called off", tc.callOff)
			day.statusSays("called off")
			night.command(argv(longWait))
			day.command(argv(tc.callOff))
			day.command(argv(longWait))
		})
	}
}

func TestASpreadThatWasPartlyCalledOffIsNotForgottenAndCanBeRepeated(t *testing.T) {
	const spread = "spread --replicas 127.0.0.2,127.0.0.3,127.0.0.4"
	day := startRemoval(t, smallCluster)
	night := day.byAnotherOperator()
	day.operator.command(argv(spread))
	night.operator.command(argv("move 1 --call-off"))
	day.operator.command(argv("move 0 --call-off"))
	day.operator.command(argv("move 2 --call-off"))
	day.operator.commandFails(argv("resize 5"), "replica-1 was called off")
	day.operator.commandFails(argv(longWait), "replica-1", "called off")

	day.operator.command(argv(spread))
	for _, r := range day.Replicas {
		day.arrive(r)
	}
	day.operator.command(argv(longWait))
	day.must(day.EachReplica((*local.Replica).Kill))
	day.operator.command(argv(longWait))
}

func TestCallingAMoveOffFailsOnceItHasTakenOver(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night := day.byAnotherOperator()
	day.operator.commandFails(argv("move 1 --call-off"), "no move")
	day.operator.command(argv("move 1 --host 127.0.0.2"))
	day.arrive(day.Replicas[1])
	day.operator.command(argv(longWait))
	saved := day.byAnotherOperator().operator
	saved.command(argv("move 2 --host 127.0.0.3"))
	saved.command(argv("move 2 --call-off"))
	for _, operator := range []*cluster{day.operator, night.operator, saved} {
		operator.commandFails(argv("move 1 --host 127.0.0.1"), "too late", "leave it running")
		operator.commandFails(argv("move 1 --call-off"), "too late", "leave it running")
		operator.command(argv(longWait))
	}
	day.operator.command(argv("move 1 --host 127.0.0.1 --back"), "AND RUN THERE")
}

// moveTo moves a replica, and ends the process that it leaves.
func (m *removal) moveTo(r *local.Replica, flags string) {
	m.operator.command(argv("move " + r.Name + " " + flags))
	left := m.arrivals[r]
	m.arrive(r)
	m.operator.command(argv(longWait))
	if left == nil {
		m.must(r.Kill())
	} else {
		_, _ = left.Process.Kill(), left.Wait()
	}
}

func TestAWaitFailsThoughALaterMoveHasTakenOverSinceTheCallOff(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night, r := day.byAnotherOperator(), day.Replicas[1]
	day.operator.command(argv("move 1 --host 127.0.0.2"))
	evening := day.operator.copyFolder("*.*", "authority/*")
	night.operator.command(argv("move 1 --call-off"))
	night.moveTo(r, "--host 127.0.0.3")
	evening.commandFails(argv(longWait), "called off", "127.0.0.3", "move replica-1 --call-off")
	evening.command(argv("move replica-1 --call-off"))
	evening.command(argv(longWait))

	night.moveTo(r, "--host 127.0.0.1 --back")
	day.operator.commandFails(argv(longWait), "KEEP", "127.0.0.1")
	day.operator.command(argv("move 2 --host 127.0.0.4")) // which saves the folder
	day.operator.command(argv("move 2 --call-off"))
	day.operator.commandFails(argv(longWait), "KEEP", "127.0.0.1", "move replica-1 --call-off")
	day.operator.command(argv("move replica-1 --call-off"), "KEEP")
	day.operator.command(argv(longWait))
	night.operator.command(argv(longWait))
}

func TestAWaitFailsThoughALaterResizeHasTakenOverSinceTheCallOff(t *testing.T) {
	c := start(t, smallCluster)
	day := c.copyWithAuthority()
	day.command(argv("resize 3 --replicas 127.0.0.2,127.0.0.3,127.0.0.4"))
	c.command(argv("resize 3 --call-off"))
	c.resize("resize 5")
	day.commandFails(argv(longWait), "called off", "resize 5 --group 0 --call-off")
	day.command(argv("resize 5 --group 0 --call-off"))
	day.command(argv(longWait))
}

func TestAWaitFailsThoughTwoResizesHaveTakenOverSinceTheCallOff(t *testing.T) {
	c := start(t, smallCluster)
	day := c.copyWithAuthority()
	day.command(argv("resize 3 --replicas 127.0.0.2,127.0.0.3,127.0.0.4"))
	c.command(argv("resize 3 --call-off"))
	c.resize("resize 5")
	c.resize("resize 3")
	day.commandFails(argv(longWait), "called off", "resize 3 --group 0 --call-off")
	day.command(argv("resize 3 --group 0 --call-off"))
	day.command(argv(longWait))
	c.command(argv(longWait))
}

func TestAProcessThatWasLeftOnAHostIsNotTakenForTheReplicaThatMovesBack(t *testing.T) {
	m := startRemoval(t, smallCluster)
	r := m.Replicas[1]
	m.moveTo(r, "--host 127.0.0.2")
	m.operator.command(argv("move 1 --host 127.0.0.3"))
	left := m.arrivals[r]
	m.arrive(r)
	m.operator.command(argv(longWait))

	m.operator.command(argv("move 1 --host 127.0.0.2 --back"))
	m.operator.awaitStatus("replica-1 has yet to move", "a process from before the move")
	_, _ = left.Process.Kill(), left.Wait()
	m.arrive(r)
	m.operator.command(argv(longWait))
}

func TestRenewKnowsOfAnotherOperatorsMove(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night := day.byAnotherOperator().operator
	day.operator.command(argv("move 1 --host 127.0.0.2"))
	day.agree()
	night.commandFails(argv("renew replica-1"), "replica-1 has yet to move")
}
