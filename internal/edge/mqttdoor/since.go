package mqttdoor

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A CONNECT is refused if its since is below the client's last connection. An edge's commit
// number can lag another edge's by a heartbeat, which is longer than a client takes to move.
// So a new socket first waits for a barrier, which it shares with those that came with it.
const (
	// samplePatience is how long it waits. A group that is slower than that is not waited for.
	samplePatience = 250 * time.Millisecond
	// sampleGap lies between two barriers, since anybody can open sockets.
	sampleGap = 5 * time.Millisecond
)

// A sampler sends barriers to one group's primary.
type sampler struct {
	mu      sync.Mutex
	hub     *hub.Hub
	next    chan struct{} // is closed when a barrier that has yet to be sent returns; nil if nobody waits
	sent    time.Time     // when the last was
	running bool
}

// sample returns a recent commit number of each group. The client's group is not known before its handshake.
func (d *Door) sample() []wire.Commit {
	var waits []<-chan struct{}
	all := d.groups.Now().Set
	for i, g := range all {
		if wait := d.samplers[i].ask(g.Hub); wait != nil {
			waits = append(waits, wait)
		}
	}
	patience := time.NewTimer(samplePatience)
	defer patience.Stop()
	for len(waits) > 0 {
		select {
		case <-waits[0]:
			waits = waits[1:]
		case <-patience.C:
			waits = nil
		}
	}
	since := make([]wire.Commit, len(all))
	for i, g := range all {
		g.Hub.Lock()
		since[i] = g.Hub.Core.Uplink.Commit()
		g.Hub.Unlock()
	}
	return since
}

// ask returns what to wait for, or nil if the group does not answer.
func (s *sampler) ask(h *hub.Hub) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hub == nil {
		s.hub = h
	}
	if s.running && time.Since(s.sent) > samplePatience {
		return nil
	}
	if s.next == nil {
		s.next = make(chan struct{})
	}
	if !s.running {
		s.schedule()
	}
	return s.next
}

// schedule is called with s locked.
func (s *sampler) schedule() {
	wait := max(0, time.Until(s.sent.Add(sampleGap)))
	s.running, s.sent = true, time.Now().Add(wait)
	time.AfterFunc(wait, s.send)
}

func (s *sampler) send() {
	s.mu.Lock()
	returned := s.next
	s.next = nil
	s.mu.Unlock()

	defer s.hub.Unlock()
	s.hub.Core.Barrier(s.hub.Lock(), func(reads.Confirmation) {
		close(returned)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.running = false
		if s.next != nil {
			s.schedule()
		}
	})
}
