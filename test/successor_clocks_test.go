package test

import (
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
)

// A rebuild on a spare revokes the replica's name by the cluster's date, which the operator's clock need not have reached.
func TestASuccessorsReplicasAreDatedAfterTheRevocationsThatItInherits(t *testing.T) {
	for way, goBack := range map[string]func(c *cluster, to string) *cluster{
		"restore": func(c *cluster, to string) *cluster { return c.restoreFrom(to) },
		"salvage": func(c *cluster, _ string) *cluster {
			out := filepath.Join(c.t.TempDir(), "next")
			c.must(c.Replicas[1].Kill())
			c.elsewhere().command(listOf("salvage", "1", "--data", c.Replicas[1].Data, "--out", out))
			return c.launchSuccessor(out)
		},
		"promote": func(c *cluster, to string) *cluster {
			west := c.warmStandby(to)
			west.awaitStandby(c.awaitBackup(to))
			west.command(argv("promote --rehearsal --timeout 50s"))
			return west
		},
	} {
		t.Run(way, func(t *testing.T) {
			c, to := startCalm(t, oneSmallGroup), t.TempDir()
			stored := c.store("before", 3)
			c.background("backup", "--follow", "--to", to)
			c.awaitBackup(to)
			c.must(c.Replicas[0].Kill())
			ahead := admin.Revocation{Name: "replica-0", IssuedBefore: uint64(time.Now().Add(30 * 24 * time.Hour).UnixNano())}
			_, err := c.Admin.Commit(c.ctx(), admin.Change{Revoke: []admin.Revocation{ahead}, Postdated: true})
			c.must(err)
			c.awaitBackup(to)

			next := goBack(c, to)
			next.ready()
			next.expectSorted("t", stored, next.store("after", 3))
			if way != "promote" { // whose folder may not be the one on the replica's host
				next.must(next.Replicas[0].Kill())
				next.commandFails(argv("replace 0"), "is revoked through", "clock")
			}
		})
	}
}
