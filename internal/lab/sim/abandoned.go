package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A restoring is how an operator goes about a restore. The cluster stops, and the operator salvages it, or wrongly confirms its disks.
// A replica of the history that is abandoned may then meet those of the one that remains. It must do them no harm.
type restoring struct {
	salvage  bool
	survivor *machine // whose copy is salvaged, or nil for any
	cancel   bool     // the commands that were waiting, after a salvage

	staggered bool // one restored replica starts before the last of the old ones has stopped
	absent    bool // one is left out, and returns on its own disk, which it must keep
	copied    bool // files are copied, so the replicas can tell; otherwise whole machines are put back
	// sidelong says that the primary can get proof of old disks only from its peers. All edges restart but one, which reaches only backups.
	// With an absent replica that edge restarts too.
	sidelong bool

	retention bool // the log is trimmed beyond the fork before that
	again     bool // and there is a second cold start
	powerCut  bool // it returns in a cold start of all
}

// wouldNotice reports whether the machine's disk knows of committed numbers after an
// entry, and the wall clock has not been set back to before its view began.
func (m *machine) wouldNotice(shared vsr.Header) bool {
	_, found := m.inspect(m.fs)
	known := min(max(found.Head.Commit, found.Checkpoint.Op), vsr.Op(len(m.w.oracle.log))) // the last may have yet to be applied
	return known > shared.Op && m.w.oracle.log[known-1].last > shared.Last && int64(found.Head.View) < m.w.wall().UnixMilli()
}

// putBack gives every machine but the absent one its copy.
func (w *World) putBack(how restoring, absent *machine) {
	restore := func(m *machine, pause time.Duration) {
		m.crash(true)
		m.wallError, m.abandoned = 0, m == absent
		if m != absent {
			m.fs, m.bad, m.rotten = w.backup[m.index], false, false // The copies were made while no disk was bad.
			m.onCopy = how.copied
			w.self.after(pause, m.start)
		}
	}
	// The primary goes first, or the first to be restored would catch up with it.
	first := 0
	if m := w.primary(); m != nil {
		first = m.index
	}
	order := slices.Concat(w.machines[first:], w.machines[:first])
	if how.staggered {
		last := order[len(order)-1]
		last.abandoned = true
		w.self.after(300*ms, func() { restore(last, time.Second) })
		restore(order[0], 0)
		order = order[1 : len(order)-1]
		w.count("restored one machine at a time", 1)
	}
	for _, m := range order {
		restore(m, time.Second+w.upTo(200*ms))
	}
}

// startAround has the other replicas start without one.
func (w *World) startAround(absent *machine) {
	var gone [vsr.MaxReplicas]bool
	gone[absent.index], absent.bad = true, true
	w.await(healLimit, func() string {
		if w.primary() != nil {
			return ""
		}
		return fmt.Sprint("the replicas do not start without the absent one: ", w.giveLeave(gone))
	})
}

// churn has the primary log so many commands that change nothing.
func (w *World) churn(commands int) {
	for range commands {
		w.command(broker.AppendEndSession(nil, "a-credential-that-nobody-has-with-a-long-name", 0))
		w.runFor(20 * ms)
	}
}

// bringBack starts the absent replica. It must stop, with its log as it was, and the others must go on.
func (w *World) bringBack(absent *machine, how restoring) {
	cutPower := func() {
		for _, m := range w.machines {
			if m != absent {
				m.crash(true)
				m.start()
			}
		}
	}
	if how.retention {
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 4096}, broker.FieldMaxBytes))
		w.churn(400)
	}
	if how.again {
		cutPower()
		w.startAround(absent)
		w.churn(10)
	}
	if how.powerCut {
		cutPower()
	}
	_, before := absent.inspect(absent.fs)
	absent.start()
	w.await(healLimit, func() string {
		if absent.dead {
			return ""
		}
		return fmt.Sprintf("O7: replica %d is of an abandoned history, and has not stopped", absent.index)
	})
	disk, _ := absent.inspect(absent.fs)
	if kept, err := disk.Read(before.Head.Op, 1); before.Head != before.Checkpoint && (err != nil || kept[0].Sum != before.Head.Sum) {
		w.failf("O7: replica %d gave up op %d of the abandoned history", absent.index, before.Head.Op)
	}
	w.count("abandoned history reported", 1)
	if how.powerCut {
		w.startAround(absent) // it may have stopped before the others had started
	}
	w.writeAfterRestore()
}

// reportsFork reports whether an error is the right end for this run.
func (m *machine) reportsFork(err error) bool { return m.abandoned && errors.Is(err, vsr.ErrDiverged) }

// goesUnheeded reports whether an error ends the run of an abandoned replica whose peers have not answered its proof.
func (m *machine) goesUnheeded(err error) bool { return m.abandoned && errors.Is(err, vsr.ErrReopen) }

// checkRetained requires that the disk of a replica which serves, and says that it is whole, could be salvaged.
// So it holds one linked log, back to its own state's floor.
func (m *machine) checkRetained() {
	if !m.claimsWhole() {
		return
	}
	if fs, report := m.w.transplant(m, m.fs, 0, m.w.rand.Uint64); fs == nil || report.Holes != nil {
		m.w.failf("O9: replica %d says that its disk is whole, and it lacks entries that its own state retains", m.index)
	}
}

func (m *machine) claimsWhole() bool {
	if m.dead || m.bad || m.node == nil {
		return false
	}
	s := m.node.Status()
	return s.Serving && s.Whole
}
