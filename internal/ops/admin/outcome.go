package admin

// The values of [Outcome.Result].
const (
	Applied    = "applied"     // it took effect
	Refused    = "refused"     // it used up its number, and the broker declined it
	Ran        = "ran"         // applied or refused; which one is no longer remembered
	NotYet     = "not_yet"     // its session is live and has not reached it
	NotApplied = "not_applied" // its session ended without it, so it never will be
	Unknown    = "unknown"
)

// receiptRefusals is how many of a session's last requests a receipt has the verdict of.
const receiptRefusals = 16

// An Outcome is what became of one request.
type Outcome struct {
	Session uint64 `json:"session"`
	Request uint64 `json:"request"`
	Result  string `json:"result"`
	Reply   *Reply `json:"reply,omitempty"`
}

// Latest returns the newest session that c has a record of, or 0.
func (c Credential) Latest() uint64 {
	switch {
	case c.Session != nil:
		return c.Session.Number
	case len(c.Receipts) > 0:
		return c.Receipts[0].Session
	default:
		return 0
	}
}

// Outcome says what became of a request, numbered from 1, of a session of c's.
func (c Credential) Outcome(session, request uint64) Outcome {
	o := Outcome{Session: session, Request: request, Result: Unknown}
	if c.Session != nil && c.Session.Number == session {
		o.Result, o.Reply = c.Session.outcome(request)
		return o
	}
	for _, r := range c.Receipts {
		if r.Session == session {
			o.Result = r.outcome(request)
			return o
		}
	}
	// The lack of a receipt is proof only where none can have been forgotten.
	if session > c.Horizon && session <= c.Commit {
		o.Result = NotApplied
	}
	return o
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
