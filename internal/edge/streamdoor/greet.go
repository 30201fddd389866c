package streamdoor

import (
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// waitPoll is about how often a waiting stream is offered to the core again. The
// streams' times differ, so that they are not all greeted in one instant.
const waitPoll = 500 * time.Millisecond

// errEarly is for a client that sends while it has been told to wait.
var errEarly = &wire.Error{Code: wire.CodeBusy, Text: "this edge does not hear the cluster, and takes nothing before its greeting"}

// greet greets or refuses a stream, or keeps it waiting. Its client is next told to
// wait at remindAt. The hub is locked.
func (st *stream) greet(now, remindAt time.Duration) {
	h := st.seat.Hub()
	if wait := h.Core.Wait(now, &st.identity); wait != nil {
		st.waiting.Store(true)
		if now >= remindAt {
			st.Answer(wait)
			remindAt = now + wire.WaitRepeat
		}
		time.AfterFunc(waitPoll/2+rand.N(waitPoll), func() {
			h, now := st.seat.Lock()
			defer h.Unlock()
			if !st.ended.Load() && !st.refused.Load() {
				st.greet(now, remindAt)
			}
		})
		return
	}
	opened, refusal := st.seat.Open(now, edge.StreamTerms, st)
	if refusal != nil {
		st.Close(refusal)
		return
	}
	st.conn = opened
	st.waiting.Store(false)
	st.Answer(h.Core.Greeting(opened))
}
