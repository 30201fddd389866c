// Package audit checks a drill against the four checks of scenarios/FORMAT.md, and that each
// gateway's writes kept their order. It knows a write only by the identity in its payload,
// and imports nothing of the product.
//
// No list of writes leaves any machine. A shard keeps a Tally for each device: how many writes
// it made, a digest of the replies, and the exceptions. The observer keeps a Ledger: for each
// device the same digest, made from the records, and one byte for each write. Check compares them.
package audit

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// The kinds of violation.
const (
	Lost             = "acknowledged write lost"
	Doubled          = "write took effect twice"
	RejectedRan      = "rejected write took effect"
	WrongReply       = "reply differs from the record"
	RepliesDiffer    = "replies to one write differ"
	Split            = "gateway wrote in two groups"
	Reordered        = "writes out of order"
	Phantom          = "record that nobody wrote"
	Damaged          = "record damaged"
	BadNumbering     = "records misnumbered"
	TwoSessions      = "credential used two sessions at once"
	ReplicasDisagree = "replicas disagree"
	OverCap          = "session table over its cap"
	ActiveEvicted    = "active session evicted"
	ConsumerWrong    = "consumer saw the wrong records"
	Unfinished       = "run could not be checked in full"
	Crashed          = "process ended by itself"
)

// Check returns every violation in a run.
func Check(set *record.Set) record.Findings {
	found := record.Findings{}
	stored, made := newByDevice[storedIn](set.Scenario), newByDevice[*record.Device](set.Scenario)
	for _, o := range set.Observers() {
		checkLog(&found, set.Scenario, o)
		for i := range o.Stored {
			s := &o.Stored[i]
			// Its writes would have no one order, and a retry could run in both.
			if other := stored.at(s.ID).log; other != nil {
				found.Add(Split, "%s has records in groups %d and %d", set.Scenario.Name(s.ID), other.Index, o.Index)
			}
			*stored.at(s.ID) = storedIn{s, o}
		}
	}
	for _, i := range set.Missing {
		found.Add(Unfinished, "there is no record of shard %d", i)
	}
	for _, shard := range set.Shards {
		found.Merge(shard.Findings)
		for i := range shard.Devices {
			d := &shard.Devices[i]
			checkDevice(&found, set, d, *stored.at(d.ID))
			*made.at(d.ID) = d
		}
		checkSchedule(&found, set.Scenario, shard, made)
	}
	for _, s := range set.Observer.Stored {
		if *made.at(s.ID) == nil && !slices.Contains(set.Missing, s.ID.Index()%set.Shards[0].Of) {
			found.Add(Phantom, "%s has records, but never ran", set.Scenario.Name(s.ID))
		}
	}
	checkListeners(&found, set)
	return found
}

// byDevice has a value for each of a scenario's devices. For ten million, a map would take several times the memory.
type byDevice[T any] struct {
	gateways [][]T // by group
	clones   map[scenario.ID]*T
}

func newByDevice[T any](s *scenario.Scenario) *byDevice[T] {
	all := &byDevice[T]{clones: map[scenario.ID]*T{}}
	for i := range s.Groups {
		all.gateways = append(all.gateways, make([]T, s.Groups[i].Count))
	}
	return all
}

// at takes an id that the scenario has.
func (all *byDevice[T]) at(id scenario.ID) *T {
	if id.Copy() == 0 {
		return &all.gateways[id.Group()][id.Index()]
	}
	if all.clones[id] == nil {
		all.clones[id] = new(T)
	}
	return all.clones[id]
}

// storedIn is a device's records, and the log that has them. It is zero if there are none.
type storedIn struct {
	*record.Stored
	log *record.Observer
}

// checkLog checks what concerns one log alone.
func checkLog(all *record.Findings, s *scenario.Scenario, o *record.Observer) {
	found := record.Findings{}
	found.Merge(o.Findings)
	if o.Unread > 0 {
		found.Add(Unfinished, "the records of commits %d to %d were not read", o.End-o.Unread+1, o.End)
	}
	checkReplicas(&found, o)
	checkConsumers(&found, s, o)
	if o.Table.Peak > s.TableCap {
		found.Add(OverCap, "%d sessions, with a cap of %d", o.Table.Peak, s.TableCap)
	}
	if o.Of > 1 {
		found.Label(fmt.Sprintf("group %d: ", o.Index))
	}
	all.Merge(found)
}

// checkSchedule checks the drill itself: a shard that skipped writes would pass too easily.
func checkSchedule(found *record.Findings, s *scenario.Scenario, shard *record.Shard, devices *byDevice[*record.Device]) {
	for d := range s.Devices(shard.Index, shard.Of) {
		var made uint64
		if told := *devices.at(d.ID); told != nil {
			made = told.Writes
		}
		if due := d.Writes(); made != due {
			found.Add(Unfinished, "%s made %d writes, and the scenario has %d", s.Name(d.ID), made, due)
		}
	}
}

// outOfReach reports whether a write that has no record may have one beyond those that were read.
// It cannot if a later write of its device was read, or if the device's replies name only commits that were.
func outOfReach(set *record.Set, d *record.Device, stored *storedIn, n uint64, replied bool) bool {
	return slices.ContainsFunc(set.Observers(), func(o *record.Observer) bool {
		cutShort := o.Unread > 0 || o.NoPrimary || set.ShardsEnded > set.ObserverEnded
		return (stored.log == nil || stored.log == o) && cutShort && n >= extent(stored.Stored) && (!replied || d.LastCommit > o.End-o.Unread)
	})
}

var noRecords record.Stored

func checkDevice(found *record.Findings, set *record.Set, d *record.Device, in storedIn) {
	if in.Stored == nil {
		in.Stored = &noRecords
	}
	s, stored := set.Scenario, in.Stored
	var marks uint64
	complete, onlyReplied := true, true
	exceptions := d.Exceptions
	for n := range max(d.Writes, extent(stored)) {
		mark := markOf(stored, n)
		if len(exceptions) > 0 && n >= exceptions[0].From+exceptions[0].Count {
			exceptions = exceptions[1:]
		}
		var outcome record.Outcome
		if len(exceptions) > 0 && n >= exceptions[0].From {
			outcome = exceptions[0].Outcome
		}
		replied := outcome == "" && n < d.Writes
		switch {
		case mark == 0 && (replied || outcome == record.ReplyLost):
			if outOfReach(set, d, &in, n, replied) {
				found.Add(Unfinished, "write %d of %s was acknowledged, and the observer stopped short of it", n, s.Name(d.ID))
			} else {
				found.Add(Lost, "write %d of %s", n, s.Name(d.ID))
			}
			complete = false
		case mark != 0 && n >= d.Writes:
			found.Add(Phantom, "write %d of %s, which made only %d", n, s.Name(d.ID), d.Writes)
		case mark != 0 && outcome == record.Rejected:
			found.Add(RejectedRan, "write %d of %s", n, s.Name(d.ID))
		}
		if replied {
			marks += uint64(mark)
		} else if mark != 0 {
			onlyReplied = false
		}
	}
	// A record whose writer got no reply is in the observer's digest and not in the shard's.
	// The marks are weaker, but can be summed over exactly the writes that had replies.
	thinned := stored.Count > 0
	if complete && (!thinned && marks != d.Marks || onlyReplied && stored.Replies != d.Replies) {
		found.Add(WrongReply, "a write of %s", s.Name(d.ID))
	}
}

func checkConsumers(found *record.Findings, s *scenario.Scenario, o *record.Observer) {
	for i, c := range s.Consumers {
		for j, g := range c.Sources {
			switch saw, want := o.Consumers[i].Sources[j], o.Groups[g]; {
			case saw.Count < want.Count && o.Consumers[i].Unfinished, saw.Count > want.Count && o.Unread > 0:
				found.Add(Unfinished, "%s had read %d records of %s by the end, and the observer %d", c.Name, saw.Count, s.Groups[g].Name, want.Count)
			case saw.Count != want.Count:
				found.Add(ConsumerWrong, "%s saw %d records of %s, which has %d", c.Name, saw.Count, s.Groups[g].Name, want.Count)
			case saw != want:
				found.Add(ConsumerWrong, "%s saw records of %s that differ in content or order", c.Name, s.Groups[g].Name)
			}
		}
	}
}
