package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/replica/past"
)

func TestASuccessorTakesNoConsumerFromARehearsalOnItsHosts(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	use := func(dir string, do func(*cluster)) {
		next := c.launchSuccessor(dir)
		next.ready()
		next.command(argv("restore finish --without-names --timeout 50s"))
		do(next)
		next.must(next.Close())
	}
	trial, _ := c.salvageTo()
	use(trial, func(next *cluster) {
		next.expectConsumed("--name trial m/")
		next.awaitRecordOfName("trial")
	})
	dir, _ := c.salvageTo("--replace-parent")
	for _, r := range c.Replicas {
		c.must(os.WriteFile(filepath.Join(dir, r.Name, past.NamesFile), []byte(fileText(filepath.Join(trial, r.Name, past.NamesFile))), 0o600))
	}
	use(dir, func(next *cluster) {
		if strings.Contains(next.command(argv("consumers --timeout 50s")), "trial") {
			t.Error("it has the rehearsal's consumer")
		}
	})
}

func TestAReplicaThatWasRebuiltWhileTheClocksWereAheadCanBeRenewed(t *testing.T) {
	c := start(t, smallCluster)
	authority, err := c.Config.Authority()
	c.must(err)
	folder := c.Config
	folder.Dir, folder.MovedAt = t.TempDir(), map[string]uint64{"replica-0": uint64(time.Now().Add(30 * 24 * time.Hour).UnixNano())}
	_, err = folders.Renew(folder, authority, "replica-0")
	if err != nil {
		c.must(mentions(err.Error(), listOf("can have no certificate until then")))
	}
	knownbug.Expect(t, err)
}
