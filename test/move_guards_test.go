package test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

var smallCluster = local.Options{Replicas: 3, Edges: 1}

// packed returns a copy of a replica's new folder, for its new machine.
func (m *removal) packed(r *local.Replica) config.Replica {
	dir := m.t.TempDir()
	m.must(os.CopyFS(dir, os.DirFS(filepath.Join(m.operator.Dir, r.Name))))
	folder, err := config.LoadReplica(dir)
	m.must(err)
	return folder
}

// awaitNewMachine waits until a replica's new machine, by a cluster.toml that knows of it, says what holds it up.
func (m *removal) awaitNewMachine(folder config.Cluster, index int, words ...string) {
	client, err := admin.Open(folder)
	m.must(err)
	defer client.Close()
	m.eventually("the take-over is refused", func() error {
		status, err := client.ReplicaStatus(m.ctx(), index)
		return errors.Join(err, mentions(status.Moving, words))
	})
}

func (m *removal) folder() config.Cluster {
	folder, err := config.LoadCluster(m.operator.Dir)
	m.must(err)
	return folder
}

func TestAMoveThatWasCalledOffCannotTakeOver(t *testing.T) {
	m := startRemoval(t, smallCluster)
	before := m.folder()
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	abandoned, during := m.packed(m.Replicas[2]), m.folder()
	m.operator.command(argv("move 2 --host 127.0.0.1"))
	if after := m.folder(); !reflect.DeepEqual(after, before) {
		t.Errorf("cluster.toml was %+v, and is %+v", before, after)
	}
	m.startArrival(m.Replicas[2], abandoned.Dir)
	during.Former = nil // so that only the new machine is asked
	client, err := admin.Open(during)
	m.must(err)
	defer client.Close()
	m.eventually("the take-over is refused", func() error {
		status, err := client.ReplicaStatus(m.ctx(), 2)
		return errors.Join(err, mentions(status.Waiting, []string{"called off"}))
	})
	m.operator.command(argv("status --wait --timeout 50s"))

	m.operator.command(argv("move 2 --host 127.0.0.3"))
	m.arrive(m.Replicas[2])
	m.operator.command(argv("status --wait --timeout 50s"))
}

func TestNoReplicaIsShutOutForOneThatCannotBeDialled(t *testing.T) {
	m := startRemoval(t, smallCluster)
	out := m.operator.command(argv("move 2 --host 127.0.0.2"))
	folder := m.packed(m.Replicas[2])
	folder.Listen.Peer = "127.0.0.3" + folder.Listen.Peer[len("127.0.0.2"):] // as if a firewall were in the way
	m.must(folder.Save())
	m.startArrival(m.Replicas[2], folder.Dir)
	m.awaitNewMachine(m.folder(), 2, "cannot reach it")
	m.must(mentions(out, []string{m.folder().Replicas[2].Peer}))
}

func TestARenewalDoesNotDefeatAMove(t *testing.T) {
	m := startRemoval(t, smallCluster)
	old := m.Replicas[2]
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.operator.commandFails(argv("renew"), "replica-2 has yet to move")

	_, err := folders.Renew(m.Config, m.Authority, old.Name) // as if another operator's "renew" had run at the same moment
	m.must(err)
	m.must(old.Stop(), old.Start())
	m.ready()
	m.arrive(old)
	m.awaitNewMachine(m.folder(), 2, "newer than this move")
	_, _ = m.arrivals[old].Process.Kill(), m.arrivals[old].Wait()
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.arrive(old)
	m.operator.command(argv("status --wait --timeout 50s"))
	m.operator.command(argv("renew"))
}

func TestARenewalThatNoReplicaAnswersLeavesOutOneThatMayHaveYetToMove(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.must(m.EachReplica((*local.Replica).Kill))
	mover, other := m.certificate("replica-2"), m.certificate("replica-1")
	m.operator.commandFails(argv("renew"), "replica-2 was NOT renewed")
	if m.certificate("replica-2").Issued != mover.Issued || m.certificate("replica-1").Issued == other.Issued {
		t.Error("the others should have been renewed, and only they")
	}

	// If every replica had moved, none would ever answer without a new certificate.
	m.must(os.Remove(m.folder().CredentialPath("replica-2")))
	m.operator.command(argv("renew replica-2"))
}

func TestAReplicaThatNeverJoinedDoesNotStopARenewal(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.arrive(m.Replicas[2])
	m.settle()
	empty := m.Replicas[0]
	m.must(m.EachReplica((*local.Replica).Kill), empty.EmptyDisk(), os.RemoveAll(filepath.Join(empty.Data, "..", "moved.json")), empty.Start())
	m.eventually("the empty replica answers", func() error {
		if r := m.Admin.Status(m.ctx()).Replicas[0]; r.Absent() || r.Opening {
			return errors.New("it does not")
		}
		return nil
	})
	m.operator.commandFails(argv("renew"), "replica-2 was NOT renewed")
	m.must(os.Remove(m.folder().CredentialPath("replica-2"))) // as good as one that has ended
	m.operator.command(argv("renew replica-2"))
}

func (m *removal) certificate(name string) *pki.Credential {
	credential, err := pki.Load(m.folder().CredentialPath(name))
	m.must(err)
	return credential
}

func TestANewMachineDoesNotKeepItsGroupFromStarting(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.must(m.EachReplica((*local.Replica).Kill), m.Replicas[0].Start(), m.Replicas[1].Start())
	m.arrive(m.Replicas[2])
	m.eventually("the new machine answers", func() error {
		out, _ := m.operator.tryCommand("status")
		return mentions(out, []string{"recovering", "start --without 2"})
	})
	m.operator.command(argv("start --without 2 --timeout 50s"))
	m.operator.command(argv("status --wait --timeout 50s"))
}

func TestNoMachineGetsTwoReplicasOfAGroup(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 1 --host 127.0.0.2"))
	m.operator.commandFails(argv("move 2 --host 127.0.0.2"), "has replica-1")
	m.must(m.Replicas[2].Kill())
	m.operator.commandFails(argv("replace 2 --host 127.0.0.2"), "has replica-1")
}

func TestAMoveWaitsForAnElection(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.must(m.EachReplica((*local.Replica).Kill), m.EachReplica((*local.Replica).Start))
	m.operator.command(argv("move 1 --host 127.0.0.2"))
}

func TestAReplacementKeepsOffAHostThatAnotherHasYetToLeave(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 1 --host 127.0.0.2"))
	m.arrive(m.Replicas[1])
	m.settle()
	m.operator.command(argv("move 1 --host 127.0.0.3"))
	m.must(m.Replicas[2].Kill())
	m.operator.commandFails(argv("replace 2 --host 127.0.0.2"), "has replica-1")

	m.must(m.Replicas[0].Kill(), m.Replicas[1].Kill())
	m.operator.commandFails(argv("replace 2 --host 127.0.0.2"), "no replica answers", "has replica-1")
	m.operator.command(argv("replace 2 --host 127.0.0.4"))
}

func TestAReplacementGivesNoSiteAMajority(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 1 --host 127.0.0.2"))
	folder, err := config.LoadCluster(m.operator.Dir)
	folder.Sites = config.Sites{"a": {"127.0.0.2", "127.0.0.3"}}
	m.must(err, folder.Save(), m.Replicas[2].Kill())
	m.operator.commandFails(argv("replace 2 --host 127.0.0.3"), "site a already has 1")
	m.operator.command(argv("replace 2 --host 127.0.0.4"))
}

func TestASpreadThatIsRunAgainListsTheFoldersThatItMadeBefore(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("move 1 --host 127.0.0.2")) // as far as a killed spread may get
	certificate := func() string {
		text, err := os.ReadFile(config.Cluster{Dir: m.operator.Dir}.CredentialPath("replica-1"))
		m.must(err)
		return string(text)
	}
	before := certificate()
	m.operator.command(argv("spread --replicas 127.0.0.1,127.0.0.2,127.0.0.3"), "--dir replica-1", "--dir replica-2")
	if certificate() != before {
		t.Error("a folder that may be in use was made anew")
	}
}

// A replica's name, unlike a gateway's, says nothing of its group by its hash.
func TestEveryMoveOfSeveralGroupsCanBeCalledOff(t *testing.T) {
	m := startRemoval(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	before := m.folder()
	for _, r := range m.Replicas {
		m.operator.command(argv("move " + r.Name + " --host 127.0.0.2"))
		m.operator.command(argv("move " + r.Name + " --host 127.0.0.1"))
	}
	if after := m.folder(); !reflect.DeepEqual(after, before) {
		t.Errorf("cluster.toml was %+v, and is %+v", before, after)
	}
	m.operator.command(argv("status --wait --timeout 50s"))
}

func TestAMoverThatMustWaitLetsTheOneWhoseOldMachineDiedGoFirst(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.operator.command(argv("handover --to 0"))
	m.operator.command(argv("move 1 --host 127.0.0.2"))
	m.operator.command(argv("move 2 --host 127.0.0.3"))
	m.must(m.Replicas[1].Kill())
	m.arrive(m.Replicas[2])
	m.awaitNewMachine(m.folder(), 2, "replica 1 must be in step first")
	m.arrive(m.Replicas[1])
	m.operator.command(argv("status --wait --timeout 50s"))
}

func TestTwoMoversWhoseOldMachinesDiedDoNotWaitForEachOther(t *testing.T) {
	m := startRemoval(t, local.Options{Edges: 1})
	m.operator.command(argv("move 3 --host 127.0.0.2"))
	m.operator.command(argv("move 4 --host 127.0.0.3"))
	m.must(m.Replicas[3].Kill(), m.Replicas[4].Kill())
	m.arrive(m.Replicas[3])
	m.arrive(m.Replicas[4])
	m.operator.command(argv("status --wait --timeout 50s"))
}
