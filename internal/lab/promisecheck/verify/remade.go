package verify

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// checkRemade takes a reading under a position that was deleted and made anew. A reader of the old
// one passes over nothing. One of the new one is not truncated, and lacks only what it is told has gone.
func (c *checker) checkRemade(r history.Reading) {
	under := func(prefix string, record history.Record) bool {
		return strings.HasPrefix(record.Topic, c.Header.Prefix+prefix)
	}
	got := slices.DeleteFunc(c.recordsOf(r), func(record history.Record) bool { return record.Commit > c.through })
	var missed []uint64
	for _, record := range c.log {
		switch {
		case record.Commit <= r.After || record.Commit > r.Through || !under(r.Prefix, record):
		case len(got) > 0 && got[0] == record:
			got = got[1:]
		case r.Remade == history.OfOld || !r.Gone || under(r.Kept, record):
			missed = append(missed, record.Commit)
		}
	}
	if r.Truncated {
		c.Seen["reader of a deleted position truncated"]++
	}
	c.require(Remade, len(missed) == 0 && len(got) == 0 && (r.Remade == history.OfOld || !r.Truncated),
		"%s read (%d, %d] (truncated: %t, released: %t), missed %d records from %v, and has %d that are not the log's",
		r.Reader, r.After, r.Through, r.Truncated, r.Gone, len(missed), missed[:min(1, len(missed))], len(got))
}

func (c *checker) checkStaleCommits() {
	for _, s := range c.StaleCommits {
		c.require(Remade, strings.Contains(s.Error, "it has been deleted") && s.After == s.Before, "a commit to a deleted position: %+v", s)
	}
}
