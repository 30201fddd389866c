// Package verify checks a record against the promises that promisecheck/README.md lists.
package verify

import (
	"fmt"
	"io"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// A Rule is one thing that must hold. It begins with the promise that it serves.
type Rule string

// The rules.
const (
	Kept         Rule = "P1, P9: an acknowledged write is in the log as acknowledged"
	Once         Rule = "P2: a request, and a write, takes effect at most once"
	Remembered   Rule = "P2: a retry within the window gets the original reply"
	OneNumber    Rule = "P3: a nonce has one session number, in every answer and on every replica"
	Present      Rule = "P3: a replica that has applied a registration holds its session"
	StaysEnded   Rule = "P4: an ended session stays ended"
	Outdated     Rule = "P4: an outdated registration is not granted"
	Foreign      Rule = "P4: a foreign or unknown session is refused, and nothing is told of it"
	OldRequest   Rule = "P4: an earlier request is not answered as new or as the latest"
	NeverRan     Rule = "P4: a write that was turned away is not in the log"
	Active       Rule = "P5: a session ends only by its owner or after its lease"
	Capped       Rule = "P5: the table keeps to its size"
	RequestOrder Rule = "P6: a session's requests run in order, and none is skipped"
	HandedOrder  Rule = "P6: the library's writes run in the order handed over"
	TrueReceipt  Rule = "P7: a receipt says exactly what ran"
	Known        Rule = "P7: \"unknown\" is said only once the receipt may be gone"
	Settled      Rule = "P7: a write in an outbox gets a definite outcome"
	Turns        Rule = "P8: no gateway waits on while others are served"
	Recovers     Rule = "P1, P9: writes go on, and replicas rejoin, within the fault limits"
	SameRecords  Rule = "reading: every replica and consumer shows the same records"
	SameState    Rule = "replication: replicas at one commit number have one digest"
	CatchesUp    Rule = "reading: a consumer that follows through the faults gets every record"
	Fresh        Rule = "reading: HTTPS shows every write acknowledged before the call"
	Numbering    Rule = "reading: commit numbers rise, and offsets count from 0"
	Genuine      Rule = "reading: a record is what its credential sent"
	PositionKept Rule = "reading: a named position never falls, nor rises unasked"
	Rights       Rule = "security: a write is refused exactly if its topic is not allowed"
	StaysRevoked Rule = "security: an acknowledged revocation holds on every node, and for no other name"
	Tenure       Rule = "P5: a session yields only if it asked to, and its tenure never changes"
	HeldOff      Rule = "P7: a yielded session's receipt holds off its own credential"
	KeptReplies  Rule = "P2, P10: a receipt keeps the original replies while they are owed"
	Served       Rule = "P10: every gateway that yields is served while slots or an edge are of no use"
	OneCall      Rule = "P2, P7: the answer to a write in one call says what became of it"
	Outbox       Rule = "P7: a damaged outbox loses nothing, or reports each write that it lost"
	Deadlines    Rule = "deadlines: no record is made after its deadline, and none is refused before"
	Tags         Rule = "tags: a record has its write's, and the last tag is the log's"
	Headers      Rule = "headers: a record has its write's, in their order"
	NotStale     Rule = "expiry: a gateway is handed no command after its expiry"
	PassesStale  Rule = "expiry: a gateway gets each command, or a notice once it has expired"
	Times        Rule = "reading: a record's time never falls, and lies between its write and its answer"
	CaughtUp     Rule = "reading: a consumer that has caught up has every write acknowledged before it began"
	Resumes      Rule = "reading: resuming from the header of a broken HTTPS answer skips nothing"
	Retained     Rule = "retention: unread records outlast the log and every disk, and only a lost prefix is truncated"
	Remade       Rule = "retention: a position that is made anew hides no loss, and takes no commit meant for the old one"
	Sealed       Rule = "datagrams: a reply is sealed as documented, and at most three times its request"
	Replays      Rule = "datagrams: a copy, a damaged one and one with the wrong time are not served"
	Lasts        Rule = "datagrams: a ticket outlasts every fault"
	StaysOut     Rule = "security: no write sent after its revocation runs, by any transport"
	Expires      Rule = "security: no write sent after its certificate's end runs, by any transport"
	NoWider      Rule = "security: issuing a name again does not widen its rights"
	NotLate      Rule = "commands: one that arrives late undoes no later one"
	Published    Rule = "commands: publish --resume succeeds only with every line stored"
	KnownName    Rule = "commands: credential revoke succeeds only for a known name"
	Sound        Rule = "commands: status --wait succeeds only with every node sound"
	ExactlyOnce  Rule = "MQTT: each message at QoS 2 is stored once, in order"
	AtLeastOnce  Rule = "MQTT: each message at QoS 1 is stored, in order, and no more often than it was sent"
	Persistent   Rule = "MQTT: a persistent session is present at every edge, after every fault"
	WillOnce     Rule = "MQTT: a will is stored at most once, and not after a later CONNECT; the last one is stored"
	LastValue    Rule = "MQTT: the retained message is the last that was stored"
	Delivered    Rule = "MQTT: a subscriber gets every record that matches, in order"
	Held         Rule = "retention: a prefix is held for the gateway that follows it, whoever else has read it"
	Shared       Rule = "shares: they divide the gateways, and a worker goes on where the last one committed"
	Fenced       Rule = "shares: a worker that was replaced cannot commit"
	Discarded    Rule = "retention: a discard takes every earlier record of its prefix, and no later one"
	Hidden       Rule = "retention: a read that begins after a discard gets none of its records"
	Documented   Rule = "protocol: an answer has a documented result and status"
	Complete     Rule = "record: every client finished, and every replica was read"
)

// Rules lists every rule.
var Rules = []Rule{
	Kept, Recovers, Once, Remembered, KeptReplies, OneCall, OneNumber, Present, StaysEnded, Outdated, Foreign, OldRequest, NeverRan,
	Active, Tenure, Capped, RequestOrder, HandedOrder, TrueReceipt, Known, HeldOff, Settled, Outbox, Turns, Served, Deadlines, Tags, Headers, NotStale, PassesStale,
	SameRecords, SameState, CatchesUp, Fresh, CaughtUp, Resumes, Numbering, Times, Genuine, PositionKept, Retained, Remade, Sealed, Replays, Lasts,
	ExactlyOnce, AtLeastOnce, Persistent, WillOnce, LastValue, Delivered, Held, Shared, Fenced, Discarded, Hidden,
	Rights, NoWider, StaysRevoked, StaysOut, Expires, NotLate, Published, KnownName, Sound, Documented, Complete,
}

// A Report is the verdict on a record.
type Report struct {
	Checked    map[Rule]int      // how often each rule applied; 0 means that the run says nothing about it
	Violations map[Rule][]string // the evidence
	Seen       map[string]int    // what happened in the run
	Stalls     []string          // each second or more with no acknowledgement
}

// Check checks a record.
func Check(h *history.History) *Report {
	c := &checker{History: h, Report: &Report{Checked: map[Rule]int{}, Violations: map[Rule][]string{}, Seen: map[string]int{}}}
	c.checkRun()
	c.checkReplicas()
	c.checkPackets()
	c.checkLateCommands()
	c.checkStaleCommits()
	if !c.indexLog() {
		return c.Report
	}
	c.indexSessions()
	c.checkLog()
	c.checkAnswers()
	c.checkEndings()
	c.checkInspections()
	c.checkLibrary()
	c.checkRebootTags()
	c.checkPuts()
	c.checkBarred()
	c.checkCommands()
	c.checkMessages()
	c.checkWills()
	c.checkSubscriptions()
	c.checkShifts()
	c.checkDiscards()
	c.checkOrders()
	c.checkReadings()
	c.findStalls()
	return c.Report
}

// require counts one application of a rule, and keeps the evidence if it is broken.
func (r *Report) require(rule Rule, ok bool, format string, args ...any) {
	r.Checked[rule]++
	if !ok {
		r.Violations[rule] = append(r.Violations[rule], fmt.Sprintf(format, args...))
	}
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	const examples = 5
	for _, what := range sortedKeys(r.Seen) {
		fmt.Fprintf(w, "%9d  %s\n", r.Seen[what], what)
	}
	for _, stall := range r.Stalls {
		fmt.Fprintf(w, "%11s%s\n", "", stall)
	}
	fmt.Fprintln(w)
	for _, rule := range Rules {
		broken := r.Violations[rule]
		verdict := "held"
		if len(broken) > 0 {
			verdict = fmt.Sprint("BROKEN ", len(broken))
		} else if r.Checked[rule] == 0 {
			verdict = "NOT TRIED"
		}
		fmt.Fprintf(w, "%9d  %-9s  %s\n", r.Checked[rule], verdict, rule)
		for _, evidence := range broken[:min(len(broken), examples)] {
			fmt.Fprintf(w, "%22s%s\n", "", evidence)
		}
	}
}

func (c *checker) checkRun() {
	c.require(Complete, c.End != nil, "the recording did not end")
	if c.End != nil {
		c.Seen["seconds"], c.Seen["library datagram"] = int(c.End.At.Seconds()), int(c.End.Datagrams)
		for _, problem := range c.End.Problems {
			c.require(Complete, false, "%s", problem)
		}
	}
	for _, f := range c.Faults {
		c.Seen["fault "+f.Name]++
		c.require(Recovers, f.Stuck == "", "%s at %v (%s): %s", f.Name, f.From, f.Detail, f.Stuck)
	}
	var floor uint64
	for _, p := range c.Positions {
		floor = max(floor, p.Raised)
		c.require(PositionKept, p.Commit >= floor, "it is at %d after %d", p.Commit, floor)
		c.require(PositionKept, p.Highest == 0 || p.Commit <= p.Highest, "it is at %d, and at most %d was asked for", p.Commit, p.Highest)
		floor = max(floor, p.Commit)
	}
}
