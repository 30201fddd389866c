package verify

import (
	"cmp"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// An origin is where a write came from.
type origin struct {
	write      history.Write
	credential string
	call       *history.Call // nil if it was handed to the library
	request    uint64
}

func (c *checker) origins() map[string]origin {
	origins := map[string]origin{}
	for i := range c.Calls {
		call := &c.Calls[i]
		for j, w := range call.Writes {
			origins[w.ID] = origin{w, call.Credential, call, call.First + uint64(j)}
		}
	}
	for _, h := range c.Handed {
		origins[h.Write.ID] = origin{write: h.Write, credential: h.Credential}
	}
	return origins
}

func (c *checker) checkLog() {
	origins := c.origins()
	offsets, ids, requests := map[string]uint64{}, map[string]uint64{}, map[[2]uint64]uint64{}
	last := map[string]history.Record{} // by credential
	var commit uint64
	for _, r := range c.log {
		c.require(Numbering, r.Commit > commit && r.Commit > r.Session && r.Offset == offsets[r.Topic], "%+v follows commit %d, and offset %d is due", r, commit, offsets[r.Topic])
		commit, offsets[r.Topic] = r.Commit, r.Offset+1

		request := [2]uint64{r.Session, r.Request}
		c.require(Once, ids[r.ID] == 0 && requests[request] == 0, "%+v repeats commit %d", r, max(ids[r.ID], requests[request]))
		ids[r.ID], requests[request] = r.Commit, r.Commit

		before := last[r.Credential]
		c.require(RequestOrder, r.Session > before.Session || r.Session == before.Session && r.Request > before.Request, "%+v follows %+v", r, before)
		last[r.Credential] = r
		if l := c.bySession[r.Session]; l != nil {
			n := r.Request - 1
			for l.writes[n].Forbidden {
				n--
			}
			c.require(RequestOrder, n == 0 || c.ran(l, n), "%+v ran without request %d", r, n)
		}
		c.checkOrigin(r, origins[r.ID])
	}
}

func (c *checker) checkOrigin(r history.Record, o origin) {
	genuine := o.credential == r.Credential && o.write.Topic == r.Topic && o.write.Sum == r.Sum
	if o.call != nil {
		c.require(NeverRan, !o.call.Probe, "%+v comes from call %d, which had to be turned away", r, o.call.ID)
		l := c.lifeOf(o.call)
		genuine = genuine && l != nil && (l.session == r.Session || l.session == 0) && o.request == r.Request
	}
	c.require(Genuine, genuine, "%+v was sent by %q as %+v, request %d", r, o.credential, o.write, o.request)
	c.require(Rights, !o.write.Forbidden, "%+v is outside its credential's topics", r)
}

// checkReadings runs last, when every acknowledgement is known.
func (c *checker) checkReadings() {
	slices.SortFunc(c.acks, func(a, b ack) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(c.acks); i++ {
		c.acks[i].commit = max(c.acks[i].commit, c.acks[i-1].commit)
	}
	above := func(commit uint64) int {
		return sort.Search(len(c.log), func(i int) bool { return c.log[i].Commit > commit })
	}
	for _, r := range c.Readings {
		got, want := c.recordsOf(r), c.log[above(r.After):max(above(r.After), above(r.Through))]
		same := 0
		for same < min(len(got), len(want)) && got[same] == want[same] {
			same++
		}
		c.require(SameRecords, same == len(got) && same == len(want) && r.Through <= c.through,
			"%s, asked at %v for (%d, %d], has %+v where the log, through %d, has %+v",
			r.Reader, r.Asked, r.After, r.Through, got[same:min(same+1, len(got))], c.through, want[same:min(same+1, len(want))])
		if r.Follows {
			c.require(CatchesUp, len(got) >= len(c.log), "%s stopped at %d, with %d of %d records", r.Reader, r.Through, len(got), len(c.log))
		}
		if n := sort.Search(len(c.acks), func(i int) bool { return c.acks[i].at >= r.Asked }); r.Fresh && n > 0 {
			c.require(Fresh, r.Through >= c.acks[n-1].commit, "%s, asked at %v, ends at %d, but %d had been acknowledged", r.Reader, r.Asked, r.Through, c.acks[n-1].commit)
		}
	}
}
