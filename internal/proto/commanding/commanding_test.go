package commanding

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// instantCluster stores each part once, and takes no time.
func instantCluster(total int) Asker {
	var mu sync.Mutex
	state, seen := wire.CommandState{Total: uint32(total)}, map[string]bool{}
	return func(_ context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
		mu.Lock()
		defer mu.Unlock()
		if names := string(m.Part.Names); m.Op == wire.FleetSend && !seen[names] {
			seen[names], state.Stored = true, state.Stored+uint32(m.Part.Count)
		}
		return &wire.FleetAnswer{Result: wire.OK, CommandState: state}, nil
	}
}

func TestOnlyTheClusterPacesACommand(t *testing.T) {
	names := make([]string, 340_000)
	for i := range names {
		names[i] = "heater-" + strconv.Itoa(i)
	}
	plan, err := NewPlan("shed", "commands/{name}/shed", names, []byte("off"), nil)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		status, err := instantCluster(len(names)).Send(t.Context(), plan, 32, func(uint64) uint64 { return 0 })
		if took := time.Since(began); err != nil || status.Unsent != 0 || took != 0 {
			t.Errorf("it took %v, and left %d unsent: %v", took, status.Unsent, err)
		}
	})
}
