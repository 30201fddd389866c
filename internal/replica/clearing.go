package replica

import (
	"cmp"
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// With many topics, a primary that is short of space does not wait for the sweep. It clears the oldest stretch of the log: it reads that,
// has the topics of its read records visited, and keeps the few records that remain. So freeing log takes time in proportion to that log.
const (
	// manyTopics is the default of Config.ManyTopics. A pass over so many takes about 100 entries.
	manyTopics = 200_000
	// A step reads from leastClearing bytes of log, and four times as much after each step that passes all it read,
	// up to mostClearing or clearingRecords. Applying waits about a microsecond for each record.
	leastClearing, mostClearing, clearingRecords = 64 << 10, 16 << 20, 1 << 15
	// clearingCost is about the log that a small step takes.
	clearingCost = 400
	// clearingPause follows a step that finds nothing to release.
	clearingPause = 50 * time.Millisecond
)

// A clearer is a primary's progress in clearing. Its steps take the place of the keeper's.
type clearer struct {
	due  time.Duration
	size int // of the next step; 0 for the least
}

func (n *Node) hasManyTopics() bool {
	return n.applied.gauges[capacity.Topics].Used >= n.config.ManyTopics
}

// wantsClearing reports whether a step is due.
func (n *Node) wantsClearing(now time.Duration) bool {
	t, a := n.term, &n.applied
	// If a parcel is older than the stretch, that must be renewed first.
	if k := &a.keeping; !n.hasManyTopics() || now < t.clearer.due || k.Through >= k.Swept || k.Through < a.archive.Local() || k.NeededFrom() < k.Through {
		return false
	}
	s := n.budget.Space(0)
	return (t.refusing || s.Room < s.Capacity/16) && !n.spentForCopies() && n.Format().Has(rule.VisitsOutOfTurn)
}

// A clearing is one step.
type clearing struct {
	term    *term
	read    logread.Remains // all the stretch's records
	records broker.Stretch
}

// clear takes a step. Each part of it may be late, since a visit releases only what any other would, and a keep command copies all that remains.
func (n *Node) clear() {
	t, k := n.term, n.applied.keeping
	size := int(min(int64(cmp.Or(t.clearer.size, leastClearing)), n.keepingBudget()/32))
	room := min(KeptLimit(n.keepingBudget()), cmp.Or(k.Limit/sparedShare, math.MaxInt64)) - k.Bytes + t.keeper.slack.total
	reader := n.machine.broker.NewReader(coldlog.NewLog(n.archivist.cache, n.applied.archive.List, n.machine.broker.NewDecoder(), n.disk, nil))
	reader.IncludeReleased()
	c := &clearing{term: t}
	var err error
	t.keeper.busy = true
	n.host.Spawn(func() {
		if c.read, err = reader.LogRemains(k.Through, k.Swept, size, size+vsr.MaxBody, size); err == nil {
			err = c.list()
		}
	}, func() {
		if err != nil || n.term != t {
			n.endClearing(c, false)
			return
		}
		var worth int
		var visits broker.Visits
		n.Query(func(b *broker.Broker) { worth, visits = b.PlanVisits(c.records, int(min(max(0, room), maxKeepStep))) }, func() {
			t.clearer.size = min(4*size, mostClearing)
			if worth < len(c.records) {
				t.clearer.size = 0
			}
			if n.term != t || !c.cut(worth) || len(visits) == 0 && c.read.Through == k.Swept {
				n.endClearing(c, false)
				return
			}
			n.visitThenKeep(c, visits)
		})
	})
}

// list finds the records in what was read.
func (c *clearing) list() error {
	var record wire.Record
	for rest := c.read.Records; len(rest) > 0; {
		next, err := record.NextStamped(rest)
		if err != nil {
			return err
		} else if len(c.records) == clearingRecords {
			c.read.Through = record.Commit - 1
			break
		}
		c.records, rest = append(c.records, broker.StretchRecord{Topic: record.Topic, Commit: record.Commit, Size: len(rest) - len(next)}), next
	}
	return nil
}

// cut ends the stretch after so many records, and reports whether what is left of it is worth a step.
func (c *clearing) cut(records int) bool {
	if records < len(c.records) {
		c.read.Through, c.read.Examined, c.records = c.records[records].Commit-1, c.read.Examined*records/len(c.records), c.records[:records]
	}
	return c.read.Examined >= budget.LeastGain*clearingCost
}

func (n *Node) visitThenKeep(c *clearing, visits broker.Visits) {
	var command []byte
	n.host.Spawn(func() { command = broker.AppendVisits(nil, visits) }, func() {
		n.commitClearing(c, command, func() {
			var places []int
			n.Query(func(b *broker.Broker) { places = b.Remaining(c.records) }, func() {
				kept := c.remains(places)
				if len(kept.Records) > maxKeepStep { // a new reader holds them
					n.endClearing(c, false)
					return
				}
				n.counts.KeptCopied += uint64(len(kept.Records))
				n.commitClearing(c, broker.AppendKeep(nil, &kept), func() { n.endClearing(c, true) })
			})
		})
	})
}

// remains returns the stretch with just the records at some places.
func (c *clearing) remains(places []int) logread.Remains {
	kept, start := logread.Remains{After: c.read.After, Through: c.read.Through}, 0
	for i := 0; len(places) > 0; start, i = start+c.records[i].Size, i+1 {
		if i == places[0] {
			kept.Records, places = append(kept.Records, c.read.Records[start:][:c.records[i].Size]...), places[1:]
		}
	}
	return kept
}

func (n *Node) commitClearing(c *clearing, command []byte, then func()) {
	if n.term != c.term {
		return
	}
	n.commit(sender{numbers: 1}, command, func(_ wire.Commit, err error) {
		if err != nil {
			n.endClearing(c, false)
		} else {
			then()
		}
	})
}

// endClearing lets the keeper go on. It does so at the next tick, unless the step has gained something.
func (n *Node) endClearing(c *clearing, gained bool) {
	t, now := c.term, n.host.Now()
	if t.keeper.busy = false; !gained {
		t.clearer = clearer{due: now + clearingPause}
	} else if n.term == t && n.wantsClearing(now) {
		n.clear()
	} else {
		t.clearer.size = 0
	}
}
