package edge

import (
	"math/bits"
	"strings"
	"time"
)

// A cohort is the credentials of one fleet that usually write at about the same rate. When
// the cluster is short of capacity, each cohort has a share by what it usually sends. So
// one that has not grown is served at once, however many credentials the others have.
type cohort struct {
	cohortKey
	usual   float64 // bytes a second
	passed  int     // bytes, since the last review
	retired bool    // it had no traffic, and its credentials must look for a new one

	// In the queue.
	served       float64 // where its next command starts, on the queue's level
	flows        credentialHeap
	level        int64
	bytes        int
	waitingSince time.Duration
}

type cohortKey struct {
	fleet    string
	pace     uint8 // see habit.pace
	priority bool
}

const (
	// usualSpan is about how far back "usually" goes. Time in which a cohort has been kept
	// waiting for over standingAfter does not count, so that a long surge earns no right.
	usualSpan     = 16 * time.Second
	standingAfter = 100 * time.Millisecond
	// Beyond maxCohorts, further fleets count as one.
	maxCohorts = 512
)

func (co *cohort) isStanding(now time.Duration) bool {
	return co.bytes > 0 && now-co.waitingSince > standingAfter
}

// fleetOf returns the first segment of a credential's first topic prefix, or else of its name, up
// to any digit. So "meters/7/" and "meters/8/" are one fleet, and so are "gw-7" and "gw-8".
func fleetOf(id *Identity) string {
	text := id.Name
	if len(id.Topics) > 0 {
		text = id.Topics[0]
	}
	if end := strings.IndexAny(text, "/0123456789"); end >= 0 {
		return text[:end]
	}
	return text
}

// A habit is how much a credential usually sends.
type habit struct {
	bytes float32 // within about usualSpan
	// pace is 0 for up to 8 KiB of those, and one more for each four times as much. It
	// moves by one step a second at most, so that a single burst makes no habit.
	pace         uint8
	noted, moved time.Duration
}

func (h *habit) add(now time.Duration, size int) {
	h.bytes = h.bytes * float32(usualSpan) / float32(usualSpan+now-h.noted)
	switch pace := uint8(bits.Len64(uint64(h.bytes)>>12) / 2); {
	case pace <= h.pace:
		h.pace, h.moved = pace, now
	case now-h.moved >= time.Second:
		h.pace, h.moved = h.pace+1, now
	}
	h.bytes += float32(size)
}

// cohorts are those that have had traffic lately.
type cohorts struct {
	byKey map[cohortKey]*cohort
	list  []*cohort
	// whole is what they usually send together, or half of what they have just sent if that is more.
	whole    float64
	reviewed time.Duration
}

// place counts a command towards its credential's habit, and sees that the credential is in
// the right cohort. It stays in its old one while it has commands in the queue.
func (cs *cohorts) place(now time.Duration, conn *Conn, size int) {
	f := &conn.credential.flow
	h := &f.habit
	if f.cohort != nil && f.cohort.isStanding(now) {
		h.moved = now
	} else {
		h.add(now, size)
	}
	h.noted = now
	key := cohortKey{fleet: conn.fleet, pace: h.pace, priority: conn.identity.Priority}
	if f.first == nil && (f.cohort == nil || f.cohort.retired || f.cohort.cohortKey != key) {
		if co := cs.find(key); co != f.cohort {
			f.cohort, f.served = co, 0
		}
	}
}

// waitingBytes returns how much of the queue belongs to a connection's cohort.
func (cs *cohorts) waitingBytes(conn *Conn) int {
	co := conn.credential.flow.cohort
	if co == nil {
		co = cs.byKey[cohortKey{fleet: conn.fleet, priority: conn.identity.Priority}]
	}
	if co == nil {
		return 0
	}
	return co.bytes
}

func (cs *cohorts) find(key cohortKey) *cohort {
	if cs.byKey[key] == nil && len(cs.list) >= maxCohorts {
		key.fleet = ""
	}
	co := cs.byKey[key]
	if co == nil {
		key.fleet = strings.Clone(key.fleet)
		co = &cohort{cohortKey: key, flows: credentialHeap{which: flowHeap}, level: 2 * placeBytes}
		cs.byKey[key], cs.list = co, append(cs.list, co)
	}
	return co
}

// weight is a cohort's part of what all usually send, and an equal part of half as much again
// among those that wait. A priority cohort has as much again to itself, which leaves the
// others over a third of the capacity whatever it sends.
func (cs *cohorts) weight(co *cohort, waiting int) float64 {
	usual := co.usual / (cs.whole + 1)
	if co.priority {
		return usual + 1
	}
	return usual + 0.5/float64(max(waiting, 2))
}

// review updates what each cohort usually sends, and retires those that have gone quiet.
func (cs *cohorts) review(now time.Duration) {
	elapsed := now - cs.reviewed
	if elapsed < standingAfter {
		return
	}
	live := cs.list[:0]
	usual, passed := 0.0, 0
	for _, co := range cs.list {
		passed += co.passed
		if !co.isStanding(now) {
			co.usual = (co.usual*usualSpan.Seconds() + float64(co.passed)) / (usualSpan + elapsed).Seconds()
		}
		co.passed, co.retired = 0, co.bytes == 0 && co.usual < 1
		if co.retired {
			delete(cs.byKey, co.cohortKey)
			continue
		}
		live, usual = append(live, co), usual+co.usual
	}
	clear(cs.list[len(live):])
	cs.list, cs.reviewed, cs.whole = live, now, max(usual, float64(passed)/elapsed.Seconds()/2)
}
