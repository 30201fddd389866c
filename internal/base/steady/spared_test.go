package steady

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A counted machine is told its time.
type counted struct {
	running  time.Duration
	readings int
}

func (m *counted) Now() (running, wall time.Duration) { m.readings++; return m.running, 0 }

func (m *counted) Uptime() (time.Duration, Boot, bool) { return m.running, Boot{}, true }

func TestSparedReadingsAreCloseAndNeverGoBack(t *testing.T) {
	for _, percent := range []int64{90, 100, 110} {
		exact, random := new(counted), rand.New(rand.NewPCG(1, 2))
		m := &spared{exact: exact, slewed: func() time.Duration { return time.Duration(int64(exact.running) * percent / 100) }}
		var last time.Duration
		for i := range 10_000 {
			exact.running += time.Duration(random.Int64N(int64(sparedFor / 4)))
			allowed := 12 * time.Microsecond
			if i%100 == 0 {
				m.Uptime()
				allowed = 0
			}
			now, _ := m.Now()
			if now < last || now > exact.running || now < exact.running-allowed {
				t.Fatalf("with Go's clock at %d%%, it read %v at %v, after %v", percent, now, exact.running, last)
			}
			last = now
		}
		if exact.readings > 2000 {
			t.Errorf("%d of 10,000 readings were exact", exact.readings)
		}
	}
}
