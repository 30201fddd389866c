package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// A blindSalvage is a cluster of two groups, one of which is split, and then salvaged from a folder and a disk that are older than the plan.
type blindSalvage struct {
	*cluster
	parent         int
	sibling, child []*local.Replica
	name           string // of a gateway that the split moves
	moved          *client.Client
	last           client.Result // its latest write
	written        []string

	keepsSplits bool // the edge's splits.json outlives the loss

	disk  local.DiskCopy
	files map[string][]byte // the operator's and the edge's, from before the plan
}

// planBlindSalvage goes as far as the plan. The survivor's disk lacks the moved gateway's last write.
func planBlindSalvage(t *testing.T, parent int) *blindSalvage {
	b := &blindSalvage{cluster: start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1}), parent: parent, files: map[string][]byte{}}
	name, split := "meter", b.Config.Map().With(wire.GroupSplit{Parent: parent})
	for wire.Owner(split, name) != 2 {
		name += "x"
	}
	b.name, b.moved, b.sibling = name, b.client(name, 1), b.Group(1-parent)
	b.write("on the disk")
	survivor, stored := b.Group(parent)[0], b.last.Commit
	b.eventually("the survivor has that write", func() error {
		if b.Groups[parent].Status(b.ctx()).Replicas[0].Commit < stored {
			return errors.New("it has not")
		}
		return nil
	})
	b.disk = b.copyDisk(survivor)
	b.write("before the split")
	for _, file := range []string{filepath.Join(b.Dir, config.ClusterFile), filepath.Join(b.Config.EdgeDir(0), config.NodeFile)} {
		text, err := os.ReadFile(file)
		b.must(err)
		b.files[file] = text
	}
	b.child = b.planResize(fmt.Sprint("split ", parent))
	return b
}

func (b *blindSalvage) write(payload string) {
	b.last, b.written = b.publish(b.moved, "t", payload), append(b.written, "["+payload+"]")
}

// split lets the plan happen, whether or not the sibling runs.
func (b *blindSalvage) split() {
	b.must(local.Each(b.child, (*local.Replica).Start))
	b.eventually("the edge has the new group", func() error {
		if groups := len(b.edgeGroups()); groups != 3 {
			return fmt.Errorf("it has %d", groups)
		}
		return nil
	})
	b.write("after the split")
	b.must(b.moved.Close(b.ctx()))
}

// salvage stops every node, and leaves only the other groups with word of the split. It starts the parent and the edge.
func (b *blindSalvage) salvage(flags ...string) {
	parents := b.Group(b.parent)
	b.must(local.Each(slices.Concat(parents, b.sibling, b.child), (*local.Replica).Kill), b.Edges[0].Kill(), parents[0].RestoreDisk(b.disk))
	var err error
	b.disk, err = parents[0].CopyDisk() // for another salvage
	b.must(err)
	for file, text := range b.files {
		b.must(os.WriteFile(file, text, 0o600))
	}
	for _, r := range slices.Concat(parents, b.sibling) {
		b.must(os.RemoveAll(filepath.Join(filepath.Dir(r.Data), past.NamesFile)))
	}
	if !b.keepsSplits {
		b.must(os.RemoveAll(b.keptSplits()))
	}
	b.goBack(b.parent, flags...)
	b.eventually("the salvaged group has a primary", func() error { _, err := b.Groups[b.parent].Primary(b.ctx()); return err })
}

func (b *blindSalvage) keptSplits() string { return filepath.Join(b.Config.EdgeDir(0), "splits.json") }

func (b *blindSalvage) edgeGroups() []edgeserver.GroupStatus {
	return admin.AskEdges[edgeserver.Status](b.ctx(), b.Admin, admin.EdgeStatusPath)[0].Value.Groups
}

// expectHeld fails unless the edge keeps its clients from the parent, for a reason.
func (b *blindSalvage) expectHeld(reason string) {
	b.t.Helper()
	b.eventually("the edge says why it does not use the salvaged group", func() error {
		groups := b.edgeGroups()
		if len(groups) == 0 { // an edge answers nobody while no group serves it
			return mentions(b.Edges[0].LogTail(), []string{reason})
		} else if groups[b.parent].Ready {
			b.t.Fatal("the edge uses the salvaged group, which does not know of its split")
		}
		return mentions(groups[b.parent].NotReady, []string{reason})
	})
}

func (b *blindSalvage) expectStatusSays(parts ...string) {
	b.eventually("status says so", func() error {
		out, err := b.tryCommand("status")
		return mentions(fmt.Sprint(out, err), parts)
	})
}

// writeLater has the gateway write again as soon as it can. The result fails unless the write follows the gateway's others.
func (b *blindSalvage) writeLater() (await func() error) {
	gateway, done, ctx := b.client(b.name, 1), make(chan error, 1), b.ctx()
	b.written = append(b.written, "[after the salvage]")
	go func() {
		result, err := gateway.Publish(ctx, "t", []byte("after the salvage"))
		if err == nil && result.Offset != b.last.Offset+1 {
			err = fmt.Errorf("the gateway's write got offset %d after %d", result.Offset, b.last.Offset)
		}
		done <- err
	}()
	return func() error { return <-done }
}

func (b *blindSalvage) expectParentDisowns() {
	b.eventually("the parent refuses to answer for the gateway", func() error {
		_, err := b.Groups[b.parent].InspectPrimary(b.ctx(), b.name)
		return mentions(fmt.Sprint(err), []string{"in group 2"})
	})
}

func salvageWhileAwareSiblingIsDown(t *testing.T) *blindSalvage {
	b := planBlindSalvage(t, 0)
	b.splitInSightOfSibling()
	b.salvage()
	return b
}

func (b *blindSalvage) splitInSightOfSibling() {
	b.split()
	b.eventually("the sibling knows", func() error {
		if primary, err := b.Groups[1].Primary(b.ctx()); err != nil || len(primary.Splits.Splits) == 0 {
			return errors.Join(err, errors.New("it does not"))
		}
		return nil
	})
}

// Groups hear of each other only through edges, and those stop doubting the group once its restore is finished.
func TestRestoreFinishTellsABlindlySalvagedGroupOfItsSplit(t *testing.T) {
	b := salvageWhileAwareSiblingIsDown(t)
	b.must(b.Edges[0].Kill(), local.Each(slices.Concat(b.sibling, b.child), (*local.Replica).Start))
	b.eventually("the restore is finished", func() error {
		_, err := b.tryCommand(argv("restore finish --without-names")...)
		return err
	})
	b.expectParentDisowns()
}

func TestABlindlySalvagedGroupWaitsForAGroupThatKnowsOfItsSplit(t *testing.T) {
	b := salvageWhileAwareSiblingIsDown(t)
	written, reader := b.writeLater(), b.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true})
	b.expectHeld("group 1 may know of a split")
	b.expectStatusSays("edges do not use group 0 yet, because group 1 may know of a split")
	b.must(local.Each(b.sibling, (*local.Replica).Start))
	b.expectParentDisowns()
	b.must(local.Each(b.child, (*local.Replica).Start), written())
	b.expectRead(reader, b.written...)

	b.finishRestore() // after which an edge waits for no other group
	b.must(local.Each(b.sibling, (*local.Replica).Kill), b.Edges[0].Stop(), b.Edges[0].Start())
	b.publish(b.client("room@group-0", 1), "other", "beside a stopped group")
}

func TestABlindlySalvagedGroupWaitsWhileGroup0HasAPlanToSplitIt(t *testing.T) {
	for _, happened := range []bool{true, false} {
		t.Run(fmt.Sprint("it has happened: ", happened), func(t *testing.T) {
			b := planBlindSalvage(t, 1)
			if b.must(local.Each(b.sibling, (*local.Replica).Kill)); happened {
				b.split()
			}
			b.salvage()
			b.must(local.Each(b.sibling, (*local.Replica).Start))
			b.expectHeld("split 1 --call-off")
			b.expectStatusSays("edges do not use group 1 yet", "split 1 --call-off")
			b.commandFails(argv("restore finish --without-names --timeout 50s"), "split 1 --call-off")
			if !happened {
				b.command(argv("split 1 --call-off --timeout 50s"), "called off")
				b.publish(b.client(b.name, 1), "t", "in the parent")
			} else {
				written, reader := b.writeLater(), b.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true})
				b.must(local.Each(b.child, (*local.Replica).Start), written())
				b.expectRead(reader, b.written...)
				b.expectGroups(3)
			}
			b.finishRestore()
		})
	}
}

// salvageBesideUnawareSibling returns once the edge uses the parent. No running node has heard of the split, or of its plan.
func salvageBesideUnawareSibling(t *testing.T) *blindSalvage {
	b := planBlindSalvage(t, 0)
	b.must(local.Each(b.sibling, (*local.Replica).Kill))
	b.split()
	b.salvage()
	b.must(local.Each(b.sibling, (*local.Replica).Start))
	b.publish(b.client("room@group-0", 1), "other", "in the parent")
	return b
}

func TestABlindlySalvagedGroupLearnsOfItsSplitFromTheNewGroup(t *testing.T) {
	b := salvageBesideUnawareSibling(t)
	b.must(local.Each(b.child, (*local.Replica).Start))
	b.expectParentDisowns()
	b.must(b.writeLater()())
	b.expectRead(b.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true}), b.written...)
}

func TestASalvagedGroupTakesNoMovedGatewaysWriteWhileAllThatKnowOfTheSplitAreDown(t *testing.T) {
	shown := salvageBesideUnawareSibling(t).writeLater()()
	if shown != nil && !strings.Contains(shown.Error(), "got offset") {
		shown = nil // it has waited
	}
	knownbug.Expect(t, shown)
}
