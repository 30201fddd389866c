package standby

import (
	"sync"
	"time"
)

// A pulse notes when the time that a replica's log has reached last changed.
type pulse struct {
	mu      sync.Mutex
	through time.Time
	changed time.Time
	moved   bool // since this process first had a time
}

func (p *pulse) note(through time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !through.IsZero() && !through.Equal(p.through) {
		p.through, p.changed, p.moved = through, time.Now(), !p.through.IsZero()
	}
}

// read returns Standing.Still and Standing.Undated.
func (p *pulse) read() (still time.Duration, undated bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.through.IsZero() {
		return 0, false
	}
	return time.Since(p.changed), !p.moved && p.through.After(p.changed)
}
