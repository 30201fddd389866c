package test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

var trickleOfWrites = traffic{gateways: 6, rate: 100}

// awaitExcused waits until a group's primary has excused some of its replicas, by the default delays.
func (c *cluster) awaitExcused(group int, absent ...*local.Replica) {
	c.t.Helper()
	for _, r := range absent {
		for _, awayMS := range []int64{20_000, 40_000, 1 << 62} { // each step is well within a wait's patience
			c.eventually(r.Name+" is excused, or has been away for longer", func() error {
				if s := c.primaryOf(group).Standings[r.Index-c.Group(group)[0].Index]; !s.Excused && s.AwayMS < awayMS {
					return fmt.Errorf("it stands at %+v", s)
				}
				return nil
			})
		}
	}
}

func TestWritesResumeByThemselvesAfterASiteIsLost(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(trickleOfWrites)
	l.progress()
	primary, backups := c.roles()
	site, rest := []*local.Replica{primary, backups[0]}, backups[1:]
	old := []local.DiskCopy{c.copyDisk(rest[0]), c.copyDisk(rest[1])}
	c.must(primary.PowerLoss(), backups[0].Pause())
	c.awaitExcused(0, site...)
	c.awaitStatus("Fenced: ", primary.Name+" (away for at least ")

	l.progress()
	c.must(rest[0].Kill(), rest[0].Start())
	l.progress()
	c.must(local.Each(rest, (*local.Replica).PowerLoss), local.Each(rest, (*local.Replica).Start))
	l.progress()
	c.must(local.Each(rest, (*local.Replica).PowerLoss))
	for i, disk := range old {
		c.must(rest[i].RestoreDisk(disk), past.MarkOriginal(rest[i].Data))
	}
	c.must(local.Each(rest, (*local.Replica).Start))
	l.progress()

	c.must(primary.Start(), backups[0].Resume())
	c.ready() // which needs both excuses to end
	l.finish()
}

func TestWritesResumeByThemselvesAfterADeadMachineAndAPowerCut(t *testing.T) {
	c := start(t, local.Options{Faults: true, Edges: 1})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	dead, rest := c.Replicas[4], c.Replicas[:4]
	c.must(dead.PowerLoss())
	c.awaitExcused(0, dead)
	c.store("after the fence", 1)
	c.must(local.Each(rest, (*local.Replica).PowerLoss), local.Each(rest, (*local.Replica).Start))
	c.store("after the power cut", 1)
	c.must(dead.Start())
	c.expectRecords("meter", "before")
	c.expectRecords("t", "after the fence0", "after the power cut0")
}

func TestOneCommandStartsEveryGroupThatNoRuleCan(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	stored := c.store("before", 1)
	site, dying := []*local.Replica{c.Group(0)[2], c.Group(1)[2]}, []*local.Replica{c.Group(0)[1], c.Group(1)[0]}
	c.must(local.Each(site, (*local.Replica).Pause))
	c.awaitExcused(0, site[0])
	c.awaitExcused(1, site[1])
	c.awaitStatus(site[1].Name + " is unreachable and fenced")
	c.must(local.Each(dying, (*local.Replica).Kill), local.Each(site, (*local.Replica).Resume))
	c.eventually("status names one command for both groups", func() error {
		out, _ := c.tryCommand("status")
		return mentions(out, []string{"no rule can safely start", "start --without 0-1,1-0 "})
	})
	c.command(argv("start --without 0-1,1-0 --timeout 50s"), "Group 0: Started without replica 1", "Group 1: Started without replica 0")
	c.must(local.Each(dying, (*local.Replica).Start))
	c.ready()
	c.commandFails(argv("start --without 0-1,1-0"), "the cluster is running")
	c.expectConsumed("t", stored...)
}

func TestEachOfTwoDeadReplicasGetsANewMachineByItself(t *testing.T) {
	for _, command := range []string{"move", "replace"} {
		t.Run(command, func(t *testing.T) {
			m := startRemoval(t, local.Options{Edges: 1})
			stored := m.store("before", 3)
			site := m.Replicas[3:]
			m.must(local.Each(site, (*local.Replica).Kill))
			m.awaitExcused(0, site...)
			m.operator.output(argv(command + " 3 --host 127.0.0.2 --timeout 50s"))
			m.arrive(site[0])
			m.operator.command(argv("status --wait --except 4 --timeout 50s"))
			m.operator.expectConsumed("t", stored...)
		})
	}
}

// Each of the three had every write since the fence, so the two that are left have too.
func TestAThirdDeathAfterAFenceNeedsOnlyANewMachine(t *testing.T) {
	c := start(t, local.Options{Edges: 1})
	site, third := c.Replicas[3:], c.Replicas[2]
	c.must(local.Each(site, (*local.Replica).Kill))
	c.awaitExcused(0, site...)
	stored := c.store("before", 3)
	c.must(third.Kill())
	c.eventually("status names the remedy", func() error {
		out, _ := c.tryCommand("status")
		return mentions(out, []string{"start or replace replica 2.", "Fenced: replica-3 and replica-4"})
	})
	c.must(third.Replace(c.ctx()))
	c.expectConsumed("t", append(stored, c.store("after", 1)...)...)
}

// awaitStart waits until status names a start without some replicas, and no salvage. It then runs that command, and writes.
func (c *cluster) awaitStart(without string) {
	c.eventually("status names the command", func() error {
		out, _ := c.tryCommand("status")
		if strings.Contains(out, "salvage") {
			return errors.New(out)
		}
		return mentions(out, []string{"start --without " + without + " ", "Although running"})
	})
	c.command(argv("start --timeout 50s --without "+without), "Started without", "none of the running replicas")
	c.store("after the start", 1)
}

// The primary keeps its backers, so the group has stopped although it has a primary and every replica answers.
func TestAStartLeavesOutAReplicaWhoseDiskHangs(t *testing.T) {
	for _, role := range []string{"backup", "primary"} {
		t.Run(role, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Faults: true, Edges: 1})
			c.store("before", 1)
			hung, backups := c.roles()
			if role == "backup" {
				hung = backups[0]
			}
			c.must(backups[1].Kill(), hung.StallDisk(true), backups[1].Start())
			c.awaitStart(strconv.Itoa(hung.Index))
			c.must(hung.StallDisk(false))
			c.ready()
			c.expectRecords("t", "before0", "after the start0")
		})
	}
}
