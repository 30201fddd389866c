package hub

import (
	"log/slog"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
)

func TestATickerDozesOnlyWhileItsHubHasNoWork(t *testing.T) {
	for name, work := range map[string]func(*Hub){
		"a door stirs it": (*Hub).Stir,
		"a command awaits its answer": func(h *Hub) {
			h.Core.Barrier(h.Lock(), func(reads.Confirmation) {})
			h.Unlock()
		},
	} {
		h := New(edge.Config{Replicas: 1}, slog.New(slog.DiscardHandler))
		h.tickers.stirred.Store(int64(started.Elapsed() - dozeAfter))
		ticker := h.NewTicker()
		<-ticker.C
		h.Lock()
		h.Unlock()
		if ticker.Next(); len(h.tickers.dozing) != 1 {
			t.Errorf("before %s, the ticker does not doze", name)
		}
		ticker.timer.Reset(time.Hour)
		work(h)
		select {
		case <-ticker.C:
		case <-time.After(time.Minute):
			t.Errorf("%s, and the ticker dozes on", name)
		}
		ticker.Stop()
	}
}
