package verify

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

const ms = time.Millisecond

// A story is a small record that keeps every promise, with its exchanges named for doctoring.
type story struct {
	history.History
	named map[string]int
}

func (s *story) call(name string) *history.Call     { return &s.Calls[s.named[name]] }
func (s *story) answer(name string) *history.Answer { return &s.Answers[s.named[name]] }
func (s *story) reply(name string) *history.Reply   { return &s.answer(name).Replies[0] }

func (s *story) exchange(name string, at history.Time, c history.Call, a history.Answer) {
	s.named[name] = len(s.Calls)
	c.ID, c.At, c.Credential = len(s.Calls)+1, at, cmp.Or(c.Credential, "raw")
	a.Call, a.At, a.First = c.ID, at+ms, c.First
	s.Calls, s.Answers = append(s.Calls, c), append(s.Answers, a)
}

// setLog makes every replica show the records.
func (s *story) setLog(records ...history.Record) {
	s.Records, s.Readings = records, nil
	for _, reader := range []string{"replica 0", "replica 1", "replica 2"} {
		reading := history.Reading{Reader: reader, Asked: 60 * time.Second, Through: 99, Fresh: true, Final: true}
		for i := range records {
			reading.Records = append(reading.Records, i)
		}
		s.Readings = append(s.Readings, reading)
	}
}

func (s *story) append(r history.Record) { s.setLog(append(s.Records, r)...) }

func (s *story) lose(i int) {
	s.setLog(slices.Delete(s.Records, i, i+1)...)
	s.Shifts = nil // their indexes no longer hold
}

func write(id string) history.Write {
	w := history.Write{ID: id, Topic: "t/" + id, Sum: raw.Checksum("t/"+id, []byte(id)), Forbidden: id == "no"}
	w.Tag, w.Deadline = map[string]uint64{"x": 7, "f": 8}[id], map[string]int64{"g": 10_100, "late": 10_000}[id]
	return w
}

func record(commit, session, request uint64, credential, id string) history.Record {
	return history.Record{Commit: commit, Session: session, Request: request, Credential: credential, Topic: write(id).Topic, ID: id, Sum: write(id).Sum, Time: 20, Tag: write(id).Tag}
}

func submit(session, n uint64, id string) history.Call {
	return history.Call{Session: session, First: n, Writes: []history.Write{write(id)}, Probe: strings.HasPrefix(id, "probe")}
}

func replied(result string, commit uint64) history.Answer {
	return history.Answer{Result: "ok", Replies: []history.Reply{{Result: result, Commit: commit}}}
}

func newStory() *story {
	s := &story{named: map[string]int{}}
	s.Header = history.Header{Replicas: 3, Slots: 2, Lease: time.Second, Start: time.UnixMilli(0), Reissued: []string{"raw"}}
	receipt := func() *history.Receipt {
		r := &history.Receipt{Through: 4, Refused: []uint64{2}}
		for _, id := range []string{"a", "no", "b", "c"} {
			r.Digest = raw.Extend(r.Digest, write(id).Sum)
		}
		return r
	}
	first := history.Call{Nonce: "n1", Since: 1, Window: 2}
	s.exchange("register", 0, first, history.Answer{Result: "registered", Session: 10})
	s.exchange("register again", 10*ms, first, history.Answer{Result: "registered", Session: 10})
	s.exchange("write", 20*ms, submit(10, 1, "a"), replied("applied", 11))
	s.exchange("forbidden", 30*ms, submit(10, 2, "no"), replied("refused", 12))
	s.reply("forbidden").Offset = history.NoRight
	s.exchange("gap", 40*ms, submit(10, 4, "c"), replied("gap", 0))
	s.exchange("third", 50*ms, submit(10, 3, "b"), replied("applied", 14))
	s.exchange("retry latest", 60*ms, submit(10, 3, "b"), replied("replayed", 14))
	s.exchange("fourth", 70*ms, submit(10, 4, "c"), replied("applied", 16))
	s.exchange("retry earlier", 80*ms, submit(10, 3, "b"), replied("already_applied", 14))
	s.call("retry earlier").HTTP = true
	s.answer("retry earlier").Word, s.answer("retry earlier").Status = "already_applied", 409
	s.exchange("retry old", 90*ms, submit(10, 1, "a"), replied("stale", 0))
	s.exchange("conflict", 100*ms, submit(10, 4, "probe 1"), replied("conflict", 0))
	s.exchange("foreign", 110*ms, submit(20, 3, "probe 2"), history.Answer{Result: "session_ended"})
	s.exchange("evicted", 2000*ms, submit(10, 5, "d"), history.Answer{Result: "session_ended", Receipt: receipt()})
	s.exchange("late registration", 2010*ms, first, history.Answer{Result: "stale", Receipt: receipt()})
	s.exchange("register anew", 2020*ms, history.Call{Nonce: "n2", Since: 30, Window: 1}, history.Answer{Result: "registered", Session: 40})
	s.exchange("write anew", 2030*ms, submit(40, 1, "e"), replied("applied", 41))
	s.exchange("take over", 9000*ms, history.Call{Nonce: "n3", Since: 41, Window: 1}, history.Answer{Result: "registered", Session: 50})

	for _, id := range []string{"x", "y", "z"} {
		s.Handed = append(s.Handed, history.Handed{Credential: "library", Write: write(id), Outbox: true})
	}
	s.Outcomes = []history.Outcome{
		{At: 200 * ms, ID: "x", Result: history.Ran, Commit: 21, Session: 20, Request: 1},
		{At: 200 * ms, ID: "y", Result: history.Ran, ReplyLost: true, Session: 20, Request: 2},
		{At: 200 * ms, ID: "z", Result: history.DidNotRun},
	}
	s.setLog(record(11, 10, 1, "raw", "a"), record(14, 10, 3, "raw", "b"), record(16, 10, 4, "raw", "c"),
		record(21, 20, 1, "library", "x"), record(22, 20, 2, "library", "y"), record(41, 40, 1, "raw", "e"))
	s.Records[5].Time = 2030
	s.addYielding()
	s.addFormat3()
	s.addOrders()
	s.Readings = append(s.Readings, history.Reading{Reader: "the primary", Asked: 55 * ms, After: 11, Through: 14, Records: []int{1}, Fresh: true})
	s.Readings = append(s.Readings, history.Reading{Reader: "the follower", Through: 78, Records: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}, Follows: true})
	s.Inspections = []history.Inspection{{At: 120 * ms, Credential: "raw", Commit: 16, Session: 10, Nonce: "n1"}}
	s.Positions = []history.Position{{Raised: 14, Commit: 14}, {Commit: 14, Highest: 16}}
	s.Tables = []history.Table{
		{Sessions: 2, Status: "normal", Commit: 41, Digest: "aa"},
		{Replica: 1, Status: "normal", Whole: true, Commit: 41, Digest: "aa", Final: true},
	}
	s.Accesses = []history.Access{{Credential: "thief", Revoked: true, Refused: true}, {Credential: "control"}}
	s.Faults = []history.Fault{{Name: "cut"}}
	s.addObservations()
	s.End = &history.End{At: time.Minute}
	return s
}

type doctoring struct {
	name   string
	rule   Rule
	doctor func(s *story)
}

var doctorings = []doctoring{
	{"a raw write is lost", Kept, func(s *story) { s.lose(2) }},
	{"a library write is lost", Kept, func(s *story) { s.lose(3) }},
	{"a write proved by a receipt is lost", Kept, func(s *story) { s.lose(4) }},
	{"a retry gets another commit number", Kept, func(s *story) { s.reply("retry latest").Commit++ }},
	{"the library reports another offset", Kept, func(s *story) { s.Outcomes[0].Offset++ }},
	{"the cluster is stuck", Recovers, func(s *story) { s.Faults[0].Stuck = "no primary" }},
	{"a write runs again in a new session", Once, func(s *story) { s.append(record(61, 60, 1, "library", "y")) }},
	{"a number runs twice", Once, func(s *story) { s.append(record(61, 20, 2, "library", "z")) }},
	{"a reply within the window is gone", Remembered, func(s *story) { s.reply("retry earlier").Result = "stale" }},
	{"a true retry conflicts", Remembered, func(s *story) { s.reply("retry latest").Result = "conflict" }},
	{"the session forgets its watermark", Remembered, func(s *story) { s.reply("third").Result = "gap" }},
	{"a nonce gets a second number", OneNumber, func(s *story) { s.answer("register again").Session++ }},
	{"two nonces get one number", OneNumber, func(s *story) { s.answer("take over").Session = 40 }},
	{"a replica has another number", OneNumber, func(s *story) { s.Inspections[0].Session++ }},
	{"a replica lacks the session", Present, func(s *story) { s.Inspections[0].Session = 0 }},
	{"a late registration revives a session", StaysEnded, func(s *story) {
		s.answer("late registration").Result, s.answer("late registration").Session = "registered", 10
	}},
	{"a replaced session answers", StaysEnded, func(s *story) { s.exchange("", 9500*ms, submit(40, 1, "e"), replied("replayed", 41)) }},
	{"an outdated registration is granted", Outdated, func(s *story) { s.call("register anew").Since = 9 }},
	{"a foreign session answers", Foreign, func(s *story) { s.answer("foreign").Result = "ok" }},
	{"a foreign receipt is shown", Foreign, func(s *story) { s.answer("foreign").Receipt = &history.Receipt{Through: 2} }},
	{"a retry is applied", OldRequest, func(s *story) { s.reply("retry latest").Result = "applied" }},
	{"an earlier request is replayed", OldRequest, func(s *story) { s.reply("retry earlier").Result = "replayed" }},
	{"a conflict is reported as a success", OldRequest, func(s *story) { s.reply("conflict").Result = "replayed" }},
	{"a foreign write runs silently", NeverRan, func(s *story) { s.append(record(61, 20, 3, "raw", "probe 2")) }},
	{"a write that did not run did", NeverRan, func(s *story) { s.append(record(61, 20, 3, "library", "z")) }},
	{"an active session is evicted", Active, func(s *story) { s.Header.Lease = 3 * time.Second }},
	{"a lease runs out in an outage", Active, func(s *story) {
		s.Header.Lease, s.Faults[0].Outage = 1500*ms, [2]history.Time{200 * ms, 1900 * ms}
	}},
	{"a session in use is taken over", Active, func(s *story) { s.call("take over").At, s.answer("take over").At = 2100*ms, 2101*ms }},
	{"the table overflows", Capped, func(s *story) { s.Tables[0].Sessions++ }},
	{"a request is skipped", RequestOrder, func(s *story) { s.lose(1) }},
	{"requests swap", RequestOrder, func(s *story) { s.Records[3].Request, s.Records[4].Request = 2, 1 }},
	{"the library reorders", HandedOrder, func(s *story) { s.Handed[0], s.Handed[1] = s.Handed[1], s.Handed[0] }},
	{"a receipt leaves a write out", TrueReceipt, func(s *story) { s.answer("evicted").Receipt.Through-- }},
	{"a write runs after its receipt", TrueReceipt, func(s *story) { s.append(record(61, 10, 5, "raw", "d")) }},
	{"a receipt has the wrong digest", TrueReceipt, func(s *story) { s.answer("evicted").Receipt.Digest++ }},
	{"a receipt hides a refusal", TrueReceipt, func(s *story) { s.answer("evicted").Receipt.Refused = nil }},
	{"the latest receipt is gone", Known, func(s *story) { s.answer("evicted").Receipt = nil }},
	{"the library cannot tell", Known, func(s *story) { s.Outcomes[0].Result = history.Unknown }},
	{"an outbox leaves a write in doubt", Settled, func(s *story) { s.Outcomes[2].Result = history.MayHaveRun }},
	{"a gateway starves", Turns, func(s *story) {
		s.Handed = append(s.Handed, history.Handed{Credential: "hungry", Write: write("h")})
		for at := time.Second; at < 40*time.Second; at += time.Second {
			s.Outcomes = append(s.Outcomes, history.Outcome{At: at, ID: "x", Result: history.Ran, Commit: 21, Session: 20, Request: 1})
		}
	}},
	{"a replica lacks a record", SameRecords, func(s *story) { s.Readings[2].Records = s.Readings[2].Records[1:] }},
	{"a consumer sees a record twice", SameRecords, func(s *story) { s.Readings[3].Records = []int{1, 1} }},
	{"a consumer saw a record that is then gone", SameRecords, func(s *story) {
		s.Records = append(s.Records, record(13, 10, 2, "raw", "ghost"))
		s.Readings[3].Records = []int{len(s.Records) - 1, 1}
	}},
	{"a read is behind", Fresh, func(s *story) { s.Readings[3].Asked = 75 * ms }},
	{"an offset is skipped", Numbering, func(s *story) { s.Records[4].Offset++ }},
	{"a commit number repeats", Numbering, func(s *story) { s.Records[4].Commit-- }},
	{"a payload changes", Genuine, func(s *story) { s.Records[4].Sum++ }},
	{"a record comes from nowhere", Genuine, func(s *story) { s.append(record(61, 60, 1, "raw", "ghost")) }},
	{"a position falls", PositionKept, func(s *story) { s.Positions[1].Commit-- }},
	{"a position runs ahead", PositionKept, func(s *story) { s.Positions[1].Commit = 17 }},
	{"a consumer hangs", CatchesUp, func(s *story) { s.Readings[4].Through, s.Readings[4].Records = 14, []int{0, 1} }},
	{"replicas diverge", SameState, func(s *story) { s.Tables[1].Digest = "bb" }},
	{"a replica never rejoins", Recovers, func(s *story) { s.Tables[1].Status = "recovering" }},
	{"a disk is never mended", Recovers, func(s *story) { s.Tables[1].Whole = false }},
	{"a revocation is lost", StaysRevoked, func(s *story) { s.Accesses[0].Refused = false }},
	{"everyone is shut out", StaysRevoked, func(s *story) { s.Accesses[1].Refused = true }},
	{"a forbidden write runs", Rights, func(s *story) { s.append(record(61, 10, 2, "raw", "no")) }},
	{"an allowed write is refused", Rights, func(s *story) { s.reply("write").Result = "refused" }},
	{"a rejection has a 2xx status", Documented, func(s *story) { s.answer("retry earlier").Status = 200 }},
	{"an answer lacks its reply", Documented, func(s *story) { s.answer("gap").Replies = nil }},
	{"a replica was not read", Complete, func(s *story) { s.Readings = s.Readings[1:] }},
	{"the recording was cut short", Complete, func(s *story) { s.End = nil }},
	{"a client failed", Complete, func(s *story) { s.End.Problems = []string{"3 writes left"} }},
}

func TestATrueRecordPassesEveryRule(t *testing.T) {
	report := Check(&newStory().History)
	for _, rule := range Rules {
		if report.Checked[rule] == 0 || len(report.Violations[rule]) > 0 {
			t.Errorf("%s: applied %d times, with violations %q", rule, report.Checked[rule], report.Violations[rule])
		}
	}
}

func TestStallsAreListed(t *testing.T) {
	s := newStory()
	s.Outcomes[1].At = 2031 * ms
	want := []string{"no write was acknowledged for 1.831s, from 200ms (00:00:00 UTC)"}
	if got := Check(&s.History).Stalls; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEveryRuleCatchesADoctoredRecord(t *testing.T) {
	tried := map[Rule]bool{}
	for _, d := range slices.Concat(doctorings, format2Doctorings, format3Doctorings, orderDoctorings) {
		tried[d.rule] = true
		s := newStory()
		d.doctor(s)
		if report := Check(&s.History); len(report.Violations[d.rule]) == 0 {
			t.Errorf("%s: %q holds, and the violations are %q", d.name, d.rule, report.Violations)
		}
	}
	for _, rule := range Rules {
		if !tried[rule] {
			t.Errorf("no doctored record breaks %q", rule)
		}
	}
}
