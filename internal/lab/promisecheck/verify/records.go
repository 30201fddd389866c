package verify

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// An origin is where a write came from.
type origin struct {
	write      history.Write
	credential string
	at         history.Time  // when it was first sent or handed over
	handed     bool          // to the library
	mqtt       bool          // so how often it may be stored is left to checkMessages
	call       *history.Call // if it has a request number that we know
	request    uint64
}

func (c *checker) origins() map[string]origin {
	origins := map[string]origin{}
	add := func(o origin) {
		if _, ok := origins[o.write.ID]; !ok {
			origins[o.write.ID] = o
		}
	}
	for i := range c.Calls {
		call := &c.Calls[i]
		for j, w := range call.Writes {
			add(origin{write: w, credential: call.Credential, at: call.At, call: call, request: call.First + uint64(j)})
		}
	}
	for _, h := range c.Handed {
		add(origin{write: h.Write, credential: h.Credential, at: h.At, handed: true})
	}
	for _, m := range c.Messages {
		add(origin{write: m.Write, credential: m.Credential, at: m.At, mqtt: true})
	}
	for _, wills := range c.Wills {
		for _, w := range wills.Writes {
			add(origin{write: w, credential: wills.Credential})
		}
	}
	for _, p := range c.Puts {
		add(origin{write: p.Write, credential: p.Credential, at: p.At})
	}
	for _, command := range c.Commands {
		for _, w := range command.Writes {
			add(origin{write: w, credential: command.Credential, at: command.At})
		}
	}
	return origins
}

func (c *checker) checkLog() {
	origins := c.origins()
	offsets, ids, requests := map[string]uint64{}, map[string]uint64{}, map[[2]uint64]uint64{}
	last := map[string]history.Record{} // by credential
	var commit uint64
	var clock int64
	for _, r := range c.log {
		c.require(Numbering, r.Commit > commit && r.Commit > r.Session && r.Offset == offsets[r.Topic], "%+v follows commit %d, and offset %d is due", r, commit, offsets[r.Topic])
		if commit != 0 && r.Commit-commit > 1<<16 {
			c.Seen["jump in the commit numbers"]++
		}
		commit, offsets[r.Topic] = r.Commit, r.Offset+1

		request := [2]uint64{r.Session, r.Request}
		c.require(Once, (ids[r.ID] == 0 || origins[r.ID].mqtt) && requests[request] == 0, "%+v repeats commit %d", r, max(ids[r.ID], requests[request]))
		ids[r.ID], requests[request] = r.Commit, r.Commit

		before := last[r.Credential]
		c.require(RequestOrder, r.Session > before.Session || r.Session == before.Session && r.Request > before.Request, "%+v follows %+v", r, before)
		last[r.Credential] = r
		if l := c.bySession[r.Session]; l != nil {
			n := r.Request - 1
			for c.mayBeRefused(l, n) {
				n--
			}
			c.require(RequestOrder, n == 0 || c.ran(l, n), "%+v ran without request %d", r, n)
		}
		c.checkOrigin(r, origins[r.ID])
		c.checkTime(r, origins[r.ID], clock)
		clock = r.Time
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
	if o.write.Forbidden && slices.Contains(c.Header.Reissued, r.Credential) {
		c.require(NoWider, false, "%+v is outside the topics that its credential had first", r)
	}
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
		if r.Remade != "" {
			c.checkRemade(r)
			continue
		}
		if r.Released {
			c.checkReleased(r)
			continue
		}
		if r.Truncated {
			c.require(Retained, false, "%s, asked at %v, was truncated after %d before anything was read", r.Reader, r.Asked, r.After)
		}
		first := max(above(r.After), sort.Search(len(c.log), func(i int) bool { return c.log[i].Time >= r.Since }))
		got, want := c.recordsOf(r), c.log[first:max(first, above(r.Through))]
		if r.Header != 0 {
			c.require(Resumes, above(r.Header) <= first, "%s, asked at %v after %d, has the header %d, which passes a record", r.Reader, r.Asked, r.After, r.Header)
		}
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
		rule := Fresh
		if r.CaughtUp {
			rule = CaughtUp
		}
		if n := sort.Search(len(c.acks), func(i int) bool { return c.acks[i].at >= r.Asked }); (r.Fresh || r.CaughtUp) && n > 0 {
			c.require(rule, r.Through >= c.acks[n-1].commit, "%s, asked at %v, ends at %d, but %d had been acknowledged", r.Reader, r.Asked, r.Through, c.acks[n-1].commit)
		}
	}
}

// checkReleased takes a reading from after the log was released. It must have every
// record, or be told that it has not, and only where a named position has let them go.
func (c *checker) checkReleased(r history.Reading) {
	got, want := c.recordsOf(r), slices.DeleteFunc(slices.Clone(c.log), func(record history.Record) bool {
		return record.Commit <= r.After || !strings.HasPrefix(record.Topic, c.Header.Prefix+r.Prefix)
	})
	ok := slices.Equal(got, want) && !r.Truncated && !r.Gone
	switch {
	case r.Unread:
		c.Seen["records kept"] = len(want)
	case r.After == 0:
		ok = ok || r.Gone && len(got) <= len(want) && slices.Equal(got, want[len(want)-len(got):])
	default:
		ok = ok || r.Truncated
	}
	c.require(Retained, ok, "%s gave %d records of %s after %d (truncated: %t, released: %t), and the log had %d", r.Reader, len(got), r.Prefix, r.After, r.Truncated, r.Gone, len(want))
}
