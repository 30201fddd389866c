package hub

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A handMachine's clocks move only when a test moves them. The runtime's then stand for those that are slewed.
type handMachine struct{ running, slept time.Duration }

func (m *handMachine) Now() (running, wall time.Duration) { return m.running, m.running + m.slept }

func (m *handMachine) Uptime() (time.Duration, steady.Boot, bool) {
	return m.running + m.slept, steady.Boot{1}, true
}

func TestAnEdgeCountsSuspendsButNotSlews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, m := New(edge.Config{Replicas: 1}, slog.Default()), new(handMachine)
		h.real.clock = steady.New(m)
		const told = 1_000_000
		state := wire.State{Replicas: 1, Serving: true, Format: wire.Format3, Clock: told}
		if err := h.Core.Uplink.Frame(h.Lock(), 0, state.Append(nil)); err != nil {
			t.Fatal(err)
		}
		h.Unlock()

		time.Sleep(13 * time.Second)
		m.running, m.slept = 12*time.Second, time.Minute
		defer h.Unlock()
		if counted := h.Core.Uplink.Clock(h.Lock()) - told; counted != 72_000 {
			t.Errorf("it counted %d ms", counted)
		}
	})
}
