package broker

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

func newPrimaryIn(format wire.Format) *primary {
	p := newPrimary2(nil)
	p.head.Format = uint8(format)
	p.commitEntry(nil)
	return p
}

func removal(edge int) []byte {
	return AppendDecide(nil, []directory.Change{{Verb: directory.Retire, Key: directory.EdgeKey(edge)}})
}

func TestTheDirectoryNeedsFormat5(t *testing.T) {
	p := newPrimaryIn(wire.Format4)
	if p.commitEntry(removal(1)); p.Err() == nil {
		t.Error("a log in format 4 took a command that release 0.4.0 does not know")
	}
}

func TestADecisionOnLimitsIsMadeWholeOrNotAtAll(t *testing.T) {
	p := newPrimaryIn(wire.Format5)
	before := p.limits.Current()
	part := p.commitEntry(AppendDecide(nil, LimitChanges(Limits{Sessions: 7, Topics: -1}, FieldSessions|FieldTopics)))
	if part.Err == nil || p.limits.Current() != before || len(p.Shared().Directory.Facts()) > 0 {
		t.Errorf("after %v, the limits are %+v, and the facts %v", part.Err, p.limits.Current(), p.Shared().Directory.Facts())
	}
}

func TestSettingALimitAgainEndsWhatOneGroupHadOfItsOwn(t *testing.T) {
	first, salvaged := newPrimaryIn(wire.Format5), newPrimaryIn(wire.Format5)
	for range 2 {
		salvaged.commitEntry(AppendConfigure(nil, Limits{MaxBytes: 2 << 30}, FieldMaxBytes))
		first.commitEntry(AppendDecide(nil, LimitChanges(Limits{MaxBytes: 1 << 30}, FieldMaxBytes)))
		salvaged.commitEntry(AppendAdopt(nil, first.Shared().Directory.Facts(), nil))
		if salvaged.limits.Current().MaxBytes != 1<<30 {
			t.Errorf("the size limit is %d", salvaged.limits.Current().MaxBytes)
		}
	}
}

func TestOnlyAStolenEdgeEndsTheTicketKeys(t *testing.T) {
	p := newPrimaryIn(wire.Format5)
	p.commitEntry(removal(1))
	restart(t, p.Broker)
	if before := p.RevokedBefore(wire.KeyOf("edge-1"), time.Time{}); before != ForGood || p.Tickets().Epoch != 0 {
		t.Errorf("after its removal it is revoked before %d, and the keys ended at %d", before, p.Tickets().Epoch)
	}
	if p.commitEntry(AppendRevoke(nil, "edge-1", 1)); p.Tickets().Epoch == 0 {
		t.Error("the keys stay though it was then revoked by name")
	}
}

func TestAGroupWhoseClockIsBehindTakesAnothersRevocation(t *testing.T) {
	const tomorrow = uint64(25 * time.Hour)
	p, key := newPrimaryIn(wire.Format5), wire.KeyOf("edge-3")
	if err := p.commitEntry(AppendRevoke(nil, "edge-3", tomorrow)).Err; !errors.Is(err, ErrFutureRevocation) {
		t.Fatalf("from an operator: %v", err)
	}
	p.commitEntry(AppendAdopt(nil, nil, []wire.Revocation{{Key: key, IssuedBefore: tomorrow}}))
	if before := p.RevokedBefore(key, time.Time{}); before != tomorrow || p.Tickets().Epoch == 0 {
		t.Errorf("it is revoked before %d, and the ticket keys ended at %d", before, p.Tickets().Epoch)
	}
}

func TestRetentionThroughTheDirectoryIsARemedyForAFullDisk(t *testing.T) {
	for fields, want := range map[Fields]bool{FieldMaxAge: true, FieldMaxBytes | FieldSessions: true, FieldSessions: false} {
		if got := IsRemedy(AppendDecide(nil, LimitChanges(Limits{}, fields))); got != want {
			t.Errorf("a change to fields %b is a remedy: %v", fields, got)
		}
	}
	if adopted := AppendAdopt(nil, []directory.Fact{{Key: "k", Stamp: 1}}, []wire.Revocation{{IssuedBefore: 1}}); !IsRemedy(adopted) || !IsRemedy(removal(1)) {
		t.Error("a revocation has to wait for space")
	}
}

// A power cut moves the log's clock days ahead, and a salvage from before it takes that back. Commit numbers go on rising.
func TestAChangeAfterGoingBackInTimeOutranksTheLostHistorys(t *testing.T) {
	lost, restored := newPrimaryIn(wire.Format5), newPrimaryIn(wire.Format5)
	lost.head.Clock += uint64(30 * 24 * time.Hour.Milliseconds())
	lost.commitEntry(AppendDecide(nil, LimitChanges(Limits{MaxAge: time.Hour}, FieldMaxAge)))
	for restored.entry.Commit <= lost.entry.Commit {
		restored.commitEntry(AppendFull(nil, false))
	}
	restored.commitEntry(AppendDecide(nil, LimitChanges(Limits{MaxAge: 720 * time.Hour}, FieldMaxAge)))
	if restored.commitEntry(AppendAdopt(nil, lost.Shared().Directory.Facts(), nil)); restored.limits.Current().MaxAge != 720*time.Hour {
		t.Errorf("the age limit is back at %v", restored.limits.Current().MaxAge)
	}
}

func TestARevocationFromAnotherGroupEndsAHoldUnlessANewerCertificateMayBeLost(t *testing.T) {
	const revoked = uint64(time.Hour)
	for name, c := range map[string]struct {
		issued   uint64
		doubted  time.Duration // when an operator confirmed disks that may have been old, if ever
		released bool
	}{
		"its only certificate":          {10, 0, true},
		"an older certificate":          {revoked, 0, false},
		"disks confirmed since":         {10, 2 * time.Hour, false},
		"disks confirmed before it all": {10, time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := releasingPrimary()
			p.head.Format = uint8(wire.Format5)
			p.issue("gw", c.issued, "commands/")
			record := p.put(t, "commands/valves")
			if c.doubted > 0 {
				p.head.Clock = uint64(c.doubted.Milliseconds())
				p.commitEntry(AppendConfirmDisks(nil))
			}
			p.requireRestartChangesNothing(t)
			p.commitEntry(AppendAdopt(nil, nil, []wire.Revocation{{Key: wire.KeyOf("gw"), IssuedBefore: revoked}}))
			p.readUp(t, "audit", false, "commands/")
			p.pass(2 * time.Second)
			p.requireReleased(t, "commands/valves", record, c.released)
		})
	}
}

// The lost history's commit numbers are the higher ones here, as after a clock that ran ahead.
func TestAChangeAfterASalvageOutranksTheLostHistorysWhateverItsNumber(t *testing.T) {
	lost, restored := newPrimaryIn(wire.Format5), newPrimaryIn(wire.Format5)
	for range 10 {
		lost.commitEntry(AppendDecide(nil, LimitChanges(Limits{MaxAge: time.Hour}, FieldMaxAge)))
	}
	restored.commitEntry(AppendAdopt(nil, []directory.Fact{directory.Directory{}.NextEra(0)}, nil))
	restored.commitEntry(AppendDecide(nil, LimitChanges(Limits{MaxAge: 720 * time.Hour}, FieldMaxAge)))
	old := lost.Shared().Directory.Facts()
	lost.commitEntry(AppendAdopt(nil, restored.Shared().Directory.Facts(), nil))
	if restored.commitEntry(AppendAdopt(nil, old, nil)); restored.limits.Current().MaxAge != 720*time.Hour || lost.limits.Current() != restored.limits.Current() {
		t.Errorf("the age limit is %v in the salvaged group, and %v in the one that was away", restored.limits.Current().MaxAge, lost.limits.Current().MaxAge)
	}
}
