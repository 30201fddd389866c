package sim

import (
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
)

// answered checks a frame that an edge sends to a client against the history,
// whichever replica it came from, and whether or not it went through the log.
func (o *oracle) answered(name string, f wire.Frame) {
	var a wire.Answer
	o = o.ownerOf(name)
	cred := o.credential(name)
	if cred == nil || o.lost != nil || f.Type() != wire.TypeAnswer || a.Decode(f.Body()) != nil {
		return
	}
	o.w.count("answer: "+a.Result.String(), 1)
	s := o.sessions[a.Session]
	if a.Nonce != (wire.Nonce{}) {
		s = cred.byNonce[a.Nonce]
	}
	switch a.Result {
	case wire.OK, wire.Registered:
		if s == nil || s.cred != cred || s.number != a.Session {
			o.w.failf("P3: %s was told of session %d, which the log does not give it", name, a.Session)
		}
		o.checkReplies(s, &a)
	case wire.Invalid:
		if o.w.cluster.owners != nil {
			o.w.failf("%s was refused for a number that an edge had given it", name)
		}
	case wire.SessionEnded, wire.Stale, wire.Closed:
		if s != nil && s == cred.live {
			o.w.failf("P5: %s was told %v of session %d, which is live", name, a.Result, s.number)
		}
		if a.Known && (s == nil && a.Receipt.Through != 0 || s != nil && a.Receipt.Through != wire.RequestNum(len(s.replies))) {
			o.w.failf("P7: %s got a receipt through request %d that the log does not bear out", name, a.Receipt.Through)
		}
		if len(a.Replies) > 0 {
			o.checkReplies(s, &a)
		}
	}
}

func (o *oracle) checkReplies(s *sessionHistory, a *wire.Answer) {
	for i, r := range a.Replies {
		if r.Result != wire.Applied && r.Result != wire.Replayed && r.Result != wire.AlreadyApplied && r.Result != wire.Refused {
			continue
		}
		n := a.First + wire.RequestNum(i)
		if n > wire.RequestNum(len(s.replies)) {
			o.w.failf("P4: request %d of session %d was answered %v, and has not run", n, s.number, r.Result)
		}
		if first := s.replies[n-1]; first.Commit != r.Commit || first.Offset != r.Offset ||
			(first.Result == wire.Refused) != (r.Result == wire.Refused) {
			o.w.failf("P2: request %d of session %d was answered %+v, and first %+v", n, s.number, r, first)
		}
	}
}

// finished checks what the client logic tells its user (P7).
func (o *oracle) finished(wr *write, out gateway.Outcome) {
	o = o.ownerOf(wr.device.cred.name)
	wr.told, wr.status = true, out.Status
	o.checkVouched(wr, out)
	if o.lost != nil {
		return
	}
	switch out.Status {
	case gateway.Acknowledged:
		if wr.commit == 0 || out.Commit != wr.commit || out.Offset != wr.offset {
			o.w.failf("P1: write %d was acknowledged as %+v, and took effect at %d", wr.index, out, wr.commit)
		}
		o.w.count("write: acknowledged", 1)
	case gateway.ReplyLost:
		if wr.commit == 0 {
			o.w.failf("P7: write %d was reported as applied, and is not", wr.index)
		}
		if !wr.device.cred.shared && o.w.plan.Limits.Receipts >= ampleReceipts && o.sessions[wr.session].keepsReplies {
			o.w.failf("P2: the reply to write %d is lost, though there was room to keep it", wr.index)
		}
		o.w.count("write: known by receipt", 1)
	case gateway.Refused:
		wr.not, wr.refusal = true, out.Reason
		if wr.commit != 0 {
			o.w.failf("P7: write %d was reported as refused, and took effect at %d", wr.index, wr.commit)
		}
		if out.Reason == wire.RefusedLate {
			o.checkCalledLate(wr)
		}
		o.w.count("write: refused", 1)
	default:
		if !wr.device.cred.shared && o.w.plan.Limits.Receipts >= len(o.credentials) {
			o.w.failf("P7: the outcome of write %d is unknown, though no receipt can have been dropped", wr.index)
		}
		o.w.count("write: unknown", 1)
	}
}

// finish checks that no saved write was dropped without a word (P8).
func (o *oracle) finish() {
	for _, wr := range o.writes {
		if wr.saved && !wr.told && !wr.device.gone {
			o.w.failf("P8: write %d of device %d was never finished", wr.index, wr.device.id)
		}
	}
	table := o.reference.Stats().Table.Counts
	o.w.count("table: takeover", table.TakenOver)
	o.w.count("table: receipts forgotten", table.Forgotten)
	o.w.count("retention moved the floor", uint64(min(1, o.reference.Floor())))
}
