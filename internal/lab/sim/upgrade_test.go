package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// upgradeNow restarts a replica as one that knows the latest format, and waits until it is current.
func (m *machine) upgradeNow() {
	m.crash(false)
	m.format = wire.LatestFormat
	m.start()
	m.w.put()
	m.w.settle()
}

func TestOneOldReplicaHoldsBackTheNewFormat(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.UpgradeBy = year
	script(t, p, func(w *World, cast []*machine) {
		old := cast[0]
		each(cast[1:], (*machine).upgradeNow)()
		old.crash(false)
		w.put()
		old.start()
		w.settle()
		w.runFor(time.Second)
		w.expect(w.primary() != old && w.primary().node.Format() == wire.OldestFormat, "an upgraded primary kept to the old format")
		e := w.edges[0]
		w.expect(e.core.Uplink.ReadyFor(e.proc.Now()) == wire.OldestFormat, "the edge would not tell other groups that this one is ready")
		old.upgradeNow()
		w.until("the format was raised", func() bool { return old.node.Format() == wire.LatestFormat })
	})
}

func TestAnOldReplicaOfAChildHoldsBackItsParentsFormat(t *testing.T) {
	t.Parallel()
	p := splitPlan()
	p.UpgradeBy = year
	script(t, p, func(w *World, parent []*machine) {
		s := w.startSplit(3)
		old := s.machines[2]
		old.format = wire.OldestFormat
		w.until("the split was done", func() bool { return s.awaited() == "" })
		each(parent, (*machine).upgradeNow)()
		w.runFor(3 * time.Second)
		w.expect(w.oracle.reference.Format() == wire.OldestFormat, "the parent kept to the old format")
		old.crash(false)
		old.format = wire.LatestFormat
		old.start()
		w.until("both groups had switched", func() bool { return min(old.node.Format(), parent[0].node.Format()) == wire.LatestFormat })
	})
}

func TestTheFormatStaysWhileOldReplicasMayTakeOver(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.UpgradeBy = year
	script(t, p, func(w *World, cast []*machine) {
		next := w.startResize(3)
		w.runFor(100 * ms) // in which they all start
		for _, m := range next.machines {
			m.crash(false)
			m.format = wire.OldestFormat
		}
		w.until("the plan was logged", func() bool { return w.oracle.reference.Lineups().Next.Number != 0 })
		each(cast, (*machine).upgradeNow)()
		w.runFor(3 * time.Second)
		w.expect(w.oracle.reference.Format() == wire.OldestFormat, "the group kept to the old format")
		next.unwanted = true
		w.until("the format was raised", func() bool { return w.oracle.reference.Format() == wire.LatestFormat })
	})
}

// A salvage by version 0.4.0 logged a command that forgets every session and receipt. Today's salvage
// logs another, but a log that has the old command must give the same state as it did.
func TestASalvageOfFormat4ForgetsTheSurvivorsSessionsAndReceipts(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.UpgradeBy = year
	script(t, p, func(w *World, cast []*machine) {
		ended := w.devices[1].write(topics[0])
		w.until("a second gateway had written", func() bool { return ended.told })
		w.command(broker.AppendEndSession(nil, ended.device.cred.name, 0))
		w.until("its session had left a receipt", func() bool { return ended.device.cred.live == nil })
		w.put()
		w.settle()

		s, _ := w.openSuccessor(cast[0], cast[0].fs)
		disown := vsr.Seal(vsr.Header{
			Op: s.head.Op + 1, Time: s.head.Time, Last: s.head.Last + 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format4),
		}, broker.AppendDisown(make([]byte, vsr.HeaderSize)))
		s.state.Apply(disown, nil)
		s.head = disown.Header
		s.requireUnknown(ended.device.cred, ended.session)
		s.requireUnknown(w.devices[0].cred, w.devices[0].cred.live.number)
	})
}
