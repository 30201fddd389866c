package audit

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// blockSize is how many commit numbers share a digest. Digests by block let a replica
// that was away be compared on all the rest, and say where a difference lies.
const blockSize = 1 << 14

// ExtendReplica adds r to what has been read from a replica, in a run that began after a commit number.
func ExtendReplica(replica *record.Replica, after uint64, r *Record) {
	Extend(record.Grow(&replica.Blocks, int((max(r.Commit, after+1)-after-1)/blockSize)), r)
}

// Rewind forgets the blocks that reach past a commit number, and returns where to read on from.
func Rewind(replica *record.Replica, after, end uint64) uint64 {
	whole := (end - after) / blockSize
	replica.Blocks = replica.Blocks[:min(whole, uint64(len(replica.Blocks)))]
	return after + whole*blockSize
}

func readingName(r *record.Replica) string {
	if r.Index == record.AnyReplica {
		return "the observer"
	}
	return fmt.Sprintf("replica %d", r.Index)
}

// block returns the digest of the commit numbers (from, to], if all of them were read.
func block(replica *record.Replica, index int, from, to uint64) (_ record.Sequence, whole bool) {
	skipped := slices.ContainsFunc(replica.Skipped, func(s [2]uint64) bool { return s[0] < to && s[1] > from })
	whole = replica.Through >= to && !skipped
	if index >= len(replica.Blocks) {
		return record.Sequence{}, whole
	}
	return replica.Blocks[index], whole
}

func checkReplicas(found *record.Findings, o *record.Observer) {
	blocks, reads := 0, slices.Concat(o.Replicas, o.Rereads)
	if o.Log != nil {
		reads = slices.Insert(reads, 0, *o.Log)
	}
	for _, r := range reads {
		blocks = max(blocks, len(r.Blocks))
	}
	for b := range blocks {
		from := o.After + uint64(b)*blockSize
		to := min(from+blockSize, o.End)
		first, want := "", record.Sequence{}
		for _, r := range reads {
			switch got, whole := block(&r, b, from, to); {
			case whole && first == "":
				first, want = readingName(&r), got
			case whole && got != want:
				found.Add(ReplicasDisagree, "between commits %d and %d, %s has %d records and %s has %d, with other digests",
					from+1, to, first, want.Count, readingName(&r), got.Count)
			}
		}
	}
	if unread := Unread(o); len(unread) > len(o.Replicas)/2 {
		found.Add(Unfinished, "replicas %v could not be read through commit %d%s", unread, o.End, whyUnread(o, unread))
	} else if left := unexcused(o, unread); len(left) > 0 {
		found.Add(Unfinished, "replicas %v could not be read through commit %d, and no fault that lasted names them%s", left, o.End, whyUnread(o, left))
	}
}

func whyUnread(o *record.Observer, unread []int) (text string) {
	for _, r := range slices.Concat(o.Replicas, o.Rereads) {
		if r.Stopped != "" && slices.Contains(unread, r.Index) {
			text += fmt.Sprintf("; replica %d: %s", r.Index, r.Stopped)
		}
	}
	return text
}

// unexcused takes from the unread replicas those that were lost to a fault. A fault that gives
// only a role, such as "the primary", accounts for one replica that was down at the end.
func unexcused(o *record.Observer, unread []int) []int {
	spare := 0
	for _, f := range o.Faults {
		numbered, byRole := f.Lost(o.Index)
		spare += byRole
		unread = slices.DeleteFunc(unread, func(i int) bool { return slices.Contains(numbered, i) })
	}
	return slices.DeleteFunc(unread, func(i int) bool {
		if spare == 0 || !slices.Contains(o.Down, i) {
			return false
		}
		spare--
		return true
	})
}

// Unread lists the replicas that were not read to the end. So is one that served throughout,
// if its witness missed records.
func Unread(o *record.Observer) []int {
	var unread []int
	for _, r := range slices.Concat(o.Replicas, o.Rereads) {
		if r.Through < o.End && !slices.Contains(unread, r.Index) {
			unread = append(unread, r.Index)
		}
	}
	for i, r := range o.Replicas {
		if i < len(o.Away) && !o.Away[i] && len(r.Skipped) > 0 && !slices.Contains(unread, i) {
			unread = append(unread, i)
		}
	}
	return unread
}

// States compares the digests that replicas report of their whole state, session table included.
type States struct {
	first    map[uint64]state
	compared int
	found    record.Findings
}

type state struct {
	replica  int
	digest   string
	sessions int
}

// Add takes one replica's report.
func (s *States) Add(replica int, commit uint64, digest string, sessions int) {
	first, seen := s.first[commit]
	if !seen {
		if s.first == nil {
			s.first = map[uint64]state{}
		}
		s.first[commit] = state{replica, digest, sessions}
		return
	}
	if first.replica != replica {
		s.compared++
	}
	if first.digest != digest || first.sessions != sessions {
		s.found.Add(ReplicasDisagree, "at commit %d, replica %d has %d sessions and digest %s, and replica %d has %d and %s",
			commit, first.replica, first.sessions, first.digest, replica, sessions, digest)
	}
}

// Close writes the comparisons into an observer's record.
func (s *States) Close(o *record.Observer) {
	o.Table.Compared = s.compared
	if s.compared == 0 {
		s.found.Add(Unfinished, "no two replicas reported their state at the same commit number")
	}
	o.Findings.Merge(s.found)
}

// AllUnread is Unread for every log, whose replicas it numbers through.
func AllUnread(set *record.Set) (unread []int) {
	for log, o := range set.Observers() {
		for _, i := range Unread(o) {
			unread = append(unread, log*len(o.Replicas)+i)
		}
	}
	return unread
}
