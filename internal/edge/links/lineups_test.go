package links

import (
	"errors"
	"log/slog"
	"testing"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestAReadLinkThatOutlivesALargerLineupIsEnded(t *testing.T) {
	book, err := config.Edge{Dir: t.TempDir(), Replicas: []string{"a:1", "b:1", "c:1"}}.OpenBook(0)
	if err != nil {
		t.Fatal(err)
	}
	s := &Links{hub: hub.New(edge.Config{Replicas: 3}, slog.New(slog.DiscardHandler))}
	s.current.Store(&lineup{book: book})
	if err := s.CheckCurrent(4, edge.Identity{Name: "replica-4"}); !errors.Is(err, uplink.ErrOtherLineup) {
		t.Errorf("a link to replica 4 of 3 is judged: %v", err)
	}
}
