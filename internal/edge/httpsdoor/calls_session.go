package httpsdoor

import (
	"encoding/hex"
	"fmt"
	"math"
	"strings"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// zeroNonce stands for a nonce of 32 zeros, which means "none" in a frame.
var zeroNonce = wire.KeyOf("the zero nonce")

func (c *call) nonce(name, text string) wire.Nonce {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(wire.Nonce{}) {
		c.complain("%s is %.40q, not 32 hex digits", name, text)
		return wire.Nonce{}
	}
	if wire.Nonce(raw) == (wire.Nonce{}) {
		return zeroNonce
	}
	return wire.Nonce(raw)
}

func (c *call) register() error {
	body := struct {
		Nonce    string      `json:"nonce"`
		Since    wire.Commit `json:"since"`
		Window   int         `json:"window"`
		Finished string      `json:"finished"`
	}{Window: 1}
	c.jsonBody(&body)
	m := wire.Submit{Nonce: c.nonce("nonce", body.Nonce), Since: body.Since, Window: uint8(body.Window), AsksTag: true}
	if body.Window < 1 || body.Window > wire.MaxWindow {
		c.complain("window is %d, not from 1 to %d", body.Window, wire.MaxWindow)
	}
	if body.Finished != "" {
		m.Finished = c.nonce("finished", body.Finished)
	}
	return c.submit(&m)
}

func (c *call) write() error {
	m := wire.Submit{Session: c.session(), First: wire.RequestNum(c.pathNumber("request", math.MaxInt64))}
	c.addWrite(&m)
	return c.submit(&m)
}

// addWrite gives m the write that the call carries.
func (c *call) addWrite(m *wire.Submit) {
	topic := []byte(c.query.Get("topic"))
	if err := wire.CheckTopic(topic); err != nil {
		c.complain("parameter topic: %w", err)
	}
	w := wire.Write{Topic: topic, Tag: c.queryNumber("tag", 0, math.MaxUint64), Deadline: c.deadline()}
	w.Expiry, w.Headers = c.expiry(), c.headers()
	w.Payload = c.body(int64(wire.MaxPayload - len(w.Headers)))
	if c.err == nil {
		w.Checksum = w.Sum()
		m.Writes = []wire.Write{w}
	}
}

// headers returns the record's headers, which are the parameters named header in their order.
func (c *call) headers() (headers wire.Headers) {
	for _, text := range c.query["header"] {
		name, value, found := strings.Cut(text, "=")
		if !found {
			c.complain("header is %.40q, not NAME=VALUE", text)
		}
		headers = headers.Add([]byte(name), []byte(value))
	}
	if err := headers.Check(); err != nil {
		c.complain("parameter header: %w", err)
	}
	return headers
}

func (c *call) keepAlive() error {
	m := wire.Submit{Session: c.session()}
	return c.submit(&m)
}

func (c *call) closeSession() error {
	m := wire.Close{Session: c.session()}
	a, _, err := ask[wire.Answer](c, (*edge.Request).SetClose, &m)
	if err == nil {
		c.describe(a)
	}
	return err
}

func (c *call) submit(m *wire.Submit) error {
	a, _, err := ask[wire.Answer](c, (*edge.Request).SetSubmit, m)
	if err == nil {
		c.describe(a)
	}
	return err
}

// describe responds with the answer to a Submit or a Close.
func (c *call) describe(a *wire.Answer) {
	r := response{Session: a.Session, Pressure: a.Pressure, LastTag: describeLastTag(a), Voucher: a.Voucher, RefusedFor: a.RefusedFor}
	result := a.Result
	switch {
	case len(a.Replies) > 0 && (result == wire.OK || result == wire.Registered):
		result = describeReply(a, &r)
	case result == wire.OK || result == wire.Registered:
		result, r.Expected = wire.Registered, a.Next
	case result == wire.Invalid:
		r.Error = "since is above every commit number so far"
		if c.door.Groups.Now().Home(&c.identity) != 0 {
			r.Error += " in this gateway's group; a number from a read or a position is another group's, so take since only from a write's answer or GET /v1/since"
		}
	case result != wire.RetryLater:
		r.Commit, r.Ending = &a.Commit, describeEnding(a)
	}
	if result == wire.RetryLater {
		r.RetryAfter = a.RetryAfter
	}
	if result == wire.SessionEnded {
		r.Commit = nil // it could be taken for the write's own
	}
	c.answer(result, &r)
}

func describeReply(a *wire.Answer, r *response) wire.Result {
	reply := &a.Replies[0]
	switch reply.Result {
	case wire.Applied, wire.Replayed, wire.AlreadyApplied:
		r.Commit, r.Offset = &reply.Commit, &reply.Offset
	case wire.Refused:
		r.Commit, r.Error, r.Late = &reply.Commit, wire.WhyRefused(reply.Offset), reply.Offset == wire.RefusedLate
		r.TimeUnknown = reply.Offset == wire.RefusedTimeUnknown
	case wire.Gap:
		r.Expected = a.Next
	default:
	}
	return reply.Result
}

func describeEnding(a *wire.Answer) *Ending {
	if !a.Known {
		return &Ending{}
	}
	receipt := &a.Receipt
	e := &Ending{AppliedThrough: &receipt.Through, Digest: fmt.Sprintf("%016x", receipt.Digest)}
	for i := wire.MaxWindow - 1; i >= 0; i-- {
		if receipt.Refused>>i&1 != 0 {
			e.Refused = append(e.Refused, uint64(receipt.Through-wire.RequestNum(i)))
		}
	}
	for i, r := range a.Replies {
		if r.Result == wire.AlreadyApplied {
			e.Replies = append(e.Replies, keptReply{a.First + wire.RequestNum(i), r.Commit, r.Offset})
		}
	}
	return e
}
