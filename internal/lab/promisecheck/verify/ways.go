package verify

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// amplification is how many times a datagram's bytes may come back.
const amplification = 3

// mayGet is what each kind of datagram may get. An edge that has restarted or
// lost its keys answers before it could know a request for a copy, or for damaged.
var mayGet = map[string][]string{
	history.Request:   {"hint", "bare", "frame"},
	history.Copy:      {"hint", "bare"},
	history.Elsewhere: {"hint", "bare"},
	history.Untimely:  {"hint", "bare"},
	history.Damaged:   {"hint"},
}

func (c *checker) checkPackets() {
	for _, p := range c.Packets {
		c.Seen["datagram "+p.Kind]++
		rule := Replays
		if p.Kind == history.Request {
			rule = Sealed
		}
		c.require(rule, !slices.ContainsFunc(p.Got, func(got string) bool { return !slices.Contains(mayGet[p.Kind], got) }), "%+v", p)
		c.require(Sealed, p.Bytes <= amplification*p.Sent, "%+v", p)
	}
	for _, t := range c.OldTickets {
		c.require(Lasts, t.Known, "%+v", t)
	}
}

var barredRules = map[string]Rule{history.Revoked: StaysOut, history.Expired: Expires}

// checkBarred takes every write that was first sent with a certificate that was no longer valid.
func (c *checker) checkBarred() {
	check := func(why, way string, w history.Write) {
		r, ran := c.byID[w.ID]
		c.Seen[fmt.Sprint("write when ", why, ", by ", way)]++
		c.require(barredRules[why], !ran, "%+v was sent by %s when its certificate was %s", r, way, why)
	}
	for _, call := range c.Calls {
		if call.Barred != "" && call.Datagram {
			check(call.Barred, "datagram", call.Writes[0])
		} else if call.Barred != "" {
			check(call.Barred, "TLS", call.Writes[0])
		}
	}
	for _, p := range c.Puts {
		if p.Barred != "" {
			check(p.Barred, "HTTPS", p.Write)
		}
	}
}

// checkPuts checks the writes that were made in one HTTPS call.
func (c *checker) checkPuts() {
	newest := map[string]string{} // by credential: the write that was begun last
	begun := map[string]bool{}
	for _, p := range c.Puts { // a credential makes one at a time
		if !begun[p.Write.ID] && !p.Reused {
			newest[p.Credential], begun[p.Write.ID] = p.Write.ID, true
		}
		if p.Answered == 0 || p.Barred != "" {
			continue
		}
		r, ran := c.byID[p.Write.ID]
		word, ok := p.Result, p.Status == statuses[p.Result]
		if p.Result == "stale" && p.Through != nil {
			word = fmt.Sprint("stale through ", *p.Through)
		}
		what := fmt.Sprintf("%s of %s got %d %s (commit %d, offset %d) at %v", p.Write.ID, p.Credential, p.Status, word, p.Commit, p.Offset, p.Answered)
		c.Seen["one call "+word]++
		switch word {
		case "applied", "replayed", "already_applied":
			ok = ok && ran && r.Commit == p.Commit && r.Offset == p.Offset
			c.acknowledged(p.Answered, r)
		case "refused":
			if p.Commit != 0 {
				c.checkRefusal(p.Credential, p.Write, p.Offset, p.Answered, what)
				break
			}
			fallthrough // its reply is gone
		case "stale through 1":
			ok = ok && ran == (word != "refused")
			c.require(KeptReplies, newest[p.Credential] != p.Write.ID, "%s, though no later write had begun", what)
		case "stale through 0":
			ok = ok && !ran
		case "conflict":
			ok = ok && !ran && p.Reused
		default: // not "unknown" either: it never asks about any but its last two sessions
			ok = ok && word == "retry_later"
		}
		c.require(OneCall, ok && (!ran || !p.Reused), "%s, and the log has %+v", what, r)
	}
}
