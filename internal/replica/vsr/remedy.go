package vsr

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Report is what an operator learns from one replica of a group that may have stopped. The zero Report is of one that does not answer.
type Report struct {
	Answers bool
	Serves  bool // under a primary that commits
	Waits   bool // for some other replica
	// Lacks says that its disk is known to lack something, and Damaged that a cold start counts it as a bad one.
	Lacks, Damaged              bool
	Inheriting                  bool // as in Status
	Hinderers, Excused, Joiners Set  // likewise
	// Its log ends at LastNumber. If it is known to lack nothing, it has the committed log through HoldsAll.
	LastNumber, HoldsAll wire.Commit
}

// BadDisks returns those of some voters that count against a start without the other replicas. Gaps that another voter can fill do not,
// such as those of a replica that has just taken a checkpoint.
func BadDisks(reports []Report, voters Set) Set {
	var held wire.Commit
	for _, i := range voters.List() {
		held = max(held, reports[i].HoldsAll)
	}
	return voters & setOf(len(reports), func(i int) bool {
		r := &reports[i]
		return r.Damaged || r.Lacks && (held == 0 || held < r.LastNumber)
	})
}

// A Step is what an operator must do for a group, from the least to the most drastic.
type Step uint8

// The steps. Each but the last is also done away with by mending the replicas that it names.
const (
	// Wait is for a group that works, or will by itself. Any replicas that it names must first finish copying the log.
	Wait Step = iota
	// StartWithout gives the others leave to start without the replicas.
	StartWithout
	// Reconnect mends the paths between the replicas, which run, and the others. No report shows at which end the fault is.
	Reconnect
	// Replace gives the replicas empty disks. An operator's start uses no excuse, and would count too many bad disks.
	Replace
	// BringBack needs some of the replicas with their own disks.
	BringBack
	// Salvage goes back in time, since a quorum of the disks that answer are bad.
	Salvage
)

// A Remedy is the least that ends a group's stop.
type Remedy struct {
	Step     Step
	Replicas Set
	Needed   int // of those, for BringBack
	// Voters are the most replicas that could vote together.
	Voters Set
}

// ChooseRemedy takes a Report of each of a group's replicas.
func ChooseRemedy(reports []Report) Remedy {
	now, later := remedyForDisks(reports), slices.Clone(reports)
	var joining Set
	for _, i := range now.Voters.List() {
		if reports[i].HoldsAll != 0 {
			joining |= reports[i].Joiners & now.Voters
		}
	}
	if now.Step < BringBack || joining == 0 {
		return now
	}
	for _, i := range joining.List() {
		later[i].Lacks, later[i].Damaged = false, false
	}
	if remedy := remedyForDisks(later); remedy.Step >= BringBack {
		return remedy
	}
	return Remedy{Step: Wait, Replicas: joining, Voters: now.Voters}
}

// remedyForDisks takes them to stay as they are.
func remedyForDisks(reports []Report) Remedy {
	size, voters := len(reports), mostVoters(reports)
	among := func(is func(Report) bool) Set {
		return voters & setOf(size, func(i int) bool { return is(reports[i]) })
	}
	quorum, absent := size/2+1, (Set(1)<<size-1)&^voters
	excused := setOf(size, func(i int) bool {
		return voters != 0 && among(func(r Report) bool { return r.Excused.Has(i) }) == voters
	})
	awaited, lacking := absent&^excused, BadDisks(reports, voters)
	damaged := among(func(r Report) bool { return r.Damaged && !r.Inheriting }) &^ excused
	parted := awaited &^ faulty(reports) & setOf(size, func(i int) bool { return reports[i].Answers })
	excess := (awaited | lacking&^excused).Len() - quorum + 1
	switch {
	case among(func(r Report) bool { return r.Serves }) != 0:
	case damaged.Len() >= quorum:
		return Remedy{Step: Salvage, Replicas: damaged, Voters: voters}
	case awaited == 0 || voters != 0 && among(func(r Report) bool { return r.Waits }) == 0:
	case (absent | lacking).Len() < quorum:
		return Remedy{Step: StartWithout, Replicas: absent, Voters: voters}
	case parted.Len() >= max(excess, 1):
		return Remedy{Step: Reconnect, Replicas: parted, Voters: voters}
	case excess <= 0:
		return Remedy{Step: Replace, Replicas: awaited, Voters: voters}
	default:
		return Remedy{Step: BringBack, Replicas: awaited, Needed: min(excess, awaited.Len()), Voters: voters}
	}
	return Remedy{Voters: voters}
}

// mostVoters returns the largest set of replicas of which none calls another a hinderer. Of such sets it takes the one with
// the most whole disks, and then that with the newest log.
func mostVoters(reports []Report) (best Set) {
	failing := faulty(reports)
	var bestMerit []int64
	for set := Set(1); set < 1<<len(reports); set++ {
		var whole, newest int64
		fits := set&failing == 0
		for _, i := range set.List() {
			r := &reports[i]
			fits, newest = fits && r.Answers && r.Hinderers&set == 0, max(newest, int64(r.LastNumber))
			whole += int64(wire.Flag(!r.Lacks && !r.Damaged, 1))
		}
		if merit := []int64{int64(set.Len()), whole, newest}; fits && slices.Compare(merit, bestMerit) > 0 {
			best, bestMerit = set, merit
		}
	}
	return best
}

// faulty returns the replicas that blame themselves, or are blamed without returning that, as two do that are out of touch.
// One that keeps exiting cannot know of it.
func faulty(reports []Report) (s Set) {
	for i, r := range reports {
		s |= r.Hinderers & setOf(len(reports), func(other int) bool { return other == i || !reports[other].Hinderers.Has(i) })
	}
	return s
}
