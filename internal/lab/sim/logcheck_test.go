package sim

import "testing"

func TestAReplicaServesBeforeItHasCheckedItsOldLogAndIsWholeOnlyAfterwards(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.SegmentSize, p.VSR.CheckpointBytes, p.VSR.Scrub = 1024, 4096, healLimit
	script(t, p, func(w *World, cast []*machine) {
		m := cast[4]
		w.churn(150)
		m.crash(true)
		m.bad = true // so that its claim to be whole is checked
		m.flip(m.segments()[1])
		m.start()
		w.until("it serves", func() bool { return m.node != nil && m.node.Status().Serving })
		s := m.node.Status()
		w.expect(s.Unchecked > 0 && !s.Whole, "it has yet to check its log, and says so")
		w.expect(cast[0].node.StillChecking(m.index), "the primary knows that")
		w.until("its disk is whole", func() bool { return !m.bad })
		w.expect(m.node.Status().DamageRepairs > 0, "the damage was found and mended")
	})
}
