package httpsdoor

import (
	"fmt"
	"net/http"

	"corvale.example/harrowgate/internal/edge"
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

func (c *call) throttled() error {
	if err := c.requireAdmin(); err != nil {
		return err
	}
	h := c.door.Hub
	list := h.Core.Throttled(h.Lock())
	h.Unlock()
	c.respond(http.StatusOK, list)
	return nil
}
