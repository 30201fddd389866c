package clusterstatus

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
)

func TestStatusWarnsThatAnEdgesCertificateEnds(t *testing.T) {
	s := Report{Edges: []edgeStatus{{Index: 1, Status: &edgeserver.Status{CertificateExpires: time.Now().Add(time.Hour)}}}}
	if got := Warnings(new(cli.Operator), s); len(got) != 1 || !strings.Contains(got[0], "certificate of edge-1 expires") {
		t.Errorf("status warns %q", got)
	}
}

func TestANumberFromBeforeTheFirstCommitIsNotCalledARestore(t *testing.T) {
	for shared, want := range map[uint64]bool{0: false, 7: true} {
		if got := describeLost(admin.LostHistory{SharedThrough: shared, Seen: 100_000}); strings.Contains(got, "old copies") != want {
			t.Errorf("with %d commits in common, status says %q", shared, got)
		}
	}
}
