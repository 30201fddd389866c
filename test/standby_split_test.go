package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAStandbyGrowsAfterItsClusterIsLostJustAfterASplit(t *testing.T) {
	east, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	endBackup := east.background("backup", "--follow", "--to", to)
	before := east.storeWidely("before")
	east.awaitBackup(to)
	west := east.warmStandby(to)
	east.resize("split 0")
	after := east.storeWidely("after")
	west.awaitStandby(east.awaitBackup(to))
	east.must(endBackup(syscall.SIGTERM))

	// Replicas that restart without the store know of the split only from their own logs.
	away := filepath.Join(t.TempDir(), "away")
	west.must(west.EachReplica((*local.Replica).Stop), os.Rename(to, away), west.EachReplica((*local.Replica).Start))
	west.eventually("the standby says what it lacks", func() error {
		_, err := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(err), []string{"standby grow"})
	})
	west.must(os.RemoveAll(to), os.Rename(away, to))

	east.dropFromCatalog(to, 1)

	west.eventually("the standby grows", func() error { _, err := west.tryCommand("standby", "grow"); return err })
	added, err := west.Successors()
	west.must(err, local.Each(added, (*local.Replica).Start))
	var said string
	west.eventually("the standby is promoted", func() (err error) { said, err = west.tryCommand("promote", "--rehearsal"); return err })
	west.must(mentions(said, []string{"has NO write from after the split"}))
	kept := slices.DeleteFunc(after, func(payload string) bool { return wire.Owner(east.Config.Map(), payload[:len(payload)-1]) == 1 })
	west.expectSorted("t", before, kept, west.storeWidely("west"))
}
