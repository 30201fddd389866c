package links

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/ops/config"
)

// warnings signals each line of a log.
type warnings chan struct{}

func (w warnings) Write(line []byte) (int, error) { w <- struct{}{}; return len(line), nil }

func TestALinkNeverWritesTheBookAndAFailedSaveIsRepeated(t *testing.T) {
	cfg, warned := config.Edge{Replicas: []string{"a:1", "b:1", "old:1"}, Dir: t.TempDir()}, make(warnings, 1)
	log := slog.New(slog.NewTextHandler(warned, &slog.HandlerOptions{Level: slog.LevelWarn}))
	s := &Links{hub: hub.New(edge.Config{Replicas: 3}, log), config: cfg, hosts: new(Hosts), unsaved: make(chan struct{}, 1)}
	first, err := s.open(s.wanted().Current)
	if err != nil {
		t.Fatal(err)
	}
	s.turnTo(first)
	(&link{Links: s, lineup: first}).learn([]byte(`[{},{},{"since":100,"peer":"new:2","link":"new:1"}]`))
	if err := os.Remove(cfg.Dir); err != nil {
		t.Fatalf("the link has waited for the disk: %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var saving sync.WaitGroup
	defer saving.Wait()
	defer stop()
	saving.Go(func() { s.keepSaving(ctx, s.wanted()) })
	<-warned
	if err := os.Mkdir(cfg.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(cfg.Dir, "moved-0.json")); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}
