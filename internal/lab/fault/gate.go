package fault

import "sync"

// gate holds callers back while it is shut. The zero value is open.
type gate struct {
	mu      sync.Mutex
	opening chan struct{} // nil while open
}

func (g *gate) set(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case shut && g.opening == nil:
		g.opening = make(chan struct{})
	case !shut && g.opening != nil:
		close(g.opening)
		g.opening = nil
	}
}

// shut returns nil if the gate is open, or a channel that closes when it opens.
func (g *gate) shut() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.opening
}

func (g *gate) wait() {
	for opening := g.shut(); opening != nil; opening = g.shut() {
		<-opening
	}
}
