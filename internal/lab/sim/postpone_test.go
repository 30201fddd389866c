package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// postponingPlan has a checkpoint fall due every few hundred commands. Churn keeps its primary busy.
func postponingPlan() plan {
	p := calmPlan()
	p.VSR.CheckpointBytes = 16 << 10
	p.postponeCheckpoints()
	p.Postponement.MostRecovery = time.Minute
	return p
}

func (m *machine) checkpoint() vsr.Op { return m.node.Status().Checkpoint }

// becomeBusy churns until the primary has a checkpoint, since a first one is never postponed. It returns that.
func (w *World) becomeBusy() vsr.Op {
	w.churn(100)
	at := w.primary().checkpoint()
	w.expect(at > 0, "the primary had a checkpoint")
	return at
}

func TestABusyPrimaryPostponesItsCheckpointUntilItIsCalm(t *testing.T) {
	t.Parallel()
	script(t, postponingPlan(), func(w *World, cast []*machine) {
		before := w.becomeBusy()
		w.churn(1000)
		w.expect(cast[0].checkpoint() == before, "the busy primary wrote no checkpoint")
		for _, backup := range cast[1:] {
			w.expect(backup.checkpoint() > before+500, "its backups went on writing theirs")
		}
		w.until("the calm primary had written one", func() bool { return cast[0].checkpoint() > before })
	})
}

func TestABusyPrimaryPostponesNoCheckpointBeyondItsLimits(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*plan){
		"of a restart": func(p *plan) { p.Postponement.MostRecovery = 500 * ms },
		"of the disk":  func(p *plan) { p.VSR.MostCheckpointBytes = 64 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			p := postponingPlan()
			limit(&p)
			script(t, p, func(w *World, cast []*machine) {
				w.becomeBusy()
				for range 2 {
					before := cast[0].checkpoint()
					w.churn(1000)
					w.expect(cast[0].checkpoint() > before, "the busy primary wrote a checkpoint")
				}
				s := cast[0].node.Status()
				w.expect(s.Postponed >= 2 && s.Checkpoints <= 8, "it postponed each of them")
			})
		})
	}
}

// The limits on postponing would let this primary's log pass its budget, so only the disk's own request can free the space.
func TestABusyPrimaryWithAFullDiskWritesItsCheckpoint(t *testing.T) {
	t.Parallel()
	p := postponingPlan()
	p.DiskBudget = 2 * smallBudget
	script(t, p, func(w *World, cast []*machine) {
		w.releaseAll()
		w.becomeBusy()
		for range 300 {
			w.churn(10)
			w.expect(cast[0].leads() && cast[0].node.Status().DiskUsed <= p.DiskBudget, "the primary led, within its budget")
		}
		w.expect(cast[0].node.Status().Postponed > 0, "it had postponed a checkpoint")
		w.put()
	})
}

func TestReplicasTakeTurnsToWriteCheckpoints(t *testing.T) {
	t.Parallel()
	p := postponingPlan()
	p.VSR.CheckpointBytes, p.Postponement.BusyShare, p.Postponement.Turn = 1024, 1, time.Second
	script(t, p, func(w *World, cast []*machine) {
		w.becomeBusy()
		var last *machine
		var lastAt time.Duration
		written := map[*machine]int{}
		for range 3000 {
			var before []vsr.Op
			for _, m := range cast {
				before = append(before, m.checkpoint())
			}
			w.churn(1)
			for i, m := range cast {
				if m.checkpoint() != before[i] {
					w.expect(m == last || w.now-lastAt >= p.Postponement.Turn/2, "no two replicas wrote a checkpoint together")
					last, lastAt = m, w.now
					written[m]++
				}
			}
		}
		for _, m := range cast {
			w.expect(written[m] >= 3, fmt.Sprintf("replica %d had three turns, not %d", m.index, written[m]))
		}
	})
}
