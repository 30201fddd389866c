package wire

import "strconv"

// Result is the outcome of a request. Zero is invalid.
type Result uint8

// The results. docs/reference/protocol.md says where each can appear.
const (
	OK             Result = iota + 1 // the session is live, or the read or position succeeded
	Registered                       // the session with this nonce is live
	Closed                           // the session is not live any more
	Applied                          // the write ran now
	Refused                          // the broker declined the write, which used up its number
	Replayed                         // the latest write, again; the original reply is attached
	AlreadyApplied                   // an earlier write, again; rejected, with the original reply
	Conflict                         // the number belongs to another write
	Stale                            // a write whose reply is gone, or an outdated registration
	Gap                              // not run yet: an earlier write is missing
	SessionEnded                     // the session is not in the table
	RetryLater                       // not run yet: no room now
	Invalid                          // the request can never succeed
	Truncated                        // the read starts below the retention floor
	Forbidden                        // the credential has no right to this
	NotFound                         // no position has this name
	Fenced                           // another reader has taken this share
	Deferred                         // a full disk has not stored an advance that is Optional
	Damaged                          // the next records are in the archive, and an object that has them is missing or damaged
	Unfetched                        // a replica tells an edge that the next records are in the archive, and that it does not have them yet
)

var resultNames = [...]string{
	OK: "ok", Registered: "registered", Closed: "closed", Applied: "applied", Refused: "refused",
	Replayed: "replayed", AlreadyApplied: "already_applied", Conflict: "conflict", Stale: "stale",
	Gap: "gap", SessionEnded: "session_ended", RetryLater: "retry_later", Invalid: "invalid",
	Truncated: "truncated", Forbidden: "forbidden", NotFound: "not_found", Fenced: "fenced", Deferred: "deferred",
	Damaged: "damaged", Unfetched: "unfetched",
}

// String returns the name that the HTTPS interface and the docs use.
func (r Result) String() string {
	if r == 0 || int(r) >= len(resultNames) {
		return "result " + strconv.Itoa(int(r))
	}
	return resultNames[r]
}

// Why a write was Refused. Its reply carries this in place of an offset.
const (
	RefusedForbidden  = 1 // the credential has no right to the topic
	RefusedTopicLimit = 2 // the topic is new, and the cluster or the credential has as many as it may
	RefusedLate       = 3 // it reached the log after its deadline
	// From format 5 on.
	RefusedTimeUnknown = 4 // the cluster cannot tell whether its deadline has passed: see ClockJump and MaxDeadline
	RefusedTooSlow     = 5 // commits are slow, and it had too little time left to be stored by its deadline
)

var refusalTexts = map[uint64]string{
	RefusedForbidden:   "the credential has no right to this topic",
	RefusedTopicLimit:  "the topic is new, and the cluster or this credential is at its limit of topics",
	RefusedLate:        "the write's deadline had passed",
	RefusedTimeUnknown: "the time is unknown: the cluster has lost count of it since the write's deadline was set",
	RefusedTooSlow:     "commits are slow, and too little time was left to store the write by its deadline",
}

// WhyRefused puts the reason of a refused write into words. It is empty for an unknown one.
func WhyRefused(reason uint64) string { return refusalTexts[reason] }
