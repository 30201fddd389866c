package vsr_test

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// Two damaged entries do not fit the stash together. A copy of the first arrives while it is being stored.
func TestALateCopyOfAnEntryUnderRepairDoesNotHaveTheNextFetchedWithoutEnd(t *testing.T) {
	c := newCluster(t)
	c.chunkBytes = 64
	texts := "first" + strings.Repeat("x", 4000) + " second" + strings.Repeat("y", 4000) + " third"
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose " + texts + "; wait 50ms; checkpoint r4; wait 50ms")
	c.do("crash r4; damage r4 first; damage r4 second")

	const enough = 100
	mending, answers := c.members[4], 0
	c.lose = func(from, to int, m vsr.Message) bool {
		f, ok := m.(*vsr.Fetched)
		if !ok || to != mending.index || !f.Repair || len(f.Entries) == 0 {
			return false
		}
		answers++
		if answers == 1 {
			mending.slowBulk = true
			mending.later(func() { mending.replica.Step(from, m) })
		}
		return answers > enough
	}
	c.do("start r4; wait 2s")
	if len(mending.bulk) == 0 || answers != 2 {
		t.Fatalf("two entries were fetched %d times, and %d jobs wait for the disk", answers, len(mending.bulk))
	}
	mending.slowBulk = false
	for _, job := range mending.bulk {
		mending.later(job)
	}
	c.do("wait 1s")
	c.expectApplied(texts, 0, 1, 2, 3, 4)
}
