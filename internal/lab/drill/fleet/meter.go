package fleet

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// meter gathers the figures of a shard's gateways.
type meter struct {
	warmup time.Duration

	mu     sync.Mutex
	result record.Shard
}

func newMeter(s *scenario.Scenario, index, of int) meter {
	return meter{
		warmup: scenario.Seconds(s.Warmup),
		result: record.Shard{Index: index, Of: of, Groups: make([]record.Group, len(s.Groups))},
	}
}

// write notes an acknowledgement. The gateway was ready, and began to wait, at the times given.
func (m *meter) write(group int, due, acked, ready, waitingSince time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	record.Grow(&m.result.Seconds, int(acked/time.Second)).Acked++
	m.latency(group, due, acked-due, acked-ready)
	m.wait(group, waitingSince, acked)
}

// committed notes the commit number of an answer, as it comes from the socket.
func (m *meter) committed(clock *link.Clock, log int, commit uint64) {
	if m.result.Index < record.FrontierShards {
		m.mu.Lock()
		defer m.mu.Unlock()
		frontier := &m.result.Frontier
		if m.result.Frontiers != nil {
			frontier = &m.result.Frontiers[log]
		}
		frontier.Add(clock.Now(), commit)
	}
}

// failed notes a write that counts as infinitely slow. One that is pending has waited for ever.
func (m *meter) failed(group int, due time.Duration, pending bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.latency(group, due, record.Forever, record.Forever)
	if pending {
		m.result.Groups[group].LongestWait = record.Forever
	}
}

func (m *meter) latency(group int, due, latency, ready time.Duration) {
	second := &record.Grow(&m.result.Seconds, int(due/time.Second)).Ready
	second.Coarse = true
	second.Add(ready)
	if g := &m.result.Groups[group]; due >= m.warmup {
		window := record.Grow(&g.Windows, int(due/record.Window))
		window.Due.Add(latency)
		window.Ready.Add(ready)
		if latency != record.Forever {
			latency += due % record.Window
		}
		window.Done.Add(latency)
	}
}

// wait counts the part of a wait that lies after the warm-up, whenever its write fell due.
func (m *meter) wait(group int, from, to time.Duration) {
	g := &m.result.Groups[group]
	g.LongestWait = max(g.LongestWait, to-max(from, m.warmup))
}

func (m *meter) interrupted(group int, waitingSince, at time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wait(group, waitingSince, at)
}

func (m *meter) returned(group int, took time.Duration, firstAck, backlog bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if firstAck {
		m.result.Groups[group].FirstAck.Add(took)
	}
	if backlog {
		m.result.Groups[group].Backlog.Add(took)
	}
}

func (m *meter) behind(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.result.Behind.Add(d)
}

func (m *meter) addTraffic(t record.Traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.result.Traffic.Add(t)
}

func (m *meter) violation(kind, format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.result.Findings.Add(kind, format, args...)
}
