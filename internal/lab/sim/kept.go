package sim

import (
	"math/rand/v2"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
)

// In a plan with Strays, a few records go unread on a small disk. Topics a/ are
// read as they come. b/0 has a named consumer that is mostly away, and b/1 has
// none, unless one of everything turns up late.

// maxStrays writes to b/ fit the room for kept records in the smallest such disk.
const maxStrays = 60

func (p *plan) addStrays(r *rand.Rand) {
	p.Strays, p.Consumers, p.Limits.Topics = pick(r, 0.02, 0.1, 0.4), pick(r, 1, 2, 4, 5), 64
	p.DiskBudget, p.SegmentSize = pick[int64](r, 48<<10, 96<<10), 1024
	p.VSR.CheckpointBytes = min(p.VSR.CheckpointBytes, 4096)
}

// strayFollowers gives each follower's prefix in such a plan, and whether it has a name.
var strayFollowers = []struct {
	prefix string
	named  bool
}{{"a/", true}, {"b/0", true}, {"", false}, {"b/", false}, {"", true}}

// topic chooses the topic of a device's next write.
func (w *World) topic() string {
	switch {
	case w.plan.Strays == 0 && w.plan.Memory != nil && w.chance(0.3):
		return w.furtherTopic()
	case w.plan.Strays == 0:
		return pick(w.rand, topics[w.rand.IntN(4)], topics[w.rand.IntN(5)])
	case w.strays < maxStrays && w.chance(w.plan.Strays):
		w.strays++
		return pick(w.rand, "b/0", "b/1")
	}
	return pick(w.rand, "a/0", "a/1")
}

// tallyKept counts what became of the unread records.
func (o *oracle) tallyKept(before, after *broker.Stats) {
	switch {
	case after.KeptRecords > before.KeptRecords:
		o.w.count("kept: records copied", 1)
	case after.KeptRecords < before.KeptRecords:
		o.w.count("kept: records freed", 1)
	}
	if k := o.reference.Keeping(); len(k.Parcels) > 0 && k.Oldest > o.oldestParcel {
		if o.oldestParcel != 0 && after.KeptRecords == before.KeptRecords {
			o.w.count("kept: parcel renewed", 1)
		}
		o.oldestParcel = k.Oldest
	}
}

// checkReadable reads a successor's records through a commit number.
func (s *successor) checkReadable(log logread.Log, through wire.Commit) {
	serve, q := s.w.offline(s.state, log), logread.Query{Fetch: wire.Fetch{Until: through}}
	for q.After < through {
		if err := serve(&q); err != nil || q.Answer.Result != wire.OK {
			s.w.failf("a successor cannot be read after %d: %v, %v", q.After, q.Answer.Result, err)
		}
		a := q.Answer
		a.Data, a.Through = q.Answer.Data, min(a.Through, through)
		s.w.oracle.read(-1, &wire.Fetch{After: q.After}, &a, a.Released)
		q.After, q.Onward, q.Accepted = a.Through, a.Onward, a.Accepted
	}
	s.w.count("archive: salvaged", uint64(len(s.state.Archiving().Proved())))
	s.w.count("kept: salvaged", uint64(s.state.Stats().KeptRecords))
}
