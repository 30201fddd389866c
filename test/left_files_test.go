package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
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

// carry starts the machines that some stopped replicas were told to move to, each with its replica's disk.
func (m *removal) carry(replicas ...*local.Replica) {
	for _, r := range replicas {
		dir := m.t.TempDir()
		m.must(os.Rename(filepath.Join(r.Dir, config.DataFolder), filepath.Join(dir, config.DataFolder)))
		m.copyOver(r, dir)
		m.startArrival(r, dir)
	}
}

func TestDisksThatWereCarriedToMovingReplicasStartOnceTheyAreConfirmed(t *testing.T) {
	t.Parallel()
	for carried, command := range map[int]string{3: "start --disks-are-current", 2: "start --disks-are-current --without 2"} {
		t.Run(command, func(t *testing.T) {
			m := startRemoval(t, smallCluster)
			meter := m.client("meter", 1)
			m.publish(meter, "t", "one")
			for i := range carried {
				m.operator.command(argv(fmt.Sprint("move ", i, " --host 127.0.0.", 2+i)))
			}
			m.must(m.EachReplica((*local.Replica).Kill))
			m.carry(m.Replicas[:carried]...)
			m.eventually("status names the command", func() error {
				out, err := m.operator.tryCommand("status")
				return mentions(fmt.Sprint(out, err), listOf("The data of replicas 0, 1", "harrowgate start --disks-are-current"))
			})
			if out, err := m.operator.tryCommand("start", "--without", "2"); err == nil {
				t.Fatalf("the disks counted unconfirmed: %s", out)
			}
			m.operator.command(argv(command + " --timeout 50s"))
			m.publish(meter, "t", "two")
			m.expectToRead("one", "two")
		})
	}
}

// expectToRead is expectRecords of topic t, for a cluster of which not every replica runs under the harness.
func (c *cluster) expectToRead(want ...string) {
	c.t.Helper()
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{Prefix: "t"}), want[len(want)-1]); !slices.Equal(got, want) {
		c.t.Errorf("it has %q, want %q", got, want)
	}
}

// The machines have old copies of the disks, and the edge has seen a later write.
func TestMovingReplicasAreNotSeatedOnDisksThatLackAWrite(t *testing.T) {
	m := startRemoval(t, smallCluster)
	meter := m.client("meter", 1)
	m.publish(meter, "t", "one")
	m.must(m.EachReplica((*local.Replica).Stop))
	var early []string
	for _, r := range m.Replicas {
		early = append(early, t.TempDir())
		m.must(os.CopyFS(filepath.Join(early[r.Index], config.DataFolder), os.DirFS(filepath.Join(r.Dir, config.DataFolder))))
	}
	m.must(m.EachReplica((*local.Replica).Start))
	m.publish(meter, "t", "two")
	for i := range m.Replicas {
		m.operator.command(argv(fmt.Sprint("move ", i, " --host 127.0.0.", 2+i)))
	}
	m.must(m.EachReplica((*local.Replica).Kill))
	for i, r := range m.Replicas {
		m.copyOver(r, early[i])
		m.startArrival(r, early[i])
	}
	m.eventually("the disks are refused", func() error {
		out, err := m.operator.tryCommand("start", "--disks-are-current")
		if err == nil {
			t.Fatalf("the group has started without a write: %s", out)
		}
		return mentions(err.Error(), listOf("so they are not current"))
	})
	m.must(m.EachReplica((*local.Replica).Start)) // none of which has been shut out
	m.publish(meter, "t", "three")
	m.expectRecords("t", "one", "two", "three")
}

// The machine that has the replica's disk is only slow to start.
func TestDataThatAnEarlierStayLeftIsNotTakenForACarriedDisk(t *testing.T) {
	m := startRemoval(t, smallCluster)
	left := m.leaveData(false)
	m.operator.command(argv("move 1 --host 127.0.0.1 --back"))
	m.must(m.EachReplica((*local.Replica).Kill), m.Edges[0].Kill(), m.Edges[0].Start(), m.Replicas[0].Start())
	m.copyOver(m.Replicas[1], left)
	m.startArrival(m.Replicas[1], left)
	m.eventually("the new machine waits for a source", func() error {
		out, err := m.operator.tryCommand("status", "--json")
		return mentions(fmt.Sprint(out, err), listOf("no backup serves"))
	})
	m.operator.commandFails(argv("start --disks-are-current --without 2 --timeout 50s"), "only the new machine of replica 1")
}

// Version 0.7.0 marked neither the stay nor the folder, and the clock that dated the move was ahead of the host's.
func TestDataThatAnEarlierVersionServedFromIsNotTakenForAnEarlierStays(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.leaveData(false)
	r := m.Replicas[1]
	dir := r.Command[len(r.Command)-1]
	m.must(m.EachReplica((*local.Replica).Kill))
	data, early := filepath.Join(dir, config.DataFolder), time.Now().Add(-time.Hour)
	m.must(os.Remove(filepath.Join(data, "stay.json")), os.Remove(filepath.Join(dir, config.MadeFile)), os.Chtimes(filepath.Join(data, "marker.born"), early, early))
	m.must(m.Replicas[0].Start(), r.Start())
	m.eventually("two disks are enough", func() error {
		_, err := m.operator.tryCommand("start", "--without", "2")
		return err
	})
}

func TestAFolderWithoutADateBelievesNoRevocationThatAnotherClusterLeft(t *testing.T) {
	c := start(t, smallCluster)
	edge := c.Edges[0]
	c.must(edge.Stop(), os.Remove(filepath.Join(edge.Dir, config.MadeFile)))
	c.leaveAnothersFiles(edge.Dir, true, "meter")
	c.must(os.Remove(filepath.Join(edge.Dir, config.StandbyFile)), edge.Start())
	c.ready()
	list, _, err := blocklist.Open(config.Folder{Dir: edge.Dir, Cluster: c.Config.ID})
	c.must(err)
	if list.RevokedBefore("meter") != 0 {
		err = errors.New("the edge refuses a name that only the other cluster has revoked")
	}
	knownbug.Expect(t, err)
}
