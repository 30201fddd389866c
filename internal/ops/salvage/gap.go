package salvage

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// commandsPerEntry keeps each entry of a seam quick to apply.
const commandsPerEntry = 1024

// A Seam is what a successor's log adds to the survivor's.
type Seam struct {
	ID, Parent  config.ID // of the group's new history, and of the one that it goes on from
	Group       int
	Lineup      vsr.Lineup // of the new history's replicas,
	Replicas    int        // which are so many
	Random      func() uint64
	Now         time.Time              // by a clock that may be wrong: see firstClock
	Unchecked   bool                   // no running node has told the date, so the seam needs a format in which Now cannot end an expiry
	Unasked     bool                   // see wire.State.Unasked
	Revocations []registry.RevokedName // which the survivor may lack
	Earlier     []registry.Salvage     // of the same group, whose histories readers may have seen
	Follow      [][]byte               // the commands that tell of the register's followers, whose holds the survivor may lack
	Names       []broker.Name          // that the other groups have now, if any could say
	Remembered  past.Names             // the past.Merge of all that was kept beside the group's logs
	Seen        wire.Commit            // the highest number that another history of the group is known to have reached
	Facts       []directory.Fact       // of the directory, which its replicas kept likewise
	Map         *wire.Map              // of the new cluster, whose splits the survivor may lack
	Edges       []int                  // if not nil, the ids of the new cluster's edges. Any others are removed.
	// Lock is the successor's, with which the keys of the archive's volumes are locked anew. OldLocks may unlock them.
	Lock     volume.Lock
	OldLocks volume.Locks
	// Stores opens one of the archive's, for a survivor with a hole.
	Stores func(url string) volume.Source

	patch    *patch // nil unless the log has needed one
	relocked []volume.Label
	relist   []archived.Relisting
	shared   wire.Commit
	lacking  []broker.Name
	doubts   [][]byte // see broker.Broker.DoubtPermits
	// settles, if not 0, is the lineup of a split's child for which the group has kept its log. A log with a hole cannot be kept.
	settles vsr.Lineup
	// callsOff, if not 0, is the lineup of a split that was planned, and is not known to have happened. Its replicas are of the old history.
	callsOff vsr.Lineup
	// calledOff, if not 0, is the last such lineup that the folder has recorded. The survivor may be from before that.
	calledOff vsr.Lineup
	// enters, if not 0, is the first lineup of a split's child whose log ends at the fork. Only an entry of that one makes the log the child's.
	enters vsr.Lineup
}

// confirms reports whether the new cluster's map has the split that a state plans, at a commit number.
func (s Seam) confirms(state *broker.Broker, at wire.Commit) bool {
	planned := state.Splits().Turn
	want, made := planned.SplitOf(planned.Count()-1), s.Map.SplitOf(planned.Count()-1)
	return made != nil && made.Parent == want.Parent && made.Lineup.Number == want.Lineup.Number && made.At == at
}

// names returns those that the successor should have, if it shares the log through a commit number.
// A list whose number the log has skipped is also newer than the log, which was put back to before that.
func (s Seam) names(shared wire.Commit, rolledBack wire.Skips) (names []broker.Name) {
	for _, n := range s.Remembered.List {
		if n.Made > shared || rolledBack.Holds(n.Made) {
			names = append(names, n.Name)
		}
	}
	return admin.WithNewerNames(names, s.Names)
}

// clock returns the cluster's clock at Now. That is ahead of the date by the survivor's lead.
func (s Seam) clock(head vsr.Header, lead time.Duration) uint64 {
	return max(head.Clock, uint64(max(0, s.Now.Add(lead).UnixMilli())))
}

// lastClock returns that of the seam's end. The survivor may end with an earlier seam, whose jump is not made again.
func (s Seam) lastClock(head vsr.Header, timing broker.Timing) uint64 {
	return s.clock(head, timing.Lead-wire.BegunJump(timing.Skipped))
}

// firstClock returns that of the seam's entries, but for the jump. It is the survivor's, if a jump can take it from there to Now.
func (s Seam) firstClock(head vsr.Header, timing broker.Timing) uint64 {
	end := s.lastClock(head, timing)
	if !wire.Format(head.Format).Has(rule.SeamBeginsJump) {
		return end
	}
	room := uint64(max(0, wire.LongestBegunJump-wire.BegunJump(timing.Skipped)).Milliseconds())
	return max(head.Clock+1, end-min(end, room)) // later than the survivor, so that a restore of its last time ends before the seam
}

// jump returns the entry that takes the clock to Now, if that is later, so that the first cold start skips only the numbers of the time since.
// As in any jump of the clock, the date and the expiry clock stand still. The first primary moves them by the replicas' wall clocks, and makes the rest of the jump.
func (s Seam) jump(head vsr.Header, timing broker.Timing) []vsr.Entry {
	by := time.Duration(s.lastClock(head, timing)-head.Clock) * time.Millisecond
	if by <= broker.LeadTolerance {
		return nil
	}
	head.Clock = s.lastClock(head, timing)
	buf, numbers := broker.AppendTiming(make([]byte, vsr.HeaderSize), timing, broker.Timing{Lead: timing.Lead + by, Skipped: timing.Skipped + by, Margin: timing.Margin})
	return []vsr.Entry{following(head, 0, numbers, buf)}
}

// due returns the revocations that Now lets the seam commit, and the names that have a later one.
func (s Seam) due(head vsr.Header, lead time.Duration) (due []registry.Revocation, later []string) {
	limit := uint64(time.UnixMilli(int64(s.clock(head, lead))).Add(broker.RevocationLead - lead).UnixNano())
	for _, r := range s.Revocations {
		if t := r.Due(limit); t != 0 && t <= limit {
			due = append(due, registry.Revocation{Name: r.Name, IssuedBefore: t})
		}
		if r.Latest() > max(limit, r.Applied) {
			later = append(later, r.Name)
		}
	}
	return due, later
}

// earlierThrough returns the last number that a successor with these skips shares with
// every earlier salvage that it does not continue, if that is below through, or else nil.
func (s Seam) earlierThrough(skips wire.Skips, through uint64) (lowest *uint64) {
	for _, earlier := range s.Earlier {
		if skips.Holds(wire.Commit(earlier.First)) && earlier.Shared < through {
			lowest, through = &earlier.Shared, earlier.Shared
		}
	}
	return lowest
}

// retirements returns the facts that remove a directory's edges which the new cluster does not have.
func (s Seam) retirements(d directory.Directory) (facts []directory.Fact) {
	for _, f := range d.Facts() {
		if id, isEdge := directory.EdgeID(f.Key); isEdge && s.Edges != nil && !slices.Contains(s.Edges, id) {
			retired, _ := d.Decide([]directory.Change{{Verb: directory.Retire, Key: f.Key}}, directory.Occasion{}) // it is never refused
			facts = append(facts, retired...)
		}
	}
	return facts
}

// following makes the entry after head, with the same format and times, of a buffer that begins with room for its header.
func following(head vsr.Header, skipped wire.Commit, numbers int, buf []byte) vsr.Entry {
	return vsr.Seal(vsr.Header{
		Parent: head.Sum, View: head.View, Op: head.Op + 1, Commit: head.Commit, Time: head.Time,
		Last: head.Last + skipped + wire.Commit(numbers), Numbers: uint32(numbers), Kind: vsr.KindBatch,
		Format: head.Format, Clock: head.Clock,
	}, buf)
}

// entries returns those that follow the survivor's last. The first skips at least so many commit numbers,
// and begins the history. A successor is at least in format 5, and in the one that its names, its map, its patch and its clock need.
func (s Seam) entries(head vsr.Header, skip wire.Commit, timing broker.Timing, revocations []registry.Revocation) []vsr.Entry {
	var entries []vsr.Entry
	head.View = max(head.View, cmp.Or(s.enters, s.Lineup).FirstView())
	head.Format = max(head.Format, uint8(s.Map.Format()))
	if s.patch != nil && len(s.patch.losses) > 0 {
		head.Format = max(head.Format, uint8(rule.ArchiveHoles))
	}
	if s.Unchecked {
		head.Format = max(head.Format, uint8(rule.SeamBeginsJump))
	}
	if s.Unasked {
		head.Format = max(head.Format, uint8(rule.SalvagedGroups))
	}
	for _, name := range s.lacking {
		head.Format = max(head.Format, uint8(name.Format()))
	}
	head.Clock = s.firstClock(head, timing)
	add := func(skipped wire.Commit, numbers int, buf []byte) {
		e := following(head, skipped, numbers, buf)
		entries, head = append(entries, e), e.Header
	}
	if buf := make([]byte, vsr.HeaderSize); wire.Format(head.Format).Has(rule.MQTTIDsByHistory) {
		ids := s.packetIDs()
		add(skip+(ids-head.Last-skip)%wire.MQTTLostDraws, 1, broker.AppendBeginHistoryWith(buf, s.ID, s.Parent, s.shared, uint16(ids), s.Unasked))
	} else {
		add(skip, 1, broker.AppendBeginHistory(buf, s.ID, s.Parent, s.shared))
	}
	head.View = max(head.View, s.Lineup.FirstView())
	for _, earlier := range s.Earlier {
		add(0, 1, broker.AppendBranch(make([]byte, vsr.HeaderSize), wire.Commit(earlier.First), wire.Commit(earlier.Shared)))
	}
	if s.settles != 0 {
		add(0, 1, broker.AppendSettle(make([]byte, vsr.HeaderSize), s.settles))
	}
	if s.callsOff != 0 {
		add(0, 1, broker.AppendCallOff(make([]byte, vsr.HeaderSize), s.callsOff))
	}
	if s.Map.Version() > 0 {
		add(0, 1, broker.AppendAdoptMap(make([]byte, vsr.HeaderSize), s.Group, s.Map))
	}
	if s.calledOff != 0 {
		add(0, 1, broker.AppendCallOff(make([]byte, vsr.HeaderSize), s.calledOff))
	}
	for chunk := range slices.Chunk(s.Facts, commandsPerEntry/8) {
		add(0, len(chunk), broker.AppendAdopt(make([]byte, vsr.HeaderSize), chunk, nil))
	}
	for chunk := range slices.Chunk(s.relist, relistingsPerEntry) {
		buf := make([]byte, vsr.HeaderSize)
		for i := range chunk {
			buf = broker.AppendRelist(buf, &chunk[i])
		}
		add(0, len(chunk), buf)
	}
	for chunk := range slices.Chunk(s.relocked, broker.MaxRelocked) {
		add(0, 1, broker.AppendRelock(make([]byte, vsr.HeaderSize), chunk))
	}
	for _, command := range slices.Concat(s.doubts, s.Follow) {
		add(0, 1, append(make([]byte, vsr.HeaderSize), command...))
	}
	for chunk := range slices.Chunk(s.lacking, commandsPerEntry) {
		buf := make([]byte, vsr.HeaderSize)
		for _, name := range chunk {
			buf = broker.AppendRemake(buf, name)
		}
		add(0, len(chunk), buf)
	}
	// These come last: one would end a gateway's hold if the log had yet to learn of its newer certificate.
	date := time.UnixMilli(int64(head.Clock)).Add(-timing.Lead)
	for chunk := range slices.Chunk(revocations, commandsPerEntry) {
		buf, numbers := make([]byte, vsr.HeaderSize), len(chunk)
		for _, r := range chunk {
			if r.IssuedBefore > uint64(date.UnixNano()) {
				buf, numbers = broker.AppendPostdatedRevoke(buf, r.Name, r.IssuedBefore), numbers+1
			}
			buf = broker.AppendRevoke(buf, r.Name, r.IssuedBefore) // which also names one that the log has by its key alone
		}
		add(0, numbers, buf)
	}
	return append(entries, s.jump(head, timing)...)
}
