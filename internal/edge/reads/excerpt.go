package reads

import (
	"bytes"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The feed keeps a stem's recent records in one list, for a whole fleet. A gateway that collects its command needs
// only its own. The Board names the newest of those, and each has a backlink to the one before, so any edge
// finds them without a scan, and keeps nothing for a gateway that does not come.

// A backlink leads from a record to the previous one of one of its topic's prefixes.
type backlink struct {
	commit, previous wire.Commit // previous is 0 if the Board knew of none
	length           uint8       // of the prefix
	entry            uint32      // where a keptRun has the record, in its Entries
}

// backlinks are in the order of their records.
type backlinks []backlink

func (b backlinks) from(commit wire.Commit) backlinks {
	return b[sort.Search(len(b), func(i int) bool { return b[i].commit >= commit }):]
}

func (b backlinks) find(commit wire.Commit, prefix []byte) (_ backlink, found bool) {
	for b = b.from(commit); len(b) > 0 && b[0].commit == commit; b = b[1:] {
		if int(b[0].length) == len(prefix) {
			return b[0], b[0].previous < commit
		}
	}
	return backlink{}, false
}

// forgetBacklinks drops those of the records that the feed no longer has.
func (s *stem) forgetBacklinks() {
	if s.subscription == nil || len(s.subscription.records) == 0 {
		s.backlinks = nil
	} else {
		s.backlinks = s.backlinks.from(s.subscription.records[0].commit)
	}
}

// excerpt returns a subscription with all of a reader's records up to the feed's present position, or nil if no stem has them all.
func (c *Core) excerpt(r *reader) (sub *subscription) {
	if bytes.HasSuffix(r.Prefix, []byte("/")) {
		c.stems.watched.Each(r.Prefix, func(s *stem) {
			if sub == nil {
				sub = c.excerptOf(s, r.Prefix, r.After)
			}
		})
	}
	return sub
}

// find returns and decodes the record that has a commit number, and returns the previous one's of a prefix too.
func (s *stem) find(commit wire.Commit, prefix []byte, r *wire.Record) (_ record, previous wire.Commit, found bool) {
	if run := s.subscription.runWith(commit); run != nil {
		link, linked := run.backlinks.find(commit, prefix)
		middle, offset, _ := run.Entries[link.entry:].Next()
		return recordOf(&run.Run, int(commit-run.Shared.Commit), middle, offset, r), link.previous, linked
	}
	rest := s.subscription.above(commit - 1)
	link, linked := s.backlinks.find(commit, prefix)
	if !linked || len(rest) == 0 || rest[0].commit != commit {
		return record{}, 0, false
	}
	_, _ = r.NextStamped(rest[0].bytes) // the feed has checked it
	return rest[0], link.previous, true
}

func (c *Core) excerptOf(s *stem, prefix []byte, after wire.Commit) *subscription {
	commit, bound := c.board.find(s, prefix)
	if after < bound {
		return nil
	}
	var own []record
	for commit > after {
		var r wire.Record
		found, previous, linked := s.find(commit, prefix, &r)
		if !linked || !bytes.HasPrefix(r.Topic, prefix) { // two prefixes may have one hash
			return nil
		}
		own, commit = append(own, found), previous
	}
	slices.Reverse(own)
	return &subscription{active: true, ended: true, excerpt: true, since: after, records: own}
}
