package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAReleasesBackupAndStandbyGoOn(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	east, to, out := release.start(t), t.TempDir(), filepath.Join(t.TempDir(), "west")
	before := east.store("before", 3)
	release.run(east, "backup", "--to", to, "--timeout", "50s")
	release.run(east.elsewhere(), "standby", "--from", to, "--out", out)

	end := east.background("backup", "--follow", "--to", to) // of replicas that still run the release
	after, west := east.store("after", 3), east.launchSuccessor(out)
	west.awaitStandby(east.awaitBackup(to))
	east.must(end(syscall.SIGTERM))
	release.run(east, "backup", "--to", to, "--timeout", "50s") // as after a rollback
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", before, after)
}

// restartAsToday stops every node, and starts today's program on its folder.
func (c *cluster) restartAsToday() {
	nodes := slices.Clone(c.Edges)
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	c.must(local.Each(nodes, (*local.Node).Kill))
	for _, n := range nodes {
		n.Command[0] = localtest.Binary(c.t)
	}
	c.must(local.Each(nodes, (*local.Node).Start))
}

// upgradeWithAStop is restartAsToday, and waits for the latest format.
func (c *cluster) upgradeWithAStop() {
	c.restartAsToday()
	c.ready()
	c.eventually("the cluster is in the latest format", func() error {
		if s := c.status(c.Replicas[0]); s.Format != int(wire.LatestFormat) {
			return fmt.Errorf("it is in format %d", s.Format)
		}
		return nil
	})
}

func TestAReleasesBackupAndStandbyStopLoudlyAtTheSwitchAndLoseNothing(t *testing.T) {
	west, copied, stored := buildRelease(t, releases.Format7).leaveStandbyBehind(t)
	west.commandFails(argv("promote --rehearsal"), "nothing was promoted", "upgrade")
	last := west.Replicas[len(west.Replicas)-1]
	for _, r := range west.Replicas[:len(west.Replicas)-1] {
		r.Command[0] = localtest.Binary(t)
		west.must(r.Kill(), r.Start())
	}
	west.must(last.Kill())
	west.awaitStandby(copied)
	west.must(last.Start())
	west.eventually("the old replica has stopped copying again", func() error {
		said, _ := west.tryCommand("standby", "status")
		return mentions(said, listOf("so upgrade it"))
	})
	west.commandFails(argv("promote --rehearsal"), "nothing was promoted", "on replica-2")
	west.restartAsToday()
	west.awaitStandby(copied)
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", stored)
}

func TestAReleasesOwnPromoteRefusesAStandbyThatStoppedAtTheSwitch(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	west, _, _ := release.leaveStandbyBehind(t)
	expectRefusal(t, listOf(release.binary, "promote", "--rehearsal", "--dir", west.Dir), "nothing was promoted")
}

// leaveStandbyBehind upgrades a cluster and its backup, but not its standby. The backup has all that is stored, through the time copied.
func (r release) leaveStandbyBehind(t *testing.T) (west *cluster, copied string, stored []string) {
	east, to, out := r.startAs(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir(), filepath.Join(t.TempDir(), "west")
	before, end := east.store("before", 3), east.backgroundOf(r.binary, "backup", "--follow", "--to", to)
	copied = east.awaitBackup(to)
	r.run(east.elsewhere(), "standby", "--from", to, "--out", out)
	west = r.launchStandby(t, out)
	west.awaitStandby(copied)

	east.upgradeWithAStop()
	after := east.store("after", 3)
	east.awaitStatus("is failing", "so upgrade it")
	east.must(end(syscall.SIGTERM))
	east.background("backup", "--follow", "--to", to)
	copied = east.awaitBackup(to)
	if v, err := east.verifyBackup(to); err != nil || len(v.Times) != 1 {
		t.Errorf("the backup has %v, %v", v.Times, err)
	}

	west.eventually("the standby's status fails, and says why", func() error {
		if said, err := west.tryCommand("standby", "status"); err == nil || strings.Count(said, "so upgrade it") < len(west.Replicas) {
			return fmt.Errorf("it says %s", said)
		}
		return nil
	})
	return west, copied, slices.Concat(before, after)
}

func TestNoStretchPassesOverTheFirstReleasesRecords(t *testing.T) {
	release := buildRelease(t, releases.Format1)
	c, lines, to := release.start(t), filepath.Join(t.TempDir(), "lines"), t.TempDir()
	c.must(os.WriteFile(lines, []byte("untimed\n"), 0o600))
	first := instant()
	release.run(c, "publish", "t", lines)
	second := instant()
	c.upgradeWithAStop()
	c.store("early", 1)
	third, late, last := instant(), c.store("late", 1), instant()
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	for _, source := range []string{"--timeout 50s", "--from " + to} {
		span := func(since, until string) string {
			return fmt.Sprint("t ", source, " --since ", since, " --until ", until)
		}
		c.commandFails(argv("consume "+span(first, second)), "0.1.0")
		c.commandFails(argv("consume "+span(first, last)), "0.1.0")
		c.expectConsumed(span(third, last), late...)
	}
	c.expectConsumed("t --timeout 50s --skip-released --since "+first+" --until "+last, "early0", "late0")
	c.expectConsumed("other --timeout 50s --since " + first + " --until " + last)
	c.must(c.Close())
	c.commandFails(listOf("restore", "--from", to, "--until", first, "--out", filepath.Join(t.TempDir(), "restored")), "the backup cannot restore")
}

func (r release) launchStandby(t *testing.T, out string) (west *cluster) {
	west = &cluster{t: t}
	west.eventually("the standby is launched", func() (err error) {
		west.Cluster, err = local.Launch(local.Options{Binary: r.binary, Dir: out, OnCrash: func(crash local.Crash) { t.Error(crash) }})
		return err
	})
	t.Cleanup(func() { west.must(west.Close()) })
	return west
}

// Neither an edge nor a replica whose store is lost has an error that shows its release.
func TestAStandbyIsNotPromotedWithANodeThatCannotReadItsLog(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	west, copied, stored := release.leaveStandbyBehind(t)
	runAs := func(binary string, nodes ...*local.Node) {
		for _, n := range nodes {
			n.Command[0] = binary
			west.must(n.Kill(), n.Start())
		}
	}
	refuses := func(name string) {
		west.eventually("the standby's status names "+name, func() error {
			_, err := west.tryCommand("standby", "status")
			return mentions(fmt.Sprint(err), listOf(name+": its release cannot read the log's format 8"))
		})
		west.commandFails(argv("promote --rehearsal"), "the log is in format 8", "on "+name)
	}
	for _, r := range west.Replicas {
		runAs(localtest.Binary(t), r.Node)
	}
	refuses("edge-100")

	runAs(localtest.Binary(t), west.Edges[0])
	west.awaitStandby(copied)
	last := west.Replicas[2].Node
	west.must(last.Kill())
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", stored)

	last.Command[0] = release.binary
	west.must(last.Start())
	west.eventually("a repeat refuses the old replica", func() error {
		_, err := west.tryCommand("promote", "--rehearsal")
		return mentions(fmt.Sprint(err), listOf("the log is in format 8", "on replica-2"))
	})
}
