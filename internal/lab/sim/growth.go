package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// In a plan with Memory, the receipts and topics begin too few for the fleet, and grow as far as the replicas' memory allows.

// ampleMemory holds the tables of any simulated fleet four times over.
const ampleMemory = 1 << 30

func (p *plan) addGrowth(r *rand.Rand) {
	p.Limits.Receipts, p.Holders = min(p.Limits.Receipts, 3), 0
	p.Growth.Automatic = pick(r, broker.FieldReceipts|broker.FieldTopics, broker.FieldReceipts|broker.FieldTopics, broker.FieldTopics)
	p.Memory = slices.Repeat([]int64{ampleMemory}, p.Replicas)
	if r.IntN(2) == 0 {
		// Any primary has heard from a majority, so it knows of one of these.
		small := pick[int64](r, 1<<10, 4<<10, 8<<10, 16<<10)
		for _, i := range r.Perm(p.Replicas)[:p.Replicas/2+1] {
			p.Memory[i] = small
		}
	}
}

func (p *plan) memoryOf(replica int) func() int64 {
	if replica >= len(p.Memory) {
		return nil
	}
	return func() int64 { return p.Memory[replica] }
}

// furtherTopic returns one of enough topics for a limit of 3 to be raised several times. They all fit in a limit of 64.
func (w *World) furtherTopic() string { return fmt.Sprint("b/further/", w.rand.IntN(40)) }

// meddleWithLimits has an operator fix the limit of the topics while the primary may be raising it, and later perhaps free it again.
func (w *World) meddleWithLimits() {
	set := func(topics int) {
		if !w.healed {
			w.command(broker.AppendConfigure(nil, broker.Limits{Topics: topics}, broker.FieldTopics))
		}
	}
	w.self.after(w.upTo(w.plan.Length/2), func() { set(operatorsTopics) })
	w.self.after(w.upTo(2*w.plan.Length), func() { set(broker.Automatic) })
}

const operatorsTopics = 67

// checkGrowth checks what an entry did to the limits.
func (o *oracle) checkGrowth(before, after *broker.Stats) {
	if before.Commit == 0 || o.w.plan.Memory == nil || before.Limits == broker.DefaultLimits() {
		return
	}
	var raised capacity.Sizes
	for _, t := range []capacity.Table{capacity.Receipts, capacity.Topics} {
		was, is := before.Tables[t], after.Tables[t]
		switch {
		case is.Limit == was.Limit || t == capacity.Topics && is.Limit == operatorsTopics:
		case was.Fixed && is.Fixed, t == capacity.Receipts && o.w.plan.Growth.Automatic&broker.FieldReceipts == 0:
			o.w.failf("the limit of the %v was set by an operator, and went from %d to %d", t, was.Limit, is.Limit)
		case is.Limit < was.Limit && (t == capacity.Receipts || is.Limit < was.Used):
			o.w.failf("the limit of the %v fell by itself, from %d to %d", t, was.Limit, is.Limit)
		case is.Limit > max(was.Limit, is.Used, 4):
			raised[t] = is.Limit
			o.w.count("growth: "+t.String(), 1)
		}
	}
	if smallest := slices.Min(o.w.plan.Memory); raised.Bytes() > smallest {
		o.w.failf("the limits grew to %v, which takes %d bytes, and a majority of the replicas has %d", raised, raised.Bytes(), smallest)
	}
}

// finishGrowth requires a healed cluster with enough memory to have made room for its fleet.
func (w *World) finishGrowth() {
	if w.plan.Memory == nil || slices.Min(w.plan.Memory) < ampleMemory {
		return
	}
	short := func(g capacity.Gauge) bool { return !g.Fixed && g.NearlyFull() }
	for end := w.now + healLimit; ; w.runFor(100 * ms) {
		stats := w.oracle.reference.Stats()
		if stats.Format < wire.Format5 || stats.Full || !slices.ContainsFunc(stats.Tables[:], short) {
			return
		}
		if w.now > end {
			w.failf("a table stays nearly full though there is memory for more: %+v", stats.Tables)
		}
	}
}
