package datagrams

import (
	"testing"
	"time"
)

// add queues a reply for each character.
func add(q *ReplyQueue, now time.Duration, text string, claim Claim) {
	buffer := []byte(text)
	for i, c := range buffer {
		q.Add(now, Letter{Datagram: buffer[i : i+1], Route: Route{Priority: c < 'a'}, Claim: claim})
	}
	clear(buffer)
}

// drain empties a queue through an interface that takes only the first of those that it is offered.
func drain(q *ReplyQueue, now time.Duration) (sent string) {
	for {
		next := q.Take(now, make([]Letter, 0, 4))
		if len(next) == 0 {
			return sent
		}
		sent += string(next[0].Datagram)
		q.PutBack(next[1:])
	}
}

func TestCohortsTakeTurnsAfterPriorityRepliesAndBeforeSpareOnes(t *testing.T) {
	var q ReplyQueue
	add(&q, 0, "yz", Claim{Cohort: 1, Repeats: true})
	add(&q, 0, "abcde", Claim{Cohort: 1})
	add(&q, 0, "mn", Claim{Cohort: 2})
	add(&q, 0, "PQ", Claim{Cohort: 1, Repeats: true})
	if sent := drain(&q, 0); sent != "PQambncdezy" || q.Len() != 0 {
		t.Errorf("it has sent %q, and %d wait", sent, q.Len())
	}
}

func TestARepeatIsAnsweredAtOnceIfItsFirstAnswerIsOverdue(t *testing.T) {
	var q ReplyQueue
	add(&q, 0, "abc", Claim{Cohort: 1})
	add(&q, time.Second, "s", Claim{Cohort: 1, Repeats: true, Age: time.Second + answerTravel - 1})
	add(&q, time.Second, "o", Claim{Cohort: 1, Repeats: true, Age: time.Second + answerTravel})
	add(&q, time.Second, "p", Claim{Cohort: 2, Repeats: true, Age: answerTravel})
	if sent := drain(&q, time.Second); sent != "aopbcs" {
		t.Errorf("it has sent %q", sent)
	}
}

func TestRepliesAreKeptWithinLimits(t *testing.T) {
	for waited, want := range map[time.Duration]string{overdueLife: "Paos", answerTravel: "Pas", longestLife: "Pa", longestLife + 1: ""} {
		var q ReplyQueue
		add(&q, 0, "Pa", Claim{})
		add(&q, 0, "s", Claim{Repeats: true})
		add(&q, 0, "o", Claim{Repeats: true, Age: time.Hour})
		if sent := drain(&q, waited); sent != want || q.Len() != 0 {
			t.Errorf("after %v it has sent %q, and %d wait", waited, sent, q.Len())
		}
	}
	var q ReplyQueue
	add(&q, 0, "ab", Claim{Cohort: 1})
	for range maxQueued - 1 {
		add(&q, 0, "c", Claim{Cohort: 1})
	}
	add(&q, 0, "mn", Claim{Cohort: 2})
	if n := q.Len(); n != maxQueued+2 {
		t.Errorf("%d wait", n)
	}
	var sent string
	for _, l := range q.Take(0, make([]Letter, 0, 4)) {
		sent += string(l.Datagram)
	}
	if sent != "bmcn" {
		t.Errorf("the first are %q", sent)
	}
}
