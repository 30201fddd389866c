package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	stateVersion = 1
	yieldedBit   = 128
)

// State is what a client must remember through a reboot, beside its writes.
//
//	| version 1 | cluster 16 | commit 8 | finished 16 |
//	| nonce 16 | since 8 | window, plus 128 if yielded 1 | session 8 | done 8 | digest 8 | numbered 1 |
type State struct {
	Cluster  [16]byte    // the cluster to which all the rest belongs
	Commit   wire.Commit // the highest commit number seen
	Finished wire.Nonce  // of the last session that the client is done with
	Attempt
}

// An Attempt is one registration and the session that it may have made. It is
// zero between sessions.
type Attempt struct {
	Nonce    wire.Nonce
	Since    wire.Commit
	Window   uint8
	Session  wire.SessionID  // 0 until an answer gives it
	Yielded  bool            // that answer said that it has no lease
	Done     wire.RequestNum // requests 1 to Done are finished
	Digest   uint64          // of their checksums
	Numbered int             // the oldest writes have numbers from Done+1, and may have been sent
}

func (a *Attempt) active() bool { return a.Nonce != wire.Nonce{} }

// Append appends the state's encoding.
func (s *State) Append(b []byte) []byte {
	le := binary.LittleEndian
	b = wire.AppendU64(append(append(b, stateVersion), s.Cluster[:]...), s.Commit)
	b = wire.AppendU64(append(append(b, s.Finished[:]...), s.Nonce[:]...), s.Since)
	b = le.AppendUint64(wire.AppendU64(wire.AppendU64(append(b, s.Window|wire.Flag(s.Yielded, yieldedBit)), s.Session), s.Done), s.Digest)
	return append(b, byte(s.Numbered))
}

// DecodeState reads what Append wrote. No bytes are the zero State.
func DecodeState(b []byte) (State, error) {
	if len(b) == 0 {
		return State{}, nil
	}
	c := wire.NewCursor(b)
	if version := c.U8(); version != stateVersion {
		return State{}, fmt.Errorf("session state version %d is unknown; this program reads version %d", version, stateVersion)
	}
	s := State{Cluster: c.ID(), Commit: c.Commit(), Finished: c.ID(), Attempt: Attempt{
		Nonce: c.ID(), Since: c.Commit(), Window: c.U8(), Session: c.SessionID(), Done: c.RequestNum(), Digest: c.U64(), Numbered: int(c.U8()),
	}}
	s.Window, s.Yielded = s.Window&^yieldedBit, s.Window&yieldedBit != 0
	valid := s.Attempt == Attempt{} ||
		s.active() && s.Window >= 1 && s.Window <= wire.MaxWindow && s.Numbered <= int(s.Window) && (s.Session != 0 || !s.Yielded)
	if c.Finish("session state") != nil || !valid {
		return State{}, errors.New("the session state is damaged")
	}
	return s, nil
}
