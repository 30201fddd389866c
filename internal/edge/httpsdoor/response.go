package httpsdoor

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A response is the JSON answer to any call but a successful read.
type response struct {
	Result      string          `json:"result"`
	Error       string          `json:"error,omitempty"`
	Session     wire.SessionID  `json:"session,omitempty"`
	Commit      *wire.Commit    `json:"commit,omitempty"`
	Offset      *uint64         `json:"offset,omitempty"`
	Expected    wire.RequestNum `json:"expected,omitempty"`
	Floor       wire.Commit     `json:"floor,omitempty"`
	Shared      wire.Commit     `json:"shared_through,omitempty"`
	Unsure      bool            `json:"may_have_missed,omitempty"`
	Cursor      string          `json:"cursor,omitempty"`
	Holder      string          `json:"holder,omitempty"`
	Group       *int            `json:"group,omitempty"` // that refused, of several
	Missing     []int           `json:"missing_groups,omitempty"`
	RetryAfter  uint32          `json:"retry_after_ms,omitempty"`
	Voucher     uint32          `json:"voucher_s,omitempty"`
	RefusedFor  uint32          `json:"refused_for_ms,omitempty"`
	Pressure    bool            `json:"pressure,omitempty"`
	Late        bool            `json:"late,omitempty"`
	TimeUnknown bool            `json:"time_unknown,omitempty"`
	Time        uint64          `json:"time_ms,omitempty"`
	*Ending
	*LastTag
}

// Ending is what an ended session did. Its first field is null if that is no
// longer known.
type Ending struct {
	AppliedThrough *wire.RequestNum `json:"applied_through"`
	Refused        []uint64         `json:"refused_requests,omitempty"`
	Digest         string           `json:"digest,omitempty"`
	Replies        []keptReply      `json:"replies,omitempty"`
}

// A keptReply is the original reply to one of an ended session's last writes.
type keptReply struct {
	Request wire.RequestNum `json:"request"`
	Commit  wire.Commit     `json:"commit"`
	Offset  uint64          `json:"offset"`
}

var statusOf = map[wire.Result]int{
	wire.OK: http.StatusOK, wire.Registered: http.StatusOK, wire.Closed: http.StatusOK,
	wire.Applied: http.StatusOK, wire.Replayed: http.StatusOK,
	wire.AlreadyApplied: http.StatusConflict, wire.Conflict: http.StatusConflict,
	wire.Stale: http.StatusConflict, wire.Gap: http.StatusConflict, wire.Fenced: http.StatusConflict,
	wire.SessionEnded: http.StatusGone, wire.Truncated: http.StatusGone,
	wire.Refused: http.StatusForbidden, wire.Forbidden: http.StatusForbidden,
	wire.RetryLater: http.StatusServiceUnavailable,
	wire.Invalid:    http.StatusBadRequest, wire.NotFound: http.StatusNotFound,
}

func failure(result wire.Result, text string) *response {
	return &response{Result: result.String(), Error: text}
}

// answer responds with a result and its status.
func (c *call) answer(result wire.Result, r *response) {
	r.Result = result.String()
	if result == wire.RetryLater {
		if r.RetryAfter == 0 {
			r.RetryAfter = uint32(callRetry / time.Millisecond)
		}
		c.w.Header().Set("Retry-After", strconv.Itoa((int(r.RetryAfter)+999)/1000))
	}
	status, known := statusOf[result]
	if !known {
		status = http.StatusBadGateway
	}
	c.respond(status, r)
}

// fail responds to a request that the edge itself turns down.
func (c *call) fail(err error) {
	if damage, is := errors.AsType[damagedError](err); is {
		c.answer(wire.Damaged, failure(wire.Damaged, string(damage)))
		return
	}
	reason := edge.Reason(err)
	r := failure(wire.Invalid, reason.Text)
	if reason.Code != wire.CodeBusy && c.refusal == nil { // the core has noted a refused connection
		c.hub.Refusals.Note(c.identity.Name, c.identity.From, refusals.Refusal{Door: refusals.HTTPS, Topic: cmp.Or(c.query.Get("topic"), c.query.Get("prefix")), Reason: reason.Text})
	}
	if other, ok := errors.AsType[*otherClusterError](err); ok {
		r.Cursor = other.resume.String()
	}
	switch reason.Code {
	case wire.CodeTooLarge:
		c.respond(http.StatusRequestEntityTooLarge, r)
	case wire.CodeForbidden, wire.CodeRevoked:
		c.answer(wire.Forbidden, r)
	case wire.CodeBusy:
		c.answer(wire.RetryLater, r)
	default:
		c.answer(wire.Invalid, r)
	}
}

var (
	jsonType = []string{"application/json"}
	noSniff  = []string{"nosniff"}
)

func (c *call) respond(status int, body any) {
	c.extendWriteDeadline()
	w := c.w
	w.Header()["Content-Type"] = jsonType
	w.Header()["X-Content-Type-Options"] = noSniff
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // a failed write ends the connection
}
