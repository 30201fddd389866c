package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The two groups never run together, so only the edge can know of the revocation.
func TestAGroupThatComesBackServesNoNameThatWasRevokedMeanwhile(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	// admits fails unless the edge greets the client, or calls it revoked.
	admits := func(credential *pki.Credential) (bool, error) {
		conn, err := tls.Dial("tcp", c.Gateways()[0], credential.ClientTLS(pki.RoleEdge))
		if err != nil {
			return false, err
		}
		defer conn.Close()
		c.must(conn.SetDeadline(time.Now().Add(localtest.Patience)))
		frame, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
		if err != nil || frame.Type() == wire.TypeGreeting {
			return err == nil, err
		}
		var refusal wire.Error
		if err := refusal.Decode(frame.Body()); err != nil || refusal.Code != wire.CodeRevoked {
			return false, errors.Join(err, fmt.Errorf("the edge says: %s", refusal.Text))
		}
		return false, nil
	}
	name := inGroup("thief", 1)
	thief, readsGroup0 := c.issue(name, pki.RoleGateway), c.issue(name, pki.RoleConsumer)

	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	c.eventually("the edge has group 0's revocation", func() error {
		_, _ = c.tryCommand(argv("credential revoke " + name + " --allow-unknown --timeout 1s")...) // it fails for group 1
		admitted, err := admits(readsGroup0)
		if admitted {
			return errors.New("it admits the name")
		}
		return err
	})
	c.must(local.Each(c.Group(0), (*local.Replica).Kill), local.Each(c.Group(1), (*local.Replica).Start))

	c.gateway(inGroup("meter", 1)).register(1).write(1, "x", wire.Applied)
	c.eventually("the edge judges the thief", func() error {
		admitted, err := admits(thief)
		if admitted {
			t.Error("group 1 serves the revoked name")
		}
		return err
	})
}
