package main

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A restoredGroup is one that version 0.4.0 has found to be restored.
type restoredGroup struct {
	mu      sync.Mutex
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

func (restoredReplica) Directory(context.Context) (admin.Directory, error) {
	return admin.Directory{}, nil
}

func (r restoredReplica) Status(context.Context) (admin.Status, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := admin.Status{Index: r.index, Status: admin.Normal, IsPrimary: r.index == 0, Whole: true, Format: int(wire.LatestFormat), LatestFormat: int(wire.LatestFormat)}
	if !r.settled {
		s.Register, s.RestoreUnfinished = admin.UnsureRegister, true
	}
	return s, nil
}

func (r restoredReplica) Commit(_ context.Context, change admin.Change) (admin.Changed, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settled = r.settled || change.Followers.From == 0
	return admin.Changed{}, nil
}

func TestStatusLeavesARestoreUnfinished(t *testing.T) {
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
	if out := mustOffline(t, "status --dir grid --wait --timeout 1m --except edge-0,edge-1"); !strings.Contains(out, "restore finish") {
		t.Errorf("status says:\n%s", out)
	}
	group.mu.Lock()
	defer group.mu.Unlock()
	if group.settled {
		t.Error("status has let the group release records")
	}
}
