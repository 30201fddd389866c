package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// readOne reads at most one record of a prefix, as a reader of credential "r" that brings only its place.
func (p *primary) readOne(t *testing.T, prefix string, from wire.Place) wire.Delivery {
	t.Helper()
	p.requireRestartChangesNothing(t)
	q := logread.Query{Fetch: wire.Fetch{Prefix: []byte(prefix), Limit: 1, Made: wire.MadeWhenever, Resumed: true, Reader: wire.ReaderOf(wire.KeyOf("r"))}}
	q.SetPlace(from)
	if err := p.NewReader(&p.log).Serve(&q); err != nil {
		t.Fatal(err)
	}
	return q.Answer
}

// positionAt runs an operation of credential "r" on a name that follows every topic.
func (p *primary) positionAt(t *testing.T, op wire.PositionOp, name string, at wire.Place) (answer wire.Positioned) {
	t.Helper()
	m := wire.Position{Op: op, Name: []byte(name), Made: wire.MadeWhenever}
	m.SetPlace(at)
	cmd := command("r", wire.KindPosition, m.Append(nil))
	cmd.Heard = p.entry.Commit
	if err := answer.Decode(wire.Frame(p.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil {
		t.Fatal(err)
	}
	return answer
}

// keptAroundALoss has a/1 and a/2 kept, and b/1 between them released.
func keptAroundALoss(t *testing.T) (p *primary, commits []wire.Commit) {
	p, commits = keptPrimary(t)
	p.upgradeTo(wire.Format5)
	p.commitEntry(position(wire.PositionOpen, "x", "b/", commits[1]))
	p.pass(time.Second)
	return p, commits
}

func TestOnlyAPlaceThatAcceptedALossPassesIt(t *testing.T) {
	p, commits := keptAroundALoss(t)
	first := p.readOne(t, "", wire.Place{})
	if first.Through != commits[0] || !first.Released || !first.Sure {
		t.Fatalf("a read from the oldest record gets %+v", first)
	}
	if next := p.readOne(t, "", first.Place()); next.Through != commits[2] || !next.Released {
		t.Errorf("that reader next gets %+v", next)
	}
	refusal := p.readOne(t, "", wire.Place{After: commits[0]})
	if refusal.Result != wire.Truncated || !refusal.Sure {
		t.Fatalf("another reader at the same number gets %+v", refusal)
	}
	if next := p.readOne(t, "", refusal.Place()); next.Through != commits[2] || !next.Released {
		t.Errorf("with the refusal's place it gets %+v", next)
	}
}

// The record that goes later has the lower number, and the log is idle, so that no commit number lies between.
func TestALaterLossOfAnOlderRecordTruncates(t *testing.T) {
	p, commits := keptPrimary(t)
	p.upgradeTo(wire.Format5)
	p.commitEntry(position(wire.PositionOpen, "x", "a/2", commits[2]))
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{MaxAge: 4 * time.Hour}, FieldMaxAge)))
	p.pass(time.Second)
	first := p.readOne(t, "", wire.Place{})
	if first.Through != commits[0] || !first.Released {
		t.Fatalf("a read from the oldest record gets %+v", first)
	}
	for idle := p.entry.Commit; p.Stats().KeptRecords > 0; p.now += 10 * time.Minute {
		if p.commitEntry(nil); p.entry.Commit != idle || p.now > 100*time.Hour {
			t.Fatal("the idle log has used a number, or releases nothing")
		}
	}
	if next := p.readOne(t, "", first.Place()); next.Result != wire.Truncated {
		t.Errorf("the reader that was to get b/1 next gets %+v", next)
	}
}

func TestWhatAReaderHasReadMayGoWhileItPassesAnOlderLoss(t *testing.T) {
	p, commits := keptAroundALoss(t)
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	first := p.readOne(t, "", opened.Place())
	p.positionAt(t, wire.PositionAdvance, "all", first.Place())
	p.pass(time.Second)
	p.requireReleased(t, "a/1", commits[0], true)
	again := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	for who, place := range map[string]wire.Place{"the reader": first.Place(), "a later run": again.Place()} {
		if next := p.readOne(t, "", place); next.Result != wire.OK || next.Through != commits[2] || !next.Released {
			t.Errorf("%s gets %+v", who, next)
		}
	}
}

func TestANewNameHidesNoDiscardFromTheReadersOfAnother(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	billing := p.positionAt(t, wire.PositionOpen, "billing", wire.Place{})
	p.put(t, "m/2")
	last := p.put(t, "m/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m/2", true)))
	report := p.positionAt(t, wire.PositionOpen, "report", wire.Place{})
	if billing.Commit != report.Commit {
		t.Fatalf("the names are at %d and %d, so their numbers tell them apart", billing.Commit, report.Commit)
	}
	if got := p.readOne(t, "", report.Place()); got.Through != last || !got.Released {
		t.Errorf("the new name's reader gets %+v", got)
	}
	p.positionAt(t, wire.PositionDelete, "billing", wire.Place{})
	p.positionAt(t, wire.PositionOpen, "billing", wire.Place{})
	for who, place := range map[string]wire.Place{"the old name's reader": billing.Place(), "a bare number": {After: report.Commit}} {
		if got := p.readOne(t, "", place); got.Result != wire.Truncated || !got.Sure {
			t.Errorf("%s gets %+v", who, got)
		}
	}
	// A client before format 5 names its position in place of what it has accepted.
	for made, want := range map[wire.Commit]wire.Result{report.Made: wire.OK, billing.Made: wire.Truncated} {
		if _, got := p.fetchAll(t, wire.Fetch{After: report.Commit, Made: made, Reader: wire.ReaderOf(wire.KeyOf("r"))}); got.Result != want {
			t.Errorf("an older client of the position made at %d gets %v, want %v", made, got.Result, want)
		}
	}
}

func TestANamedPositionKeepsItsReadersAgreementToSkip(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	opened := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	p.put(t, "junk/1")
	p.put(t, "a/1")
	p.put(t, "junk/2")
	p.put(t, "b/1")
	last := p.put(t, "a/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "junk/", true)))
	refusal := p.readOne(t, "", opened.Place())
	first := p.readOne(t, "", refusal.Place())
	p.positionAt(t, wire.PositionAdvance, "all", first.Place())
	stored := p.positionAt(t, wire.PositionOpen, "all", wire.Place{})
	if next := p.readOne(t, "", stored.Place()); next.Result != wire.OK || next.Through != last-2 || !next.Released {
		t.Errorf("a later run gets %+v", next)
	}
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "", true))) // which takes in the first discard
	if next := p.readOne(t, "junk/", stored.Place()); next.Result != wire.OK {
		t.Errorf("a record that was discarded again counts as a new loss: %+v", next)
	}
	if next := p.readOne(t, "", stored.Place()); next.Result != wire.Truncated {
		t.Errorf("after another discard it gets %+v", next)
	}
}

func TestAFiltersReaderLacksOnlyTheTopicsThatMatch(t *testing.T) {
	p, commits := keptAroundALoss(t)
	for filter, want := range map[string]wire.Result{"+/2": wire.OK, "+/1": wire.Truncated} {
		if _, last := p.fetchAll(t, wire.Fetch{After: commits[0], Filter: []byte(filter)}); last.Result != want || last.Released {
			t.Errorf("a reader of %s gets %+v, want %v", filter, last, want)
		}
	}
}

func TestAnAnswersRecordsAreOfOneView(t *testing.T) {
	p := newPrimary2(nil)
	before := p.put(t, "a/1")
	hadID := p.Format().Has(rule.ViewIDs)
	if p.head.Format = uint8(wire.Format5); hadID {
		p.head.View++
	}
	first := p.put(t, "a/2")
	p.head.Last += 1000 // as a cold start does
	second := p.put(t, "a/3")
	var views []wire.ViewID
	q := logread.Query{}
	for _, want := range []wire.Commit{before, first, second} {
		var r wire.Record
		if err := p.NewReader(&p.log).Serve(&q); err != nil || q.Answer.Count != 1 {
			t.Fatalf("the answer for record %d is %+v: %v", want, q.Answer, err)
		}
		if _, _ = r.NextStamped(q.Answer.Data); r.Commit != want {
			t.Fatalf("it got record %d, want %d", r.Commit, want)
		}
		views = append(views, q.Answer.RecordsView())
		q.GoOn()
	}
	if (views[0] != 0) != hadID || views[0] == views[1] || views[1] == 0 || views[2] == 0 || views[1] == views[2] {
		t.Errorf("the records' views are %x", views)
	}
}

func TestABareNumberAmongASalvagedDisksLastEntriesIsRefusedAsUnsure(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	sure, last := p.put(t, "a/1"), p.put(t, "a/2")
	p.head.Last += 1000
	p.commitEntry(AppendBeginHistory(nil, [16]byte{2}, [16]byte{1}, sure))
	refusal := p.readOne(t, "", wire.Place{After: last})
	if !refusal.Foreign || refusal.SurelyForeign() || refusal.Floor != sure {
		t.Fatalf("the bare number gets %+v", refusal)
	}
	again := p.readOne(t, "", refusal.Place())
	if next := p.readOne(t, "", again.Place()); again.Through != last || next.Result != wire.OK {
		t.Errorf("with the refusal's place its reader gets %+v, and then %+v", again, next)
	}
	if skipped := p.readOne(t, "", wire.Place{After: last + 1}); !skipped.Foreign || !skipped.SurelyForeign() {
		t.Errorf("a number that the log has skipped gets %+v", skipped)
	}
}

func TestAPlaceOfAnotherHistoryIsRefused(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.Format5)
	first := p.put(t, "a/1")
	shared := p.lineage.Views().Place(first)
	p.head.View++ // a failover, whose numbers the lost history has used in the earlier view
	p.put(t, "a/2")
	p.put(t, "a/3")
	for _, c := range []struct{ from, want wire.Place }{
		{wire.Place{View: shared.View, After: p.entry.Commit}, shared},
		{wire.Place{View: shared.View + 1, After: p.entry.Commit}, wire.Place{}},
		{wire.Place{View: shared.View + 1, After: p.entry.Commit + 1<<40}, wire.Place{}},
	} {
		if c.want.After == 0 { // before the oldest record, accepting no later loss
			c.want = wire.Place{View: shared.View, After: wire.BeforeRecords, Accepted: p.entry.Commit}
		}
		if got := p.readOne(t, "", c.from); !got.Foreign || got.Place() != c.want {
			t.Errorf("a read after %+v gets %+v, want to go on after %+v", c.from, got, c.want)
		}
		if got := p.positionAt(t, wire.PositionOpen, "all", c.from); got.Result != wire.Invalid {
			t.Errorf("an open at %+v gets %v", c.from, got.Result)
		}
	}
	if got := p.readOne(t, "", shared); got.Result != wire.OK || got.Count != 1 {
		t.Errorf("a read after the shared place gets %+v", got)
	}
}
