package audit

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

const fleetText = `
duration = 10
table_cap = 4
[[group]]
name = "g"
count = 4
arrival = "periodic"
interval = 1
[[consumer]]
name = "c"
`

// world is a run that went right: four gateways made ten writes each, in turn. A test spoils it.
type world struct {
	s        *scenario.Scenario
	log      []Record
	replies  map[write]Reply
	outcomes map[write]record.Outcome
	// Unless set, replica 4 and the consumer have the log.
	replica4, consumed []Record
	edit               func(*record.Set)
}

type write struct {
	id scenario.ID
	n  uint64
}

func newWorld(t *testing.T) *world {
	t.Helper()
	s, err := scenario.Parse([]byte(fleetText))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{s: s, replies: map[write]Reply{}, outcomes: map[write]record.Outcome{}, edit: func(*record.Set) {}}
	for n := range uint64(10) {
		for id := range scenario.ID(4) {
			w.run(id, n)
		}
	}
	return w
}

// run appends a write's record, and replies to it.
func (w *world) run(id scenario.ID, n uint64) {
	i := uint64(len(w.log))
	r := Record{
		Commit: 1000 * (i + 1), Topic: "$drill/g/0", Offset: i, Credential: string(AppendCredential(nil, w.s, id)),
		Session: 7, Request: i + 1, Payload: w.s.Payload(nil, id, n),
	}
	w.log, w.replies[write{id, n}] = append(w.log, r), Reply{r.Commit, r.Offset, r.Session, r.Request}
}

func (w *world) dropLast() { w.log = w.log[:len(w.log)-1] }

func (w *world) readThrough(commit uint64) {
	w.edit = func(s *record.Set) { s.Observer.Unread = s.Observer.End - commit }
}

func (w *world) down(replicas ...int) { w.edit = func(s *record.Set) { s.Observer.Down = replicas } }

func (w *world) thin() { w.edit = func(s *record.Set) { Thin(s.Observer, w.s, 0) } }

// twoLogs puts the last gateway's records in a second log, which a test may then spoil.
func (w *world) twoLogs(spoil func(first, second *record.Observer)) {
	w.edit = func(s *record.Set) {
		first, second := s.Observer, *s.Observer
		first.Of, second.Of, second.Index = 2, 2, 1
		first.Stored, second.Stored, second.Replicas = first.Stored[:3:3], first.Stored[3:], slices.Clone(first.Replicas)
		spoil(first, &second)
		s.Logs = []*record.Observer{first, &second}
	}
}

func outside(t *testing.T, text string) []record.Fault {
	t.Helper()
	f, err := record.ParseFault(text)
	if err != nil {
		t.Fatal(err)
	}
	return []record.Fault{f}
}

// witnessed has the replicas read by witnesses, of which those in missing left no record.
func (w *world) witnessed(t *testing.T, faults []record.Fault, missing ...int) {
	before := w.edit
	w.edit = func(s *record.Set) {
		before(s)
		o := s.Observer
		o.Log, o.Away, o.Faults = new(o.Replicas[0]), make([]bool, len(o.Replicas)), faults
		o.Log.Index = record.AnyReplica
		var witnesses []*record.Witness
		for i, r := range o.Replicas {
			if o.Replicas[i] = (record.Replica{Index: i}); !slices.Contains(missing, i) {
				witnesses = append(witnesses, &record.Witness{End: o.End, Replica: r})
			}
		}
		if err := o.AddWitnesses(witnesses); err != nil {
			t.Error(err)
		}
	}
}

func (w *world) audit() (record.Findings, *record.Observer) {
	orLog := func(records []Record) []Record {
		if records == nil {
			return w.log
		}
		return records
	}
	o := &record.Observer{End: 100_000, Table: record.Table{Peak: 4}, Consumers: []record.Consumer{{Sources: make([]record.Sequence, 1)}}}
	ledger := NewLedger(w.s)
	for _, r := range w.log {
		ledger.Add(&r)
	}
	ledger.Close(o)
	for i, log := range [][]Record{w.log, w.log, w.log, w.log, orLog(w.replica4)} {
		replica := record.Replica{Index: i, Through: o.End}
		for _, r := range log {
			ExtendReplica(&replica, 0, &r)
		}
		o.Replicas = append(o.Replicas, replica)
	}
	for _, r := range orLog(w.consumed) {
		Extend(&o.Consumers[0].Sources[0], &r)
	}
	set := &record.Set{Scenario: w.s, Observer: o, Shards: []*record.Shard{{Of: 2}, {Index: 1, Of: 2}}}
	for id := range scenario.ID(4) {
		tally := Tally{record.Device{ID: id}}
		for n := range uint64(10) {
			if outcome, ok := w.outcomes[write{id, n}]; ok {
				tally.Ended(n, outcome)
			} else {
				tally.Replied(n, w.replies[write{id, n}])
			}
		}
		set.Shards[id%2].Devices = append(set.Shards[id%2].Devices, tally.Device)
	}
	w.edit(set)
	return Check(set), o
}

func TestPlantedViolations(t *testing.T) {
	last := write{3, 9}
	spoil := func(records []Record) []Record {
		records = slices.Clone(records)
		records[20].Payload = bytes.Clone(records[20].Payload)
		records[20].Payload[100] ^= 1
		return records
	}
	for _, c := range []struct {
		name, want string // want is the kinds of violation
		plant      func(*world)
	}{
		{"nothing wrong", "", func(*world) {}},
		{"writes without a reply ran", "", func(w *world) {
			for n, outcome := range []record.Outcome{record.Unknown, record.Unknown, record.ReplyLost, record.Abandoned, record.Pending} {
				w.outcomes[write{1, uint64(n + 3)}] = outcome
			}
		}},
		{"an unknown write did not run", "", func(w *world) { w.outcomes[last] = record.Unknown; w.dropLast() }},
		{"a rejected write did not run", "", func(w *world) { w.outcomes[last] = record.Rejected; w.dropLast() }},
		{"an acknowledged write is missing", Lost, (*world).dropLast},
		{"a receipt lied", Lost, func(w *world) { w.outcomes[last] = record.ReplyLost; w.dropLast() }},
		{"a gateway has no records at all", Lost, func(w *world) { w.edit = func(s *record.Set) { s.Observer.Stored = s.Observer.Stored[1:] } }},
		{"the observer did not reach a write", Unfinished, func(w *world) { w.dropLast(); w.readThrough(39_999) }},
		{"the observer did not reach a write known by receipt", Unfinished, func(w *world) {
			w.outcomes[last] = record.ReplyLost
			w.dropLast()
			w.readThrough(39_999)
		}},
		{"the observer passed the place of a missing write", Unfinished + "; " + Lost, func(w *world) { w.dropLast(); w.readThrough(40_000) }},
		{"the observer read a later write than a missing one", Unfinished + "; " + Lost, func(w *world) {
			w.dropLast()
			w.edit = func(s *record.Set) { s.Observer.Unread, s.Observer.Stored[3].Marks[4] = s.Observer.End-39_999, 0 }
		}},
		{"the observer stopped before a shard", Unfinished, func(w *world) {
			w.dropLast()
			w.edit = func(s *record.Set) { s.Observer.End, s.ShardsEnded = 39_999, 1 }
		}},
		{"no primary said where the log ends", Unfinished, func(w *world) {
			w.dropLast()
			w.edit = func(s *record.Set) { s.Observer.End, s.Observer.NoPrimary = 39_999, true }
		}},
		{"the cluster lost the end of its log", Lost, func(w *world) { w.dropLast(); w.edit = func(s *record.Set) { s.Observer.End = 39_999 } }},
		{"a retry ran again", Doubled, func(w *world) { first := w.replies[last]; w.run(3, 9); w.replies[last] = first }},
		{"an unknown write ran twice", Doubled, func(w *world) { w.outcomes[last] = record.Unknown; w.run(3, 9) }},
		{"a rejected write ran", RejectedRan, func(w *world) { w.outcomes[write{2, 5}] = record.Rejected }},
		{"a reply has another offset", WrongReply, func(w *world) { r := w.replies[last]; r.Offset++; w.replies[last] = r }},
		{"two replies are swapped", WrongReply, func(w *world) {
			w.replies[last], w.replies[write{3, 8}] = w.replies[write{3, 8}], w.replies[last]
		}},
		{"a wrong reply beside an unknown write", WrongReply, func(w *world) {
			w.outcomes[write{3, 8}], w.replies[last] = record.Unknown, Reply{}
		}},
		{"a write that was never made", Phantom, func(w *world) { w.run(0, 10) }},
		{"a write with an absurd number", Phantom, func(w *world) { w.run(0, 1<<60) }},
		{"a gateway that does not exist", Phantom, func(w *world) { w.run(4, 0) }},
		{"a flipped bit", Damaged, func(w *world) { w.log = spoil(w.log) }},
		{"another gateway's credential", Damaged, func(w *world) { w.log[5].Credential = "$drill/g-0" }},
		{"another topic", Damaged, func(w *world) { w.log[5].Topic = "$drill/g/1" }},
		{"an offset is skipped", BadNumbering, func(w *world) { w.outcomes[last] = record.Unknown; w.log[39].Offset++ }},
		{"an old session writes on", TwoSessions, func(w *world) { w.outcomes[last] = record.Unknown; w.log[39].Session-- }},
		{"a replica has other bytes", ReplicasDisagree, func(w *world) { w.replica4 = spoil(w.log) }},
		{"a replica lacks the tail", ReplicasDisagree, func(w *world) { w.replica4 = w.log[:30] }},
		{"a replica has another order", ReplicasDisagree, func(w *world) {
			w.replica4 = slices.Clone(w.log)
			slices.Reverse(w.replica4[:2])
		}},
		{"a replica lost records after they were read", ReplicasDisagree, func(w *world) {
			w.edit = func(s *record.Set) { s.Observer.Rereads = []record.Replica{{Through: s.Observer.End}} }
		}},
		{"records were retired while a replica was away", "", func(w *world) {
			w.replica4 = w.log[20:]
			w.edit = func(s *record.Set) { s.Observer.Replicas[4].Skipped = [][2]uint64{{0, 20_000}} }
		}},
		{"a replica never came back", Unfinished, func(w *world) { w.edit = func(s *record.Set) { s.Observer.Replicas[2].Through-- } }},
		{"a replica was killed for good", "", func(w *world) {
			w.edit = func(s *record.Set) {
				s.Observer.Replicas[2].Through, s.Observer.Faults = 0, []record.Fault{{What: "kill replica 2 (the primary)", Forever: true}}
			}
		}},
		{"the witnesses agree", "", func(w *world) { w.witnessed(t, nil) }},
		{"a witness's replica differs", ReplicasDisagree, func(w *world) { w.replica4 = spoil(w.log); w.witnessed(t, nil) }},
		{"the only witness differs from the observer", ReplicasDisagree + "; " + Unfinished, func(w *world) {
			w.replica4 = spoil(w.log)
			w.witnessed(t, nil, 0, 1, 2, 3)
		}},
		{"a witness's record is missing", Unfinished, func(w *world) { w.witnessed(t, nil, 3) }},
		{"a fault excuses the two that it names", "", func(w *world) { w.witnessed(t, outside(t, "9:replicas 1 and 3 lost"), 1, 3) }},
		{"a fault excuses replicas of this group", "", func(w *world) { w.witnessed(t, outside(t, "9:replicas 0-1, 1-2 and 0-3 lost"), 1, 3) }},
		{"a fault excuses none of another group", Unfinished, func(w *world) { w.witnessed(t, outside(t, "9:replica 1-1 lost"), 1) }},
		{"a fault excuses no other", Unfinished, func(w *world) { w.witnessed(t, outside(t, "9:replica 1 lost"), 1, 3) }},
		{"a fault on an edge excuses none", Unfinished, func(w *world) { w.down(1, 3); w.witnessed(t, outside(t, "9:edge 1 lost"), 1, 3) }},
		{"a fault that ended excuses none", Unfinished, func(w *world) { w.witnessed(t, outside(t, "5-9:replica 1 cut off"), 1) }},
		{"a role excuses a replica that is down", "", func(w *world) { w.down(1); w.witnessed(t, outside(t, "9:primary lost"), 1) }},
		{"a role excuses only one", Unfinished, func(w *world) { w.down(1, 3); w.witnessed(t, outside(t, "9:primary lost"), 1, 3) }},
		{"a role excuses none that serves", Unfinished, func(w *world) { w.witnessed(t, outside(t, "9:primary lost"), 1) }},
		{"no fault excuses three witnesses", Unfinished, func(w *world) { w.witnessed(t, outside(t, "9:replicas 1, 2, 3 lost"), 1, 2, 3) }},
		{"a thinned record is whole", "", (*world).thin},
		{"a thinned record lacks a write", Lost, func(w *world) { w.dropLast(); w.thin() }},
		{"a thinned record has a rejected write", RejectedRan, func(w *world) { w.outcomes[write{2, 5}] = record.Rejected; w.thin() }},
		{"a thinned record has another reply", WrongReply, func(w *world) { w.replies[last] = Reply{}; w.thin() }},
		{"a thinned record has a write too many", Phantom, func(w *world) { w.run(0, 10); w.thin() }},
		{"a witness fell behind retention", Unfinished, func(w *world) {
			w.edit = func(s *record.Set) { s.Observer.Replicas[4].Skipped = [][2]uint64{{0, 20_000}} }
			w.witnessed(t, nil)
		}},
		{"the table overflowed", OverCap, func(w *world) { w.edit = func(s *record.Set) { s.Observer.Table.Peak++ } }},
		{"the consumer missed a record", ConsumerWrong, func(w *world) { w.consumed = w.log[1:] }},
		{"the consumer ran out of time", Unfinished, func(w *world) {
			w.consumed, w.edit = w.log[:39], func(s *record.Set) { s.Observer.Consumers[0].Unfinished = true }
		}},
		{"the consumer saw one twice and missed one", ConsumerWrong, func(w *world) { w.consumed = slices.Concat(w.log[:1], w.log[:39]) }},
		{"the consumer got other bytes", ConsumerWrong, func(w *world) { w.consumed = spoil(w.log) }},
		{"nothing wrong in two logs", "", func(w *world) { w.twoLogs(func(_, _ *record.Observer) {}) }},
		{"a gateway has records in two logs", Split, func(w *world) {
			w.twoLogs(func(first, second *record.Observer) { first.Stored = append(first.Stored, second.Stored...) })
		}},
		{"the second log lost a write", Lost, func(w *world) { w.dropLast(); w.twoLogs(func(_, _ *record.Observer) {}) }},
		{"an unread log excuses no loss in another", Unfinished + "; " + Lost, func(w *world) {
			w.dropLast()
			w.twoLogs(func(first, _ *record.Observer) { first.Unread = first.End - 39_999 })
		}},
		{"the second log's table is over its cap", OverCap, func(w *world) { w.twoLogs(func(_, second *record.Observer) { second.Table.Peak++ }) }},
		{"a shard's record is missing", Unfinished, func(w *world) { w.edit = func(s *record.Set) { s.Shards, s.Missing = s.Shards[:1], []int{1} } }},
		{"a shard skipped a write", Unfinished, func(w *world) {
			w.outcomes[last] = record.Pending
			w.dropLast()
			w.edit = func(s *record.Set) { s.Shards[1].Devices[1].Writes-- }
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			c.plant(w)
			found, _ := w.audit()
			var kinds []string
			for _, f := range found {
				kinds = append(kinds, f.Kind)
			}
			if got := strings.Join(kinds, "; "); got != c.want {
				t.Errorf("found %+v, want %q", found, c.want)
			}
		})
	}
}

func TestOutOfOrderPairs(t *testing.T) {
	w := newWorld(t)
	w.log = w.log[:32]
	for id := range scenario.ID(4) {
		w.run(id, 9)
		w.run(id, 8)
	}
	if found, o := w.audit(); len(found) != 1 || found[0].Kind != Reordered || found[0].Count != 4 || o.OutOfOrder != 4 {
		t.Errorf("found %+v and %d pairs", found, o.OutOfOrder)
	}
}

func TestRepeatedRepliesMustAgree(t *testing.T) {
	var recent RecentReplies
	for range 2 {
		for n := range uint64(16) {
			if !recent.Agrees(Reply{Commit: n, Session: 5, Request: n}) {
				t.Fatalf("the reply to request %d does not agree with itself", n)
			}
		}
	}
	if recent.Agrees(Reply{Commit: 99, Session: 5, Request: 0}) {
		t.Error("a second, different reply was not noticed")
	}
}

func TestStates(t *testing.T) {
	for want, digest := range map[string]string{"": "aa", ReplicasDisagree: "bb", Unfinished: ""} {
		var states States
		var o record.Observer
		states.Add(0, 10, "aa", 3)
		states.Add(1, 11, "cc", 3)
		if digest != "" {
			states.Add(2, 10, digest, 3)
		}
		states.Close(&o)
		if got := append(o.Findings, record.Finding{})[0].Kind; got != want {
			t.Errorf("digest %q: found %q, want %q", digest, got, want)
		}
	}
}
