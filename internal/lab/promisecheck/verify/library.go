package verify

import (
	"cmp"
	"fmt"
	"slices"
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
	settled := c.settledAt(outcomes)
	last := map[string]history.Record{}
	unsettled := map[string]int{} // by credential: the writes that its outbox may have lost
	for _, h := range c.Handed {
		if servedAt[h.Credential] == nil {
			servedAt[h.Credential] = map[int]bool{}
		}
		definite, damages := false, c.damagesTo(h, settled[h.Write.ID])
		mayBeLost := slices.Contains(damages, history.CutShort)
		for _, o := range outcomes[h.Write.ID] {
			c.require(Known, o.Result != history.Unknown || mayBeLost, "%+v, though no other client has used %s", o, h.Credential)
			c.checkOutcome(h, o)
			definite = definite || o.Result == history.Ran || o.Result == history.DidNotRun
			if o.Result == history.Ran {
				served[second(o.At)], servedAt[h.Credential][second(o.At)] = true, true
			}
		}
		what := fmt.Sprintf("%s, handed over at %v, has the outcomes %+v", h.Write.ID, h.At, outcomes[h.Write.ID])
		switch {
		case len(damages) == 0:
			c.require(Settled, definite || !h.Outbox && len(outcomes[h.Write.ID]) > 0, "%s", what)
		case !mayBeLost:
			c.require(Outbox, definite, "%s, after the damage %q", what, damages)
		case !definite && !slices.ContainsFunc(outcomes[h.Write.ID], func(o history.Outcome) bool { return o.Recovered }):
			unsettled[h.Credential]++
		}
		if r, ok := c.byID[h.Write.ID]; ok {
			c.require(HandedOrder, r.Commit > last[h.Credential].Commit, "%+v was handed over after %+v", r, last[h.Credential])
			last[h.Credential] = r
		}
	}
	reported := map[string]int{}
	for _, d := range c.Damages {
		c.Seen["outbox "+d.Kind]++
		if d.Kind == history.LostWrite {
			reported[d.Credential]++
		}
	}
	for _, credential := range sortedKeys(unsettled) {
		c.require(Outbox, unsettled[credential] <= reported[credential], "%s lost %d writes, and reported %d", credential, unsettled[credential], reported[credential])
	}
	c.checkTurns(outcomes, served, servedAt)
	c.checkHardships(outcomes)
}

// settledAt returns, for each write, when it or a later one of its gateway was first reported to have run.
func (c *checker) settledAt(outcomes map[string][]history.Outcome) map[string]history.Time {
	settled, next := map[string]history.Time{}, map[string]history.Time{}
	for _, h := range slices.Backward(c.Handed) {
		at := cmp.Or(next[h.Credential], never)
		for _, o := range outcomes[h.Write.ID] {
			if o.Result == history.Ran {
				at = min(at, o.At)
			}
		}
		settled[h.Write.ID], next[h.Credential] = at, at
	}
	return settled
}

// damagesTo returns what was done to a write's outbox while the write can have been in it.
func (c *checker) damagesTo(h history.Handed, until history.Time) (kinds []string) {
	for _, d := range c.Damages {
		if d.Credential == h.Credential && d.Kind != history.LostWrite && h.At < d.At && d.At < until {
			kinds = append(kinds, d.Kind)
		}
	}
	return kinds
}

func second(t history.Time) int { return int(t / time.Second) }

func (c *checker) checkOutcome(h history.Handed, o history.Outcome) {
	r, ran := c.byID[o.ID]
	c.Seen["library "+o.Result]++
	if o.Recovered {
		c.Seen["library outcome after a reboot"]++
	}
	if o.Late {
		c.require(Deadlines, h.Write.Deadline != 0 && o.Result == history.DidNotRun, "%+v, of %+v", o, h)
	}
	switch {
	case o.Result == history.DidNotRun:
		c.require(NeverRan, !ran, "%+v, but the log has %+v", o, r)
	case o.Result == history.Ran && o.ReplyLost:
		c.Seen["library ran, by a receipt"]++
		c.require(Kept, ran && r.Session == o.Session && r.Request == o.Request, "%+v, but the log has %+v", o, r)
	case o.Result == history.Ran:
		c.require(Kept, ran && r.Session == o.Session && r.Request == o.Request && r.Commit == o.Commit && r.Offset == o.Offset, "%+v, but the log has %+v", o, r)
		r.Commit = o.Commit
		c.acknowledged(o.At, r)
	}
}

// checkTurns counts, for each write, the seconds until its gateway was next served in which others were.
func (c *checker) checkTurns(outcomes map[string][]history.Outcome, served map[int]bool, servedAt map[string]map[int]bool) {
	if c.End == nil {
		return
	}
	hogged := map[int]bool{} // P8 assumes that those who hold leases take turns
	for _, f := range c.Faults {
		for s := second(f.From); f.Name == history.Hog && s <= second(f.To); s++ {
			hogged[s] = true
		}
	}
	for _, h := range c.Handed {
		until := c.End.At
		if list := outcomes[h.Write.ID]; len(list) > 0 {
			until = list[len(list)-1].At
		}
		passed := 0
		for s := second(h.At) + 1; s < second(until) && !servedAt[h.Credential][s]; s++ {
			if served[s] && (!h.Leases || !hogged[s]) {
				passed++
			}
		}
		c.Seen["seconds passed over at most"] = max(c.Seen["seconds passed over at most"], passed)
		c.require(Turns, passed <= starvation+2*second(c.Header.Lease), "%s of %s waited from %v while others were served in %d seconds", h.Write.ID, h.Credential, h.At, passed)
	}
}
