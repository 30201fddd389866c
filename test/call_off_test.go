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
	for _, operator := range []*cluster{day.operator, night.operator} {
		operator.commandFails(argv("move 1 --host 127.0.0.1"), "too late", "leave it running")
		operator.commandFails(argv("move 1 --call-off"), "too late", "leave it running")
		operator.command(argv(longWait))
	}
	day.operator.command(argv("move 1 --host 127.0.0.1 --back"), "AND RUN THERE")
}
