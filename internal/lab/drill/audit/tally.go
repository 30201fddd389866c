package audit

import (
	"fmt"
	"strconv"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// Reply is what a writer is told of its record.
type Reply struct{ Commit, Offset, Session, Request uint64 }

// hash stands for "write n had this reply". Its mark is a byte of it that is never 0.
func (r Reply) hash(n uint64) (hash uint64, mark byte) {
	hash = n
	for _, word := range [...]uint64{r.Commit, r.Offset, r.Session, r.Request} {
		hash = scenario.Mix(hash) ^ word
	}
	hash = scenario.Mix(hash)
	return hash, byte(1 + hash%255)
}

// Tally notes how a device's writes end, in the order of their numbers.
type Tally struct{ record.Device }

func (t *Tally) next(n uint64) {
	if n != t.Writes {
		panic(fmt.Sprintf("device %#x: write %d ended when write %d was next", t.ID, n, t.Writes))
	}
	t.Writes++
}

// Replied notes that write n was acknowledged with a reply.
func (t *Tally) Replied(n uint64, r Reply) {
	t.next(n)
	hash, mark := r.hash(n)
	t.Replies += hash
	t.Marks += uint64(mark)
	t.LastCommit = max(t.LastCommit, r.Commit)
}

// Ended notes that write n ended in another way.
func (t *Tally) Ended(n uint64, outcome record.Outcome) {
	t.next(n)
	if last := len(t.Exceptions) - 1; last >= 0 {
		if e := &t.Exceptions[last]; e.Outcome == outcome && e.From+e.Count == n {
			e.Count++
			return
		}
	}
	t.Exceptions = append(t.Exceptions, record.Exception{From: n, Count: 1, Outcome: outcome})
}

// FirstGroup ends the name of a device that has listeners, in a cluster of several replication groups.
const FirstGroup = "@group-0"

// AppendCredential appends the name of the credential that a device writes under. It is
// under the scenario's root too, since a namesake would take a real gateway's session and tag.
func AppendCredential(b []byte, s *scenario.Scenario, id scenario.ID) []byte {
	b = append(append(append(b, scenario.Root...), s.Groups[id.Group()].Name...), '-')
	return strconv.AppendInt(b, int64(id.Index()), 10)
}

// RecentReplies remembers the last few successful replies sent to a device. The client keeps only
// a write's first reply, so the repeats have to be compared before they reach it.
type RecentReplies [16]struct{ request, reply uint64 }

// Agrees notes a reply, and reports whether it is the same as any earlier one to its request.
func (h *RecentReplies) Agrees(r Reply) bool {
	request := scenario.Mix(r.Session) + r.Request
	reply, _ := r.hash(0)
	slot := &h[request%uint64(len(h))]
	agrees := slot.request != request || slot.reply == reply
	slot.request, slot.reply = request, reply
	return agrees
}
