package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A pass of the sweep over millions of topics takes seconds. So from format 8 on a primary that is short of space asks for just the
// topics of the oldest stretch of log to be visited, out of turn. It then keeps what remains there, which lets the floor rise.

// VisitSoon has the sweep visit some topics at the end of the running entry. Their numbers must rise, and need not be in use.
func (st *State) VisitSoon(topics []flat.Ref) {
	st.asked = slices.AppendSeq(st.asked, slices.Chunk(topics, sweepStep)) // readers wait while the ledger takes each part
}

// visitAsked releases no more than the pass that is under way would, and leaves that pass as it is.
func (st *State) visitAsked() {
	for _, list := range st.asked {
		now := st.release.moment(st.entry.Commit) + 1
		list = slices.DeleteFunc(list, func(ref flat.Ref) bool { return int(ref) > st.topics.slots })
		for batch := range slices.Chunk(list, updateBatch) {
			st.topics.fetchNamed(batch)
			st.release.ledger.fetchLeaves(batch)
			st.fetchReaders(batch)
			for _, ref := range batch {
				if !st.topics.pool.At(ref).empty() {
					st.releaseTopic(ref, now)
				}
			}
		}
		st.release.ledger.flushInBackground(&st.topics)
		st.entry.Fold(uint64(len(list)), uint64(st.release.moment(0)))
	}
	st.asked = nil
}

// A Stretch is the records of a part of the log, without their payloads.
type Stretch []StretchRecord

// A StretchRecord is one of those.
type StretchRecord struct {
	Topic  []byte
	Commit wire.Commit
	Size   int // as a kept record
	topic  flat.Ref
}

// PlanVisits returns how many of a stretch's first records are worth passing, and the topics to visit for that, in no order.
// The last of those records would be released. Those that would not take at most room bytes, and a small part of the rest.
func (st *State) PlanVisits(s Stretch, room int) (records int, visits []flat.Ref) {
	const unreadShare = 16
	var freed, unread, planned int
	var hashes []uint64
	var guesses []flat.Ref
	for from := 0; from < len(s) && unread <= room; from += updateBatch {
		batch := s[from:min(from+updateBatch, len(s))]
		hashes = hashes[:0]
		for i := range batch {
			hashes = append(hashes, Hash(batch[i].Topic))
		}
		guesses = st.topics.prefetch(guesses[:0], hashes)
		for i := range batch {
			r := &batch[i]
			switch r.topic = st.topics.find(r.Topic); {
			case !st.remains(r):
			case r.Commit <= st.releasable(r.topic):
				visits = append(visits, r.topic)
			default:
				unread += r.Size
				continue
			}
			if freed += r.Size; unread <= min(room, freed/unreadShare) {
				records, planned = from+i+1, len(visits)
			}
		}
	}
	return records, visits[:planned]
}

// Remaining returns the places of those records that have not been released. PlanVisits must have found them worth passing.
func (st *State) Remaining(s Stretch) (places []int) {
	const ahead = 16
	for i := range s {
		if ref := s[min(i+ahead, len(s)-1)].topic; ref != 0 {
			flat.Fetch(st.topics.pool.At(ref))
		}
		if st.remains(&s[i]) {
			places = append(places, i)
		}
	}
	return places
}

// remains is false if the record's topic has been deleted, even if a later one has its name or number.
func (st *State) remains(r *StretchRecord) bool {
	if r.topic == 0 {
		return false
	}
	t := st.topics.pool.At(r.topic)
	return !t.empty() && t.first <= r.Commit
}
