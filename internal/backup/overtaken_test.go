package backup_test

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// overtakenArchive returns a reader of a backup whose writer, just as the log is first listed, deletes all that the reader's catalog lists.
func overtakenArchive(t *testing.T) (*datedWorld, *backup.Archive) {
	d, overtaken := newDatedWorld(t, 4*datedStep), false
	d.run(12)
	return d, &backup.Archive{Store: watch(d.store, func(verb, name string) error {
		if verb == "list" && strings.HasPrefix(name, catalog.LogPrefix) && !overtaken {
			overtaken = true
			d.run(16)
		}
		return nil
	})}
}

func TestVerifyBeginsAgainIfKeepOvertakesIt(t *testing.T) {
	d, a := overtakenArchive(t)
	if v, err := a.Verify(t.Context()); err != nil || len(v.Faults) > 0 || v.Times.String() != d.writer.Catalog().Times().String() {
		t.Errorf("it gives %+v, %v", v, err)
	}
}

func TestAReplayBeginsAgainIfKeepOvertakesItsStart(t *testing.T) {
	d, a := overtakenArchive(t)
	var last backup.Batch
	err := a.Replay(t.Context(), "t", time.Time{}, time.Time{}, func(b backup.Batch) error { last = b; return nil })
	if err != nil || last.Entry.Op != d.head() {
		t.Errorf("it ends at entry %d of %d: %v", last.Entry.Op, d.head(), err)
	}
}

func TestAReplayThatKeepOvertakesLaterSaysSo(t *testing.T) {
	d, batches := newDatedWorld(t, 40*datedStep), 0
	d.run(40)
	err := (&backup.Archive{Store: d.store}).Replay(t.Context(), "t", time.Time{}, time.Time{}, func(backup.Batch) error {
		if batches++; batches == 1 {
			d.run(80)
		}
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "--keep") {
		t.Errorf("after %d batches it gives %v", batches, err)
	}
}
