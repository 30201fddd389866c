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
}

// backlinks are in the order of their records.
type backlinks []backlink

func (b backlinks) from(commit wire.Commit) backlinks {
	return b[sort.Search(len(b), func(i int) bool { return b[i].commit >= commit }):]
}

func (b backlinks) previous(commit wire.Commit, prefix []byte) (_ wire.Commit, found bool) {
	for b = b.from(commit); len(b) > 0 && b[0].commit == commit; b = b[1:] {
		if int(b[0].length) == len(prefix) {
			return b[0].previous, b[0].previous < commit
		}
	}
	return 0, false
}

// forgetBacklinks drops those of the records that the feed no longer has.
func (s *stem) forgetBacklinks() {
	if s.subscription == nil || len(s.subscription.records) == 0 {
		s.backlinks = nil
	} else {
		s.backlinks = s.backlinks.from(s.subscription.since + 1)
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

func (c *Core) excerptOf(s *stem, prefix []byte, after wire.Commit) *subscription {
	commit, bound := c.board.find(s, prefix)
	if after < bound {
		return nil
	}
	var own []record
	for commit > after {
		var r wire.Record
		rest := s.subscription.above(commit - 1)
		previous, linked := s.backlinks.previous(commit, prefix)
		if !linked || len(rest) == 0 || rest[0].commit != commit {
			return nil
		}
		if _, err := r.NextStamped(rest[0].bytes); err != nil || !bytes.HasPrefix(r.Topic, prefix) {
			return nil // two prefixes have one hash
		}
		own, commit = append(own, rest[0]), previous
	}
	slices.Reverse(own)
	return &subscription{active: true, ended: true, excerpt: true, since: after, records: own}
}
