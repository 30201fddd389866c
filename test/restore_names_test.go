package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func startTwoGroups(t *testing.T) *cluster {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.command(argv("status --wait --timeout 50s"))
	return c
}

// backUpGroup is backUp for one of several groups.
func (c *cluster) backUpGroup(group int) (restore func()) {
	replicas := c.Group(group)
	var copies []local.DiskCopy
	c.must(local.Each(replicas, (*local.Replica).Stop))
	for _, r := range replicas {
		copies = append(copies, c.copyDisk(r))
	}
	c.must(local.Each(replicas, (*local.Replica).Start))
	c.ready()
	return func() {
		c.must(local.Each(replicas, (*local.Replica).Kill))
		for i, r := range replicas {
			c.must(r.RestoreDisk(copies[i]))
		}
		c.must(local.Each(replicas, (*local.Replica).Start))
		c.eventually("the restored group is unsure of its holds", func() error { return c.checkUnsure(group, true) })
	}
}

func (c *cluster) checkUnsure(group int, want bool) error {
	primary, err := c.Groups[group].Primary(c.ctx())
	if err == nil && primary.UnsureOfHolds() != want {
		err = fmt.Errorf("that group %d is unsure of its holds should be %t", group, want)
	}
	return err
}

// backUpSurvivor copies the data of a group's primary. Its result salvages the group from that, and starts it.
func (c *cluster) backUpSurvivor(group int) (salvage func()) {
	survivor, backup := c.Group(group)[c.primaryOf(group).Index], filepath.Join(c.t.TempDir(), "backup")
	c.must(survivor.Stop(), os.CopyFS(backup, os.DirFS(survivor.Data)), survivor.Start())
	c.ready()
	return func() {
		c.must(local.Each(c.Group(group), (*local.Replica).Kill))
		c.command([]string{"salvage", survivor.Name, "--data", backup})
		var err error
		c.Config, err = config.LoadCluster(c.Dir)
		c.must(err, local.Each(c.Group(group), (*local.Replica).Start))
		c.Groups.Close()
		c.Groups, err = admin.OpenGroups(c.Config)
		c.must(err, c.Edges[0].Stop(), c.Edges[0].Start())
	}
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
	for group, client := range c.Groups {
		positions, err := client.Consumers(c.ctx())
		c.must(err, c.checkUnsure(group, false))
		var got []string
		for _, p := range positions {
			got = append(got, p.Name+" "+p.Share+" "+p.Prefix)
		}
		if !slices.Equal(got, want) {
			c.t.Fatalf("group %d has the positions %q, want %q", group, got, want)
		}
	}
}

func TestARestoredGroupReleasesNothingUntilItHasTheOthersNames(t *testing.T) {
	for group := range 2 {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			c := startTwoGroups(t)
			c.issueValve()
			c.makeOldNames()
			restore := c.backUpGroup(group)
			c.changeNames()
			restore()
			c.command(argv("consumers")) // which tells of the register, and of no name
			c.must(c.checkUnsure(group, true))
			c.command(argv("status --wait --timeout 50s"))
			c.expectNames(changedNames...)
			c.expectConsumed("--name divided --share 0/2 m/")
			c.expectConsumed("--name wider m/")
		})
	}
}

func TestGroupsThatAreAllRestoredPoolTheirNames(t *testing.T) {
	c := startTwoGroups(t)
	c.makeOldNames()
	older := c.backUpGroup(0)
	c.changeNames()
	newer := c.backUpGroup(1)
	older()
	newer()

	// Nobody can say which form of a name is the later, so the records stay until the operator has decided.
	for _, name := range []string{"divided", "wider"} {
		c.ready()
		c.commandFails(argv("status --wait --timeout 50s"), fmt.Sprintf("consumer %q", name))
		c.must(c.checkUnsure(0, true), c.checkUnsure(1, true))
		c.command(argv("consumers delete " + name))
	}
	c.command(argv("status --wait --timeout 50s"))
	c.expectNames("cut  m/\xc3", "new  m/", "same  m/")
}

func TestASalvagedGroupGetsTheNamesThatTheOthersHave(t *testing.T) {
	c := startTwoGroups(t)
	c.makeOldNames()
	salvage := c.backUpSurvivor(1)
	c.changeNames()
	salvage()
	c.ready()
	c.expectNames(changedNames...)
	c.expectConsumed("--name divided --share 0/2 m/")
	c.expectConsumed("--name wider m/")
}

func TestAGroupThatIsSalvagedWhileTheOthersAreDownWaitsForTheirNames(t *testing.T) {
	c := startTwoGroups(t)
	c.makeOldNames()
	salvage := c.backUpSurvivor(1)
	c.changeNames()
	c.must(local.Each(c.Group(0), (*local.Replica).Stop))
	salvage()
	c.eventually("status says what the group waits for", func() error {
		_, err := c.tryCommand(argv("status --group 1")...)
		return errors.Join(c.checkUnsure(1, true), mentions(fmt.Sprint(err), []string{"the consumers that it lacks"}))
	})
	c.must(local.Each(c.Group(0), (*local.Replica).Start))
	c.command(argv("status --wait --timeout 50s"))
	c.expectNames(changedNames...)
}
