package verify

import (
	"slices"
	"sort"
	"strings"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// checkShifts takes a gateway's share to be the first that was given a record of it, so it needs no hash.
func (c *checker) checkShifts() {
	if len(c.Shifts) == 0 {
		return
	}
	shareOf := map[string]int{}
	for _, s := range slices.Backward(c.Shifts) {
		for _, index := range s.Records {
			shareOf[c.Records[index].Credential] = s.Share
		}
	}
	type share struct {
		want             []history.Record
		reached          int
		tried, committed uint64
	}
	shares := map[int]*share{}
	for _, s := range c.Shifts {
		shares[s.Share] = new(share)
	}
	for _, r := range c.log {
		if !strings.HasPrefix(r.Topic, c.Header.Prefix+c.Shifts[0].Prefix) {
			continue
		}
		if index, ok := shareOf[r.Credential]; ok {
			shares[index].want = append(shares[index].want, r)
		} else {
			c.require(Shared, false, "no share was given %+v", r)
		}
	}
	for _, shift := range c.Shifts {
		s, got := shares[shift.Share], c.recordsOf(history.Reading{Records: shift.Records})
		if len(got) > 0 {
			above := func(commit uint64) int {
				return sort.Search(len(s.want), func(i int) bool { return s.want[i].Commit > commit })
			}
			from := above(got[0].Commit - 1)
			ok := above(s.committed) <= from && from <= above(s.tried) && slices.Equal(got, s.want[from:min(from+len(got), len(s.want))])
			c.require(Shared, ok, "a worker of share %d got %d records from %+v, after %d was committed and %d tried", shift.Share, len(got), got[0], s.committed, s.tried)
			s.reached = max(s.reached, from+len(got))
		}
		s.tried, s.committed = max(s.tried, shift.Tried), max(s.committed, shift.Committed)
		if shift.Outlived {
			c.require(Fenced, shift.Fenced, "a worker of share %d, which had committed %d, was not refused", shift.Share, shift.Committed)
		}
	}
	for index, s := range shares {
		c.require(Shared, s.reached >= len(s.want), "share %d got %d of %d records", index, s.reached, len(s.want))
	}
}
