package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/lab/slow"
)

// Every batch is too large for these paths, and a handshake or a ping is not.

func TestPrimaryThatNoBatchReachesGivesWayForGood(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	p := tempoPlan()
	p.Edges = 2
	script(t, p, func(w *World, cast []*machine) {
		for _, e := range w.edges {
			e.blockedFrom = cast[0]
		}
		w.expect(w.longestGap(10*time.Second) < 6*time.Second && !cast[0].leads(), "another replica soon led")
		w.withoutLinks(time.Second, cast[1:]...)
		w.expect(!cast[0].leads() && w.longestGap(20*time.Second) < time.Second, "the first did not lead again")
	})
}

// The edges' own network loses large packets until every replica but one has been called unfit.
func TestAPrimaryThatNoEdgeHearsGivesWayToAReplicaThatWasUnfit(t *testing.T) {
	t.Parallel()
	p := tempoPlan()
	p.Edges = 2
	script(t, p, func(w *World, cast []*machine) {
		block := func(m *machine) {
			for _, e := range w.edges {
				e.blockedFrom = m
			}
		}
		for range len(cast) - 1 {
			primary := w.primary()
			block(primary)
			w.longestGap(8 * time.Second)
			w.expect(!primary.leads(), "the primary gave way")
		}
		block(nil)
		last := w.primary()
		for _, e := range w.edges {
			e.cutFrom = last
		}
		w.withoutLinks(5*time.Second, last)
		w.expect(!last.leads(), "the last primary gave way too")
	})
}

func TestGatewaysLeaveAnEdgeWhoseBatchesDoNotArrive(t *testing.T) {
	t.Parallel()
	for _, datagrams := range []int{0, 1} {
		p := tempoPlan()
		p.Edges, p.ClockRate = 2, datagrams
		script(t, p, func(w *World, cast []*machine) {
			w.longestGap(time.Second)
			e := w.edges[0]
			e.blockedFrom = cast[0]
			var writes []*write
			for _, d := range w.devices {
				writes = append(writes, d.write(topics[0]))
			}
			w.runFor(10 * time.Second)
			for _, wr := range writes {
				w.expect(wr.told, "every gateway was served")
			}
			w.expect(e.core.Uplink.Ready(e.proc.Now()) != nil && cast[0].leads(), "the edge took the blame")

			e.blockedFrom = nil
			w.runFor(3 * time.Second)
			outlook, _ := e.core.Uplink.Outlook(e.proc.Now())
			w.expect(outlook == uplink.AsGood && !e.core.Uplink.Unfit(e.proc.Now(), cast[0].index), "the edge was well again")
		})
	}
}

func TestGatewaysWhoseDatagramsAreBlockedSoonLeaveAnEdgeWhoseBatchesDoNotArrive(t *testing.T) {
	t.Parallel()
	p := tempoPlan()
	p.Edges, p.ClockRate = 2, 1
	script(t, p, func(w *World, cast []*machine) {
		w.longestGap(time.Second)
		w.edges[0].blockedFrom, w.air.blocked, w.air.calm = cast[0], true, true
		wait := w.longestWait(12 * time.Second)
		w.expect(wait < 6*time.Second, "every gateway was soon served, and not after "+wait.String())
		w.edges[0].blockedFrom, w.air.blocked = nil, false
	})
}

func TestLinkThatNeverPingsDoesNotKeepAPrimary(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		_, err := cast[0].node.Connect(cast[0].format, func([]byte) {})
		w.expect(err == nil, "the link was made")
		w.withoutLinks(time.Second, cast[0])
		w.expect(!cast[0].leads(), "the primary gave way")
	})
}
