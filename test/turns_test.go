package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway with a backlog sends its next registration right behind its close.
// That must not let it keep the slot while another waits.
func TestGatewayThatGivesUpItsSlotJoinsTheBackOfTheQueue(t *testing.T) {
	c := startCalm(t, local.Options{Sessions: 1, Edges: 1})
	holder, waiter := c.gateway("a"), c.gateway("b")
	held := holder.registration(1)
	holder.session = holder.insist(held).Session
	for turn := range 2 {
		waiter.since = holder.write(1, fmt.Sprint(turn), wire.Applied).Commit
		wanted := waiter.registration(1)
		waiter.expectResult(waiter.ask(wanted), wire.RetryLater) // it stays in the queue

		holder.since = waiter.since
		again := holder.registration(1)
		again.Finished = held.Nonce
		_, err := holder.conn.Write(again.Append((&wire.Close{Session: holder.session, Quiet: true}).Append(nil)))
		c.must(err)
		holder.expectResult(holder.answer(), wire.RetryLater)

		a := waiter.answer()
		waiter.expectResult(a, wire.Registered)
		waiter.session, held = a.Session, wanted
		holder.connect(0)
		holder, waiter = waiter, holder
	}
}
