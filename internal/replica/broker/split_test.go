package broker

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func plannedSplit(before *wire.Map, parent int, number uint16) *wire.Map {
	return before.With(wire.GroupSplit{Parent: parent, Lineup: wire.Lineup{Number: number, Size: 3, Begun: true}})
}

var unsplit = &wire.Map{Roots: 1, Commands: []string{"commands/"}}

// split forks the first group of a map, and returns the child.
func (p *primary) split(t *testing.T, before *wire.Map) *primary {
	t.Helper()
	return p.splitBy(t, plannedSplit(before, 0, 1))
}

func (p *primary) splitBy(t *testing.T, plan *wire.Map) *primary {
	t.Helper()
	planned, forked := p.commitEntry(AppendPlanSplit(nil, 0, plan, 0)), p.commitEntry(AppendFork(nil, 1, vsr.Fork{}))
	state, err := Load(bytes.NewReader(checkpointOf(t, p.Broker)))
	if err = errors.Join(err, planned.Err, forked.Err); err != nil {
		t.Fatal(err)
	}
	child := &primary{Broker: state, head: p.head, now: p.now}
	child.log.entries, child.head.View = slices.Clone(p.log.entries), vsr.Lineup(1).FirstView()+1
	return child
}

func TestEachSideOfASplitDropsOnlyTheOthersGateways(t *testing.T) {
	parent := newPrimary2(func(l *Limits) { l.Receipts = 10_000 })
	write := func(p *primary, name string) {
		w := newWrite("t", "")
		w.Tag = 7
		opened := p.answered(t, p.visitNow(name, w))
		p.commitEntry(command(name, wire.KindClose, (&wire.Close{Session: opened.Session}).Append(nil)).Append(nil))
	}
	var names []string
	add := func(count int, pattern string) {
		for i := range count {
			names = append(names, fmt.Sprintf(pattern, i))
			write(parent, names[len(names)-1])
		}
	}
	add(20, "old-%d@group-0") // the broker did not note these as anchors
	parent.head.Format = uint8(wire.Format5)
	add(20, "room-%d@group-0")
	add(3*pruneStep, "meter-%d")

	for group, p := range []*primary{parent, parent.split(t, unsplit)} {
		p.commitEntry(nil)
		p.now += 2 * p.limits.Current().Lease
		for entries := 0; p.pruning.stage != pruned; entries++ {
			// A replica that restarts in the middle must go on exactly as one that does not.
			twin, err := Load(bytes.NewReader(checkpointOf(t, p.Broker)))
			if err != nil || entries > 20 {
				t.Fatalf("after %d entries: %v", entries, err)
			}
			before := p.tags.Len()
			p.commitEntry(nil)
			twin.Apply(p.log.entries[len(p.log.entries)-1], nil)
			requireSameState(t, p.Broker, twin)
			if dropped := before - p.tags.Len(); dropped > pruneStep {
				t.Fatalf("one entry dropped %d tags", dropped)
			}
		}
		for _, name := range names {
			known, own := p.Inspect(name), wire.Owner(p.splits.Map, name) == group
			if !own && strings.HasPrefix(name, "old") {
				continue // it may keep those
			}
			if (known.LastTag.Tag == 7) != own || (len(known.Receipts) > 0) != own || known.LastTag.Forgotten {
				t.Fatalf("group %d, which owns %s: %v, knows %+v", group, name, own, known)
			}
		}
		if p.table.Inspect(wire.KeyOf("stranger")).Horizon != 0 {
			t.Errorf("group %d has raised its horizon", group)
		}
	}
}

func TestOnlyTheOwnerAnswersAGateway(t *testing.T) {
	parent := mqttPrimary5()
	sides := []*primary{parent, parent.split(t, unsplit)}
	for group, p := range sides {
		p.commitEntry(nil)
		for i := range 8 {
			name := fmt.Sprint("meter-", i)
			visit, own := p.visitNow(name, newWrite("t", "")).Append(nil), wire.Owner(p.splits.Map, name) == group
			lease := command(name, wire.KindSubmit, (&wire.Submit{Nonce: wire.Nonce{1}, Since: p.entry.Commit, Window: 1}).Append(nil)).Append(nil)
			for way, answers := range [][]byte{p.Probe(nil, lease), p.Peek(nil, visit), p.commitEntry(visit).Answers} {
				if frame, _, _ := wire.NextAnswer(answers); (frame != nil) != own {
					t.Errorf("group %d, which owns %s: %v, answers %x in way %d", group, name, own, frame, way)
				}
			}
		}
	}
}

func TestAMovedMQTTSessionDoesNotExpireInItsOldGroup(t *testing.T) {
	before := *unsplit
	for wire.GroupOf("gateway", before.Roots) != 0 || wire.Owner(plannedSplit(&before, 0, 1), "gateway") == 0 {
		before.Roots++
	}
	p := mqttPrimary5()
	e := p.dial(t, "gateway", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
	e.run(e.next(wire.MQTTCommand{Expiry: 1}), wire.OK, 0)
	for side, g := range []*primary{p, p.split(t, &before)} {
		g.now += 2 * time.Second
		if g.commitEntry(nil); g.HasExpiredMQTT() != (side == 1) {
			t.Errorf("side %d has edges delete the session's positions: %v", side, side == 0)
		}
	}
}

func TestCommandsAreHeldOnlyInTheFirstGroup(t *testing.T) {
	parent := releasingPrimary()
	parent.head.Format = uint8(wire.Format5)
	parent.issue("asleep", 1, "commands/asleep/")
	parent.operate(t, "awake", true, wire.PositionOpen, "commands/awake/", 0)
	parent.operate(t, "billing", false, wire.PositionOpen, "meters/", 0)
	records := map[string]wire.Commit{}
	for _, topic := range []string{"commands/asleep/1", "commands/awake/1", "meters/1"} {
		records[topic] = parent.put(t, topic)
	}
	for group, p := range []*primary{parent, parent.split(t, unsplit)} {
		p.pass(2 * time.Second)
		p.pass(2 * time.Second)
		for topic, record := range records {
			p.requireReleased(t, topic, record, group == 1 && topic != "meters/1")
		}
		if got := p.Stats().Consumers; got != 2-group {
			t.Errorf("group %d has %d positions", group, got)
		}
	}
}

// The parent's readers pass the moved gateways' records without getting them, and the child's replicas may have to copy those again.
func TestAParentDeletesNoLogUntilItsChildServes(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.Format5)
	record := p.put(t, "meters/1")
	p.pass(2 * time.Second)
	p.split(t, unsplit)
	p.readUp(t, "billing", false, "meters/")
	if p.pass(2 * time.Second); p.Floor() >= record {
		t.Errorf("the floor has risen to %d", p.Floor())
	}
	p.commitEntry(AppendSettle(nil, 1))
	if p.pass(2 * time.Second); p.Floor() < record {
		t.Errorf("the floor stays at %d", p.Floor())
	}
}

func TestSplitsTakeTurns(t *testing.T) {
	p, two := mqttPrimary5(), &wire.Map{Roots: 2}
	ofFirst, ofSecond := plannedSplit(two, 0, 1), plannedSplit(two, 1, 1)
	for i, step := range []struct {
		command []byte
		want    error
	}{
		{AppendPlanSplit(nil, 0, ofSecond, 0), nil},
		{AppendPlanSplit(nil, 0, ofFirst, 0), lineup.ErrOtherSplit},
		{AppendEndTurn(nil, 1, 1), nil},
		{AppendPlanSplit(nil, 0, ofFirst, 0), nil},
		{AppendPlan(nil, lineup.Plan{Number: 2, Size: 5}), lineup.ErrUnderWay},
		{AppendEndTurn(nil, 0, 1), nil}, // only calling off ends the group's own turn
		{AppendPlanSplit(nil, 0, ofSecond, 0), lineup.ErrOtherSplit},
		{AppendFork(nil, 1, vsr.Fork{}), nil},
		{AppendFork(nil, 1, vsr.Fork{}), lineup.ErrUsed},
		{AppendCallOff(nil, 1), lineup.ErrTooLate},
		{AppendPlanSplit(nil, 0, ofFirst, 0), nil},
		{AppendPlanSplit(nil, 0, ofSecond, 0), lineup.ErrOldMap},
		{AppendSettle(nil, 1), nil},
		{AppendCallOff(nil, 1), lineup.ErrTooLate},
		{AppendPlan(nil, lineup.Plan{Number: 2, Size: 5}), nil},
	} {
		if err := p.commitEntry(step.command).Err; !errors.Is(err, step.want) {
			t.Fatalf("step %d gave %v, not %v", i, err, step.want)
		}
		p.requireRestartChangesNothing(t)
	}
}

func TestAChildDropsGatewaysPositionsAtOnceAndKeepsSharesAsTheyWere(t *testing.T) {
	parent, first, second := releasingPrimary(), claimOf(1, 2, 7), claimOf(1, 2, 8)
	parent.head.Format = uint8(wire.Format5)
	for i := range 2 * pruneStep {
		parent.operate(t, fmt.Sprint("valve", i), true, wire.PositionOpen, fmt.Sprint("commands/", i, "/"), 0)
	}
	parent.expectPositioned(t, parent.shareNow(wire.PositionOpen, first, 0), wire.OK)
	p := parent.split(t, unsplit)
	if p.commitEntry(nil); p.Stats().Consumers != 2 || p.probe().Sizes().PositionNumbers != 2 {
		t.Fatalf("it has %d positions, and room for %d", p.Stats().Consumers, p.probe().Sizes().PositionNumbers)
	}
	for _, want := range []wire.Result{wire.OK, wire.Fenced} {
		if _, got := p.readShare(t, "reader", "", first); got != want {
			t.Errorf("the share's first reader is answered %v, not %v", got, want)
		}
		p.requireRestartChangesNothing(t)
		p.expectPositioned(t, p.shareNow(wire.PositionOpen, second, 0), wire.OK)
	}
}

func TestTheSidesOfASplitDivideAConsumersLag(t *testing.T) {
	parent := releasingPrimary()
	parent.head.Format = uint8(wire.Format5)
	for _, prefix := range []string{"commands/", "meters/"} {
		parent.operate(t, prefix, false, wire.PositionOpen, prefix, 0)
	}
	for range 500 {
		parent.put(t, "commands/1")
		parent.put(t, "meters/1")
	}
	figures := func(p *primary, i int) []int64 {
		c, lags := p.Consumers()()[i], p.Lags(time.Time{})()
		return []int64{int64(c.Lag), c.LagBytes, lags[slices.IndexFunc(lags, func(l Lag) bool { return l.Name == c.Name })].Bytes}
	}
	before := [][]int64{figures(parent, 0), figures(parent, 1)}
	for group, p := range []*primary{parent, parent.split(t, unsplit)} {
		p.commitEntry(nil)
		for i, percent := range []int64{100 - 100*int64(group), 50} { // commands stay in the first group
			for f, got := range figures(p, i) {
				if whole := before[i][f]; got < whole*(percent-2)/100 || got > whole*(percent+2)/100 {
					t.Errorf("group %d: figure %d of consumer %d is %d, and not %d%% of %d", group, f, i, got, percent, whole)
				}
			}
		}
	}
}

func TestAChildsCopiesOfCommandsAreNoLossToAnyReader(t *testing.T) {
	parent := newPrimary2(func(l *Limits) { l.KeepBytes = 0 })
	parent.upgradeTo(wire.Format5)
	parent.upgradeTo(wire.Format6)
	from := wire.Place{After: parent.put(t, "commands/a")}
	parent.put(t, "commands/a")
	last := parent.put(t, "commands/b")
	child := parent.split(t, unsplit)
	release := func(through wire.Commit) {
		for range 3 {
			child.pass(time.Hour)
		}
		if child.Floor() < through {
			t.Fatalf("the child's floor is %d, below record %d", child.Floor(), through)
		}
	}
	release(last)
	for _, prefix := range []string{"commands/a", "commands/", ""} {
		if got := child.readOne(t, prefix, from); got.Result != wire.OK || got.Released {
			t.Errorf("a reader of %q gets %+v", prefix, got)
		}
	}
	if got := child.positionAt(t, wire.PositionOpen, "all", from); got.Result != wire.OK {
		t.Fatalf("a new position gets %+v", got)
	}

	own := child.answered(t, child.visitNow("gw-0", newWrite("commandments", ""))).Replies[0].Commit
	child.positionAt(t, wire.PositionAdvance, "all", wire.Place{After: own})
	release(own)
	if got := child.readOne(t, "", from); got.Result != wire.Truncated {
		t.Errorf("a reader that lacks one of the child's own records gets %+v", got)
	}
}

func TestAfterASplitOfAllEachSideHasTheWholeLagOfItsOwnRecords(t *testing.T) {
	parent := releasingPrimary()
	parent.head.Format = uint8(wire.LatestFormat)
	for _, prefix := range []string{"commands/", "meters/"} {
		parent.operate(t, prefix, false, wire.PositionOpen, prefix, 0)
	}
	for range 500 {
		parent.put(t, "commands/1")
		parent.put(t, "meters/1")
	}
	for group, p := range []*primary{parent, parent.splitBy(t, splitOfAll())} {
		p.commitEntry(nil)
		if c := p.Consumers()(); c[group].Lag < 1000 || c[1-group].Lag > 10 {
			t.Errorf("in group %d the lags are %d for commands, and %d for readings", group, c[0].Lag, c[1].Lag)
		}
	}
}

func splitOfAll() *wire.Map {
	m := plannedSplit(unsplit, 0, 1)
	m.Splits[0].All = true
	return m
}

func TestFormat6TakesASplitOfAllForMalformedAsItsReleaseDoes(t *testing.T) {
	for _, commands := range [][]byte{AppendPlanSplit(nil, 0, splitOfAll(), 0), AppendAdoptMap(nil, 0, splitOfAll())} {
		p := newPrimary()
		p.head.Format = uint8(wire.Format6)
		if err := p.commitEntry(commands).Err; !errors.Is(err, wire.ErrMalformed) || p.Splits().Map != nil {
			t.Errorf("it says %v, and has the map %+v", err, p.Splits().Map)
		}
	}
}

// An operator's program of release 0.6.0 sends such maps. Taking one would give half of the gateways to both groups.
func TestAMapThatForgetsASplitOfAllIsRefused(t *testing.T) {
	p := newPrimary()
	p.head.Format = uint8(wire.LatestFormat)
	p.commitEntry(AppendAdoptMap(nil, 0, splitOfAll()))
	forgetful := plannedSplit(plannedSplit(unsplit, 0, 1), 1, 2)
	p.commitEntry(AppendAdoptMap(nil, 0, forgetful))
	err := p.commitEntry(AppendPlanSplit(nil, 0, forgetful, 0)).Err
	if s := p.Splits(); !errors.Is(err, lineup.ErrOldMap) || !s.Map.Emptied(0) || s.Turn != nil {
		t.Errorf("it says %v, and has %+v", err, s)
	}
}
