package vsr_test

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// snapshot copies a replica's disk and memory, as a hypervisor would. The result puts them back.
func (m *member) snapshot() (putBack func()) {
	fs, state, resume := m.fs.Clone(1), *m.words, m.replica.Snapshot()
	return func() {
		disk, _, err := store.Open(fs, m.identity(), store.Options{SegmentSize: 64 << 10, CacheSize: -1})
		m.must(err)
		m.fs, m.words = fs, &state
		m.replica = resume(disk, m.words)
	}
}

// forgetAWrite commits one on the first three of the cast, and puts the third back to before it. The others have heard only its beats.
func forgetAWrite(t *testing.T) (*cluster, []*member) {
	c, cast := roles(t)
	putBack := cast[2].snapshot()
	c.lose = func(_, to int, m vsr.Message) bool {
		return m.Channel() != vsr.ChannelControl && (to == cast[3].index || to == cast[4].index)
	}
	c.do("propose second; wait 50ms")
	c.expectApplied("first second", cast[0].index, cast[2].index)
	putBack()
	return c, cast
}

func TestAMachineThatIsPutBackWithItsMemoryElectsNobodyWhoLacksItsWrite(t *testing.T) {
	for name, alone := range map[string]time.Duration{"at once": 0, "after it has sent as many beats to nobody": time.Second} {
		t.Run(name, func(t *testing.T) {
			c, cast := forgetAWrite(t)
			cast[0].isolated, cast[1].isolated = true, true
			c.lose = func(from, to int, _ vsr.Message) bool { return from == cast[2].index || to == cast[2].index }
			c.wait(alone)
			c.lose = nil
			c.do("wait 2s")
			if c.primary() != nil {
				t.Fatal("the three that lack the write have elected a primary")
			}
			if s := cast[2].replica.Status(); s.Forgotten != 1 || s.Member || s.Whole {
				t.Errorf("the replica that was put back says %+v", s)
			}
			c.do("isolate; wait 2s; propose third; wait 100ms")
			c.expectApplied("first second third", 0, 1, 2, 3, 4)
		})
	}
}

func TestAVoteCountsForNothingIfItsRunHasForgottenAWrite(t *testing.T) {
	c, cast := forgetAWrite(t)
	cast[0].replica = nil
	c.lose = func(from, _ int, m vsr.Message) bool {
		switch m.(type) {
		case *vsr.Reminder:
			return true
		case *vsr.Invite, *vsr.Vote:
			return from == cast[1].index // it has the write, and only complains
		}
		return false
	}
	c.do("wait 3s")
	if c.primary() != nil {
		t.Fatal("the three that lack the write have elected a primary")
	}
}

func TestNobodyVotesForARunThatHasForgottenAWrite(t *testing.T) {
	c, cast := forgetAWrite(t)
	cast[0].replica, cast[1].replica = nil, nil
	c.lose = func(_, _ int, m vsr.Message) bool {
		_, reminds := m.(*vsr.Reminder)
		return reminds
	}
	c.do("wait 3s")
	if c.primary() != nil {
		t.Fatal("the three that lack the write have elected a primary")
	}
}

func TestAPrimaryThatIsPutBackWithItsMemoryRejoins(t *testing.T) {
	c, cast := roles(t)
	putBack := cast[0].snapshot()
	c.do("propose second; wait 50ms")
	putBack()
	c.do("wait 2s; propose third; wait 100ms")
	c.expectApplied("first second third", 0, 1, 2, 3, 4)
}

func TestALateBeatEndsNoRun(t *testing.T) {
	c, cast := roles(t)
	var late []func()
	c.lose = func(from, to int, m vsr.Message) bool {
		if _, beats := m.(*vsr.Beat); beats {
			late = append(late, func() { c.members[to].replica.Step(from, m) })
		}
		return false
	}
	c.do("wait 50ms; propose second; wait 50ms")
	c.lose = nil
	cast[1].replica.PeerDown(cast[2].index)
	for _, deliver := range late {
		deliver()
	}
	c.drain()
	for _, m := range cast {
		if s := m.replica.Status(); !s.Member || s.Forgotten > 0 {
			t.Errorf("%s says %+v", m.name(), s)
		}
	}
}
