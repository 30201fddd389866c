package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// copyOver copies the files of a replica's new folder over those that a host has, and leaves its others.
func (m *removal) copyOver(r *local.Replica, dir string) {
	files, err := os.ReadDir(filepath.Join(m.operator.Dir, r.Name))
	m.must(err)
	for _, file := range files {
		if !file.IsDir() {
			m.must(os.WriteFile(filepath.Join(dir, file.Name()), []byte(fileText(filepath.Join(m.operator.Dir, r.Name, file.Name()))), 0o600))
		}
	}
}

// inBothVersions runs a test on files as this version leaves them, and on files as version 0.7.0 does, which do not say whose they are.
func inBothVersions(t *testing.T, test func(t *testing.T, unnamed bool)) {
	t.Parallel()
	t.Run("named", func(t *testing.T) { test(t, false) })
	t.Run("unnamed", func(t *testing.T) { test(t, true) })
}

// leaveData moves replica 1 away, and returns the folder that it leaves. That lacks whatever is written from now on.
func (m *removal) leaveData(unnamed bool) (left string) {
	left = m.Replicas[1].Dir
	m.operator.command(argv("move 1 --host 127.0.0.2"))
	m.arrive(m.Replicas[1])
	m.settle()
	if unnamed {
		m.must(os.RemoveAll(filepath.Join(left, config.DataFolder, "stay.json")))
	}
	return left
}

func TestAReplacementDoesNotVoteWithDataThatWasLeftOnItsHost(t *testing.T) {
	inBothVersions(t, func(t *testing.T, unnamed bool) {
		m := startRemoval(t, smallCluster)
		meter := m.client("meter", 1)
		m.publish(meter, "t", "one")
		left := m.leaveData(unnamed)
		m.must(m.Replicas[0].Stop())
		m.publish(meter, "t", "two")
		m.must(m.Replicas[1].Kill(), m.Replicas[2].Kill(), m.Edges[0].Kill(), m.Replicas[0].Start(), m.Edges[0].Start())

		m.operator.command(argv("replace 1 --host 127.0.0.1"))
		m.copyOver(m.Replicas[1], left)
		for range 2 { // a restart must not make the data current
			m.startArrival(m.Replicas[1], left)
			m.eventually("the start is refused", func() error {
				out, err := m.operator.tryCommand("start", "--without", "2")
				if err == nil {
					t.Fatalf("the group has started without a write: %s", out)
				}
				return mentions(err.Error(), listOf("The data of replica 1 is from before a move or a replacement"))
			})
			_, _ = m.arrivals[m.Replicas[1]].Process.Kill(), m.arrivals[m.Replicas[1]].Wait()
		}
		m.startArrival(m.Replicas[1], left)
		m.must(m.Replicas[2].Start())
		m.settle()
		m.expectRecords("t", "one", "two")

		m.must(m.EachReplica((*local.Replica).Kill), m.Replicas[0].Start(), m.Replicas[1].Start())
		m.eventually("the data counts, now that it has caught up", func() error {
			_, err := m.operator.tryCommand("start", "--without", "2")
			return err
		})
	})
}

func TestAReplicaThatMovesBackOntoItsOldDataCopiesBeforeItTakesOver(t *testing.T) {
	inBothVersions(t, func(t *testing.T, unnamed bool) {
		m := startRemoval(t, smallCluster)
		meter := m.client("meter", 1)
		m.publish(meter, "t", "one")
		left := m.leaveData(unnamed)
		m.publish(meter, "t", "two")
		m.operator.command(argv("move 1 --host 127.0.0.1 --back"))
		m.must(m.Replicas[2].Kill())
		m.copyOver(m.Replicas[1], left)
		m.startArrival(m.Replicas[1], left)
		m.operator.awaitStatus("replica 2 must be in step first")
		m.publish(meter, "t", "three")
		m.must(m.Replicas[2].Start())
		m.settle()
		m.operator.command(argv("handover --to 1"))
		m.expectRecords("t", "one", "two", "three")
	})
}

func TestNoNodeBelievesTheFilesThatAnotherClusterLeftOnItsHost(t *testing.T) {
	inBothVersions(t, func(t *testing.T, unnamed bool) {
		c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
		name := inGroup("meter", 0)
		meter, nodes := c.client(name, 1), []*local.Node{c.Replicas[0].Node, c.Edges[0]}
		for _, node := range nodes {
			c.must(node.Stop())
			c.leaveAnothersFiles(node.Dir, unnamed, name, c.Config.ReplicaName(1))
			c.must(node.Start())
			c.awaitInLog(node.Log, "another cluster", blocklist.FileName+config.Foreign, config.StandbyFile+config.Foreign)
		}
		c.ready()
		c.publish(meter, "t", "reading")
		c.command(argv("handover --to " + c.Replicas[0].Name))
		c.publish(meter, "t", "reading")
		for _, r := range c.Replicas {
			if list, _, err := blocklist.Open(config.Folder{Dir: r.Dir, Cluster: c.Config.ID}); err != nil || len(list.All()) > 0 {
				t.Errorf("%s has the other cluster's revocations: %v", r.Name, err)
			}
		}
	})
}

// leaveAnothersFiles fills a folder as a standby or a retired replica of another cluster would have, in which some names were revoked.
func (c *cluster) leaveAnothersFiles(dir string, unnamed bool, revoked ...string) {
	other := config.Replica{Dir: dir, Cluster: config.ID{1}, Credential: c.issue("other", "gateway")}
	file, retired := filepath.Join(dir, blocklist.FileName), filepath.Join(dir, "retired.json")
	c.must(os.RemoveAll(file))
	list, _, err := blocklist.Open(other.Folder())
	c.must(err)
	for _, name := range revoked {
		list.Add([]wire.Revocation{{Key: wire.KeyOf(name), IssuedBefore: uint64(time.Now().UnixNano())}})
	}
	successor := config.Lineup{Number: 1}
	for i := range 3 {
		at := func(port int) string { return fmt.Sprint("127.0.0.1:", 1+3*i+port) }
		successor.Replicas = append(successor.Replicas, config.ReplicaAddresses{Peer: at(0), Link: at(1), Admin: at(2)})
	}
	c.must(list.Save(), other.Retire(successor), os.WriteFile(filepath.Join(dir, config.StandbyFile), []byte(`{"from":"/nowhere"}`), 0o600))
	if unnamed {
		const namingRecord = 29
		before := time.Now().Add(-time.Hour)
		c.must(errors.Join(os.WriteFile(file, []byte(fileText(file)[namingRecord:]), 0o600), os.WriteFile(retired, []byte(successor.Text()), 0o600)))
		c.must(os.Chtimes(file, before, before), os.Chtimes(retired, before, before))
	}
}

func TestStartNamesAWayOutForDisksThatWereCarriedToMovingReplicas(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.publish(m.client("meter", 1), "t", "one")
	for i := range m.Replicas {
		m.operator.command(argv(fmt.Sprint("move ", i, " --host 127.0.0.", 2+i)))
	}
	m.must(m.EachReplica((*local.Replica).Kill))
	carried := map[*local.Replica]string{}
	for _, r := range m.Replicas {
		carried[r] = t.TempDir()
		m.must(os.Rename(filepath.Join(r.Dir, config.DataFolder), filepath.Join(carried[r], config.DataFolder)))
		m.copyOver(r, carried[r])
		m.startArrival(r, carried[r])
	}
	confirm := func() error {
		_, err := m.operator.tryCommand("start", "--disks-are-current")
		return err
	}
	m.eventually("the refusal names the way out", func() error { return mentions(fmt.Sprint(confirm()), listOf("harrowgate replace 0")) })

	for i, r := range m.Replicas {
		_, _ = m.arrivals[r].Process.Kill(), m.arrivals[r].Wait()
		m.operator.command(argv(fmt.Sprint("replace ", i)))
		m.copyOver(r, carried[r])
		r.Command = m.arrivals[r].Args
	}
	m.must(m.EachReplica((*local.Replica).Start))
	m.eventually("the disks are confirmed", confirm)
	clear(m.arrivals)
	m.settle()
	m.expectRecords("t", "one")
}
