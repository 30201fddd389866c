package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

func newSizedPrimary(format wire.Format, limits Limits, g Growth) *primary {
	p := newPrimary()
	p.head.Format = uint8(format)
	p.commitEntry(AppendFirstLimits(nil, limits, g))
	return p
}

func (p *primary) requireLimits(t *testing.T, want capacity.Sizes) {
	t.Helper()
	p.requireRestartChangesNothing(t)
	restart(t, p.Broker)
	for table, g := range p.Gauges() {
		if g.Limit != want[table] {
			t.Fatalf("the limit of the %v is %d, want %d", capacity.Table(table), g.Limit, want[table])
		}
	}
}

func allAt(n int) capacity.Sizes { return capacity.Sizes{n, n, n, n, n} }

func TestAnUpgradedClusterGrowsOnlyItsDefaultLimits(t *testing.T) {
	const many = 30_000_000
	limits := DefaultLimits()
	limits.Topics = 5000
	p := newSizedPrimary(wire.Format4, limits, Growth{})
	for _, receipts := range []int{mostBefore + 1, Automatic} {
		if p.run(AppendConfigure(nil, Limits{Receipts: receipts}, FieldReceipts)) == nil {
			t.Fatalf("format 4 took %d receipts, which version 0.4.0 refuses", receipts)
		}
	}
	p.head.Format = uint8(wire.Format5)
	p.commitEntry(AppendGrow(nil, allAt(many)))
	p.requireLimits(t, capacity.Sizes{many, 5000, many, many, many})
}

func TestALimitThatAnOperatorSetStaysUntilItIsFreed(t *testing.T) {
	const many = 30_000_000
	p := newSizedPrimary(wire.Format5, DefaultLimits(), Growth{})
	p.commitEntry(AppendDecide(nil, LimitChanges(DefaultLimits(), FieldReceipts))) // the value that it has already
	p.commitEntry(AppendGrow(nil, allAt(many)))
	p.requireLimits(t, capacity.Sizes{DefaultLimits().Receipts, many, many, many, many})

	p.commitEntry(AppendDecide(nil, LimitChanges(Limits{Receipts: Automatic}, FieldReceipts)))
	p.commitEntry(AppendGrow(nil, allAt(many)))
	p.requireLimits(t, allAt(many))
	if p.limits.Current().Sessions != DefaultLimits().Sessions {
		t.Errorf("the slots became %d", p.limits.Current().Sessions)
	}

	p.commitEntry(AppendFirstLimits(nil, DefaultLimits(), Growth{Fixed: FieldTopics})) // from a primary that had not applied the log
	p.requireLimits(t, allAt(many))
}

func TestOneCredentialMayMakeTopicsInProportionToTheFleet(t *testing.T) {
	const gateways = 50
	limits := DefaultLimits()
	limits.Topics = 500
	p := newSizedPrimary(wire.Format5, limits, Growth{Automatic: FieldTopics})
	for i := range gateways {
		p.issue(fmt.Sprint("gw", i), 1, fmt.Sprint("commands/", i, "/"))
	}
	warned := p.Stats().FewMakeManyTopics
	if made := p.makeTopics(t, "control", 1000); made != topiclog.FirstTopics+topiclog.FurtherTopicsEach*gateways || warned || !p.Stats().FewMakeManyTopics {
		t.Errorf("it made %d topics for %d gateways, or the warning did not begin with that", made, gateways)
	}
	if made := p.makeTopics(t, "gw0", 1000); made != topiclog.FirstTopics {
		t.Errorf("a gateway then made %d", made)
	}
}

func TestTopicsThatASplitLeavesToAGroupDoNotCountAgainstItsSmallerFleet(t *testing.T) {
	const gateways = 60
	limits := DefaultLimits()
	limits.Topics = 1000
	parent := newSizedPrimary(wire.Format6, limits, Growth{Automatic: FieldTopics})
	for i := range gateways {
		name := fmt.Sprint("gw", i)
		opened := parent.answered(t, parent.visitNow(name, newWrite("t", "")))
		parent.commitEntry(command(name, wire.KindClose, (&wire.Close{Session: opened.Session}).Append(nil)).Append(nil))
	}
	parent.makeTopics(t, "head-end", 6*gateways)
	sides := []*primary{parent, parent.split(t, unsplit)}
	p := sides[wire.Owner(plannedSplit(unsplit, 0, 1), "head-end")]
	p.commitEntry(nil)
	for p.now += 2 * p.limits.Current().Lease; p.pruning.stage != pruned; {
		p.commitEntry(nil)
	}
	p.requireRestartChangesNothing(t)
	if made := p.makeTopics(t, "head-end", 1000); made < topiclog.FurtherTopicsEach*gateways || made > 12*gateways {
		t.Errorf("it has made %d topics for %d gateways", made, gateways)
	}
}

const mostBefore = limits.MaxBeforeFormat5
