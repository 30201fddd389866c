package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/replica/past"
)

func startTwoGroups(t *testing.T) *cluster {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.command(argv("status --wait --timeout 50s"))
	return c
}

// backUpGroup copies a group's disks. Its result puts them back, does something to each replica, and salvages the group.
func (c *cluster) backUpGroup(group int, restored func(*local.Replica)) (restore func()) {
	putBack := c.copyGroup(group)
	return func() {
		putBack()
		for _, r := range c.Group(group) {
			restored(r)
		}
		c.goBack(group)
	}
}

// forgetNames leaves a stopped replica with no more names than a new machine has.
func (c *cluster) forgetNames(r *local.Replica) {
	c.must(os.RemoveAll(filepath.Join(r.Data, "..", "names.bin")))
}

// awaitRecordOfName waits until every replica would remember a name after a restore.
func (c *cluster) awaitRecordOfName(name string) {
	c.eventually("every replica remembers "+name, func() error {
		for _, r := range c.Replicas {
			names, err := past.ReadNames(filepath.Dir(r.Data))
			found := false
			for _, n := range names.List {
				found = found || n.Name.Name == name
			}
			if !found {
				return errors.Join(err, fmt.Errorf("%s does not", r.Name))
			}
		}
		return nil
	})
}

func (c *cluster) checkUnfinished(group int, want bool) error {
	primary, err := c.Groups[group].Primary(c.ctx())
	if err == nil && primary.RestoreUnfinished != want {
		err = fmt.Errorf("that the restore of group %d is unfinished should be %t", group, want)
	}
	return err
}

// makeOldNames makes those that changeNames finds.
func (c *cluster) makeOldNames() {
	c.expectConsumed("--name same m/")
	c.expectConsumed("--name wider m/north/")
	c.expectConsumed("--name divided m/")
}

// changeNames makes new names, and makes old ones anew in another form.
func (c *cluster) changeNames() {
	c.command(argv("consumers delete wider"))
	c.command(argv("consumers delete divided"))
	c.expectConsumed("--name wider m/")
	c.expectConsumed("--name divided --share 1/2 m/")
	c.expectConsumed("--name new m/")
	c.expectConsumed("--name cut m/\xc3") // within a character
}

var changedNames = []string{"cut  m/\xc3", "divided 0/2 m/", "divided 1/2 m/", "new  m/", "same  m/", "wider  m/"}

// expectNames requires that every group has these positions, and releases records.
func (c *cluster) expectNames(want ...string) {
	c.t.Helper()
	for group := range c.Groups {
		c.must(c.checkUnfinished(group, false))
		c.expectNamesIn(group, want...)
	}
}

func (c *cluster) expectNamesIn(group int, want ...string) {
	c.t.Helper()
	positions, err := c.Groups[group].Consumers(c.ctx())
	c.must(err)
	var got []string
	for _, p := range positions {
		got = append(got, p.Name+" "+p.Share+" "+p.Prefix)
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("group %d has the positions %q, want %q", group, got, want)
	}
}

func TestARestoredGroupReleasesNothingUntilItHasTheOthersNames(t *testing.T) {
	for group := range 2 {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			c := startTwoGroups(t)
			c.issueValve()
			c.makeOldNames()
			restore := c.backUpGroup(group, c.forgetNames)
			c.changeNames()
			restore()
			c.command(argv("status --wait --timeout 50s"), "restore finish")
			c.must(c.checkUnfinished(group, true))
			c.expectNamesIn(group, changedNames...) // the salvage itself has given it those
			c.finishRestore(`"new" on "m/"`, `"wider" on "m/"`)
			c.expectNames(changedNames...)
			c.expectConsumed("--name divided --share 0/2 m/")
			c.expectConsumed("--name wider m/")
		})
	}
}

func TestGroupsThatAreAllRestoredPoolTheirNames(t *testing.T) {
	c := startTwoGroups(t)
	c.makeOldNames()
	older := c.backUpGroup(0, c.forgetNames)
	c.changeNames()
	newer := c.backUpGroup(1, c.forgetNames)
	c.must(c.EachReplica((*local.Replica).Kill))
	older()
	c.must(local.Each(c.Group(0), (*local.Replica).Kill))
	newer()
	c.must(local.Each(c.Group(0), (*local.Replica).Start))

	// Nobody can say which form of a name is the later, so the records stay until the operator has decided.
	for _, name := range []string{"divided", "wider"} {
		c.ready()
		c.commandFails(argv("restore finish --timeout 50s"), fmt.Sprintf("consumer %q", name))
		c.must(c.checkUnfinished(0, true), c.checkUnfinished(1, true))
		c.command(argv("consumers delete " + name))
	}
	c.finishRestore()
	c.expectNames("cut  m/\xc3", "new  m/", "same  m/")
}

// Two replicas are on new machines, and the others' copies have none of the new names.
func TestARestoredClusterGetsTheNamesThatItsReplicasRemember(t *testing.T) {
	for groups := 1; groups <= 2; groups++ {
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
			c := start(t, local.Options{Groups: groups, Replicas: 3, Edges: 1})
			c.command(argv("status --wait --timeout 50s"))
			c.makeOldNames()
			c.expectConsumed("--name unwanted m/")
			var restores []func()
			for group := range groups {
				restores = append(restores, c.backUpGroup(group, func(r *local.Replica) {
					if r.Index%3 != 2 {
						c.forgetNames(r)
					}
				}))
			}
			c.expectConsumed("--name deleted m/")
			c.command(argv("consumers delete deleted"))
			c.expectConsumed("--name again m/north/")
			c.changeNames()
			c.awaitRecordOfName("cut")
			for _, restore := range restores {
				c.must(c.EachReplica((*local.Replica).Kill))
				restore()
			}
			c.must(local.Each(c.Replicas[:3*(groups-1)], (*local.Replica).Start))
			c.ready()
			c.expectConsumed("--name again --delete m/") // these changes are newer than what is remembered
			c.expectConsumed("--name again m/")
			c.command(argv("consumers delete unwanted"))
			c.finishRestore()
			c.expectNames(append([]string{"again  m/"}, changedNames...)...)
		})
	}
}

// Such a copy may not know any of its entries to be committed.
func TestANameOutlastsTheRestoreOfACopyOfANewCluster(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	restore := c.backUpGroup(0, func(*local.Replica) {})
	c.expectConsumed("--name kept m/")
	c.awaitRecordOfName("kept")
	restore()
	c.finishRestore()
	positions, err := c.Admin.Consumers(c.ctx())
	c.must(err)
	if len(positions) == 0 {
		t.Error("the name is gone")
	}
}

// namesKeptAside takes a cluster back in time without its replicas' names, and returns a file that has them.
func (c *cluster) namesKeptAside(putBack func(), last string) (file string) {
	c.awaitRecordOfName(last)
	file = c.keepCopy(filepath.Join(c.Replicas[0].Dir, past.NamesFile))
	putBack()
	c.goBack(0)
	c.ready()
	return file
}

func TestALostNameThatIsDeletedAfterTheRestoreStaysDeleted(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	putBack := c.backUpMachines()
	for _, name := range []string{"absent", "remade", "kept"} {
		c.expectConsumed("--name " + name + " m/")
	}
	file := c.namesKeptAside(putBack, "kept")
	c.expectConsumed("--name absent --delete m/")
	c.expectConsumed("--name remade m/")
	c.command(argv("consumers delete remade"))
	c.command([]string{"restore", "finish", "--names", file})
	c.expectNames("kept  m/")
}

// Whole machines were put back, so the name is only in a file that the operator has saved.
func TestFinishBringsBackTheNamesOfAFile(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	putBack := c.backUpMachines()
	c.expectConsumed("--name billing m/")
	file := c.namesKeptAside(putBack, "billing")
	c.commandFails([]string{"restore", "finish", "--names", c.Config.CredentialPath(c.Replicas[0].Name)}, "not a list of consumers' names")
	c.must(c.checkUnfinished(0, true))
	c.command([]string{"restore", "finish", "--names", file}, `"billing" on "m/"`)
	c.expectNames("billing  m/")
}

func TestAGroupThatIsSalvagedWhileTheOthersAreDownWaitsForTheirNames(t *testing.T) {
	c := startTwoGroups(t)
	c.makeOldNames()
	restore := c.backUpGroup(1, c.forgetNames)
	c.changeNames()
	c.must(local.Each(c.Group(0), (*local.Replica).Stop))
	restore()
	c.commandFails(argv("restore finish --timeout 1s"), "NOT finished")
	c.must(c.checkUnfinished(1, true), local.Each(c.Group(0), (*local.Replica).Start))
	c.finishRestore()
	c.expectNames(changedNames...)
}
