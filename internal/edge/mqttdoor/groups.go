package mqttdoor

import (
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A reader is one subscription's presence at the read side of one group.
type reader struct {
	*reads.Client
	relay *reading.Relay
}

// homeOf returns the home that has a client's session. A consumer's is in the first group.
func (d *Door) homeOf(id *edge.Identity) *home {
	if id.Role != edge.Gateway {
		return &d.homes[0]
	}
	return &d.homes[d.groups.First.Home(id)]
}

// aim has the client's next request be of one of so many groups. A gateway has 0 of both. Its home's hub is locked.
func (c *client) aim(group, count int) {
	if count != 0 {
		c.conn.MergeGroup(group, c.door.groups.Now().Map.Until(count), 0)
	}
}

// guestIn returns the client's presence in a group that it reads and that is not its home.
func (c *client) guestIn(group int) *groups.Guest {
	if group == 0 {
		return c.guest
	}
	if c.guests == nil {
		c.guests = map[int]*groups.Guest{}
	}
	if c.guests[group] == nil {
		c.guests[group] = c.door.groups.Now().Set[group].Guest(c.identity, c)
	}
	return c.guests[group]
}

// refusedAsGuest gives the logic an answer if that group is away, since the client's own may not be. Any other refusal ends the connection.
func (c *client) refusedAsGuest(refusal *wire.Error, retryLater wire.Message) {
	if refusal.Code == wire.CodeBusy {
		c.Answer(retryLater)
	} else {
		c.Close(refusal)
	}
}
