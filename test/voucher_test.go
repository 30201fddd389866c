package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// meterRuns returns a function that starts a gateway from its outbox, makes one write and closes.
// That reports whether the write went with its registration.
func (c *cluster) meterRuns(name string) func(payload string) (atOnce bool) {
	credential, file := c.clientCredential(name, pki.RoleGateway), filepath.Join(c.t.TempDir(), "outbox")
	return func(payload string) bool {
		c.t.Helper()
		outbox, err := client.OpenOutbox(file)
		c.must(err)
		gateway, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential, Outbox: outbox})
		c.must(err)
		defer gateway.Kill()
		_, err = gateway.Publish(c.ctx(), "t", []byte(payload))
		stats := gateway.Stats()
		c.must(err, gateway.Close(c.ctx()), outbox.Close())
		return stats.FramesSent == 1
	}
}

// awaitOneFrame allows for a first run that ends before it has a ticket, and for repeats on a busy machine.
func (c *cluster) awaitOneFrame(run func(string) bool) {
	c.t.Helper()
	for tries := 0; !run("reading"); tries++ {
		if tries == 20 {
			c.t.Fatal("no run stored its write with one frame")
		}
	}
}

func TestAGatewayWritesAtOnceAndLosesNothingToAnEarlierSalvageOfItsGroup(t *testing.T) {
	c := start(t, threeGroups)
	run := c.meterRuns(inGroup("meter", 1))
	c.awaitOneFrame(run)

	survivor := c.Group(1)[c.primaryOf(1).Index]
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	c.command([]string{"salvage", survivor.Name})
	var err error
	c.Config, err = config.LoadCluster(c.Dir)
	c.must(err, local.Each(c.Group(1), (*local.Replica).Start))
	c.Groups.Close()
	c.Groups, err = admin.OpenGroups(c.Config)
	c.must(err, c.Edges[0].Stop(), c.Edges[0].Start())
	c.ready()
	probe := c.gateway(inGroup("probe", 1)).register(1)
	probe.connectSpeaking(0, wire.Protocols())
	c.eventually("the new history is older than a slow write", func() error {
		if a := probe.insist(&wire.Submit{Nonce: wire.VoucherNonce([4]byte{1}, 1, 1), Since: 1, Window: 1}); a.RefusedFor < 3000 {
			return fmt.Errorf("an old since is answered %+v", a)
		}
		return nil
	})

	run("after")
	c.awaitOneFrame(run)
}
