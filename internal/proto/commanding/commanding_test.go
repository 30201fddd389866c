package commanding

import (
	"context"
	"errors"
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

func TestALargeCommandIsSentAtTheRateOfDeliveryAndARepeatGoesOnFromThere(t *testing.T) {
	names := make([]string, recipientsAtOnce+3*recipientsPerSecond)
	for i := range names {
		names[i] = "heater-" + strconv.Itoa(i)
	}
	plan, err := NewPlan("shed", "commands/{name}/shed", names, []byte("off"), nil)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ask, never := instantCluster(len(names)), func(uint64) uint64 { return 0 }
		interrupted, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := ask.Send(interrupted, plan, 32, never); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("three seconds of recipients were sent in two: %v", err)
		}
		began := time.Now()
		status, err := ask.Send(t.Context(), plan, 32, never)
		if took := time.Since(began); err != nil || status.Unsent != 0 || took < 800*time.Millisecond || took > time.Second {
			t.Errorf("the last third took %v, and left %d unsent: %v", took, status.Unsent, err)
		}
	})
}
