package reads

import "corvale.example/harrowgate/internal/proto/wire"

// After a group has gone back in time, its log has commands that the lost history may have carried out or
// cancelled. No gateway gets one until an operator has decided, whichever door it reads at.

// learnWithheld notes which commands are withheld, from the replicas' latest states.
// The edge keeps that while no replica serves, since answers may still arrive.
func (c *Core) learnWithheld(cluster *Cluster) {
	var newest wire.Commit
	for _, r := range cluster.Replicas {
		if r.Serves && r.Commit >= newest {
			newest, c.withheld = r.Commit, r.Withheld
		}
	}
}

// withhold turns a gateway's answer into a refusal if it has a command that waits for the operator, so that later
// commands do not overtake it. After the decision it takes cancelled and uncertain ones out, and has the answer say so.
func (c *Core) withhold(r *reader, a *Answer) {
	w := &c.withheld
	if r.Gateway {
		a.WentBack = w.Through()
	}
	for _, tail := range w.Uncertain {
		if a.follows < tail.End && tail.Shared < a.Through {
			a.UncertainThrough = max(a.UncertainThrough, tail.End)
		}
	}
	if a.Count == 0 || a.follows >= a.WentBack {
		return
	}
	frame, count, waits := make([]byte, wire.DeliveryHeadSize), uint32(0), false
	whole := eachRecord(a, func(record *wire.Record) {
		switch isCommand := !w.Reports.Cover(record.Topic); {
		case isCommand && record.Commit <= w.Cancelled:
		case isCommand && record.Commit <= w.Undecided:
			waits = true // also if it is uncertain: the operator has yet to see it listed, and may call it a report
		case isCommand && w.Uncertain.Have(record.Commit):
		default:
			frame, count = record.AppendStamped(frame), count+1
		}
	})
	switch {
	case waits || !whole:
		c.giveUpJudging(r, a)
	case count < a.Count:
		a.Released, a.Sure = true, true
		a.Foretold = false
		c.replaceRecords(a, frame, count)
	}
}
