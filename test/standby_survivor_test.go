package test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

// The first region, the store and two of the standby's three disks are lost.
func TestAStandbysLastDiskIsPromotedAndNotSalvaged(t *testing.T) {
	east, to := startParent(t), t.TempDir()
	east.publish(east.client("meter", 1), "t", "one")
	endBackup := east.background("backup", "--follow", "--to", to)
	began := east.awaitBackup(to)
	out := filepath.Join(t.TempDir(), "west")
	east.withEditedAddresses("authority/*", "*/node.toml").command([]string{"standby", "--out", out, "--from", to})
	west := east.launchSuccessor(out)
	west.awaitStandby(began)
	east.must(endBackup(syscall.SIGTERM))
	west.must(east.EachReplica((*local.Replica).Kill), east.Edges[0].Kill(), west.EachReplica((*local.Replica).Kill), os.RemoveAll(to))

	_, err := west.tryCommand("salvage", "0", "--replace-parent", "--out", filepath.Join(t.TempDir(), "new"))
	west.must(mentions(fmt.Sprint(err), listOf("harrowgate promote", "harrowgate replace")))
	west.command(argv("replace 1 --timeout 50s"))
	west.must(west.Replicas[0].Start(), west.Replicas[1].Start())
	west.eventually("the standby is promoted", func() error {
		_, err := west.tryCommand("promote", "--replace-parent")
		return err
	})
	west.command(argv("restore finish --without-names --timeout 50s"))
	west.expectToRead("one")

	east.must(east.EachReplica((*local.Replica).Start), east.Edges[0].Start())
	east.awaitReplaced(1)
}
