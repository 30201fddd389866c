package client

import (
	"corvale.example/harrowgate/internal/base/steady"
)

// Config describes a [Client]. Edges and Credential are required.
type Config struct {
	// Edges are host:port addresses of the edges' binary listeners. The client
	// starts at a random one, and moves on when that is silent.
	Edges []string
	// Credential is the gateway's identity. It is not needed with a Transport that is or
	// embeds a [TLSTransport]. With any other, it lets the client refuse another credential's
	// outbox, and use the ticket in its own.
	Credential *Credential
	// Window is the most writes in flight, 1 to 16. The default is 16. A device that
	// writes one reading at a time should set 1, which spares a busy cluster a slot.
	Window int
	// MaxQueued is the most unfinished writes the client holds; publishing
	// waits while it is reached. The default is 4,096, or 65,536 with an Outbox.
	MaxQueued int
	// Lease makes the client keep each session's slot until it closes the session,
	// and take turns when slots are scarce. By default a session yields its slot to
	// whoever wants it, which saves a message a visit and never waits for a slot.
	Lease bool
	// Outbox, if set, stores every write before it is sent, and the client
	// carries on with what it finds there.
	Outbox Outbox
	// Recovered is called with the outcome of each write found in the Outbox,
	// like the callback of [Client.PublishAsync]. For a write that the outbox has
	// lost it gets the zero Write and [ErrOutboxDamaged]. Without Recovered
	// nobody would hear of that loss, so New refuses such an outbox.
	Recovered func(Write, Result, error)
	// PrivateTags keeps each [Write.Tag] in the Outbox and out of its record.
	PrivateTags bool
	// Transport replaces the default [UDPTransport].
	Transport Transport

	machine steady.Machine // replaces this one's clocks, in tests
}
