package admin

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Remedy returns the least that an operator must do for the group to commit again.
func (o Overview) Remedy() vsr.Remedy { return vsr.ChooseRemedy(o.reports()) }

func (o Overview) reports() []vsr.Report {
	reports := make([]vsr.Report, len(o.Replicas))
	for i, r := range o.Replicas {
		if r.Absent() || r.Opening {
			continue
		}
		reports[i] = vsr.Report{
			Answers: true, Serves: o.Primary != nil, Waits: len(r.WaitingFor) > 0, Lacks: r.KnownToLack(),
			Damaged:    r.Damaged && r.KnownToLack(), // a mere copy may yet be confirmed: see DoubtsDisks
			Inheriting: r.Lineups.Waiting && r.Op > 0, LastNumber: wire.Commit(r.LastNumber),
		}
		if r.isOfRelease070() && r.Status.Status == Recovering && slices.ContainsFunc(o.Replicas, Replica.hangs) {
			reports[i].Waits = true // for that one's vote
		}
		if r.Whole {
			reports[i].HoldsAll = wire.Commit(r.Commit)
		} else if r.isOfRelease070() { // which does not tell a gap from damage
			reports[i].Damaged = r.KnownToLack()
		}
		for _, peer := range r.Hinderers {
			reports[i].Hinderers |= 1 << peer
		}
		for _, peer := range r.Joiners {
			reports[i].Joiners |= 1 << peer
		}
		for peer, standing := range r.Standings {
			reports[i].Excused |= vsr.Set(wire.Flag(standing.Excused, 1)) << peer
		}
	}
	return reports
}

func (r Replica) isOfRelease070() bool {
	return !r.Absent() && !r.Opening && r.LatestFormat < int(wire.Format8)
}

func (r Replica) hangs() bool { return slices.Contains(r.Hinderers, r.Index) }

// stopFirst says which of some replicas must be stopped before the others can start without them, or nothing.
func (o Overview) stopFirst(absent []int) string {
	hung := slices.DeleteFunc(slices.Clone(absent), func(i int) bool { return !o.Replicas[i].hangs() })
	if len(hung) == 0 || !slices.ContainsFunc(o.Replicas, func(r Replica) bool { return r.isOfRelease070() && !slices.Contains(absent, r.Index) }) {
		return ""
	}
	return fmt.Sprintf("first stop %s, since a disk hangs there, and replicas of release 0.7.0 start without no replica that they hear", ListReplicas(hung))
}

// advise puts a remedy into words. The command that starts without replicas may be for several groups, so a warning names that.
func (o Overview) advise(remedy vsr.Remedy) (advice string) {
	named := remedy.Replicas.List()
	running := slices.DeleteFunc(slices.Clone(named), func(i int) bool { return o.Replicas[i].Absent() || o.Replicas[i].Opening })
	switch remedy.Step {
	case vsr.Wait:
		if len(named) == 0 {
			return ""
		}
		return fmt.Sprintf("wait for %s to finish copying the log, which needs no primary, and restart no replica meanwhile", ListReplicas(named))
	case vsr.StartWithout, vsr.Replace:
		if first := o.stopFirst(named); first != "" {
			return first
		}
		advice = "start or replace " + ListReplicas(named)
	case vsr.Reconnect:
		return fmt.Sprintf("mend the connections between %s and the others, which must carry full-size packets; their logs may say why they fail", ListReplicas(named))
	case vsr.BringBack:
		advice = fmt.Sprintf("start %s. At least %d of them must come back with its own disk", ListReplicas(named), remedy.Needed)
		if len(running) < remedy.Needed {
			advice += "; if too many disks are lost for that, replacing them does not help, and only \"harrowgate salvage\" does"
		}
	case vsr.Salvage:
		return fmt.Sprintf("unless some of %s get their own disks back, or can read them again, only \"harrowgate salvage\" helps", ListReplicas(named))
	}
	if len(running) > 0 {
		advice += fmt.Sprintf(". Although running, %s cannot vote, because of a disk that hangs, exits that keep coming, "+
			"or connections to the others that fail; see the log there, and stop a replica before you replace it", ListReplicas(running))
	}
	return advice
}

// hinders reports whether a replica that answers could not vote in a start without some replicas.
func (o Overview) hinders(index int, absent []int) bool {
	own := o.Replicas[index].Hinderers
	return slices.Contains(own, index) || slices.ContainsFunc(o.Replicas, func(r Replica) bool {
		return !r.Absent() && !slices.Contains(absent, r.Index) && (slices.Contains(r.Hinderers, index) || slices.Contains(own, r.Index))
	})
}

// Lacking returns the replicas that count as bad disks in a start without some: those, and the others whose disks may have lost something.
func (o Overview) Lacking(absent []int) []int {
	var named vsr.Set
	for _, index := range absent {
		named |= 1 << index
	}
	return (named | vsr.BadDisks(o.reports(), (1<<len(o.Replicas)-1)&^named)).List()
}
