package client

import (
	"cmp"
	"slices"
	"sync"
)

// An Outbox keeps a client's unfinished writes and session state through a
// reboot. One client uses it at a time, and it must never be cloned or restored
// from a backup. See [OpenOutbox] and [MemoryOutbox].
type Outbox interface {
	// Load returns the sum of all committed changes.
	Load() (Snapshot, error)
	// Commit applies a change atomically, and returns once it is durable. It
	// may keep the writes' payloads, but not the Add and State slices.
	Commit(Change) error
}

// A Snapshot is the content of an [Outbox].
type Snapshot struct {
	State   []byte  // opaque; empty in a new outbox
	Writes  []Write // unfinished, oldest first
	LastTag uint64  // of the newest write ever added whose Tag is not 0
}

// A Change is one step of an [Outbox]: append Add, then drop the oldest Remove
// writes, and replace the state.
type Change struct {
	Add    []Write
	Remove int
	State  []byte
}

func (s *Snapshot) apply(c Change) {
	s.Writes = append(s.Writes, c.Add...)
	for _, w := range c.Add {
		s.LastTag = cmp.Or(w.Tag, s.LastTag)
	}
	clear(s.Writes[:c.Remove])
	s.Writes = s.Writes[c.Remove:]
	if len(s.Writes) == 0 {
		s.Writes = nil
	}
	s.State = append(s.State[:0], c.State...)
}

func (s *Snapshot) clone() Snapshot {
	return Snapshot{State: slices.Clone(s.State), Writes: slices.Clone(s.Writes), LastTag: s.LastTag}
}

// A MemoryOutbox is an [Outbox] that outlives a client but not the process. To
// simulate a reboot, call [Client.Kill] and hand the outbox to a new client.
// The zero value is an empty outbox.
type MemoryOutbox struct {
	mu      sync.Mutex
	content Snapshot
}

// Load implements [Outbox].
func (m *MemoryOutbox) Load() (Snapshot, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.content.clone(), nil
}

// Commit implements [Outbox].
func (m *MemoryOutbox) Commit(c Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.content.apply(c)
	return nil
}
