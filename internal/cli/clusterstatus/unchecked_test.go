package clusterstatus

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
)

func TestWaitingIsNotOverWhileAReplicaChecksItsOlderLog(t *testing.T) {
	s := Report{Overview: admin.Overview{Primary: new(0)}}
	for i := range 3 {
		s.Replicas = append(s.Replicas, admin.Replica{Status: admin.Status{Index: i, Status: admin.Normal, Whole: true}})
	}
	s.Replicas[2].Whole, s.Replicas[2].UncheckedBytes = false, 3<<30
	if got := fmt.Sprint(s.unsound(nil)); !strings.Contains(got, "replica-2 has yet to check 3") || s.Replicas[2].KnownToLack() {
		t.Errorf("it says %s, or takes the disk for damaged", got)
	}
}
