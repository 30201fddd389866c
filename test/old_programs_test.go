package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnOperatorIsToldThatTheClusterIsTooOld(t *testing.T) {
	c := buildRelease(t, releases.Format6).startAs(t, smallCluster)
	c.commandFails(argv("status"), wire.TooOld)
	c.commandFails(argv("status --wait --timeout 1h"), wire.TooOld)
	c.commandFails(argv("limits --sessions 77 --timeout 50s"), wire.TooOld)
	c.commandFails(listOf("backup", "--to", t.TempDir(), "--timeout", "3s"), wire.TooOld)
}

// The last release serves the format before its own for as long as one old replica holds it there.
func TestAnOperatorIsToldOfAnUnfinishedUpgradeToTheLastRelease(t *testing.T) {
	c, last := buildRelease(t, releases.Format6).startAs(t, smallCluster), buildRelease(t, releases.Format7)
	for _, n := range c.allNodes()[1:] {
		n.Command[0] = last.binary
		c.must(n.Kill(), n.Start())
		c.ready()
	}
	c.must(c.Replicas[0].Kill())
	c.commandFails(argv("limits --sessions 77 --timeout 50s"), wire.TooOld)
}

func TestABackupThatIsTooOldStopsAndItsStoreGoesOn(t *testing.T) {
	release, to := buildRelease(t, releases.Format6), t.TempDir()
	c := release.startAs(t, smallCluster)
	before := c.store("before", 3)
	release.run(c, "backup", "--to", to, "--timeout", "50s")
	c.upgradeWithAStop()
	after := c.store("after", 3)
	expectRefusal(t, listOf(release.binary, "backup", "--to", to, "--timeout", "5s", "--dir", c.Dir), "so upgrade it")
	c.command(listOf("backup", "--to", to, "--timeout", "50s"))
	expectRefusal(t, listOf(release.binary, "consume", "t", "--from", to), "so upgrade it")
	c.restoreFrom(to).expectSorted("t", before, after)
}

func TestNodesThatAreTooOldAreRefusedByName(t *testing.T) {
	release := buildRelease(t, releases.Format6)
	c := release.startAs(t, smallCluster)
	for _, n := range []*local.Node{c.Replicas[0].Node, c.Edges[0]} {
		c.must(n.Kill())
		n.Command[0] = localtest.Binary(t)
		c.must(n.Start())
		c.awaitText(n.Log, wire.TooOld)
	}
}

// The signer of 0.6.0 sends the same as that of 0.7.0, so only an older one can be recognised.
func TestASignerThatIsTooOldIsToldSo(t *testing.T) {
	release := buildRelease(t, releases.Format5)
	c := release.startAs(t, smallCluster)
	c.upgradeWithAStop()
	said, err := os.Create(filepath.Join(t.TempDir(), "signer.log"))
	c.must(err)
	signer := exec.CommandContext(t.Context(), release.binary, "signer", "--dir", c.Dir)
	signer.Stdout, signer.Stderr = said, said
	c.must(signer.Start(), said.Close())
	t.Cleanup(func() { _ = signer.Wait() })
	c.awaitText(said.Name(), wire.TooOld)
}

func (c *cluster) awaitText(file, want string) {
	c.t.Helper()
	c.eventually(file+" says "+want, func() error {
		text, err := os.ReadFile(file)
		return errors.Join(err, mentions(string(text), listOf(want)))
	})
}

func TestAStandbyOrPromoteThatIsTooOldIsRefusedAndLosesNothing(t *testing.T) {
	for _, commit := range []string{releases.Format5, releases.Format6} {
		t.Run(commit, func(t *testing.T) { refuseTheStandbyOf(t, commit) })
	}
}

func refuseTheStandbyOf(t *testing.T, commit string) {
	release, promote := buildRelease(t, commit), argv("promote --rehearsal")
	east, to, out := release.startAs(t, smallCluster), t.TempDir(), filepath.Join(t.TempDir(), "west")
	stored, copied := east.store("east", 3), instant()
	release.run(east, "backup", "--to", to, "--timeout", "50s")
	release.run(east.elsewhere(), "standby", "--from", to, "--out", out)
	west := release.launchStandby(t, out)
	west.eventually("the standby's status names the release", func() error {
		said, _ := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(strings.Count(said, wire.TooOld), " nodes"), listOf("4 nodes"))
	})
	west.commandFails(promote, "nothing was promoted", wire.TooOld)

	west.restartAsToday()
	west.awaitStandby(copied)
	if commit == releases.Format5 { // the promote of 0.6.0 sends the same orders as that of 0.7.0
		expectRefusal(t, append(listOf(release.binary), append(promote, "--dir", out)...), wire.TooOld)
	}
	west.command(promote)
	west.expectSorted("t", stored)
}
