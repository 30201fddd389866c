package test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

// restartAs restarts nodes one at a time, as the manual says.
func (c *cluster) restartAs(binary string, nodes ...*local.Node) {
	c.t.Helper()
	for _, n := range nodes {
		c.must(n.Stop())
		n.Command[0] = binary
		c.must(n.Start())
		c.command(argv(longWait))
	}
}

// loseToASpare kills a replica, and waits until a spare has taken over from it.
func (c *cluster) loseToASpare(r *local.Replica) {
	c.t.Helper()
	c.command(argv("heal --after 1s"))
	c.must(r.Kill())
	c.awaitSeats(1)
	c.command(argv("heal --after 1h"))
}

func TestAClusterThatWasArchivedSplitAndHealedIsUpgradedAndRolledBack(t *testing.T) {
	today, release := localtest.Binary(t), buildRelease(t, releases.Format7)
	a := &archiving{cluster: release.startAs(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: archiveBudget}), to: t.TempDir()}
	backUpAs := func(binary string) {
		if a.endBackup != nil {
			a.must(a.endBackup(syscall.SIGTERM))
		}
		a.endBackup = a.backgroundOf(binary, "backup", "--follow", "--keep", "1s", "--to", a.to)
		a.awaitBackup(a.to)
	}
	expectArchivingToGoOn := func() {
		a.write(300) // more than a disk holds
		a.expectReadingsOf("meters/", a.readings)
	}
	backUpAs(release.binary)
	release.run(a.cluster, "retention", "--archive", a.to)
	release.run(a.cluster, argv("consume meters/ --name billing --timeout 50s")...)
	a.outgrowDisks()
	release.reshape(a.cluster, "split 0")
	release.run(a.cluster, argv("heal add 127.0.0.1 --count 3")...)
	a.must(local.Each(a.NewSpares(), (*local.Node).Start))
	a.loseToASpare(a.Group(0)[1])
	free := func() []*local.Node {
		return slices.DeleteFunc(a.Spares(), func(n *local.Node) bool { return slices.Contains(a.allNodes(), n) })
	}
	last := a.Group(1)[2].Node
	others := slices.DeleteFunc(a.allNodes(), func(n *local.Node) bool { return n == last })

	// An upgraded spare takes a seat in the old format, and is rolled back with the rest.
	backUpAs(today)
	a.restartAs(today, slices.Concat(free(), others)...)
	a.loseToASpare(a.Group(1)[0])
	others = slices.DeleteFunc(a.allNodes(), func(n *local.Node) bool { return n == last })
	expectArchivingToGoOn()
	a.awaitFormat(wire.Format7)
	back := slices.Concat(free(), others)
	slices.Reverse(back)
	a.restartAs(release.binary, back...)
	backUpAs(release.binary)
	expectArchivingToGoOn()

	// The last spare is forgotten. It gets no seat until it has been upgraded.
	backUpAs(today)
	a.restartAs(today, append(others, last)...)
	a.awaitFormat(wire.LatestFormat)
	a.awaitHealing(0, "the old spare is unfit", func(s *healing.Status) bool {
		return len(s.Spares) == 1 && s.Spares[0].State == healing.Unfit && strings.Contains(s.Spares[0].Detail, "upgrade it")
	})
	a.restartAs(today, free()...)
	a.loseToASpare(a.Group(0)[0])
	expectArchivingToGoOn()
	a.awaitBackup(a.to)
	if crashes := a.Crashes(); len(crashes) > 0 {
		t.Error(crashes)
	}
	a.must(a.endBackup(syscall.SIGTERM), a.Close()) // the restored replicas take the spares' ports
	a.restoreFrom(a.to).expectReadingsOf("meters/ --name billing", a.readings)
}

// Operators' machines are upgraded first, and the signer perhaps last.
func TestTheLastReleaseRunsOnTheFoldersThatTodaysCommandsMake(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	c := release.startAs(t, smallCluster)
	bench := c.workbench()
	c.command(append(argv("credential issue renewing --role gateway --topics none/ --out"), bench.path("renewing.pem")))
	expectTheOldSignerToWork := func() {
		end := c.backgroundOf(release.binary, "signer")
		c.eventually("the release's signer renews a certificate", func() error {
			_, err := bench.try("request renewing.pem renewing | est renewing.pem simplereenroll --retry 0 --data-binary @-")
			return err
		})
		c.must(end(syscall.SIGTERM))
	}
	change := func(binary string, lines ...string) {
		for _, line := range lines {
			for _, r := range c.planResize(line) {
				r.Command[0] = binary
				c.must(r.Start())
			}
			c.finishResize()
		}
		c.command(argv("heal add 127.0.0.1"))
		spare := c.NewSpares()[0]
		spare.Command[0] = binary
		c.must(spare.Start())
		c.loseToASpare(c.Group(1)[1])
		replaced := c.Group(0)[2]
		c.must(replaced.Kill())
		c.command(argv("replace --timeout 50s " + replaced.Name))
		c.must(replaced.Start())
		c.command(argv(longWait))
	}
	before := c.store("before", 3)
	change(release.binary, "split 0", "resize 5 --group 0")
	expectTheOldSignerToWork()

	c.restartAsToday()
	c.awaitFormat(wire.LatestFormat)
	change(localtest.Binary(t), "split 0 --all")
	expectTheOldSignerToWork()
	c.expectSorted("t", before)
}

func TestTheSwitchWaitsForAResize(t *testing.T) {
	c := buildRelease(t, releases.Format7).startAs(t, smallCluster)
	next := c.planResize("resize 5")
	c.restartAsToday()
	c.awaitStatus("format 8 begins once its resize or split has ended")
	c.throughout(7*time.Second, func() error {
		if format := c.primaryOf(0).Format; format != int(wire.Format7) {
			return fmt.Errorf("it is in format %d", format)
		}
		return nil
	})
	c.must(local.Each(next, (*local.Replica).Start)) // with the release's program
	c.finishResize()
	c.restartAs(localtest.Binary(t), c.allNodes()...)
	c.awaitFormat(wire.LatestFormat)
}
