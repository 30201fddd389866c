package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestExportHasUnreadRecordsWhoseEntriesWereDeleted(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}), t.TempDir()
	load := east.billedLoad()
	load.write(config.MiB, "stray/1")
	east.command(argv("backup --timeout 50s --to " + to))
	backedUp := len(load.unread["stray/1"])
	load.write(2*config.MinDiskBudget, "stray/1")
	east.agree()
	east.must(east.EachReplica((*local.Replica).Kill))
	printed, err := east.restoreFrom(to).tryCommand("export", "stray/", "--data", east.Replicas[0].Data, "--timeout", "50s")
	if want := load.unread["stray/1"][backedUp:]; !slices.Equal(strings.Fields(printed), want) {
		t.Errorf("export printed %d records, want %d", len(strings.Fields(printed)), len(want))
	}
	east.must(mentions(fmt.Sprint(err), []string{"NOT all"}))
}

// A survivor does not know its last entry to be committed.
func TestExportLeavesOutTheLastRecordsThatASalvageKept(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.gateway("meter").register(1).retry(1, "last")
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill), c.Close())
	dir, report := c.salvageTo()
	next := c.launchSuccessor(dir)
	next.ready()
	next.expectConsumed("meter", "last")
	if printed := next.command([]string{"export", "meter", "--data", c.Replicas[1].Data, "--timeout", "50s"}); printed != "" {
		t.Errorf("the salvage has the log through %d, and shares it through %d, but export printed %q", report.Last, report.Through, printed)
	}
}

func (c *cluster) copyFirstDisk() string {
	to := filepath.Join(c.t.TempDir(), "data")
	c.agree()
	c.must(c.Replicas[0].Stop(), os.CopyFS(to, os.DirFS(c.Replicas[0].Data)), c.Replicas[0].Start())
	c.command(argv("status --wait --timeout 50s"))
	return to
}

func TestExportLeavesOutWhatTheOtherSideOfASplitServes(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	early, written := c.copyFirstDisk(), c.storeWidely("before")
	c.splitFirstGroup()
	late := c.copyFirstDisk()
	c.goBack(0, "--data", early)
	c.finishRestore()
	c.command(argv("status --wait --timeout 50s"))
	c.expectExported(c.writtenIn(0, written), late)
}

// A revoked sender is not among those that a split keeps, but its commands stay in group 0 like any.
func TestExportHasTheLostCommandsOfASenderThatASplitWouldHaveMoved(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	early, sender := c.copyFirstDisk(), movedName("control")
	c.publish(c.client(sender, 1), "commands/valve/main", "open")
	c.command(argv("credential revoke --allow-unknown " + sender))
	c.splitFirstGroup()
	late := c.copyFirstDisk()
	c.goBack(0, "--data", early)
	c.finishRestore()
	c.command(argv("export commands/ --timeout 50s --data "+late), "open")
}

func TestASalvageNamesTheRecordsThatAnEarlierOnesSplitKeepsFromReaders(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	worse, written := c.copyFirstDisk(), c.storeWidely("lost")
	better := c.copyFirstDisk()
	c.goBack(0, "--data", worse)
	c.finishRestore()
	c.splitFirstGroup()
	c.must(mentions(c.goBack(0, "--data", better), []string{"NOT served", "groups [2]", "harrowgate export"}))
	c.finishRestore()
	c.expectExported(c.writtenIn(2, written), better)
}

func TestExportHasTheLostWritesAfterTheSuccessorIsSplitAndSalvaged(t *testing.T) {
	c, store := start(t, oneSmallGroup), t.TempDir()
	c.command([]string{"backup", "--to", store, "--timeout", "50s"})
	lost := c.storeWidely("lost")
	c.agree()
	c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
	next := c.restoreFrom(store)
	next.finishRestore()
	next.splitFirstGroup()
	next.goBack(1)
	next.finishRestore()
	next.command(argv("status --wait --timeout 50s"))
	next.expectExported(lost, c.Replicas[0].Data)
}

func TestExportHasTheLostWritesOfAGroupThatHasGoneBackAgain(t *testing.T) {
	for name, groups := range map[string]int{"from a split": 1, "from the start": 2} {
		t.Run(name, func(t *testing.T) {
			c, store := start(t, local.Options{Replicas: 3, Edges: 1, Groups: groups}), t.TempDir()
			if groups == 1 {
				c.splitFirstGroup()
			}
			c.storeWidely("kept")
			c.command([]string{"backup", "--to", store, "--timeout", "50s"})
			lost := c.writtenIn(1, c.storeWidely("lost"))
			c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
			next := c.restoreFrom(store)
			next.finishRestore()
			next.command(argv("status --wait --timeout 50s"))
			next.goBack(1)
			next.finishRestore()
			next.expectExported(lost, c.Group(1)[0].Data, c.Group(1)[1].Data)
		})
	}
}

// writtenIn returns those of storeWidely's payloads whose gateways a group has.
func (c *cluster) writtenIn(group int, payloads []string) []string {
	return slices.DeleteFunc(payloads, func(payload string) bool { return wire.Owner(c.Config.Map(), payload[:len(payload)-1]) != group })
}

// expectExported drops equal lines from different folders, as the manual says.
func (c *cluster) expectExported(lost []string, folders ...string) {
	c.t.Helper()
	var printed []string
	for _, data := range folders {
		lines := strings.Fields(c.command([]string{"export", "t", "--data", data, "--timeout", "50s"}))
		printed = append(printed, slices.DeleteFunc(lines, func(line string) bool { return slices.Contains(printed, line) })...)
	}
	if slices.Sort(printed); len(lost) == 0 || !slices.Equal(printed, slices.Sorted(slices.Values(lost))) {
		c.t.Errorf("export printed %q, want %q", printed, lost)
	}
}
