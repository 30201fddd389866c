package capacity

// One account of a replica's disk budget serves to size it, to judge a size limit, and to keep to that limit:
//
//	| log | its index, up to a twentieth | two checkpoints | room for the delay of trimming | the reserve |
//	0                                                     80%                              90%          100%
//
// A checkpoint that is received from a peer takes the place of the older one.

// checkpointElementBytes is about what one element adds to a checkpoint, without a topic's name. A receipt's includes a voucher.
var checkpointElementBytes = Sizes{Receipts: 55, Topics: 18, Tags: 30, Positions: 45, Holds: 45}

// CheckpointBytes estimates what the tables add to a checkpoint, without the names of topics.
func (gs *Gauges) CheckpointBytes() (total int64) {
	for t, g := range gs {
		total += int64(g.Used) * int64(checkpointElementBytes[t])
	}
	return total
}

// MostSizeLimit is LargestSizeLimit for a small state.
func MostSizeLimit(budget int64) int64 { return budget / 4 * 3 }

// LargestSizeLimit returns the largest limit on the log's size that keeps writes going within a disk budget, beside
// checkpoints of a size. It changes in steps, and is at least an eighth of the budget: with less, the budget is too small for the state.
func LargestSizeLimit(budget, checkpoint int64) int64 {
	room, step := (budget/5*4-2*checkpoint)/21*20, max(1, budget/64)
	if room >= MostSizeLimit(budget) {
		return MostSizeLimit(budget)
	}
	return max(room/step*step, budget/8)
}

// budgetFor returns a disk budget that holds so much log, beside checkpoints of a size. It allows for a third, which makes writing them cheaper.
func budgetFor(log, checkpoint int64) int64 { return max(log/3*4, (log+log/20+3*checkpoint)*5/4) }
