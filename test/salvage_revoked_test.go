package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// damageOnlyRevocation stops a cluster whose logs lack the thief's revocation. Replica 0's copy of that is damaged, and another is sound.
func (c *cluster) damageOnlyRevocation() (thief *pki.Credential, damaged, sound string) {
	thief = c.issue("thief", pki.RoleGateway)
	c.agree()
	putBack := c.copyGroup(0)
	c.revokeUnrecorded(thief)
	damaged, sound = filepath.Join(c.Config.ReplicaDir(0), blocklist.FileName), filepath.Join(c.t.TempDir(), "rescued")
	other := filepath.Join(c.Config.ReplicaDir(1), blocklist.FileName)
	c.eventually("two replicas have stored the revocation", func() error {
		if fileText(damaged) == "" || fileText(other) == "" {
			return os.ErrNotExist
		}
		return nil
	})
	putBack()
	c.must(local.Each(c.Edges, (*local.Node).Kill), os.Rename(other, sound))
	c.dropBlocklists(c.Replicas[1:]...)
	c.must(os.WriteFile(damaged, make([]byte, len(fileText(damaged))), 0o600))
	return thief, damaged, sound
}

func TestASalvageKeepsARevocationWhoseOnlyCopyIsDamaged(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	thief, damaged, sound := c.damageOnlyRevocation()
	salvage := "salvage 0 --replace-parent --out " + filepath.Join(t.TempDir(), "next")
	c.commandFails(argv(salvage), damaged, "--revoked FILE")
	c.commandFails(argv(fmt.Sprint(salvage, " --revoked ", damaged)), "is damaged")
	c.goBack(0, "--revoked", sound)
	c.ready()
	c.must(c.writesThoughRevoked(thief))
}

func TestARestoreGoesOnWithoutDamagedRevocationsOnlyIfItIsTold(t *testing.T) {
	c, to := startCalm(t, oneSmallGroup), t.TempDir()
	c.command(argv("backup --timeout 50s --to " + to))
	_, damaged, _ := c.damageOnlyRevocation()
	restore := fmt.Sprint("restore --from ", to, " --out ", filepath.Join(t.TempDir(), "next"))
	c.commandFails(argv(restore), damaged, "--without-damaged-revocations")
	c.command(argv(restore+" --without-damaged-revocations"), damaged, "NOT in force")
}

func TestASalvageLeavesOutNoRevocationOfALostSuccessor(t *testing.T) {
	t.Parallel()
	for name, recorded := range map[string]bool{"recorded": true, "unknown": false} {
		t.Run(name, func(t *testing.T) {
			c, successor := startCalm(t, oneSmallGroup), config.ID{1}
			thief := c.issue("thief", pki.RoleGateway)
			c.agree()
			c.must(c.EachReplica((*local.Replica).Kill), local.Each(c.Edges, (*local.Node).Kill))
			c.dropBlocklists(c.Replicas...)
			list, _, err := blocklist.Open(config.Folder{Dir: c.Config.ReplicaDir(0), Cluster: successor})
			c.must(err)
			list.Add([]wire.Revocation{{Key: wire.KeyOf(thief.Name), IssuedBefore: thief.Issued + 1}})
			c.must(list.Save())
			if file := filepath.Join(c.Config.ReplicaDir(0), blocklist.FileName); recorded {
				c.must(registry.Of(c.Config).RecordSalvage(registry.Salvage{First: 1 << 20, Folder: filepath.Join(t.TempDir(), "lost"), Successor: &successor, Cluster: &successor}))
				c.goBack(0)
			} else {
				c.commandFails(argv("salvage 0 --replace-parent --out "+filepath.Join(t.TempDir(), "next")), "--revoked "+file)
				c.goBack(0, "--revoked", file)
			}
			c.ready()
			c.must(c.writesThoughRevoked(thief))
		})
	}
}

// The flag that answers for an unknown cluster's file answers for damage too, so the damage must be named first.
func TestASalvageNamesADamagedBlocklistBesideAnUnknownOne(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill), local.Each(c.Edges, (*local.Node).Kill))
	c.dropBlocklists(c.Replicas...)
	list, _, err := blocklist.Open(config.Folder{Dir: c.Config.ReplicaDir(1), Cluster: config.ID{1}})
	c.must(err)
	list.Add([]wire.Revocation{{Key: wire.KeyOf("other"), IssuedBefore: 1}})
	damaged := filepath.Join(c.Config.ReplicaDir(0), blocklist.FileName)
	c.must(list.Save(), os.WriteFile(damaged, make([]byte, 256), 0o600))
	c.commandFails(argv("salvage 0 --replace-parent --out "+filepath.Join(t.TempDir(), "next")), damaged+" is damaged")
}
