// Package verify checks a record against the promises that docs/promises.md lists.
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
	Documented   Rule = "protocol: an answer has a documented result and status"
	Complete     Rule = "record: every client finished, and every replica was read"
)

// Rules lists every rule.
var Rules = []Rule{
	Kept, Recovers, Once, Remembered, OneNumber, Present, StaysEnded, Outdated, Foreign, OldRequest, NeverRan, Active, Capped, RequestOrder,
	HandedOrder, TrueReceipt, Known, Settled, Turns, SameRecords, SameState, CatchesUp, Fresh, Numbering, Genuine, PositionKept,
	Rights, StaysRevoked, Documented, Complete,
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
	if !c.indexLog() {
		return c.Report
	}
	c.indexSessions()
	c.checkLog()
	c.checkAnswers()
	c.checkEndings()
	c.checkInspections()
	c.checkLibrary()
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
		c.Seen["seconds"] = int(c.End.At.Seconds())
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
