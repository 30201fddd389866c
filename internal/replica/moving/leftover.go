package moving

import (
	"sync"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Leftover is a whole disk from before its replica's move: the machine had it from an earlier stay, or an operator has carried it there.
// It becomes a follower's head start once a source serves. If none does, an operator may claim it, and the replica then starts on it as on any copy.
// Only one of the two happens.
type Leftover struct {
	Head vsr.Header // its last entry

	mu                sync.Mutex
	disowned, claimed bool
}

// Intact reports whether the disk is as it was found.
func (l *Leftover) Intact() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.disowned
}

// Claim ends the follower's work, unless that has begun to change the disk.
func (l *Leftover) Claim() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claimed = !l.disowned
	return l.claimed
}

func (l *Leftover) disown() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.disowned = !l.claimed
	return l.disowned
}

// Claimed is false of nil.
func (l *Leftover) Claimed() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.claimed
}
