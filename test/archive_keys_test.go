package test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/wire"
)

// openWith returns the entries of the archive's volumes whose heads some bytes name, with their keys. It tries each key as it is, or else under a lock.
func (a *archiving) openWith(data []byte, locks ...volume.Lock) (opened []byte) {
	store, err := bucket.Open(a.to)
	a.must(err)
	source := volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return store.GetRange(a.ctx(), name, offset, length)
	})
	const beforeName = 2 // bytes of a reference
	seen := map[string]bool{}
	for at := range len(data) - beforeName {
		if !bytes.HasPrefix(data[at+beforeName:], []byte(catalog.VolumePrefix)) {
			continue
		}
		c := wire.NewCursor(data[at:])
		ref := blocks.ReadRef(&c, blocks.Object{})
		if seen[ref.Name] || ref.Length == 0 {
			continue
		}
		for _, lock := range locks {
			ref = volume.Locks{lock}.Unlock(volume.Label{Head: ref, Lock: lock.ID()}).Head
		}
		head, err := source.Load(volume.Part{Kind: volume.KindHead, Ref: ref})
		if seen[ref.Name] = err == nil; err != nil {
			continue
		}
		r := volume.Reader{Source: source, Head: head[0].Head}
		rows, err := r.Rows()
		a.must(err)
		entries, err := r.Entries(rows...)
		a.must(err)
		for _, e := range entries {
			opened = append(opened, e.Bytes...)
		}
	}
	return opened
}

func startEncryptedArchiving(t *testing.T) (a *archiving, key string) {
	key = filepath.Join(t.TempDir(), "key")
	return startArchiving(t, t.TempDir, "--encrypt-to", (&cluster{t: t}).keygen(key)), key
}

// dataOf returns all the bytes in a replica's data folder.
func dataOf(c *cluster, r *local.Replica) (data []byte) {
	files, err := filepath.Glob(filepath.Join(r.Data, "*"))
	c.must(err)
	for _, file := range files {
		content, _ := os.ReadFile(file) // a folder has none
		data = append(data, content...)
	}
	return data
}

// expectLocked requires that a replica's data folder opens nothing in the store, and that it does with the cluster's lock.
func (a *archiving) expectLocked(c *cluster) {
	a.t.Helper()
	key, err := folders.TicketKey(c.Config)
	a.must(err)
	data := dataOf(c, c.Replicas[1])
	if opened := a.openWith(data); len(opened) > 0 {
		a.t.Errorf("the folder alone opens %d bytes of the backup", len(opened))
	}
	if !bytes.Contains(a.openWith(data, key.ArchiveLock()), []byte(a.readings[oldReading]+" ")) {
		a.t.Error("the folder and the lock do not open an archived reading")
	}
}

func TestAReplicasDataOpensNoOtherRecordOfAnEncryptedBackup(t *testing.T) {
	a, key := startEncryptedArchiving(t)
	west := a.warmStandby(a.to, "--key", key)
	a.outgrowDisks()
	west.awaitStandby(a.awaitBackup(a.to, "--key", key))
	a.expectLocked(a.cluster)
	ticketKey := filepath.Join(west.Dir, "parent", "authority", "ticket.key") // which 0.7.0 did not copy
	a.must(os.Rename(ticketKey, ticketKey+".away"))
	west.commandFails(argv("standby status"), "lacks the ticket key")
	a.must(os.Rename(ticketKey+".away", ticketKey))
	west.eventually("it is ready", func() error { _, err := west.tryCommand("standby", "status"); return err })
	a.must(a.endBackup(syscall.SIGTERM))
	successors := []*cluster{a.standby(), a.restoreFrom(a.to, "--key", key), west} // the first by a salvage of data/ alone

	away := filepath.Join(t.TempDir(), "away") // so that the promotion gets no key from the store
	a.must(os.Rename(a.to, away))
	west.command(argv("promote --rehearsal"))
	a.must(os.RemoveAll(a.to), os.Rename(away, a.to))
	for _, next := range successors {
		next.expectReadingsOf("meters/", a.readings)
		next.command(argv("status --wait --timeout 50s"))
		a.expectLocked(next)
	}
}

// changeTicketKey does so in the folder and at the edge, which it restarts.
func (c *cluster) changeTicketKey() {
	var key config.TicketKey
	rand.Read(key[:])
	old, err := folders.TicketKey(c.Config)
	c.must(err, c.Edges[0].Kill())
	was, _ := old.MarshalText()
	is, _ := key.MarshalText()
	for _, file := range []string{c.Config.AuthorityFile("ticket.key"), filepath.Join(c.Config.EdgeDir(0), "node.toml")} {
		text, err := os.ReadFile(file)
		c.must(err, os.WriteFile(file, bytes.ReplaceAll(text, was, is), 0o600))
	}
	c.must(c.Edges[0].Start())
}

func TestAnEncryptedArchiveIsReadAfterTheTicketKeyHasChanged(t *testing.T) {
	a, key := startEncryptedArchiving(t)
	a.outgrowDisks()
	locksOf := func(r *local.Replica) string { return filepath.Join(filepath.Dir(r.Data), config.ArchiveLocksFile) }
	awaitSavedLock := func() {
		ticket, err := folders.TicketKey(a.Config)
		a.must(err)
		a.eventually("every replica has saved the lock", func() error {
			return a.EachReplica(func(r *local.Replica) error {
				if saved, err := config.ReadArchiveLocks(filepath.Dir(r.Data)); !slices.Contains(saved, ticket.ArchiveLock()) {
					return errors.Join(err, fmt.Errorf("%s has not", r.Name))
				}
				return nil
			})
		})
	}
	awaitSavedLock()
	a.must(a.EachReplica((*local.Replica).Kill))
	a.changeTicketKey()
	a.must(os.Remove(locksOf(a.Replicas[0])), os.Remove(locksOf(a.Replicas[2])), a.EachReplica((*local.Replica).Start)) // so one replica has the old lock
	a.command(argv("status --wait --timeout 50s"))
	a.expectReadingsOf("meters/ --replica 2", a.readings)

	// Every copy of the lock is lost, so only the backup's secret key helps.
	a.must(a.EachReplica((*local.Replica).Kill), a.EachReplica(func(r *local.Replica) error { return os.RemoveAll(locksOf(r)) }))
	a.changeTicketKey()
	a.must(a.EachReplica((*local.Replica).Start))
	a.awaitStatus("locked with another ticket key", "archive switch")
	if spans := a.giveUp(a.to, "--key", key); len(spans) > 0 {
		t.Fatalf("it gives up %v", spans)
	}
	a.command([]string{"archive", "switch", "--from", a.to, "--key", key})
	a.gateways = nil
	a.write(400)
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestTheKeysOfAnOlderArchiveAreLockedOnlyAfterTheSwitch(t *testing.T) {
	today, release, key := localtest.Binary(t), buildRelease(t, releases.Format7), filepath.Join(t.TempDir(), "key")
	a := &archiving{cluster: release.startAs(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: archiveBudget}), to: t.TempDir()}
	follow := []string{"backup", "--follow", "--keep", "1s", "--to", a.to, "--encrypt-to", a.keygen(key)}
	end := a.backgroundOf(release.binary, follow...)
	a.awaitBackup(a.to, "--key", key)
	release.run(a.cluster, "retention", "--archive", a.to)
	release.run(a.cluster, argv("consume meters/ --name billing --timeout 50s")...)
	a.outgrowDisks()

	// The older replica reads what an upgraded primary has logged.
	a.must(end(syscall.SIGTERM))
	a.background(follow...)
	older := a.Replicas[2].Node
	a.restartAs(today, a.Edges[0], a.Replicas[0].Node, a.Replicas[1].Node)
	a.restartAs(release.binary, older) // so it does not lead
	a.write(300)
	a.expectReadingsOf("meters/ --replica 2", a.readings)

	a.restartAs(today, older)
	a.awaitFormat(wire.LatestFormat)
	a.eventually("the older entries and checkpoints have left the disk", func() error {
		if a.write(100); len(a.openWith(dataOf(a.cluster, a.Replicas[1]))) > 0 {
			return errors.New("the folder has keys")
		}
		return nil
	})
	a.expectLocked(a.cluster)
	a.expectReadingsOf("meters/ --name billing", a.readings)
}
