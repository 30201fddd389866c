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

func TestBackgroundWorkKeepsAQuarterOfTheTimeWhenThePrimaryCarriesLittle(t *testing.T) {
	const piece, takes, seconds = 1 << 20, 25 * time.Millisecond, 10
	m := New(Config{Replicas: 5, LeastRate: 1 << 20}, 0)
	m.elapsed = 5 * time.Millisecond
	m.ofPrimary.rate, m.ofPrimary.wait = 3e6, time.Second
	var worked time.Duration
	for range seconds * time.Second / m.elapsed {
		for m.pace(); m.Affords(m.self); worked += takes {
			m.Spend(m.self, piece)
			m.Finished(piece, takes)
		}
	}
	if share := worked.Seconds() / seconds; share < 0.22 || share > 0.28 {
		t.Errorf("it worked for %.2f of the time", share)
	}
}

func TestARejoiningReplicaMayGainOnTheLogWhileWritesQueue(t *testing.T) {
	const carried = 100e6
	m := New(Config{Replicas: 5, LeastRate: 1 << 20}, 0)
	m.elapsed, m.logRate, m.workRate = 5*time.Millisecond, carried, carried
	m.ofPrimary.rate, m.ofPrimary.wait = carried, time.Second
	m.replicas[m.self].Live, m.replicas[m.self].behind = true, true
	if m.pace(); m.background.rate <= carried {
		t.Errorf("it may fetch %.0f bytes a second", m.background.rate)
	}
}
