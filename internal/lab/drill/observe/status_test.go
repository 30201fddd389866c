package observe

import (
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyReplicasThatAreThereHoldTheLog(t *testing.T) {
	var m monitor
	m.begin(admin.Status{}, wire.Group{}, 3)
	m.add(0, admin.Status{Status: admin.Normal, Commit: 900}, 0)
	m.add(1, admin.Status{Status: admin.Unreachable}, 0)
	for _, lagging := range []admin.Status{{Status: admin.Normal, Commit: 400}, {Status: admin.ViewChange, Commit: 450}} {
		if m.add(2, lagging, 0); m.appliedByAll() != lagging.Commit {
			t.Errorf("with a replica %s at %d, the log is held at %d", lagging.Status, lagging.Commit, m.appliedByAll())
		}
	}
	if m.add(2, admin.Status{Status: admin.Unreachable}, 0); m.appliedByAll() != 900 {
		t.Errorf("with only the primary there, the log is held at %d", m.appliedByAll())
	}
}
