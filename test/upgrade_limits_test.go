package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/past"
)

// See journal/bugs/a-given-names-file-was-trusted-too-far.md.
func TestAnOlderNamesFileRevivesNoDeletedConsumerOnTheLastReleasesReplicas(t *testing.T) {
	c := buildRelease(t, releases.Format5).startAs(t, smallCluster)
	c.expectConsumed("--name gone m/")
	c.awaitRecordOfName("gone")
	file := c.keepCopy(filepath.Join(c.Replicas[0].Dir, past.NamesFile))
	c.command(argv("consumers delete gone --timeout 50s"))
	c.expectConsumed("--name later m/")
	c.awaitRecordOfName("later")
	c.agree()
	c.goBack(0)
	c.ready()
	c.expectNamesIn(0, "later  m/")
	c.command([]string{"restore", "finish", "--without-names", "--timeout", "50s", "--names", file})
	positions, err := c.Groups[0].Consumers(c.ctx())
	c.must(err)
	var shown error
	if slices.ContainsFunc(positions, func(p admin.Consumer) bool { return p.Name == "gone" }) {
		shown = errors.New("the deleted consumer is back")
	}
	knownbug.Expect(t, shown)
}

// Each run of that publish has a name of its own, and a split moves about half of them.
func TestTheRunsOfAnOldPublishAreReadInOrderAfterASplit(t *testing.T) {
	old := buildRelease(t, releases.Format4)
	c, file := old.startAs(t, smallCluster), filepath.Join(t.TempDir(), "line")
	lines := numerals(10, 32)
	for _, line := range lines {
		c.must(os.WriteFile(file, []byte(line), 0o600))
		old.run(c, "publish", "runs", file, "--timeout", "50s")
	}
	c.upgradeWithAStop()
	for _, r := range c.planResize("split 0 --timeout 50s") {
		r.Command[0] = localtest.Binary(t)
		c.must(r.Start())
	}
	c.finishResize()
	got := strings.Fields(c.command(argv("consume runs --timeout 50s")))
	if !slices.Equal(slices.Sorted(slices.Values(got)), lines) {
		t.Fatalf("the records are %q", got)
	}
	var shown error
	if !slices.Equal(got, lines) {
		shown = fmt.Errorf("the runs are read as %v", got)
	}
	knownbug.Expect(t, shown)
}

// See journal/bugs/export-went-by-a-later-salvage.md.
func TestExportHasTheLostWritesOfTheLastReleasesGroupThatHasGoneBackTwice(t *testing.T) {
	c := buildRelease(t, releases.Format5).startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	survivor := c.Group(1)[0]
	copyData := func() string {
		to := filepath.Join(t.TempDir(), "data")
		c.command(argv(longWait))
		c.must(survivor.Stop(), os.CopyFS(to, os.DirFS(survivor.Data)), survivor.Start())
		return to
	}
	early := copyData()
	c.publish(c.client(inGroup("meter", 1), 1), "t", "lost")
	c.command(argv("consume t --replica 0 --limit 1 --follow --timeout 50s"), "lost")
	late := copyData()
	goBack := func(flags ...string) {
		c.goBack(1, flags...)
		c.ready()
		c.command(argv("restore finish --without-names --timeout 50s"))
	}
	export := listOf("export", "t", "--data", late, "--timeout", "50s")
	goBack("--data", early)
	c.command(export, "lost")
	goBack()
	printed, err := c.tryCommand(export...)
	if err != nil {
		c.must(mentions(err.Error(), listOf("is not the data of a cluster that this one was made")))
	} else {
		err = mentions(printed, listOf("lost"))
	}
	knownbug.Expect(t, err)
}
