package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
)

// openWith returns the entries of the archive's volumes whose heads some bytes name, with their keys.
func (a *archiving) openWith(data []byte) (opened []byte) {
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

func TestAReplicasDataOpensNoOtherRecordOfAnEncryptedBackup(t *testing.T) {
	public, err := (&cluster{t: t}).withoutFolder("backup", "keygen", filepath.Join(t.TempDir(), "key"))
	if err != nil {
		t.Fatal(err)
	}
	a := startArchiving(t, t.TempDir, "--encrypt-to", strings.TrimSpace(public))
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM), a.Replicas[1].Kill())
	files, err := filepath.Glob(filepath.Join(a.Replicas[1].Data, "*"))
	a.must(err)
	var data []byte
	for _, file := range files {
		content, _ := os.ReadFile(file) // a folder has none
		data = append(data, content...)
	}
	opened := a.openWith(data)
	var shown error
	for _, reading := range a.readings[archiveMeters : 2*archiveMeters] {
		if start := []byte(reading + " "); bytes.Contains(opened, start) && !bytes.Contains(data, start) {
			shown = fmt.Errorf("the folder lacks the reading %s, and has the key to it", reading)
		}
	}
	knownbug.Expect(t, shown)
}

func TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM), a.EachReplica((*local.Replica).Kill))
	a.spoilCheckpointEntry(a.Replicas[2])
	_, shown := a.tryCommand("salvage", "2", "--out", filepath.Join(t.TempDir(), "next"))
	if shown != nil {
		a.must(mentions(shown.Error(), []string{salvage.ErrHoleAboveArchive.Error()}))
	}
	knownbug.Allow(t, shown)
}
