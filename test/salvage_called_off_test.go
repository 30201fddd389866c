package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// splitBesideStoppedSibling makes a split that the other group does not hear of.
func splitBesideStoppedSibling(t *testing.T, parent int) *blindSalvage {
	b := planBlindSalvage(t, parent)
	planned, err := os.ReadFile(filepath.Join(b.Dir, config.ClusterFile))
	b.must(err, local.Each(b.sibling, (*local.Replica).Kill))
	if b.split(); parent == 0 { // the salvage then knows of the plan. That of another parent is in group 0.
		b.files[filepath.Join(b.Dir, config.ClusterFile)] = planned
	}
	b.eventually("the edge has kept the split", func() error { _, err := os.Stat(b.keptSplits()); return err })
	return b
}

// callOff salvages the parent from before the plan, and gives the split up as the commands advise.
func (b *blindSalvage) callOff() {
	if b.parent == 0 {
		b.salvage("--without-split")
		b.must(local.Each(b.sibling, (*local.Replica).Start))
	} else {
		b.salvage()
		b.must(local.Each(b.sibling, (*local.Replica).Start))
		b.expectHeld("split 1 --call-off")
		b.command(argv("split 1 --call-off --timeout 50s"), "called off")
	}
	b.finishRestore()
}

// salvageAgain does so from the same disk, with a folder that has no plan.
func (b *blindSalvage) salvageAgain() {
	parents := b.Group(b.parent)
	b.must(local.Each(parents, (*local.Replica).Kill), b.Edges[0].Kill(), parents[0].RestoreDisk(b.disk))
	b.goBack(b.parent)
	b.finishRestore()
}

// startChild has the parent take a moved gateway's write first. It fails if the edge takes the child back.
func (b *blindSalvage) startChild() (adopted error) {
	b.moved, b.written = b.client(b.name, 1), b.written[:1]
	b.write("in the parent")
	b.must(local.Each(b.child, (*local.Replica).Start))
	b.eventually("the edge has judged the child", func() error {
		if len(b.edgeGroups()) > 2 {
			adopted = errors.New("the edge uses the child of a split that was called off")
		} else if !strings.Contains(b.Edges[0].LogTail(), "has called its split off") {
			return errors.New("it has not")
		}
		return nil
	})
	return adopted
}

func (b *blindSalvage) expectChildStaysOut() {
	b.must(b.startChild())
	b.write("later")
	b.expectRead(b.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true}), b.written...)
}

func TestASplitThatWasCalledOffDoesNotReturnWithItsChild(t *testing.T) {
	for parent, how := range []string{"by the salvage", "after the salvage"} {
		for _, again := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", salvaged again: ", again), func(t *testing.T) {
				b := splitBesideStoppedSibling(t, parent)
				if b.callOff(); again {
					b.command(argv(fmt.Sprint("split ", parent, " --call-off --timeout 50s")))
					b.salvageAgain()
				}
				b.expectChildStaysOut()
			})
		}
	}
}

func TestAnEdgeForgetsASplitThatASalvageHasCalledOff(t *testing.T) {
	b := splitBesideStoppedSibling(t, 0)
	b.keepsSplits = true
	b.callOff()
	b.expectChildStaysOut()
}

func TestAnEdgeThatStartsBeforeTheSalvagedParentDoesNotServeACalledOffChild(t *testing.T) {
	b := splitBesideStoppedSibling(t, 0)
	b.keepsSplits = true
	kept, err := os.ReadFile(b.keptSplits())
	b.must(err)
	b.salvage("--without-split")
	b.must(b.Edges[0].Kill(), local.Each(b.Group(0), (*local.Replica).Kill), os.WriteFile(b.keptSplits(), kept, 0o600))
	// An edge that no group serves does not answer, so the sibling runs too.
	b.must(local.Each(b.child, (*local.Replica).Start), local.Each(b.sibling, (*local.Replica).Start), b.Edges[0].Start())
	b.must(b.followsSplit())
	b.must(local.Each(b.Group(0), (*local.Replica).Start))
	b.finishRestore()
	b.moved, b.written = b.client(b.name, 1), b.written[:1]
	b.write("in the parent")
	b.expectRead(b.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true}), b.written...)
}

// followsSplit waits for the edge to answer, and fails if it has the child among its groups.
func (b *blindSalvage) followsSplit() error {
	var groups int
	b.eventually("the edge answers", func() error {
		if groups = len(b.edgeGroups()); groups == 0 {
			return errors.New("it does not")
		}
		return nil
	})
	if groups > 2 {
		return errors.New("the edge follows a split that was called off")
	}
	return nil
}

// Only a salvage writes the edge's called-off.json.
func TestAnEdgeForgetsASplitThatIsCalledOffAfterTheSalvage(t *testing.T) {
	b := splitBesideStoppedSibling(t, 1)
	b.keepsSplits = true
	b.salvage()
	b.must(b.Edges[0].Kill(), local.Each(b.sibling, (*local.Replica).Start))
	b.command(argv("split 1 --call-off --timeout 50s"), "called off")
	b.must(b.Edges[0].Start())
	knownbug.Expect(t, b.followsSplit())
}

func TestASplitStaysCalledOffAfterASalvageFromAFolderAndADiskThatBothLackThat(t *testing.T) {
	b := splitBesideStoppedSibling(t, 1)
	b.callOff()
	b.must(os.Remove(filepath.Join(b.Dir, "authority", registry.CalledOffFile)))
	b.salvageAgain()
	knownbug.Expect(t, b.startChild())
}

func TestASplitStaysCalledOffThoughAGroupThatWasDownKnowsOfIt(t *testing.T) {
	b := planBlindSalvage(t, 0)
	planned, err := os.ReadFile(filepath.Join(b.Dir, config.ClusterFile))
	b.must(err)
	b.files[filepath.Join(b.Dir, config.ClusterFile)] = planned
	b.splitInSightOfSibling()
	b.salvage("--without-split")
	b.publish(b.client(b.name, 1), "t", "in the parent")
	b.must(local.Each(b.sibling, (*local.Replica).Start))
	b.eventually("the edge has heard the sibling", func() error {
		if groups := b.edgeGroups(); len(groups) < 2 || !groups[1].Ready {
			return errors.New("it has not")
		}
		return nil
	})
	var shown error
	if len(b.edgeGroups()) > 2 {
		shown = errors.New("the edge follows a split that was called off")
	}
	knownbug.Expect(t, shown)
}

func TestASplitStaysCalledOffThoughItsChildReturnsWithAnEdgeThatKeptIt(t *testing.T) {
	b := splitBesideStoppedSibling(t, 0)
	edge, dark := b.Config.EdgeDir(0), t.TempDir()
	b.must(b.Edges[0].Kill(), os.CopyFS(dark, os.DirFS(edge)), b.Edges[0].Start())
	b.callOff()
	b.must(b.Edges[0].Kill(), os.RemoveAll(edge), os.Rename(dark, edge), local.Each(b.child, (*local.Replica).Start), b.Edges[0].Start())
	var shown error
	for ctx := b.ctx(); shown == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if primary, err := b.Groups[1].Primary(ctx); err == nil && len(primary.Splits.Splits) > 0 {
			shown = errors.New("another group has adopted a split that was called off")
		}
	}
	knownbug.Expect(t, shown)
}
