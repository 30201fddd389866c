package datagrams

import (
	"container/list"
	"slices"
	"time"
)

// Gateways repeat requests whose replies are late, mostly at another edge. If the answers to those repeats took turns with
// the rest, a full interface would carry two or three replies for each write, and fall ever further behind.
// So replies that a gateway can do without go last, and the others go as fairly as their requests went to the log.
const (
	// A first answer counts as on its way for as long as its cohort's replies wait here, and for answerTravel more.
	// The other edges are taken to be as busy as this one.
	answerTravel = 500 * time.Millisecond
	// A reply is dropped after longestLife. One to a repeat whose first answer is overdue is dropped after
	// overdueLife, before its gateway repeats again and would be sent both. A spare one lasts for answerTravel.
	longestLife, overdueLife = 4 * time.Second, 100 * time.Millisecond
	// Beyond maxQueued replies in all, a line that has more than an equal share loses its oldest.
	maxQueued = 1 << 16
)

// A Letter is a sealed reply.
type Letter struct {
	Datagram []byte
	Route    Route
	Claim    Claim

	line  lineKey
	since time.Duration // when it was queued
}

// A ReplyQueue holds the replies that wait for a full network interface. Priority credentials' go first.
// Then the cohorts take turns, each with its oldest. The spare ones go last, the newest first.
type ReplyQueue struct {
	lines map[lineKey]*line
	turns [ranks]list.List // of *line
	count int
}

// The lines of one rank take turns, once those of the ranks before are empty.
const (
	urgentRank = iota
	neededRank
	spareRank
	ranks
)

type lineKey struct {
	rank    int
	cohort  uint64
	overdue bool
}

type line struct {
	key     lineKey
	letters list.List // of *Letter, in the order of leaving
	turn    *list.Element
}

func (k lineKey) life() time.Duration {
	switch {
	case k.rank == spareRank:
		return answerTravel
	case k.overdue:
		return overdueLife
	}
	return longestLife
}

// Len returns how many replies wait.
func (q *ReplyQueue) Len() int { return q.count }

// Answers returns how many of those are needed answers to writes.
func (q *ReplyQueue) Answers() (count int) {
	for key, own := range q.lines {
		if key.rank == neededRank && key.cohort != 0 {
			count += own.letters.Len()
		}
	}
	return count
}

// Add keeps a copy of a reply.
func (q *ReplyQueue) Add(now time.Duration, l Letter) {
	l.Datagram, l.since, l.line = slices.Clone(l.Datagram), now, q.lineFor(now, &l)
	letters := &q.line(l.line).letters
	oldest := letters.Front
	if l.line.rank == spareRank {
		letters.PushFront(&l)
		oldest = letters.Back
	} else {
		letters.PushBack(&l)
	}
	if q.count >= maxQueued && letters.Len() > maxQueued/len(q.lines) {
		letters.Remove(oldest())
	} else {
		q.count++
	}
}

func (q *ReplyQueue) lineFor(now time.Duration, l *Letter) lineKey {
	key, wait := lineKey{rank: neededRank, cohort: l.Claim.Cohort}, time.Duration(0)
	if own := q.lines[key]; own != nil && own.letters.Len() > 0 {
		wait = now - own.letters.Front().Value.(*Letter).since
	}
	switch {
	case l.Route.Priority:
		return lineKey{rank: urgentRank}
	case l.Claim.Repeats && l.Claim.Age < min(wait, longestLife)+answerTravel:
		return lineKey{rank: spareRank}
	}
	key.overdue = l.Claim.Repeats
	return key
}

// line makes one if there is none.
func (q *ReplyQueue) line(key lineKey) *line {
	if q.lines == nil {
		q.lines = map[lineKey]*line{}
	}
	own := q.lines[key]
	if own == nil {
		own = &line{key: key}
		q.lines[key], own.turn = own, q.turns[key.rank].PushBack(own)
	}
	return own
}

// Take removes the replies whose turn it is, and appends as many as the capacity of letters allows.
func (q *ReplyQueue) Take(now time.Duration, letters []Letter) []Letter {
	for rank := range q.turns {
		for turns := &q.turns[rank]; turns.Len() > 0 && len(letters) < cap(letters); {
			next := turns.Front().Value.(*line)
			if next.letters.Len() == 0 {
				turns.Remove(next.turn)
				delete(q.lines, next.key)
				continue
			}
			l := next.letters.Remove(next.letters.Front()).(*Letter)
			if q.count--; now-l.since <= next.key.life() {
				letters = append(letters, *l)
			}
			turns.MoveToBack(next.turn) // for a dropped reply too, which halves the tail of a long overload: see journal/full-interface.md
		}
	}
	return letters
}

// PutBack gives their places and their turns back to replies that were taken, and that the interface has refused again.
func (q *ReplyQueue) PutBack(letters []Letter) {
	for _, l := range slices.Backward(letters) {
		own := q.line(l.line)
		own.letters.PushFront(&l)
		q.turns[l.line.rank].MoveToFront(own.turn)
		q.count++
	}
}
