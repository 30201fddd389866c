package admin

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The values of [Outcome.Result].
const (
	Applied    = "applied"     // it took effect
	Refused    = "refused"     // it used up its number, and the broker declined it
	Ran        = "ran"         // applied or refused; which one is no longer remembered
	NotYet     = "not_yet"     // its session is live and has not reached it
	NotApplied = "not_applied" // its session ended without it, so it never will be
	Unknown    = "unknown"
)

// The values of [Outcome.Why].
const (
	Behind      = "behind"        // the replica is not known to be current
	NoRecord    = "no_record"     // the session is forgotten, or was never this credential's in this cluster
	NameSession = "which_session" // the number may be a request of another session, or no request's at all
)

// receiptRefusals is how many of a session's last requests a receipt has the verdict of.
const receiptRefusals = 16

// An Outcome is what became of one request.
type Outcome struct {
	Session uint64 `json:"session"`
	Request uint64 `json:"request"`
	Result  string `json:"result"`
	Why     string `json:"why,omitempty"` // the result is Unknown
	Reply   *Reply `json:"reply,omitempty"`
}

// Outcome says what became of a request, numbered from 1, of a session of c's.
// Session 0 means the live session, or else the last one that ran anything.
func (c Credential) Outcome(session, request uint64) Outcome {
	if session == 0 {
		return c.outcomeInLatest(request)
	}
	o := Outcome{Session: session, Request: request}
	receipt := slices.IndexFunc(c.Receipts, func(r Receipt) bool { return r.Session == session })
	latest, _ := c.latest()
	switch {
	case c.Session != nil && c.Session.Number == session:
		o.Result, o.Reply = c.Session.outcome(request)
	case receipt >= 0:
		o.Result, o.Reply = c.Receipts[receipt].outcome(request), appliedReply(c.Receipts[receipt].Replies, request)
	case session > c.Horizon && session <= max(latest, c.LastEnded) && !c.skips(session):
		// The lack of a receipt is proof only where none can have been forgotten, or lost.
		o.Result = NotApplied
	case c.Current:
		o.Result, o.Why = Unknown, NoRecord
	default:
		o.Result, o.Why = Unknown, Behind
	}
	if o.Result == NotYet && !c.Current {
		o.Result, o.Why = Unknown, Behind
	}
	return o
}

func (c Credential) skips(session uint64) bool {
	return slices.ContainsFunc(c.Skipped, func(s Skip) bool { return s.From < session && session <= s.To })
}

// outcomeInLatest guesses the session. An operator who hears that a request did
// not run sends it again, so that is said only where no other reading is left:
// no other session can have run anything, and the gateway can have used the number.
func (c Credential) outcomeInLatest(request uint64) Outcome {
	session, through := c.latest()
	switch {
	case !c.Current:
		return Outcome{Request: request, Result: Unknown, Why: Behind}
	case session == 0:
		return Outcome{Request: request, Result: Unknown, Why: NoRecord}
	}
	others := c.Horizon > 0 || slices.ContainsFunc(c.Receipts, func(r Receipt) bool { return r.Session != session })
	if request > through && (others || request-through > wire.MaxWindow) {
		return Outcome{Session: session, Request: request, Result: Unknown, Why: NameSession}
	}
	return c.Outcome(session, request)
}

// latest returns the newest session that c has a record of, or 0, and its last request.
func (c Credential) latest() (session, through uint64) {
	switch {
	case c.Session != nil:
		return c.Session.Number, c.Session.AppliedThrough
	case len(c.Receipts) > 0:
		return c.Receipts[0].Session, c.Receipts[0].AppliedThrough
	default:
		return 0, 0
	}
}

// appliedReply returns the reply to a request that took effect, if it is among these.
func appliedReply(replies []Reply, request uint64) *Reply {
	if i := slices.IndexFunc(replies, func(r Reply) bool { return r.Request == request && !r.Refused }); i >= 0 {
		return &replies[i]
	}
	return nil
}

func (s Session) outcome(request uint64) (string, *Reply) {
	if request > s.AppliedThrough {
		return NotYet, nil
	}
	for _, reply := range s.Replies {
		if reply.Request == request && reply.Refused {
			return Refused, nil
		} else if reply.Request == request {
			return Applied, &reply
		}
	}
	return Ran, nil
}

func (r Receipt) outcome(request uint64) string {
	switch back := r.AppliedThrough - request; {
	case request > r.AppliedThrough:
		return NotApplied
	case back >= receiptRefusals:
		return Ran
	case r.Refused>>back&1 == 1:
		return Refused
	default:
		return Applied
	}
}
