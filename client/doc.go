// Package client publishes to and consumes from a Harrowgate cluster.
//
// A [Client] gives each write exactly one effect, in the order the writes were
// handed over, through lost messages, broken connections, failovers and the
// loss of its session. With a durable [Outbox] that also holds across a reboot.
// It registers, retries, takes turns and moves between edges by itself.
//
// Every error says what became of the write: see [OutcomeOf].
//
// A [Consumer] follows a topic prefix in commit order.
package client
