package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/standby"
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
	west.must(west.EachReplica((*local.Replica).Stop), os.Rename(to, away))
	east.dropFromCatalog(away, 1) // so nobody has a copy of the new group
	west.must(west.EachReplica(func(r *local.Replica) error {
		return errors.Join(os.RemoveAll(filepath.Join(r.Data, "extract-1")), r.Start())
	}))
	west.eventually("the standby says what it lacks", func() error {
		_, err := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(err), []string{"standby grow"})
	})
	west.must(os.RemoveAll(to), os.Rename(away, to))

	west.grow()
	var said string
	west.eventually("the standby is promoted", func() (err error) { said, err = west.tryCommand("promote", "--rehearsal"); return err })
	west.must(mentions(said, []string{"has NO write from after the split"}))
	kept := slices.DeleteFunc(after, func(payload string) bool { return wire.Owner(east.Config.Map(), payload[:len(payload)-1]) == 1 })
	west.expectSorted("t", before, kept, west.storeWidely("west"))
}

func TestAStandbyCanBePromotedAfterASplitThoughTheStoreIsLostBeforeItHasGrown(t *testing.T) {
	east, to, key := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: archiveBudget}), t.TempDir(), filepath.Join(t.TempDir(), "key")
	endBackup := east.background("backup", "--follow", "--keep", "1s", "--to", to, "--encrypt-to", east.keygen(key))
	east.command(argv("consume t --name billing --timeout 50s"))
	stored := east.storeWidely("before")
	east.awaitBackup(to, "--key", key)
	west := east.warmStandby(to, "--key", key)
	for _, split := range []string{"split 0", "split 1"} {
		east.resize(split)
		stored = append(stored, east.storeWidely(split[len(split)-1:])...)
	}
	for g := range 8 { // so that the backup has newer checkpoints, and has deleted older ones
		bulk := east.client(fmt.Sprint("bulk", g), 1)
		for range 12 {
			east.publish(bulk, "bulk", strings.Repeat("x", 200<<10))
		}
	}
	stored = append(stored, east.storeWidely("last")...)
	west.awaitStandby(east.awaitBackup(to, "--key", key))
	east.must(endBackup(syscall.SIGTERM))
	west.awaitExtracts(east.catalogOf(to))
	east.must(east.Close(), os.RemoveAll(to), west.EachReplica((*local.Replica).Kill), west.EachReplica((*local.Replica).Start))

	west.eventually("promote says what the standby lacks", func() error {
		_, err := west.tryCommand(argv("promote --rehearsal")...)
		return mentions(fmt.Sprint(err), listOf("standby grow"))
	})
	west.grow()
	west.grow()
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	west.expectSorted("t", stored, west.storeWidely("west"))
	west.expectNoExtracts()
}

func TestAStandbyDeletesItsExtractOnceTheNewGroupFollowsTheBackup(t *testing.T) {
	east, west, to := startWithStandby(t, oneSmallGroup)
	east.resize("split 0")
	west.awaitStandby(east.awaitBackup(to))
	west.awaitExtracts(east.catalogOf(to))
	west.grow()
	west.eventually("the standby is ready", func() error { _, err := west.tryCommand("standby", "status"); return err })
	west.expectNoExtracts()
}

func (c *cluster) keygen(file string) (public string) {
	public, err := c.withoutFolder("backup", "keygen", file)
	if err != nil {
		c.t.Fatal(err)
	}
	return strings.TrimSpace(public)
}

// grow gives a standby one more group, and starts its replicas.
func (c *cluster) grow() {
	c.eventually("the standby grows", func() error { _, err := c.tryCommand("standby", "grow"); return err })
	added, err := c.Successors()
	c.must(err, local.Each(added, (*local.Replica).Start))
}

// awaitExtracts waits until a standby of one group has all of a catalog's others.
func (c *cluster) awaitExtracts(all *catalog.Catalog) {
	c.eventually("the standby has the new groups' writes", func() error {
		s, err := standby.Open(c.Config)
		c.must(err)
		s.Survey(c.ctx())
		for group := 1; group < len(all.Groups); group++ {
			if has, want := s.Nodes[1].Extracts[group], all.Newest(group).Commit; has < want {
				return fmt.Errorf("it has group %d through commit %d of %d", group, has, want)
			}
		}
		return nil
	})
}

func (c *cluster) expectNoExtracts() {
	c.t.Helper()
	for _, r := range c.Replicas {
		if left, _ := filepath.Glob(filepath.Join(r.Data, "extract-*")); len(left) > 0 {
			c.t.Errorf("the standby still has %q", left)
		}
	}
}
