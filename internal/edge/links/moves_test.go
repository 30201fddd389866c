package links

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnEdgeSetsAsideAMoveThatTheClusterLostAndCalledOff(t *testing.T) {
	cfg := config.Edge{Replicas: []string{"a:1", "b:1", "old:1"}}
	cfg.Dir = t.TempDir()
	book, err := cfg.OpenBook(0)
	if err != nil {
		t.Fatal(err)
	}
	var dialled []string
	l := &link{lineup: &lineup{book: book}, Links: &Links{
		Salvaged: salvaged.New(nil),
		hub:      hub.New(edge.Config{Replicas: 3}, slog.New(slog.DiscardHandler)), hosts: new(Hosts),
		dial: func(_ context.Context, _, address string) (net.Conn, error) {
			dialled = append(dialled, address)
			return nil, errors.New("nothing answers")
		},
	}}
	l.current.Store(l.lineup)
	revoke := func(name string, before uint64) {
		m := wire.Revoked{List: []wire.Revocation{{Key: wire.KeyOf(name), IssuedBefore: before}}}
		if err := l.hub.Core.Uplink.Frame(0, 0, m.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, oldMachine bool) {
		t.Helper()
		dialled = nil
		for range 4 {
			_, _ = l.Dial(t.Context(), 2)
		}
		refusal := l.CheckCurrent(2, edge.Identity{Name: "replica-2", Issued: 10})
		if slices.Contains(dialled, "old:1") != oldMachine || (refusal == nil) != oldMachine || !slices.Contains(dialled, "new:1") {
			t.Errorf("%s, the edge dialled %v, and says of the old machine: %v", when, dialled, refusal)
		}
	}
	l.learn([]byte(`[{},{},{"since":100,"peer":"new:2","link":"new:1"}]`))
	expect("after the move", false)
	revoke(admin.MovesOf("replica-2"), 100)
	expect("after an earlier move was called off", false)
	revoke(admin.MovesOf("replica-2"), 101)
	expect("after this one was", true)
	revoke("replica-2", 100)
	expect("once it turns out to have taken over first", false)
}
