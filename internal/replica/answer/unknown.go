package answer

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Unknown appends the answer to a submit that belongs to another history: its registration
// is stale, or its session has ended, and there is no receipt.
func Unknown(dst []byte, s *wire.Submit, commit wire.Commit, refusedFor time.Duration) []byte {
	a := wire.Answer{Result: wire.SessionEnded, Session: s.Session, Commit: commit, Nonce: s.Nonce, First: s.First}
	if s.Session == 0 {
		a.Result, a.RefusedFor = wire.Stale, whole(refusedFor, time.Millisecond)
	}
	return a.Append(dst)
}
