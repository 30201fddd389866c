package verify

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// statuses is the table of docs/reference/http.md.
var statuses = map[string]int{
	"registered": 200, "applied": 200, "replayed": 200, "closed": 200, "already_applied": 409, "conflict": 409,
	"stale": 409, "gap": 409, "session_ended": 410, "refused": 403, "retry_later": 503,
}

func describe(call *history.Call, a *history.Answer) string {
	return fmt.Sprintf("call %d of %s at %v (session %d, nonce %q, since %d, %d writes from %d, https %t, format 2 %t, datagram %t) got %s %d, from %d %+v at %v",
		call.ID, call.Credential, call.At, call.Session, call.Nonce, call.Since, len(call.Writes), call.First, call.HTTP, call.Format2, call.Datagram,
		a.Result, a.Session, a.First, a.Replies, a.At)
}

func (c *checker) checkAnswers() {
	for _, a := range c.Answers {
		if a.Call == 0 {
			c.Seen["answer to no call"]++
			c.require(Documented, a.Result == "retry_later", "an answer to no call on its connection: %+v", a)
		}
	}
	for call, a := range c.answered {
		c.Seen["answer "+a.Result]++
		what, live := describe(call, a), a.Live()
		if call.Barred != "" {
			c.require(barredRules[call.Barred], !live, "%s, with a certificate that was %s", what, call.Barred)
			continue
		}
		c.checkForm(call, a, live, what)
		l := c.lifeOf(call)
		switch {
		case a.Result == "retry_later", a.Result == "gap":
		case l == nil:
			c.require(Foreign, !live && (a.Receipt == nil || a.Receipt.Through == 0), "%s, with receipt %+v", what, a.Receipt)
		case live:
			c.require(StaysEnded, call.At <= l.ended, "%s, but it was over at %v", what, l.ended)
			c.checkGrant(l, call, a, what)
			c.checkTenure(l, call, a, what)
			for i, reply := range a.Replies {
				if n := a.First + uint64(i); n-call.First < uint64(len(call.Writes)) {
					c.checkReply(l, call, a, n, reply, what)
				}
			}
		default:
			c.checkReceipt(l, call, a, what)
		}
	}
}

func (c *checker) checkForm(call *history.Call, a *history.Answer, live bool, what string) {
	allowed := []string{"retry_later", "ok", "session_ended"}
	if call.Close {
		allowed = []string{"retry_later", "closed"}
	} else if call.Nonce != "" {
		allowed = []string{"retry_later", "registered", "stale"} // never invalid, since the cluster told us since
	}
	if call.Tenure != history.Lease && call.First > 1 {
		allowed = append(allowed, "gap")
	}
	ok := slices.Contains(allowed, a.Result) && (!call.HTTP || a.Status == statuses[a.Word]) && (call.Format2 || a.Flags&^history.ReleasedFlags == 0)
	switch {
	case !live:
		ok = ok && len(a.Replies) == 0
	case call.Format2: // it may get replies for only a run of its writes
		ok = ok && (len(a.Replies) > 0) == (len(call.Writes) > 0) && a.First >= call.First && a.First+uint64(len(a.Replies)) <= call.First+uint64(len(call.Writes))
	default:
		ok = ok && len(a.Replies) == len(call.Writes) && a.First == call.First
	}
	for _, reply := range a.Replies {
		ok = ok && (reply.Final() || slices.Contains([]string{"conflict", "stale", "gap", "retry_later"}, reply.Result))
	}
	c.require(Documented, ok, "%s, flags %d, status %d %q", what, a.Flags, a.Status, a.Word)
}

func (c *checker) checkReply(l *life, call *history.Call, a *history.Answer, n uint64, reply history.Reply, what string) {
	w, window := call.Writes[n-call.First], uint64(l.first.Window)
	mark := l.watermark(call.At) // the true one was no lower
	c.Seen["reply "+reply.Result]++
	switch {
	case reply.Ran():
		want := history.Record{Commit: reply.Commit, Offset: reply.Offset, Session: l.session, Request: n, Credential: call.Credential, Topic: w.Topic, ID: w.ID, Sum: w.Sum}
		got := c.byID[w.ID]
		want.Time, want.Tag = got.Time, got.Tag // they have rules of their own
		c.require(Kept, got == want, "%s, but for %s the log has %+v", what, w.ID, got)
		c.acknowledged(a.At, want)
	case reply.Result == "refused":
		c.checkRefusal(call.Credential, w, reply.Offset, a.At, what)
	}
	if n <= mark {
		ok := reply.Result != "applied" && (reply.Result != "replayed" || n == mark) && (!reply.Final() || n+window > mark && !call.Probe)
		c.require(OldRequest, ok, "%s, with the watermark at %d or more and a window of %d", what, mark, window)
	}
	sentBy := func(n uint64) bool { at, ok := l.sent[n]; return ok && at < a.At }
	ok := true
	switch reply.Result {
	case "stale":
		ok = sentBy(n + window)
	case "already_applied":
		ok = sentBy(n + 1)
	case "conflict":
		ok = call.Probe
	case "gap":
		ok = n > mark+1
	}
	c.require(Remembered, ok, "%s, with the watermark at %d or more and a window of %d", what, mark, window)
}
