package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A salvagedGroup is a cluster whose group 1 has lost power, and has been salvaged onto other addresses from a copy of the operator's folder.
// So the cluster's own folder is an older one, and has the old machines. Both edges are down, and neither has its new node.toml.
type salvagedGroup struct {
	*cluster
	newer *cluster // the copy

	endNewReplicas []func(syscall.Signal) error
}

func salvageGroupElsewhere(t *testing.T) salvagedGroup {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 2, OnCrash: func(local.Crash) {}})
	c.command(argv("status --wait --timeout 50s"))
	g := salvagedGroup{cluster: c, newer: c.copyFolder("*.*", "authority/*", "*/node.toml", "*/node.pem")}
	c.must(g.writeAt(0, time.Minute, "before"))
	c.must(local.Each(c.Edges, (*local.Node).Stop), local.Each(c.Group(1), (*local.Replica).Kill))

	moved := c.Config
	free, err := local.FreeAddresses(3)
	c.must(err)
	moved.Dir, moved.Replicas = g.newer.Dir, slices.Concat(moved.Replicas[:3], free)
	release, err := local.SetAside(moved)
	c.must(err, moved.Save())
	t.Cleanup(release)
	g.newer.command([]string{"salvage", "1-0", "--data", c.Group(1)[0].Data, "--timeout", "1s"})
	for _, r := range c.Group(1) {
		g.endNewReplicas = append(g.endNewReplicas, c.startAlone("replica", filepath.Join(g.newer.Dir, r.Name)))
	}
	return g
}

func (g salvagedGroup) installEdge(index int) {
	file := filepath.Join(g.Edges[index].Name, config.NodeFile)
	g.must(os.WriteFile(filepath.Join(g.Dir, file), []byte(fileText(filepath.Join(g.newer.Dir, file))), 0o600), g.Edges[index].Start())
}

func (g salvagedGroup) writeAt(edge int, patience time.Duration, payload string) error {
	gateway, err := client.New(client.Config{Edges: g.Gateways()[edge : edge+1], Credential: g.clientCredential(inGroup(payload, 1), pki.RoleGateway)})
	g.must(err)
	defer gateway.Kill()
	ctx, cancel := context.WithTimeout(g.ctx(), patience)
	defer cancel()
	_, err = gateway.Publish(ctx, "t", []byte(payload))
	return err
}

// awaitFirstGroupTold returns once all replicas of group 0 know that group 1 has a later history.
func (g salvagedGroup) awaitFirstGroupTold() {
	for _, r := range g.Group(0) {
		g.eventually(r.Name+" knows of the salvage", func() error {
			if len(g.status(r).Salvaged) == 0 {
				return errors.New("it does not")
			}
			return nil
		})
	}
}

// bringOldMachinesBack requires that each old replica exits for good.
func (g salvagedGroup) bringOldMachinesBack(meanwhile func()) {
	g.t.Helper()
	before := len(g.Crashes())
	_ = local.Each(g.Group(1), (*local.Replica).Start) // which reports a replica that exits at once
	meanwhile()
	g.eventually("the old replicas have stopped", func() error {
		if stopped := len(g.Crashes()) - before; stopped < 3 {
			return fmt.Errorf("%d have", stopped)
		}
		return nil
	})
	for _, crash := range g.Crashes() {
		if err := mentions(crash.State+crash.LogTail, []string{"exit status 3", "an operator has salvaged group 1"}); err != nil {
			g.t.Error(err)
		}
	}
}

// Only the other group can tell that edge, since the one that has met the new history is down.
func TestAnEdgeThatMissedItsGroupsSalvageStopsTheOldReplicas(t *testing.T) {
	g := salvageGroupElsewhere(t)
	g.installEdge(0)
	g.newer.command(argv("status --wait --timeout 50s --except edge-1"))
	g.awaitFirstGroupTold()
	g.must(g.Edges[0].Kill())

	g.bringOldMachinesBack(func() {
		g.eventually("the old group serves", func() error { _, err := g.Groups[1].Primary(g.ctx()); return err })
		g.must(g.Edges[1].Start())
		if err := g.writeAt(1, 2*time.Second, "astray"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a write to the old group: %v", err)
		}
	})
	g.bringOldMachinesBack(func() {})
	g.must(g.Edges[0].Start())
	g.newer.eventually("status fails for that edge", func() error {
		_, err := g.newer.tryCommand("status")
		return mentions(fmt.Sprint(err), []string{"edge-1 is set up for group 1 as it was before a salvage", "node.toml"})
	})

	g.must(g.Edges[1].Stop())
	g.installEdge(1)
	g.newer.command(argv("status --wait --timeout 50s"))
	g.must(g.writeAt(1, time.Minute, "after"))
}

// No edge has a link to the old replicas any more.
func TestEdgesStopASalvagedGroupsOldReplicasAtTheirOldAddresses(t *testing.T) {
	g := salvageGroupElsewhere(t)
	g.installEdge(0)
	g.newer.command(argv("status --wait --timeout 50s --except edge-1"))
	g.bringOldMachinesBack(func() {})
	g.eventually("the older folder finds the new replicas", func() error {
		_, err := g.tryCommand(argv("status --wait --timeout 1s --except edge-1")...)
		return err
	})
}

// No edge runs, so nothing stops the old replicas.
func TestAnOlderFolderNeverGoesBackToASalvagedGroupsOldReplicas(t *testing.T) {
	g, store := salvageGroupElsewhere(t), t.TempDir()
	g.installEdge(0)
	g.newer.command(argv("status --wait --timeout 50s --except edge-1"))
	g.newer.command([]string{"backup", "--to", store, "--timeout", "50s"})
	g.awaitFirstGroupTold()
	g.must(g.Edges[0].Kill(), local.Each(g.Group(1), (*local.Replica).Start))
	g.eventually("the old group serves", func() error { _, err := g.Groups[1].Primary(g.ctx()); return err })
	g.commandFails(argv("handover --group 1 --timeout 1s"), "before a salvage")

	// Now only the backup's own catalog knows better.
	g.must(local.Each(g.Group(0), (*local.Replica).Kill))
	end := g.background("backup", "--follow", "--to", store)
	folder, err := bucket.Open(store)
	g.must(err)
	g.throughout(4*time.Second, func() error {
		all, err := (&backup.Archive{Store: folder}).Catalog(g.ctx())
		if err == nil && all.Newest(1).History == g.Config.History(1) {
			return errors.New("the backup has gone back to the old history")
		}
		return nil
	})
	_ = end(syscall.SIGKILL)
}

// The old edge has no link to anybody who knows of the salvage. Each case leaves it one way to learn.
func TestAnEdgeThatIsRefusedIsStillToldOfASalvage(t *testing.T) {
	for _, by := range []string{"the group that refuses it", "the new replicas"} {
		t.Run(by, func(t *testing.T) {
			g := salvageGroupElsewhere(t)
			g.installEdge(0)
			g.newer.command(argv("status --wait --timeout 50s --except edge-1"))
			g.awaitFirstGroupTold()
			if by == "the new replicas" {
				g.must(local.Each(g.Group(0), (*local.Replica).Kill))
			} else {
				g.newer.command(argv("remove-edge 1 --timeout 50s"))
				for _, end := range g.endNewReplicas {
					_ = end(syscall.SIGKILL)
				}
			}
			g.must(g.Edges[0].Kill(), g.Edges[1].Start())
			g.bringOldMachinesBack(func() {})
		})
	}
}
