package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// acrossTheSwitch runs a check in format 4, and again in format 5.
func (p *primary) acrossTheSwitch(check func()) {
	check()
	p.head.Format = uint8(wire.Format5)
	p.commitEntry(nil)
	check()
}

// withADiscard has the records a/1, b/1 and a/2 in format 4, and junk/1 before the last of them discarded.
func withADiscard(t *testing.T) (p *primary) {
	p = newPrimary2(nil)
	p.head.Format = uint8(wire.Format4)
	for _, topic := range []string{"a/1", "b/1", "junk/1", "a/2"} {
		p.put(t, topic)
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	return p
}

func TestADiscardOfFormat4TruncatesAReaderThatBeganBeforeIt(t *testing.T) {
	p := withADiscard(t)
	discard := p.operatorNow(AppendDropTopics(nil, "b/", true)) // the readers begin while it is on its way
	first := p.readOne(t, "", wire.Place{})
	place := wire.Place{After: first.Through, Accepted: first.Head}
	if next := p.readOne(t, "junk/", place); next.Result != wire.OK || !next.Released {
		t.Fatalf("of the discard that it has accepted, the reader is told %+v", next)
	}
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	named := wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}
	if _, last := p.fetchAll(t, named); last.Result != wire.OK || !last.Released {
		t.Fatalf("of the discard that it has accepted, the named reader is told %+v", last)
	}
	p.commitEntry(discard)
	p.acrossTheSwitch(func() {
		if next := p.readOne(t, "", place); next.Result != wire.Truncated {
			t.Errorf("in format %d the reader that was to get b/1 next gets %+v", p.entry.Format, next)
		}
		if _, last := p.fetchAll(t, named); last.Result != wire.Truncated {
			t.Errorf("in format %d the named reader gets %+v", p.entry.Format, last)
		}
	})
}

func TestAReaderThatBeganInFormat4MayHaveMissedWhatWasReleasedThen(t *testing.T) {
	p, commits := keptPrimary(t)
	p.head.Format = uint8(wire.Format4)
	p.commitEntry(position(wire.PositionOpen, "x", "a/2", commits[2]))
	p.pass(time.Second)
	first := p.readOne(t, "", wire.Place{})
	p.commitEntry(position(wire.PositionOpen, "y", "b/", commits[1]))
	p.pass(time.Second)
	p.acrossTheSwitch(func() {
		if next := p.readOne(t, "", wire.Place{After: first.Through, Accepted: first.Head}); next.Result != wire.Truncated || next.Sure && next.View != 0 {
			t.Errorf("in format %d the reader that was to get b/1 next gets %+v", p.entry.Format, next)
		}
		agreed := wire.Place{After: first.Through, Accepted: wire.BeforeFormat5}
		if p.entry.Format >= wire.Format5 {
			refusal := p.readOne(t, "", agreed)
			if agreed = refusal.Place(); refusal.Result != wire.Truncated {
				t.Errorf("an agreement without a date gets %+v", refusal)
			}
		}
		if next := p.readOne(t, "", agreed); next.Result != wire.OK || !next.Released {
			t.Errorf("in format %d, once it agrees to skip, it gets %+v", p.entry.Format, next)
		}
	})
	if first = p.readOne(t, "", wire.Place{}); p.readOne(t, "", first.Place()).Result != wire.OK {
		t.Error("a reader that began in format 5 does not pass those losses")
	}
}

func TestAMarkedCursorOfFormat4PassesNoLossOnceLossesHaveDates(t *testing.T) {
	p := withADiscard(t)
	marked := wire.Fetch{After: p.readOne(t, "", wire.Place{}).Through, Accepted: wire.BeforeFormat5}
	if _, last := p.fetchAll(t, marked); last.Result != wire.OK || !last.Released {
		t.Errorf("in format 4 it gets %+v", last)
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "b/", true)))
	p.upgradeTo(wire.LatestFormat)
	if _, last := p.fetchAll(t, marked); last.Result != wire.Truncated {
		t.Errorf("after another discard it gets %+v", last)
	}
}

// forgetDiscards sweeps the log until the state no longer says when they were made.
func (p *primary) forgetDiscards(t *testing.T) {
	p.commitEntry(AppendConfigure(nil, Limits{}, FieldKeepBytes))
	for range 3 {
		p.pass(time.Hour)
		k := p.Keeping()
		remains, err := p.NewReader(&p.log).LogRemains(k.Through, k.Swept, 1<<20, 1<<20, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		p.commitEntry(AppendKeep(nil, &remains))
		p.put(t, "a/3")
	}
	if p.pass(time.Hour); len(p.topicLog.View().Discards.List) > 0 {
		t.Fatalf("the state still has the dates of %+v", p.topicLog.View().Discards.List)
	}
}

func TestAWaiverDoesNotCoverALaterDiscardAfterTheUpgrade(t *testing.T) {
	for _, first := range []wire.Format{wire.Format5, wire.Format6} {
		p := withADiscard(t)
		opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "b/", true)))
		p.forgetDiscards(t)
		p.upgradeTo(first)
		p.upgradeTo(wire.LatestFormat)
		if _, last := p.fetchAll(t, wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); last.Result != wire.Truncated {
			t.Errorf("by way of format %d, the reader that was to get b/1 gets %+v", first, last)
		}
	}
}

func TestAWaiverOfFormat4CoversNoReleaseAfterTheUpgrade(t *testing.T) {
	p, commits := keptPrimary(t)
	p.upgradeTo(wire.Format4)
	p.commitEntry(position(wire.PositionOpen, "x", "b/", commits[1]))
	p.pass(time.Second)
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	p.upgradeTo(wire.LatestFormat)
	if got, last := p.fetchAll(t, wire.Fetch{After: opened.Commit, Made: opened.Made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); last.Result != wire.Truncated {
		t.Errorf("a reader that began after b/1 had gone gets %q and %+v", got, last)
	}
}
