package test

import (
	"errors"
	"strings"
	"testing"
)

func TestStatusEndsItsWarningOfAnObjectThatNoReaderLacks(t *testing.T) {
	a := startArchiving(t, t.TempDir, "--keep", "1h")
	a.outgrowDisks()
	commits := a.commitsOfReadings()
	a.hidePiece(commits[oldReading])
	_, _ = a.verifyBackup(a.to)
	a.awaitStatus("has LOST")
	// The old times of the backup still need the object once its records are released.
	a.command(argv("topics meters/ --delete --discard --timeout 50s"))
	a.eventually("the cluster reads no such record", func() error {
		a.write(10)
		if primary, _ := a.roles(); a.status(primary).Log.Floor < uint64(commits[2*oldReading]) {
			return errors.New("it does")
		}
		return nil
	})
	if spans := a.giveUp(a.to); len(spans) > 0 {
		t.Fatalf("it gives up %v", spans)
	}
	a.eventually("nothing asks for the object", func() error {
		if status, _ := a.tryCommand("status"); strings.Contains(status, "LOST") {
			return errors.New(status)
		}
		return nil
	})
	a.awaitStatus("has a GAP")
}
