package verify

import (
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// starvation is for how many seconds others may be served while one gateway
// waits, beyond the two leases for which it, or whoever holds its slot, may be silent.
const starvation = 30

func (c *checker) checkLibrary() {
	outcomes := map[string][]history.Outcome{}
	served := map[int]bool{}              // the seconds in which some write was acknowledged
	servedAt := map[string]map[int]bool{} // the same, by credential
	for _, o := range c.Outcomes {
		outcomes[o.ID] = append(outcomes[o.ID], o)
	}
	last := map[string]history.Record{}
	for _, h := range c.Handed {
		if servedAt[h.Credential] == nil {
			servedAt[h.Credential] = map[int]bool{}
		}
		definite := false
		for _, o := range outcomes[h.Write.ID] {
			c.checkOutcome(h, o)
			definite = definite || o.Result == history.Ran || o.Result == history.DidNotRun
			if o.Result == history.Ran {
				served[second(o.At)], servedAt[h.Credential][second(o.At)] = true, true
			}
		}
		c.require(Settled, definite || !h.Outbox && len(outcomes[h.Write.ID]) > 0, "%s, handed over at %v, has the outcomes %+v", h.Write.ID, h.At, outcomes[h.Write.ID])
		if r, ok := c.byID[h.Write.ID]; ok {
			c.require(HandedOrder, r.Commit > last[h.Credential].Commit, "%+v was handed over after %+v", r, last[h.Credential])
			last[h.Credential] = r
		}
	}
	c.checkTurns(outcomes, served, servedAt)
}

func second(t history.Time) int { return int(t / time.Second) }

func (c *checker) checkOutcome(h history.Handed, o history.Outcome) {
	r, ran := c.byID[o.ID]
	c.Seen["library "+o.Result]++
	if o.Recovered {
		c.Seen["library outcome after a reboot"]++
	}
	c.require(Known, o.Result != history.Unknown, "%+v, though no other client has used %s", o, h.Credential)
	switch {
	case o.Result == history.DidNotRun:
		c.require(NeverRan, !ran, "%+v, but the log has %+v", o, r)
	case o.Result == history.Ran && o.ReplyLost:
		c.Seen["library ran, by a receipt"]++
		c.require(Kept, ran && r.Session == o.Session && r.Request == o.Request, "%+v, but the log has %+v", o, r)
	case o.Result == history.Ran:
		c.require(Kept, ran && r.Session == o.Session && r.Request == o.Request && r.Commit == o.Commit && r.Offset == o.Offset, "%+v, but the log has %+v", o, r)
		c.acks = append(c.acks, ack{o.At, o.Commit})
	}
}

// checkTurns counts, for each write, the seconds until its gateway was next served in which others were.
func (c *checker) checkTurns(outcomes map[string][]history.Outcome, served map[int]bool, servedAt map[string]map[int]bool) {
	if c.End == nil {
		return
	}
	for _, h := range c.Handed {
		until := c.End.At
		if list := outcomes[h.Write.ID]; len(list) > 0 {
			until = list[len(list)-1].At
		}
		passed := 0
		for s := second(h.At) + 1; s < second(until) && !servedAt[h.Credential][s]; s++ {
			if served[s] {
				passed++
			}
		}
		c.Seen["seconds passed over at most"] = max(c.Seen["seconds passed over at most"], passed)
		c.require(Turns, passed <= starvation+2*second(c.Header.Lease), "%s of %s waited from %v while others were served in %d seconds", h.Write.ID, h.Credential, h.At, passed)
	}
}
