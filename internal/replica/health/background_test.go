package health

import (
	"testing"
	"time"
)

func TestBackgroundWorkKeepsASixteenthWhileWritesQueue(t *testing.T) {
	const carried, piece, seconds = 160e6, 64 << 10, 10
	m := New(Config{Replicas: 5, LeastRate: 1 << 20}, 0)
	m.elapsed = 5 * time.Millisecond
	m.ofPrimary.rate, m.ofPrimary.wait = carried, time.Second
	spent := 0
	for range seconds * time.Second / m.elapsed {
		m.pace()
		for m.Affords(m.self) {
			m.Spend(m.self, piece)
			spent += piece
		}
	}
	if share := float64(spent) / seconds / carried; share < 0.06 || share > 0.07 {
		t.Errorf("it had %.3f of what the primary carried", share)
	}
}
