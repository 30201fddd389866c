package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/past"
)

func startTwoGroups(t *testing.T) *cluster {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.command(argv("status --wait --timeout 50s"))
	return c
}

// backUpGroup is backUpWith for one of several groups.
func (c *cluster) backUpGroup(group int, restored func(*local.Replica)) (restore func()) {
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
			restored(r)
		}
		c.must(local.Each(replicas, (*local.Replica).Start))
		c.eventually("the restored group is unsure of its holds", func() error { return c.checkUnsure(group, true) })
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
			restore := c.backUpGroup(group, c.forgetNames)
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
	older := c.backUpGroup(0, c.forgetNames)
	c.changeNames()
	newer := c.backUpGroup(1, c.forgetNames)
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
				restore()
			}
			c.ready()
			c.expectConsumed("--name again m/") // these two changes are newer than what is remembered
			c.command(argv("consumers delete unwanted"))
			c.command(argv("status --wait --timeout 50s"))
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
	c.command(argv("status --wait --timeout 50s"))
	positions, err := c.Admin.Consumers(c.ctx())
	c.must(err)
	if len(positions) == 0 {
		t.Error("the name is gone")
	}
}

func TestALostNameThatIsDeletedAfterTheRestoreStaysDeleted(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	restore := c.backUpGroup(0, func(*local.Replica) {})
	for _, name := range []string{"absent", "remade", "kept"} {
		c.expectConsumed("--name " + name + " m/")
	}
	c.awaitRecordOfName("kept")
	restore()
	c.ready()
	c.expectConsumed("--name absent --delete m/")
	c.expectConsumed("--name remade m/")
	c.agree()
	c.command(argv("consumers delete remade"))
	c.agree()
	c.command(argv("status --wait --timeout 50s"))
	positions, err := c.Admin.Consumers(c.ctx())
	c.must(err)
	var kept bool
	var shown error
	for _, p := range positions {
		if p.Name == "kept" {
			kept = true
		} else {
			shown = errors.Join(shown, fmt.Errorf("the deleted name %q is back", p.Name))
		}
	}
	if !kept {
		t.Fatal("the name that nobody deleted is gone")
	}
	knownbug.Expect(t, shown)
}

// Its replicas read the register themselves, and must not take that for all that they have lost.
func TestTheRegisterAloneEndsNoDoubtOfAClusterThatHasLostNames(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	restore := c.backUpGroup(0, func(*local.Replica) {})
	c.issueValve()
	c.expectConsumed("--name new m/")
	c.awaitRecordOfName("new")
	restore()
	c.ready()
	c.command(argv("topics"))
	c.expectNames("new  m/")
}

func TestARolledBackClusterHasTheNamesThatWereMadeSince(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	restore := c.backUpMachines()
	c.expectConsumed("--name billing m/")
	restore()
	c.command(argv("status --wait --timeout 50s"))
	knownbug.Expect(t, mentions(c.command(argv("consumers")), []string{"billing"}))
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
