package httpsdoor

import (
	"math"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// writeOnce is a whole visit in one call: a registration that yields, with one
// write. The nonce names the write, so the call may be repeated.
func (c *call) writeOnce() error {
	m := wire.Submit{
		Nonce: c.nonce("the nonce", c.r.PathValue("nonce")), Since: wire.Commit(c.queryNumber("since", 1, math.MaxUint64)),
		Window: 1, Tenure: wire.Yield, First: 1,
	}
	if !c.query.Has("since") {
		c.complain("parameter since is missing: give the commit of your last write, or the one from GET /v1/since")
	}
	if c.query.Has("finished") {
		m.Finished = c.nonce("finished", c.query.Get("finished"))
	}
	c.addWrite(&m)
	a, _, err := ask[wire.Answer](c, (*edge.Request).SetSubmit, &m)
	if err != nil {
		return err
	}
	r := response{Session: a.Receipt.Session, Voucher: a.Voucher}
	// If the session went on to further requests, its digest and its last reply are not this write's alone.
	switch ran := a.Result == wire.Stale && a.Receipt.Through == 1; {
	case ran && a.Receipt.Digest != uint64(session.Digest(0).Add(session.Checksum(m.Writes[0].Checksum))):
		c.answer(wire.Conflict, &r)
	case ran && len(a.Replies) > 0:
		c.answer(describeReply(a, &r), &r)
	case ran && a.Receipt.Refused&1 != 0:
		r.Error = "the write was refused, and the cause is no longer kept"
		c.answer(wire.Refused, &r)
	default:
		c.describe(a)
	}
	return nil
}

// sinceNonce names the registrations of firstSince, which carry no write.
var sinceNonce = wire.KeyOf("since")

// firstSince answers with a commit number that a caller without one can begin from.
// It asks the log, since an edge that lags could give one that is already too old.
func (c *call) firstSince() error {
	a, _, err := ask[wire.Answer](c, (*edge.Request).SetSubmit, &wire.Submit{Nonce: sinceNonce, Window: 1, Tenure: wire.Yield})
	switch {
	case err != nil:
		return err
	case a.Result == wire.RetryLater:
		c.describe(a)
	default:
		c.answer(wire.OK, &response{Commit: &a.Commit})
	}
	return nil
}
