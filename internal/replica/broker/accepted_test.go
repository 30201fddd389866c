package broker

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// expire has an age limit take every record so far.
func (p *primary) expire() {
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{MaxAge: time.Second}, FieldMaxAge)))
	p.pass(10 * time.Second)
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{}, FieldMaxAge)))
}

func TestANewGatewayIsStoppedByTheLossOfACommandThatWasHeldForIt(t *testing.T) {
	inFormats4And5(t, testLossOfAHeldCommand)
}

func testLossOfAHeldCommand(t *testing.T, format wire.Format) {
	issue := func(p *primary) { p.issue("gw", p.Stats().Register.Size+1, "c/gw/") }
	upgrade := func(p *primary) { p.head.Format = uint8(format); p.commitEntry(nil) }
	send := func(p *primary) { p.put(t, "c/gw/1") }
	expire := (*primary).expire
	discard := func(p *primary) { p.commitEntry(p.operatorNow(AppendDropTopics(nil, "c/gw/", true))) }
	tidy := func(p *primary) {
		p.put(t, "c/other/1")
		p.readUp(t, "auditor", false, "c/")
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "c/", false)))
	}
	readAndLeave := func(p *primary) {
		p.readUp(t, "gw", true, "c/gw/")
		p.operate(t, "gw", true, wire.PositionDelete, "", 0)
	}
	type steps []func(*primary)
	for name, story := range map[string]struct {
		steps
		want wire.Result
	}{
		"it expired":                       {steps{upgrade, issue, send, expire}, wire.Truncated},
		"it was discarded":                 {steps{upgrade, issue, send, discard}, wire.Truncated},
		"the certificate was renewed":      {steps{upgrade, issue, send, expire, issue}, wire.Truncated},
		"it was issued in format 3":        {steps{issue, upgrade, send, expire}, wire.Truncated},
		"the cluster is in format 3":       {steps{issue, send, expire}, wire.OK},
		"it was for an earlier device":     {steps{upgrade, send, expire, issue}, wire.OK},
		"it had read it":                   {steps{upgrade, issue, send, readAndLeave}, wire.OK},
		"only others' topics were deleted": {steps{upgrade, issue, tidy}, wire.OK},
		"a discard took nothing":           {steps{upgrade, issue, discard}, wire.OK},
	} {
		if name == "the cluster is in format 3" && leastFormat.Has(rule.DatedHolds) {
			continue
		}
		p := releasingPrimary()
		for _, step := range story.steps {
			step(p)
			p.requireRestartChangesNothing(t)
		}
		p.put(t, "c/gw/2")
		p.operate(t, "gw", true, wire.PositionOpen, "c/gw/", 0)
		if got, last := p.fetchAll(t, p.readFrom("gw")); last.Result != story.want || (got == "") != (story.want == wire.Truncated) {
			t.Errorf("%s: the gateway gets %q and %v, want %v", name, got, last.Result, story.want)
		}
	}
}

func TestANewPositionIsToldOfEarlierReleasesUntilItsReaderHasPassedThem(t *testing.T) {
	inFormats4And5(t, testEarlierReleases)
}

func testEarlierReleases(t *testing.T, format wire.Format) {
	p := releasingPrimary()
	p.head.Format = uint8(format)
	p.put(t, "a/1")
	p.expire()
	p.put(t, "b/1")
	p.operate(t, "r", false, wire.PositionOpen, "a/", 0)
	read := p.readFrom("r")
	if _, last := p.fetchAll(t, read); !last.Released {
		t.Errorf("its first read gets %+v", last)
	}
	read.After = p.entry.Commit
	p.put(t, "b/2")
	p.readUp(t, "other", false, "b/")
	if _, last := p.fetchAll(t, read); last.Result != wire.OK || last.Released {
		t.Errorf("a later read gets %+v", last)
	}
}

func TestRaisingAndReopeningANewPositionHidesNoLoss(t *testing.T) {
	inFormats4And5(t, testRaisingAndReopening)
}

func testRaisingAndReopening(t *testing.T, format wire.Format) {
	p, commits := keptPrimary(t)
	p.upgradeTo(format)
	p.commitEntry(position(wire.PositionOpen, "x", "b/", commits[1]))
	p.pass(time.Second) // which releases b/1, between the other two
	for _, op := range []wire.PositionOp{wire.PositionOpen, wire.PositionDelete, wire.PositionOpen} {
		p.operate(t, "r", false, op, "", 0)
	}
	p.operate(t, "r", false, wire.PositionAdvance, "", commits[0])
	p.operate(t, "r", false, wire.PositionOpen, "", 0)

	read := p.readFrom("r")
	if _, last := p.fetchAll(t, read); last.Result != wire.OK || !last.Released {
		t.Errorf("a reader of the new position gets %+v", last)
	}
	read.Made, read.Resumed = wire.MadeWhenever, true
	if got, last := p.fetchAll(t, read); last.Result != wire.Truncated {
		t.Errorf("a reader that brings its own number gets %q and %+v", got, last)
	}
}

func TestAnotherNameOfTheSameCredentialHidesNoDiscard(t *testing.T) {
	inFormats4And5(t, testAnotherName)
}

func testAnotherName(t *testing.T, format wire.Format) {
	p := newPrimary2(nil)
	p.head.Format = uint8(format)
	do := func(op wire.PositionOp, name string, commit wire.Commit) {
		t.Helper()
		p.expectPositioned(t, p.positionNow("r", op, name, commit), wire.OK)
	}
	expect := func(who string, read wire.Fetch, want wire.Result) {
		t.Helper()
		p.requireRestartChangesNothing(t)
		read.Reader = wire.ReaderOf(wire.KeyOf("r"))
		if _, last := p.fetchAll(t, read); last.Result != want {
			t.Errorf("%s gets %v, want %v", who, last.Result, want)
		}
	}
	nameless := func(after wire.Commit) wire.Fetch {
		return wire.Fetch{After: after, Made: wire.MadeWhenever, Resumed: true}
	}
	do(wire.PositionOpen, "billing", 0)
	read := p.put(t, "m/1")
	do(wire.PositionAdvance, "billing", read)
	p.put(t, "m/2")
	p.put(t, "m/1")
	p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m/2", true)))
	do(wire.PositionOpen, "report", 0)

	expect("the new name's reader", p.readFrom("report"), wire.OK)
	expect("the old name's reader", p.readFrom("billing"), wire.Truncated)
	expect("the same without its name", nameless(read), wire.Truncated)
	do(wire.PositionAdvance, "report", read)
	expect("a reader that may be of either", nameless(read), wire.Truncated)
	do(wire.PositionDelete, "billing", 0)
	expect("the reader of the only name", p.readFrom("report"), wire.OK)
	expect("a reader at no position", nameless(read+1), wire.Truncated)
}

// With many topics, a limit releases a topic's records some entries before the floor passes them.
func TestANewPositionIsToldOfEarlierReleasesWhileALimitOvertakesIt(t *testing.T) {
	inFormats4And5(t, testLimitOvertakes)
}

func testLimitOvertakes(t *testing.T, format wire.Format) {
	p := releasingPrimary()
	p.head.Format = uint8(format)
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{Topics: 10_000}, FieldTopics)))
	p.put(t, "a/1")
	p.expire()
	p.put(t, "a/1")
	for i := range 1000 {
		p.put(t, fmt.Sprint("b/", i))
	}
	p.pass(5 * time.Second)
	p.operate(t, "r", false, wire.PositionOpen, "a/", 0)
	p.commitEntry(p.operatorNow(AppendConfigure(nil, Limits{MaxAge: time.Second}, FieldMaxAge)))
	for range 10_000 {
		p.now += time.Millisecond
		p.commitEntry(append(p.verdicts(), (&wire.Command{Kind: wire.KindBarrier}).Append(nil)...))
		q := logread.Query{Fetch: p.readFrom("r")}
		if err := p.NewReader(&p.log).Serve(&q); err != nil || q.Answer.Result == wire.OK && !q.Answer.Released {
			t.Fatalf("its first read gets %+v: %v", q.Answer, err)
		}
		if q.Answer.Result == wire.Truncated {
			return
		}
	}
	t.Error("the limit never overtook it")
}

func TestANewPositionThatIsCommittedBeforeItsFirstReadIsToldReleased(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format5)
	p.put(t, "a/1")
	p.expire()
	p.put(t, "a/1")
	p.operate(t, "r", false, wire.PositionOpen, "a/", 0)
	told := func() bool {
		q := logread.Query{Fetch: p.readFrom("r")}
		if err := p.NewReader(&p.log).Serve(&q); err != nil || q.Answer.Result != wire.OK {
			t.Fatalf("its first read gets %+v: %v", q.Answer, err)
		}
		return q.Answer.Released
	}
	if !told() {
		t.Fatal("it is not told even without a commit")
	}
	p.operate(t, "r", false, wire.PositionAdvance, "a/", 0)
	if !told() {
		t.Error("after a commit that moved nothing, its first read does not say released")
	}
}
