package httpsdoor

import (
	"cmp"
	"fmt"
	"net/http"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *call) requireAdmin() error {
	if id := &c.identity; id.Role != edge.Admin {
		return &wire.Error{Code: wire.CodeForbidden, Text: fmt.Sprintf("only an admin may ask this, and %q has the role %s", id.Name, id.Role)}
	}
	return nil
}

func (c *call) status() error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	c.respond(http.StatusOK, c.door.Status())
	return nil
}

// groupsPath is served even before the edge has heard from a serving replica. An operator needs it most then, to find a group that waits for a start.
const groupsPath = "/v1/admin/groups"

func (c *call) whereGroupsAre() error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	if c.refusal != nil {
		c.w.Header().Set("Connection", "close")
	}
	c.respond(http.StatusOK, c.door.Whereabouts())
	return nil
}

func (c *call) throttled() error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	list := []edge.Throttled{}
	for _, g := range c.door.Groups.Now().Set {
		list = append(list, g.Hub.Core.Throttled(g.Hub.Lock())...)
		g.Hub.Unlock()
	}
	c.respond(http.StatusOK, list)
	return nil
}

func (c *call) latestRefusals() error {
	name := c.query.Get("name")
	if err := cmp.Or(c.requireAdmin(), pki.CheckName(name)); err != nil {
		return err
	}
	c.respond(http.StatusOK, c.hub.Refusals.Of(name))
	return nil
}

func ranking(rank func(*refusals.Book) refusals.Ranking) func(*call) error {
	return func(c *call) error {
		if err := c.requireAdmin(); err != nil {
			return err
		}
		c.respond(http.StatusOK, rank(c.hub.Refusals))
		return nil
	}
}
