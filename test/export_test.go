package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestExportHasUnreadRecordsWhoseEntriesWereDeleted(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}), t.TempDir()
	load := east.billedLoad()
	load.write(config.MiB, "stray/1")
	east.command(argv("backup --timeout 50s --to " + to))
	backedUp := len(load.unread["stray/1"])
	load.write(2*config.MinDiskBudget, "stray/1")
	east.agree()
	east.must(east.EachReplica((*local.Replica).Kill))
	printed, err := east.restoreFrom(to).tryCommand("export", "stray/", "--data", east.Replicas[0].Data, "--timeout", "50s")
	if want := load.unread["stray/1"][backedUp:]; !slices.Equal(strings.Fields(printed), want) {
		t.Errorf("export printed %d records, want %d", len(strings.Fields(printed)), len(want))
	}
	east.must(mentions(fmt.Sprint(err), []string{"NOT all"}))
}
