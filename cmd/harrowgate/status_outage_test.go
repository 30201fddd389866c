package main

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A restoredGroup is sound, but for a moment after its second commit: the first that follows the probe of a wait.
type restoredGroup struct {
	mu      sync.Mutex
	commits int
	back    time.Time
	settled bool
}

type restoredReplica struct {
	admin.Backend
	*restoredGroup
	index int
}

func (restoredReplica) Date() time.Time           { return time.Now() }
func (restoredReplica) Opening() bool             { return false }
func (restoredReplica) Revoked(pki.Identity) bool { return false }

func (restoredReplica) Consumers(context.Context, admin.ConsumerQuery) ([]admin.Consumer, error) {
	return nil, nil
}

func (restoredReplica) LostNames(context.Context) (admin.LostNames, error) {
	return admin.LostNames{}, nil
}

func (r restoredReplica) Status(context.Context) (admin.Status, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := admin.Status{Index: r.index, Status: admin.Normal, IsPrimary: r.index == 0, Whole: true, Format: int(wire.Format4)}
	if time.Now().Before(r.back) {
		s.Status = admin.Recovering
	}
	if !r.settled {
		s.Register = config.RegisterMark(broker.Unsure)
	}
	return s, nil
}

func (r restoredReplica) Commit(_ context.Context, change admin.Change) (admin.Changed, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.commits++; r.commits == 2 {
		r.back = time.Now().Add(300 * time.Millisecond)
	}
	r.settled = r.settled || change.Followers.From == 0
	return admin.Changed{}, nil
}

func TestAWaitGoesOnIfThePrimaryIsLostInItsLastStep(t *testing.T) {
	enterNewCluster(t)
	cluster, err := config.LoadCluster("grid")
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	group := new(restoredGroup)
	for i := range cluster.Replicas {
		replica, err := config.LoadReplica("grid/" + cluster.ReplicaName(i))
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		cluster.Replicas[i].Admin = listener.Addr().String()
		wg.Go(func() {
			_ = admin.Serve(t.Context(), listener, replica.Credential, restoredReplica{restoredGroup: group, index: i}, slog.New(slog.DiscardHandler))
		})
	}
	if err := cluster.Save(); err != nil {
		t.Fatal(err)
	}
	mustOffline(t, "status --dir grid --wait --timeout 1m --except edge-0,edge-1")
	group.mu.Lock()
	defer group.mu.Unlock()
	if !group.settled {
		t.Error("the wait succeeded, and the group is still unsure of its holds")
	}
}
