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

// Two backups lack an entry that is damaged at the primary. The two that hold it have restarted,
// and cannot be admitted until those backups have it.
func TestADamagedPrimaryIsMendedByReplicasThatWaitToBeAdmitted(t *testing.T) {
	for name, fault := range map[string]string{
		"in its view":        "damage r1 first; crash r0 r2; start r0 r2",
		"after a cold start": "crash r0 r1 r2 r3 r4; damage r1 first; start r0 r1 r2 r3 r4; wait 1s; crash r0 r2; start r0 r2",
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.do("start r0 r1 r2 r3 r4; wait 100ms")
			c.lose = func(_, to int, m vsr.Message) bool { return to >= 3 && m.Channel() != vsr.ChannelControl }
			c.do("propose first second third; wait 50ms; checkpoint r1; wait 50ms")
			c.lose = func(from, to int, m vsr.Message) bool {
				_, invites := m.(*vsr.Invite)
				return invites && from != 1 || (to == 1 || to >= 3) && m.Channel() != vsr.ChannelControl
			}
			c.do(fault)
			if s := c.members[1].replica.Status(); s.Primary != 1 {
				t.Fatalf("r1 does not lead: %+v", s)
			}
			c.lose = nil
			c.do("wait 5s")
			c.expectApplied("first second third", 0, 1, 2, 3, 4)
			for _, m := range c.members {
				if !m.replica.Status().Whole {
					t.Error(m.describe())
				}
			}
		})
	}
}

// The primary lacks an entry and cannot mend that hole yet, as when an earlier hole comes first. The backups
// that hold the entry have restarted, and cannot be admitted until the two that lack it have caught up.
func TestReplicasThatWaitToBeAdmittedHelpABackupCatchUp(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms")
	c.lose = func(_, to int, m vsr.Message) bool { return to >= 3 && m.Channel() != vsr.ChannelControl }
	c.do("propose first second third; wait 50ms; checkpoint r1; wait 50ms")
	c.lose = func(from, _ int, m vsr.Message) bool {
		fetch, fetches := m.(*vsr.Fetch)
		_, invites := m.(*vsr.Invite)
		return fetches && fetch.Repair && from == 1 || invites && from != 1
	}
	c.do("damage r1 first; crash r0 r2; start r0 r2; wait 5s; propose fourth; wait 1s")
	c.expectApplied("first second third fourth", 0, 1, 2, 3, 4)
}

// Only r0 and r1 can tell at which op the floor is, and their admission needs the others.
func TestReplicasWithHolesFindTheFloorThoughNoMemberKnowsIt(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; isolate r2 r3")
	long := strings.Repeat("x", 64<<10) // so that the next entry begins a segment
	c.do("propose first " + long + " release third; wait 1s; checkpoint r0 r1 r4; wait 50ms")
	withheld := vsr.Op(100)
	c.lose = func(_, _ int, m vsr.Message) bool {
		fetch, fetches := m.(*vsr.Fetch)
		return fetches && fetch.Repair && fetch.From < withheld
	}
	floor := c.members[0].replica.Status().Keep
	c.do("isolate; wait 1s; crash r4; wipe r4; start r4; wait 1s")
	c.do("crash r0 r1 r2 r3 r4; start r0 r1 r2 r3 r4; wait 2s")
	c.do("crash r0 r1; start r0 r1; wait 100ms") // in a second cold start, r2 comes to lead
	c.do("crash r0 r1; start r0 r1; wait 100ms")
	withheld = floor // as if their segments had been deleted
	c.do("wait 5s; propose fourth; wait 1s")
	c.expectApplied("first "+long+" release third fourth", 0, 1, 2, 3, 4)
}
