package vsr_test

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// roles starts a cluster, and returns its primary and then its backups.
func roles(t *testing.T) (*cluster, []*member) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first; wait 50ms")
	first := slices.IndexFunc(c.members, func(m *member) bool { return m.replica == c.primary() })
	return c, slices.Concat(c.members[first:], c.members[:first])
}

// The primary is frozen, so it does not resign. The answers to all its earlier beats come late, and twice.
func TestLateBeatsDoNotConfirmADeposedPrimary(t *testing.T) {
	c, cast := roles(t)
	old := cast[0].replica
	view, _ := old.Leading()
	last := old.NextBeat() - 1
	var late []func()
	c.lose = func(from, _ int, m vsr.Message) bool {
		if beat, ok := m.(*vsr.Beat); ok && beat.View == view && from != cast[0].index {
			late = append(late, func() { old.Step(from, m) })
		}
		return from == cast[0].index
	}
	cast[0].replica = nil
	c.do("wait 1s; propose second")
	beat := old.NextBeat()
	for _, deliver := range slices.Concat(late, late) {
		deliver()
	}
	if !old.LedAt(last) || old.LedAt(beat) {
		t.Errorf("it led at its last beat: %t; after the next view committed: %t", old.LedAt(last), old.LedAt(beat))
	}
}

// Each primary numbers its own beats, and a run that the log has not admitted may have forgotten a vote.
func TestOnlyAdmittedRunsInItsViewConfirmAPrimary(t *testing.T) {
	for name, story := range map[string]struct {
		change   func(*vsr.Beat)
		confirms bool
	}{
		"as sent":      {func(*vsr.Beat) {}, true},
		"another view": {func(b *vsr.Beat) { b.View += vsr.MaxReplicas }, false},
		"another run":  {func(b *vsr.Beat) { b.Boot++ }, false},
	} {
		c, cast := roles(t)
		primary := cast[0].replica
		beat := primary.NextBeat()
		c.lose = func(from, to int, m vsr.Message) bool {
			if sent, ok := m.(*vsr.Beat); ok && to == cast[0].index && (from == cast[1].index || from == cast[2].index) {
				changed := *sent
				if from == cast[2].index {
					story.change(&changed)
				}
				cast[0].later(func() { primary.Step(from, &changed) })
			}
			return to == cast[0].index
		}
		c.wait(60 * time.Millisecond)
		if _, leads := primary.Leading(); !leads || primary.LedAt(beat) != story.confirms {
			t.Errorf("%s: it leads: %t, and is confirmed: %t", name, leads, primary.LedAt(beat))
		}
	}
}

// The primary has named the new run in an entry that has yet to commit.
func TestARunThatHasYetToRejoinFollowsNoBeat(t *testing.T) {
	c, cast := roles(t)
	primary, restarted := cast[0].replica, cast[1]
	c.lose = func(from, to int, _ vsr.Message) bool {
		return to == cast[0].index && from != restarted.index && from != cast[2].index
	}
	c.do("crash " + restarted.name() + "; start " + restarted.name() + "; wait 60ms")
	beat := primary.NextBeat()
	c.wait(60 * time.Millisecond)
	if _, leads := primary.Leading(); !leads || primary.InFlight() != 1 || primary.LedAt(beat) {
		t.Errorf("it leads: %t, with %d entries in flight, and is confirmed: %t", leads, primary.InFlight(), primary.LedAt(beat))
	}
}

// See journal/bugs/large-writes-stall-when-every-link-is-slow.md.
func TestBeatsLeaveRoomForEntriesOnTheSlowestSupportedLink(t *testing.T) {
	const (
		linkBytes = admin.LeastLinkMbits * 1_000_000 / 8
		perPacket = 4 + 22 + 66 // the length, TLS, and TCP, IP and Ethernet
	)
	c, cast := roles(t)
	sent := 0
	c.lose = func(from, _ int, m vsr.Message) bool {
		if from == cast[0].index {
			sent += len(slices.Concat(vsr.Encode(m, vsr.MessageVersion)...)) + perPacket
		}
		return false
	}
	c.do("wait 1s")
	if sent == 0 || sent > linkBytes/50 {
		t.Errorf("an idle primary's beats take %d of the link's %d bytes a second", sent, linkBytes)
	}
}

// Beats are lost whenever a primary has led for a moment, as when they queue behind its entries on a slow link.
func TestAPrimaryThatKeepsChangingIsReported(t *testing.T) {
	c, _ := roles(t)
	reported := func() bool {
		return slices.ContainsFunc(c.members, func(m *member) bool {
			s := m.health.Status().Shortage
			return s != nil && s.Of == health.OfElections
		})
	}
	for round := range 10 {
		if round == 3 && reported() {
			t.Error("three elections were reported")
		}
		leader := c.primary().Status().Primary
		c.lose = func(from, _ int, _ vsr.Message) bool { return from == leader }
		c.do("wait 500ms")
		c.lose = nil
		c.do("wait 500ms")
	}
	if !reported() {
		t.Error("ten elections in 10 s were not reported")
	}
	if c.do("wait 15s"); reported() {
		t.Error("they are still reported 15 s later")
	}
}
