package admin

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// maxLagNames bounds the consumers' names that have series of their own.
	maxLagNames = 100
	// The lags are used again for lagRest times as long as it took to find them, up to longestLagRest.
	lagRest, longestLagRest = 100, time.Minute
)

// A LagBackend is a Backend that knows how far consumers are behind.
type LagBackend interface {
	// Lags lists their names, worst first.
	Lags() []broker.Lag
}

// lagMeter gives the metrics of consumers' lags. Only a primary measures them.
type lagMeter struct {
	backend LagBackend // may be nil

	mu    sync.Mutex
	last  []telemetry.Metric
	until time.Time
}

func (m *lagMeter) metrics(primary bool) []telemetry.Metric {
	if !primary || m.backend == nil {
		return lagMetrics(nil)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if start := time.Now(); start.After(m.until) {
		m.last = lagMetrics(m.backend.Lags())
		m.until = time.Now().Add(min(lagRest*time.Since(start), longestLagRest))
	}
	return m.last
}

// lagMetrics gives the empty name the worst figures of the names that are over the limit.
func lagMetrics(lags []broker.Lag) (metrics []telemetry.Metric) {
	var others broker.Lag
	named := min(len(lags), maxLagNames)
	for _, lag := range lags[named:] {
		others = others.Join(lag)
	}
	for _, lag := range append(lags[:named:named], others) {
		for _, m := range []telemetry.Metric{
			telemetry.Gauge("consumer_lag_seconds", "How old a named consumer's position is, or 0 if it has no unread record.", lag.Time.Seconds()),
			telemetry.Gauge("consumer_lag_bytes", "About how much log follows that position, or 0 if it has no unread record.", lag.Bytes),
			telemetry.Flag("consumer_truncated", "Whether a retention limit or a discard has dropped records that a named consumer has yet to read, or its Kafka group has passed over a loss in the last day.", lag.Truncated),
		} {
			m.Labels = map[string]string{"consumer": labelValue(lag.Name)}
			metrics = append(metrics, m)
		}
	}
	return metrics
}
