package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// dropBlocklists deletes what replicas that are down keep of revocations beside their data.
func (c *cluster) dropBlocklists(replicas ...*local.Replica) {
	for _, r := range replicas {
		c.must(os.RemoveAll(filepath.Join(c.Config.ReplicaDir(r.Index), "revoked.bin")))
	}
}

// revokeUnrecorded revokes a certificate as if from another operator's folder.
func (c *cluster) revokeUnrecorded(credential *pki.Credential) {
	c.must(c.Admin.Supersede(c.ctx(), &pki.Credential{Identity: pki.Identity{Name: credential.Name, Issued: credential.Issued + 1}}))
}

// awaitApplied waits for the primary to have a name's revocation, and runs no operator's command.
func (c *cluster) awaitApplied(credential *pki.Credential) {
	c.t.Helper()
	c.eventually("the revocation is applied", func() error {
		seen, err := c.Admin.InspectPrimary(c.ctx(), credential.Name)
		if err == nil && seen.RevokedBefore <= credential.Issued {
			err = errors.New("it is not")
		}
		return err
	})
}

func (c *cluster) listedState(name string) string {
	c.t.Helper()
	return commandJSON[struct{ Certificates []struct{ State string } }](c, "credential", "list", name).Certificates[0].State
}

func (c *cluster) appendToFolder(file, line string) {
	out, err := os.OpenFile(filepath.Join(c.Dir, file), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	c.must(err)
	_, err = fmt.Fprintln(out, line)
	c.must(err, out.Close())
}

func TestARevokedAdminIsRefusedBeforeTheClusterHasStarted(t *testing.T) {
	c := start(t, local.Options{Replicas: 5, Edges: 1})
	stolen, _ := c.issueByCommand("ann --role admin")
	thief := admin.NewClient(c.Config, stolen)
	defer thief.Close()
	c.command(argv("credential revoke ann"))
	c.must(c.EachReplica((*local.Replica).Kill))
	c.must(c.Replicas[0].EmptyDisk())
	c.dropBlocklists(c.Replicas[0])
	present := c.Replicas[:4]
	c.must(local.Each(present, (*local.Replica).Start))
	c.awaitColdStart(present)
	for _, r := range present {
		if _, err := thief.ReplicaStatus(c.ctx(), r.Index); !errors.Is(err, admin.ErrForbidden) {
			t.Errorf("%s answered the revoked admin: %v", r.Name, err)
		}
	}
}

// This is also a replica's first start after an upgrade.
func TestAReplicaWithoutABlocklistTakesItFromItsLog(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	stolen := c.issue("ann", pki.RoleAdmin)
	c.revokeUnrecorded(stolen)
	c.store("later", 2)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.dropBlocklists(c.Replicas...)
	c.must(c.Replicas[0].Start())
	c.awaitColdStart(c.Replicas[:1])
	c.must(c.Replicas[0].Kill(), c.Replicas[0].EmptyDisk(), c.Replicas[0].Start())
	c.awaitColdStart(c.Replicas[:1])
	thief := admin.NewClient(c.Config, stolen)
	defer thief.Close()
	if _, err := thief.ReplicaStatus(c.ctx(), 0); !errors.Is(err, admin.ErrForbidden) {
		t.Errorf("it answered the revoked admin: %v", err)
	}
}

func TestAReplacedMachineHasNoVoteInAColdStart(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.agree()
	blank, witness, replaced := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	pem := c.Config.CredentialPath(replaced.Name)
	oldPEM, oldDisk, witnessDisk := c.keepCopy(pem), c.copyDisk(replaced), c.copyDisk(witness)
	c.must(replaced.Kill())
	c.awaitSuccessor(replaced)
	c.command(argv("replace " + replaced.Name))
	c.must(blank.Kill(), witness.Kill())

	// No log has the revocation, so this does not depend on how fast one is applied.
	c.must(blank.EmptyDisk(), witness.RestoreDisk(witnessDisk), replaced.RestoreDisk(oldDisk), os.Rename(oldPEM, pem))
	c.must(past.MarkOriginal(witness.Data), past.MarkOriginal(replaced.Data)) // or else the copies alone would keep the cluster from starting
	c.dropBlocklists(blank)
	c.must(blank.Start(), replaced.Start())
	c.awaitColdStart([]*local.Replica{blank, replaced})
	c.must(witness.Start())
	c.expectNoPrimary()
	c.awaitColdStart([]*local.Replica{blank, witness})
}

func TestBlocklistsOutlastARestoreOfEveryDataFolder(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	stolen := c.issue("thief", pki.RoleGateway)
	restore := c.backUpAndConfirm()
	c.revokeUnrecorded(stolen)
	c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
	c.dropBlocklists(c.Replicas[0])
	restore()
	c.ready()
	c.expectCode(stolen, "DELETE", "/v1/sessions/1", 403)
	c.awaitApplied(stolen)
}

func TestAnEdgeLearnsRevocationsThatANewerSnapshotHas(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.revokeUnrecorded(c.issue("thief", pki.RoleGateway))
	before := c.agree().Commit
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	after := c.agree().Commit
	primary, _ := c.roles()
	for what, heard := range map[string]uint64{"skipped": (before + after) / 2, "not reached": after + 1<<40} {
		if c.revocationsSent(primary, (&wire.Ping{Token: heard}).Append(nil), wire.TypeState) == 0 {
			t.Errorf("an edge that had heard of a number which the log has %s was sent nothing", what)
		}
	}
}

func TestAPendingRevocationIsShownAsSuchAndThenCommitted(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	stolen, _ := c.issueByCommand("thief --role gateway --all-topics")
	c.must(c.EachReplica((*local.Replica).Kill))
	c.commandFails(argv("credential revoke thief --timeout 200ms"), "pending")
	c.must(c.EachReplica((*local.Replica).Start))
	c.ready()
	c.command(argv("status"), "NOT in force", "thief", "--again")
	c.command(argv("limits"))
	if state := c.listedState("thief"); state != "pending" {
		t.Errorf("after commands that only read, a certificate that worked is listed as %s", state)
	}
	c.command(argv("credential revoke --again"))
	c.awaitApplied(stolen)
	c.must(c.EachReplica((*local.Replica).Kill))
	if state := c.listedState("thief"); state != "revoked" {
		t.Errorf("it is then listed as %s", state)
	}
}

func TestARevocationFromAFastClockHidesNoOther(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	stolen, _ := c.issueByCommand("thief --role gateway --all-topics")
	c.agree()
	c.must(c.Replicas[2].Kill())
	c.awaitSuccessor(c.Replicas[2])
	c.command(argv("credential revoke thief"))
	future := time.Now().Add(2 * time.Hour).UnixNano()
	c.appendToFolder("authority/revoked.txt", fmt.Sprintf("%q\t%d", "thief", future))
	c.must(c.EachReplica((*local.Replica).Kill))
	dir, report := c.salvaged("2")
	if strings.Join(report.Postponed, ",") != "thief" {
		t.Errorf("the salvage postponed %q", report.Postponed)
	}

	next := c.launchSuccessor(dir)
	next.ready()
	next.awaitApplied(stolen)
	next.commandFails(argv("credential revoke --again"), "struck out")
	next.command(argv("credential revoke --again"))
	if recorded, err := registry.Of(next.Config).Revocations(); err != nil || recorded[0].Latest() == uint64(future) {
		t.Errorf("the folder has %v: %v", recorded, err)
	}
}

func TestAnAbandonedReplacementShutsNobodyOut(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	_, backups := c.roles()
	r := backups[0]
	c.must(registry.Of(c.Config).RecordRevocations(registry.RevocationAsked, []registry.Revocation{{Name: r.Name, IssuedBefore: uint64(time.Now().UnixNano())}}))
	c.commandFails(argv("credential revoke --again"), "NOT revoked")
	c.must(r.Kill())
	c.command(argv("credential revoke --again"))
	if seen, err := c.Admin.InspectPrimary(c.ctx(), r.Name); err != nil || seen.RevokedBefore != 0 {
		t.Errorf("it is revoked before %d: %v", seen.RevokedBefore, err)
	}
}

// replaceInAnOutage kills and replaces replica 2 while there is no primary, and returns its old credential.
func (c *cluster) replaceInAnOutage() (old *pki.Credential, heal func()) {
	r := c.Replicas[2]
	old, err := pki.Load(c.Config.CredentialPath(r.Name))
	c.must(err, r.Kill())
	heal = c.cut(c.Partition, c.Replicas[1])
	c.eventually("there is no primary", func() error {
		if c.Admin.Glance(c.ctx()).Primary != nil {
			return errors.New("there is one")
		}
		return nil
	})
	c.command(argv("replace "+r.Name), "NOT yet revoked")
	return old, heal
}

func TestAReplicaThatIsRevokedByNameInAnOutageIsShutOutWhenThatIsRepeated(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	old, heal := c.replaceInAnOutage()
	revoke := append(argv("credential revoke "+old.Name+" --keep"), c.Config.CredentialPath(old.Name))
	c.commandFails(append(revoke, "--timeout", "1s"), "NOT in force")
	heal()
	c.store("served", 1)

	c.command(argv("status"), "NOT in force", old.Name)
	c.command(revoke)
	if seen, err := c.Admin.InspectPrimary(c.ctx(), old.Name); err != nil || seen.RevokedBefore <= old.Issued {
		t.Fatalf("it is revoked only before %d: %v", seen.RevokedBefore, err)
	}
}

func TestPuttingTheOldCertificateBackInTheFolderDoesNotRevokeIt(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	path := c.Config.CredentialPath(c.Replicas[2].Name)
	text, err := os.ReadFile(path)
	c.must(err)
	old, heal := c.replaceInAnOutage()
	c.must(os.WriteFile(path, text, 0o600))
	heal()
	c.store("served", 1)

	c.commandFails(argv("credential revoke --again"), "NOT revoked")
	if seen, err := c.Admin.InspectPrimary(c.ctx(), old.Name); err != nil || seen.RevokedBefore != 0 {
		t.Fatalf("it is revoked before %d: %v", seen.RevokedBefore, err)
	}
}

func TestAPendingReplacementWaitsForTheNewMachine(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	r := c.Replicas[2]
	old, heal := c.replaceInAnOutage()
	heal()
	c.store("served", 1)

	c.commandFails(argv("credential revoke --again"), "NOT revoked") // the old machine may have been repaired, and be restarting
	if seen, err := c.Admin.InspectPrimary(c.ctx(), r.Name); err != nil || seen.RevokedBefore != 0 {
		t.Fatalf("it is revoked before %d: %v", seen.RevokedBefore, err)
	}
	c.must(r.Start())
	c.ready()
	c.command(argv("credential revoke --again"))
	c.awaitApplied(old)
}

func TestStatusFindsALapsedRevocationBehindManyNewerOnes(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	recorded, change := []registry.Revocation{{Name: "thief", IssuedBefore: 1}}, admin.Change{}
	for i := range admin.MaxRevoke {
		name := fmt.Sprint("newer-", i)
		recorded, change.Revoke = append(recorded, registry.Revocation{Name: name, IssuedBefore: 2}), append(change.Revoke, admin.Revocation{Name: name, IssuedBefore: 2})
	}
	_, err := c.Admin.Commit(c.ctx(), change)
	c.must(err, registry.Of(c.Config).RecordRevocations(registry.RevocationAsked, recorded), registry.Of(c.Config).RecordRevocations(registry.RevocationApplied, recorded))
	c.command(argv("status"), "1 revocations from this folder are NOT in force", "thief")
}
