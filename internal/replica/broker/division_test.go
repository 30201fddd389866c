package broker

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

func newPrimaryForShares() *primary {
	p := newPrimary2(func(l *Limits) { l.KeepBytes = 0 })
	p.head.Format = uint8(wire.Format3)
	p.commitEntry(nil)
	return p
}

func claimOf(index, count uint16, holder uint64) wire.Claim {
	return wire.Claim{Share: wire.Share{Index: index, Count: count}, Holder: holder}
}

// shareNow is positionNow, for a share of the name "billing".
func (p *primary) shareNow(op wire.PositionOp, claim wire.Claim, commit wire.Commit) *wire.Command {
	m := wire.Position{Op: op, Name: []byte("billing"), Commit: commit, Made: wire.MadeWhenever, Claim: claim}
	cmd := command("reader", wire.KindPosition, m.Append(nil))
	cmd.Heard = p.entry.Commit
	return cmd
}

func (p *primary) expectPositioned(t *testing.T, cmd *wire.Command, want wire.Result) {
	t.Helper()
	if got := p.positioned(t, cmd); got != want {
		t.Fatalf("it was answered %v, want %v", got, want)
	}
}

// sweepAll lets time pass until retention has seen every topic.
func (p *primary) sweepAll() {
	for range 20 {
		p.now += time.Second
		p.commitEntry(append(p.verdicts(), (&wire.Command{Kind: wire.KindBarrier}).Append(nil)...))
	}
}

func TestTheFirstWorkerReleasesNoRecordOfAnotherShare(t *testing.T) {
	const gateways, shares = 40, 4
	p := newPrimaryForShares()
	for i := range gateways {
		p.answered(t, p.visitNow(fmt.Sprint("gw", i), newWrite("t", "reading")))
	}
	// This worker even brings a position of its own, past all the records.
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, claimOf(0, shares, 1), p.entry.Commit), wire.OK)
	read := 0
	for index := range uint16(shares) {
		p.sweepAll()
		p.log.trim(p.Floor())
		p.requireRestartChangesNothing(t)
		claim := claimOf(index, shares, uint64(index)+1)
		p.expectPositioned(t, p.shareNow(wire.PositionOpen, claim, 0), wire.OK)
		records, result := p.readShare(t, "reader", "", claim)
		if read += len(records); result != wire.OK || len(records) == 0 {
			t.Fatalf("share %d has %d records: %v", index, len(records), result)
		}
		p.expectPositioned(t, p.shareNow(wire.PositionAdvance, claim, p.entry.Commit), wire.OK)
	}
	if p.sweepAll(); read != gateways || p.Floor() < p.entry.LastRecord {
		t.Errorf("the shares read %d of %d records, and then the floor is %d and the last record %d", read, gateways, p.Floor(), p.entry.LastRecord)
	}
}

func TestALateOpenDoesNotTakeAShareBack(t *testing.T) {
	p, first, second := newPrimaryForShares(), claimOf(1, 2, 7), claimOf(1, 2, 8)
	open := p.shareNow(wire.PositionOpen, first, 0)
	p.expectPositioned(t, open, wire.OK)
	p.expectPositioned(t, open, wire.OK)
	commit := p.shareNow(wire.PositionAdvance, first, p.entry.Commit)
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, second, 0), wire.OK)
	p.requireRestartChangesNothing(t)

	p.expectPositioned(t, open, wire.RetryLater)
	p.expectPositioned(t, commit, wire.Fenced)
	for claim, want := range map[wire.Claim]wire.Result{first: wire.Fenced, second: wire.OK, claimOf(1, 2, 0): wire.OK} {
		if _, got := p.readShare(t, "reader", "", claim); got != want {
			t.Errorf("a read by %+v was answered %v, want %v", claim, got, want)
		}
	}
	p.expectPositioned(t, p.shareNow(wire.PositionAdvance, second, p.entry.Commit), wire.OK)

	// An answer without the log must not tell the first reader that it has committed.
	var a wire.Positioned
	if err := a.Decode(wire.Frame(p.Peek(nil, p.shareNow(wire.PositionAdvance, first, 2).Append(nil))).Body()); err != nil || a.Result == wire.OK {
		t.Errorf("a peek was answered %+v: %v", a, err)
	}
}

func TestSharesAreMadeOnlyIfThereIsRoomForAll(t *testing.T) {
	p := newPrimaryForShares()
	for i := range topiclog.MaxOwnedConsumers - 3 {
		p.expectPositioned(t, p.positionNow("reader", wire.PositionOpen, fmt.Sprint(i), 0), wire.OK)
	}
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, claimOf(0, 4, 1), 0), wire.Refused)
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, claimOf(0, 3, 1), 0), wire.OK)
	p.expectPositioned(t, p.shareNow(wire.PositionDelete, wire.Claim{}, 0), wire.OK)
	if left := p.Stats().Consumers; left != topiclog.MaxOwnedConsumers-3 || p.probe().Sizes().ShareHolders > 0 {
		t.Errorf("%d positions and %d holders are left", left, p.probe().Sizes().ShareHolders)
	}
}

// readShare reads a prefix as the holder of a share.
func (p *primary) readShare(t *testing.T, credential, prefix string, claim wire.Claim) ([]wire.Record, wire.Result) {
	t.Helper()
	return readAll(t, p.NewReader(&p.log), wire.Fetch{Prefix: []byte(prefix), Reader: wire.ReaderOf(wire.KeyOf(credential)), Claim: claim})
}

// A read does not say its name, so a worker keeps its other name only if the reads of the two can be told apart.
func TestAWorkerWithOneHolderForTwoNamesIsFenced(t *testing.T) {
	for _, other := range []struct {
		credential, prefix string
		want               wire.Result
	}{
		{"reader", "meters/", wire.Fenced},
		{"reader", "", wire.Fenced},
		{"reader", "meters/north/", wire.OK},
		{"reader", "alarms/", wire.OK},
		{"stranger", "meters/", wire.OK},
	} {
		for _, loss := range []wire.PositionOp{wire.PositionOpen, wire.PositionDelete} {
			p := newPrimaryForShares()
			p.head.Format = uint8(wire.Format4)
			operate := func(op wire.PositionOp, credential, name, prefix string, holder uint64, want wire.Result) {
				m := wire.Position{Op: op, Name: []byte(name), Prefix: []byte(prefix), Made: wire.MadeWhenever, Claim: claimOf(1, 2, holder)}
				cmd := command(credential, wire.KindPosition, m.Append(nil))
				cmd.Heard = p.entry.Commit
				p.expectPositioned(t, cmd, want)
			}
			operate(wire.PositionOpen, "reader", "billing", "meters/", 7, wire.OK)
			operate(wire.PositionOpen, other.credential, "alerts", other.prefix, 7, wire.OK)
			p.requireRestartChangesNothing(t)
			operate(loss, "reader", "billing", "meters/", 8, wire.OK)
			if _, got := p.readShare(t, "reader", "meters/", claimOf(1, 2, 7)); got != wire.Fenced {
				t.Errorf("beside %+v, a read of the share that it lost to operation %d was answered %v", other, loss, got)
			}
			operate(wire.PositionAdvance, other.credential, "alerts", other.prefix, 7, other.want)
			operate(wire.PositionOpen, other.credential, "alerts", other.prefix, 9, wire.OK)
			if _, got := p.readShare(t, other.credential, other.prefix, claimOf(1, 2, 9)); got != wire.OK {
				t.Errorf("a new worker of %+v was answered %v", other, got)
			}
		}
	}
}

func TestALateOpenGivesWayToAFarLaterHolderIfItsSenderCanOutbidThat(t *testing.T) {
	older, later := claimOf(0, 1, wire.NewHolder(1000, 0)), claimOf(0, 1, wire.NewHolder(1000+time.Hour.Milliseconds(), 0))
	for _, c := range []struct {
		format wire.Format
		made   wire.Commit
		want   wire.Result
	}{
		{wire.Format4, wire.MadeToOutbid, wire.Fenced},
		{wire.Format4, wire.MadeWhenever, wire.OK},
		{wire.Format3, wire.MadeToOutbid, wire.OK},
	} {
		if !c.format.Has(rule.Outbidding) && leastFormat.Has(rule.Outbidding) {
			continue
		}
		p := newPrimaryForShares()
		p.head.Format = uint8(c.format)
		p.expectPositioned(t, p.shareNow(wire.PositionOpen, later, 0), wire.OK)
		open := func(claim wire.Claim) (a wire.Positioned) {
			m := wire.Position{Op: wire.PositionOpen, Name: []byte("billing"), Made: c.made, Claim: claim, Late: true}
			cmd := command("reader", wire.KindPosition, m.Append(nil))
			cmd.Heard = p.entry.Commit
			if err := a.Decode(wire.Frame(p.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil {
				t.Fatal(err)
			}
			return a
		}
		a, again := open(older), older
		if again.Outbid(a.Holder); a.Result != c.want || a.Result == wire.Fenced && (a.Holder != later.Holder || open(again).Result != wire.OK) {
			t.Errorf("with %+v it was answered %+v, or could not outbid that", c, a)
		}
	}
}
