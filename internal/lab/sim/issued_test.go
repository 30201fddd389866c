package sim

import (
	"testing"
	"time"
)

func TestAnAuditorReleasesNoCommandOfAGatewayThatHasDeletedItsPosition(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	script(t, p, func(w *World, _ []*machine) {
		o, auditor, gateway := w.oracle, w.consumers[0], newFollower(w, 1)
		w.consumers = append(w.consumers, gateway)
		gateway.becomeLateGateway()
		w.until("the cluster knew what the gateway follows", o.toldOfFollower)
		first := w.stored("a/0")
		w.until("the gateway had confirmed a command", func() bool { return gateway.named >= first.commit })

		gateway.deletePosition()
		w.until("its position was deleted", func() bool { return o.positions[gateway.config.Name] == 0 })
		gateway.proc.dead = true
		command := w.stored("a/0")
		w.until("the auditor had read the next", func() bool { return auditor.named >= command.commit })
		w.runFor(5 * time.Second)
		w.expect(o.losses[first].op != 0, "the first was released")
		w.expect(o.losses[command].op == 0, "the next was kept")
		gateway.restart()
	})
}
