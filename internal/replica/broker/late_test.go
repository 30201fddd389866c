package broker

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/limits"
)

// newPrimary2 starts in format 2, an hour into 1970.
func newPrimary2(adjust func(*Limits)) *primary {
	p, limits := newPrimary(), DefaultLimits()
	if adjust != nil {
		adjust(&limits)
	}
	p.head.Format, p.head.Clock = uint8(wire.Format2), uint64(time.Hour.Milliseconds())
	p.commitEntry(AppendInitialLimits(nil, limits))
	return p
}

// positionNow makes a command as an edge that has heard of every commit so far.
func (p *primary) positionNow(who string, op wire.PositionOp, name string, commit wire.Commit) *wire.Command {
	cmd := command(who, wire.KindPosition, (&wire.Position{Op: op, Name: []byte(name), Commit: commit}).Append(nil))
	cmd.Heard = p.entry.Commit
	return cmd
}

func (p *primary) positioned(t *testing.T, cmd *wire.Command) wire.Result {
	t.Helper()
	var a wire.Positioned
	if err := a.Decode(wire.Frame(p.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil {
		t.Fatal(err)
	}
	return a.Result
}

// visitNow makes a registration that brings writes and takes over from the last one.
func (p *primary) visitNow(who string, writes ...wire.Write) *wire.Command {
	s := wire.Submit{Since: p.entry.Commit, Window: wire.MaxWindow, First: min(1, wire.RequestNum(len(writes))), Writes: writes}
	le.PutUint64(s.Nonce[:], uint64(p.entry.Commit))
	if live := p.Inspect(who).Live; live != nil {
		s.Finished = live.Nonce
	}
	cmd := command(who, wire.KindSubmit, s.Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, true
	return cmd
}

func (p *primary) answered(t *testing.T, cmd *wire.Command) (a wire.Answer) {
	t.Helper()
	if err := a.Decode(wire.Frame(p.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil {
		t.Fatal(err)
	}
	return a
}

// operatorNow marks commands as those of an operator who has seen every commit so far.
func (p *primary) operatorNow(commands []byte) []byte { return Knowing(p.entry.Commit, commands) }

func (p *primary) requireRestartChangesNothing(t *testing.T) {
	t.Helper()
	replayed := New()
	for _, e := range p.log.entries {
		replayed.Apply(e, nil)
	}
	restart(t, p.Broker)
	requireSameState(t, p.Broker, replayed)
}

func TestLatePositionCommandsDoNotRun(t *testing.T) {
	for op, commit := range map[wire.PositionOp]wire.Commit{wire.PositionDelete: 0, wire.PositionAdvance: 2} {
		p := newPrimary2(nil)
		p.positioned(t, p.positionNow("r", wire.PositionOpen, "x", 0))
		late := p.positionNow("r", op, "x", commit)
		p.positioned(t, p.positionNow("r", wire.PositionDelete, "x", 0))
		p.positioned(t, p.positionNow("r", wire.PositionOpen, "x", 0))
		p.requireRestartChangesNothing(t)
		if result, left := p.positioned(t, late), p.Consumers()(); result != wire.RetryLater || len(left) != 1 || left[0].Position != 1 {
			t.Errorf("late operation %d gave %v and left %+v", op, result, left)
		}
		// A client that names what it has seen is safe from delays before the edge too.
		if result := p.positioned(t, p.positionNow("r", wire.PositionDelete, "x", 3)); result != wire.OK || p.Stats().Consumers != 1 {
			t.Errorf("a delete of the earlier position gave %v and left %d", result, p.Stats().Consumers)
		}
	}

	p := newPrimary2(nil)
	late := p.positionNow("r", wire.PositionOpen, "x", 0)
	p.positioned(t, p.positionNow("r", wire.PositionDelete, "x", 0))
	p.requireRestartChangesNothing(t)
	if result := p.positioned(t, late); result != wire.RetryLater || p.Stats().Consumers != 0 {
		t.Errorf("a late open gave %v and left %d positions", result, p.Stats().Consumers)
	}
}

func TestLateOperatorsCommandsUndoNothing(t *testing.T) {
	p := newPrimary2(nil)
	maxAge := func(d time.Duration) []byte {
		return p.operatorNow(AppendConfigure(nil, Limits{MaxAge: d}, FieldMaxAge))
	}
	late := [][]byte{
		maxAge(time.Second), p.operatorNow(AppendDropConsumer(nil, "x", "")), p.operatorNow(AppendEndSession(nil, "g", 0)),
		p.operatorNow(AppendDropTopics(nil, "t", true)),
	}
	forEver := maxAge(0)
	p.commitEntry(forEver)
	p.positioned(t, p.positionNow("r", wire.PositionOpen, "x", 0))
	p.answered(t, p.visitNow("g", newWrite("t", "unread")))
	p.requireRestartChangesNothing(t)

	for i, want := range []error{limits.ErrOvertaken, ErrNoConsumer, ErrNoSession, nil} {
		if err := p.commitEntry(late[i]).Err; !errors.Is(err, want) {
			t.Errorf("late command %d gave %v, want %v", i, err, want)
		}
	}
	if s := p.Stats(); s.Limits.MaxAge != 0 || s.Consumers != 1 || s.Table.Sessions != 1 || s.Topics != 1 {
		t.Errorf("the state is %+v", s)
	}
	if err := p.commitEntry(forEver).Err; err != nil {
		t.Errorf("a repeat gave %v", err)
	}
}

func TestCommandThatPredatesItsRevocationDoesNotRun(t *testing.T) {
	p := newPrimary2(nil)
	stolen, other := p.visitNow("stolen", newWrite("t", "forged")), p.visitNow("other", newWrite("t", "honest"))
	p.commitEntry(AppendRevoke(nil, "stolen", 5))
	p.requireRestartChangesNothing(t)
	if a := p.answered(t, stolen); a.Result != wire.RetryLater {
		t.Errorf("the revoked gateway was told %+v", a)
	}
	p.answered(t, other)
	p.answered(t, p.visitNow("stolen", newWrite("t", "with a new certificate")))
	records, _ := readAll(t, p.NewReader(&p.log), wire.Fetch{})
	if len(records) != 2 || string(records[0].Payload) != "honest" {
		t.Errorf("the records are %+v", records)
	}
}

func TestRevocationCannotReachIntoTheFuture(t *testing.T) {
	const tomorrow = uint64(25 * time.Hour)
	if p := newPrimary2(nil); !errors.Is(p.commitEntry(AppendRevoke(nil, "g", tomorrow)).Err, ErrFutureRevocation) || len(p.Revocations()) > 0 {
		t.Errorf("it holds %v", p.Revocations())
	}
}

func TestARevocationOfFormat1ReachesOnlyToTheSwitch(t *testing.T) {
	const now, tomorrow = uint64(time.Hour), uint64(25 * time.Hour)
	p := newPrimary()
	p.commitEntry(slices.Concat(AppendRevoke(nil, "g", tomorrow), AppendRevoke(nil, "replica-1", 7), AppendRevoke(nil, "replica-1", tomorrow)))
	if before := p.RevokedBefore(wire.KeyOf("replica-1"), time.Unix(0, int64(now))); before >= now {
		t.Errorf("in format 1 the replica is shut out until %d", before)
	}
	p.head.Format, p.head.Clock = uint8(wire.Format2), now/1e6
	p.commitEntry(nil)
	p.requireRestartChangesNothing(t)
	if g, replica := p.Inspect("g").RevokedBefore, p.Inspect("replica-1").RevokedBefore; g != now || replica != 7 {
		t.Errorf("after the switch the gateway is revoked before %d, and the replica before %d", g, replica)
	}
}

func TestRotationsDoNotFillTheRevocations(t *testing.T) {
	const fleet, rotations = 300, 40
	p := newPrimary2(nil)
	for rotation := range uint64(rotations) {
		var commands []byte
		for g := range fleet {
			commands = AppendRevoke(commands, fmt.Sprint("g", g), rotation+1)
		}
		heard := p.entry.Commit
		if err := p.commitEntry(commands).Err; err != nil {
			t.Fatal(err)
		}
		if all := p.Revocations(); len(all) > 2*fleet || len(all.After(heard)) != fleet {
			t.Fatalf("rotation %d: the list has %d, of which %d are new", rotation, len(all), len(all.After(heard)))
		}
		if rotation%7 == 3 {
			p.requireRestartChangesNothing(t)
		}
	}
	if got := p.Inspect("g0").RevokedBefore; got != rotations {
		t.Errorf("the first gateway is revoked before %d", got)
	}
}

func TestUnknownCommandStopsTheBroker(t *testing.T) {
	for _, unknown := range []struct {
		p    *primary
		kind wire.Kind
	}{{newPrimary2(nil), wire.KindBroker - 1}, {newPrimary2(nil), 200}, {newPrimary(), kindDropTopics}} {
		p := unknown.p
		if unknown.kind == kindDropTopics && leastFormat.Has(rule.TopicDeletion) {
			continue
		}
		before, _ := p.Applied()
		p.commitEntry(AppendRevoke((&wire.Command{Kind: unknown.kind, Body: []byte{1}}).Append(nil), "g", 1))
		if op, _ := p.Applied(); p.Err() == nil || op != before || len(p.Revocations()) > 0 {
			t.Errorf("after kind %d in format %d it has applied op %d, with error %v", unknown.kind, p.Format(), op, p.Err())
		}
	}
}

func TestAClockThatIsBehindDoesNotLessenARevocation(t *testing.T) {
	const now = uint64(24 * time.Hour)
	p := newPrimary()
	p.head.Clock = now / 1e6
	p.commitEntry(AppendRevoke(nil, "before the switch", now))
	p.head.Format = uint8(wire.Format2)
	p.commitEntry(AppendRevoke(nil, "replica-1", now))
	var checkpoint bytes.Buffer
	if _, err := p.Snapshot().WriteTo(&checkpoint); err != nil {
		t.Fatal(err)
	}
	restarted, err := Load(&checkpoint)
	if err != nil || len(restarted.Revocations()) != 2 {
		t.Fatal("the revocations were not loaded:", err)
	}
	for _, b := range []*Broker{p.Broker, restarted} {
		for _, v := range b.Revocations() {
			if told, own := v.InForce(time.Unix(0, 0)), b.RevokedBefore(v.Key, time.Unix(0, 0)); told != now || own != now {
				t.Errorf("edges are told %d, and the replica uses %d", told, own)
			}
		}
	}
}
