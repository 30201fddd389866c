package sim

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var (
	everyPair  = flag.Bool("pairs", false, "cross every pair of faults with every kind of group and place of the primary, and not with one")
	tracePairs = flag.Bool("trace-pairs", false, "print what happens in each pair of faults")
)

// A pair is a fault of a minority, which is called the site, and one of a third replica.
type pair struct {
	size  int
	group string // what it has been through
	site  string
	leads string // where the primary is: in the site, the third replica, or another
	when  string // the third fault comes: before the first, early enough that no fence could, or late
	third string
	then  string // what becomes of the site afterwards
}

var (
	groupKinds  = []string{"plain", "rebuilt", "resized", "split"}
	siteFaults  = []string{"dead", "cut", "hung", "large", "looping", "slow", "hidden", "deaf", "mute", "aside"}
	thirdFaults = []string{"restart", "power", "dead", "hung", "unreadable", "empty", "looping", "slow", "estranged", "large"}
	leaders     = []string{"other", "site", "third"}
)

func allPairs() (pairs []pair) {
	for _, size := range []int{5, 3} {
		for _, site := range siteFaults {
			for _, third := range thirdFaults {
				for _, then := range []string{"stays", "returns", "returns-hung"} {
					if site == "hidden" && size == 3 || third == "large" && (site == "large" || site == "hidden") || then == "returns-hung" && site != "dead" && site != "cut" {
						continue
					}
					for _, when := range []string{"before", "early", "late"} {
						pairs = append(pairs, pair{size: size, site: site, when: when, third: third, then: then})
					}
				}
			}
		}
	}
	return pairs
}

// TestEveryStopHasACommand requires that a group resumes after each pair of faults. Only where mayNeed gives a
// reason may that take an operator, who does once what "harrowgate status" says. No write may be lost.
func TestEveryStopHasACommand(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	kinds := rand.New(rand.NewPCG(1, 2))
	for _, p := range allPairs() {
		one := kinds.IntN(len(leaders) * len(groupKinds))
		for i := range len(leaders) * len(groupKinds) {
			if p := p; *everyPair || i == one {
				p.group, p.leads = groupKinds[i/len(leaders)], leaders[i%len(leaders)]
				t.Run(p.String(), func(t *testing.T) {
					t.Parallel()
					step, err := p.play()
					if t.Log("step", step); err != nil {
						t.Fatal(err)
					}
				})
			}
		}
	}
}

func (p pair) String() string {
	return fmt.Sprint(p.size, "-", p.group, "-", p.leads, "-", p.site, "-", p.when, "-", p.third, "-", p.then)
}

// isIdle reports whether the site's fault is a reason for a fence. One that is aside lacks only its links to one replica.
func (p pair) isIdle() bool { return p.site != "slow" && p.site != "aside" }

// siteStores reports whether the site and the sound replicas can store each other's entries in the end.
func (p pair) siteStores() bool { return p.then == "returns" || p.then == "stays" && p.site == "slow" }

// siteVotes reports whether the site can take part in a start. Votes need no large packets, unless it has the newest log and must pass that on.
func (p pair) siteVotes() bool {
	return p.siteStores() || p.then == "stays" && p.site == "large" && (p.leads == "other" || p.when != "before")
}

// mayNeed returns the most drastic step that the pair may need. Whatever is not listed here must resume by itself.
func (p pair) mayNeed() vsr.Step {
	gone := slices.Contains([]string{"dead", "hung", "looping", "estranged", "large"}, p.third)
	damaged := p.third == "empty" || p.third == "unreadable"
	restarted := damaged || p.third == "restart" || p.third == "power"
	fenced := p.when == "late" && p.isIdle()
	switch {
	case gone && !p.siteStores() && fenced:
		// No quorum can store entries, so some machine must be mended. Every write since the fence is on all of the others.
		return vsr.Replace
	case gone && !p.siteStores(), damaged && !p.siteVotes() && !fenced:
		// A quorum of disks is damaged or out of reach of the newest log, and may have had the only copies of a write.
		return vsr.BringBack
	case gone && (fenced || p.site == "dead" || p.site == "looping" || p.site == "hung"):
		// The site's runs do not count, and too few are left to admit them. To go on would look, at a later start on
		// old disks, like a start at the time of the fence. Spin loses a write that way: see READMIT_THE_SAME_RUN.
		return vsr.StartWithout
	case restarted && !p.siteVotes() && !fenced:
		// Too few have kept running. This looks like a start on old disks, without the only replicas that have some write.
		return vsr.StartWithout
	}
	return vsr.Wait
}

func (p pair) play() (step vsr.Step, err error) {
	plan := planOf(p.size)
	if plan.VSR.FenceAfter = linkSilence; p.site == "large" || p.site == "hidden" || p.third == "large" {
		plan.VSR.FenceAfter = 2 * linkSilence // by when a stalled connection has been replaced
	}
	var trace io.Writer
	if *tracePairs {
		trace = os.Stdout
	}
	first := newWorld(storyRandom(), plan, trace)
	first.guard(func() {
		first.start()
		first.holdLog(1 << 18)
		first.settle()
		w, fence := first.goThrough(p.group), plan.VSR.FenceAfter
		lead := w.primary().index
		lead = (lead + map[string]int{"site": 1, "third": p.size/2 + 1}[p.leads]) % p.size
		cast := slices.Concat(w.machines[lead:], w.machines[:lead])
		rest, site := cast[:p.size/2+1], cast[p.size/2+1:]
		w.churn(50)
		b := &bench{w: w, far: rest[0].index}
		w.network.intercept = b.intercept
		victims := rest[len(rest)-1:]
		if p.third == "power" {
			victims = rest
		}
		var mendThird func()
		if p.when == "before" {
			mendThird = b.strike(p.third, victims)
			w.commitLargeEntries(fence / 3)
		}
		mendSite := b.strike(p.site, site)
		if w.commitLargeEntries(fence / 3); p.when == "late" {
			w.commitLargeEntries(2 * fence)
			w.expect(w.excuses(site) == p.isIdle(), "the site was excused if it could do no work, and not otherwise")
		}
		if mendThird == nil {
			mendThird = b.strike(p.third, victims)
		}
		w.commitLargeEntries(fence)
		if p.then != "stays" {
			mendSite()
			mendSite = func() {}
		}
		if p.then == "returns-hung" {
			mendSite = b.strike("hung", site)
		}
		each(rest, (*machine).start)()
		if b.patience = 5 * fence; p.site == "slow" || p.third == "slow" {
			b.patience = time.Minute // for the backlog
		}
		if !w.resumesWithin(b.patience) {
			step = b.obeyStatus(p.mayNeed())
		}
		mendSite()
		mendThird()
		w.network.intercept = nil
		each(w.machines, (*machine).start)()
		first.finish()
	})
	return step, first.Err
}

// goThrough returns the group that is to meet the faults.
func (w *World) goThrough(kind string) *World {
	switch kind {
	case "rebuilt":
		h := w.addWard(storyHealAfter, "d8")
		w.until("the spare was enrolled", func() bool { return len(h.facts().Spares) > 0 })
		index := (w.primary().index + len(w.machines)/2) % len(w.machines)
		w.lose(false, w.machines[index])
		h.awaitRebuilt(index, "d8")
	case "resized":
		w.awaitResize(w.startResize(len(w.machines)))
	case "split":
		s := w.startSplit(len(w.machines))
		w.until("the split was done", func() bool { return s.awaited() == "" })
		w = s.child
	}
	w.settle()
	return w
}

// resumesWithin reports whether the group comes to commit an entry that does not fit a packet.
func (w *World) resumesWithin(d time.Duration) (resumed bool) {
	for end := w.now + d; !resumed && w.now < end; w.runFor(time.Second) {
		w.offerLargeEntry(func() { resumed = true })
	}
	return resumed
}

// A bench has the lasting faults of a group's machines.
type bench struct {
	w        *World
	far      int // the replica that a site is aside from
	patience time.Duration
	drops    []*func(from, to int) bool
	// replaced ends the fault of a machine that an operator replaces.
	replaced [vsr.MaxReplicas]func()
}

func (b *bench) intercept(from, to int, _ vsr.Message) bool {
	return slices.ContainsFunc(b.drops, func(drops *func(from, to int) bool) bool { return (*drops)(from, to) })
}

func (b *bench) drop(which func(from, to int) bool) (mend func()) {
	b.drops = append(b.drops, &which)
	return func() { which = func(int, int) bool { return false } }
}

// strike begins a fault, and returns what ends it.
func (b *bench) strike(fault string, machines []*machine) func() {
	w, mend := b.w, func() {}
	var indexes []int
	each(machines, func(m *machine) { indexes = append(indexes, m.index) })()
	inside := func(i int) bool { return slices.Contains(indexes, i) }
	switch fault {
	case "dead", "cut":
		mend = w.lose(fault == "cut", machines...)
	case "restart", "power":
		each(machines, func(m *machine) { m.crash(true) })()
	case "empty":
		each(machines, func(m *machine) { m.crash(true); m.bad = true; w.emptyDisk(m) })()
	case "unreadable":
		machines[0].crash(true)
		mend = machines[0].failReads(refusal{"l", 0, roomyDisk})
	case "hung":
		mend = hangDisks(machines...)
	case "looping":
		mend = w.exitAtEachWrite(machines...)
	case "slow":
		each(machines, func(m *machine) { m.writeRate = 2000 })() // a quarter of what commitLargeEntries logs
		mend = each(machines, func(m *machine) { m.writeRate = 0 })
	case "large", "hidden": // the second of a hidden site is heard only by the first
		w.impairSite(pathFault{large: true, in: true, out: true}, indexes...)
		unhide := b.drop(func(from, to int) bool {
			return fault == "hidden" && inside(from) != inside(to) && (from == indexes[1] || to == indexes[1])
		})
		mend = func() { w.network.site = nil; unhide() }
	case "aside":
		mend = b.drop(func(from, to int) bool { return inside(from) && to == b.far || from == b.far && inside(to) })
	case "deaf":
		mend = b.drop(func(from, to int) bool { return !inside(from) && inside(to) })
	case "mute":
		mend = b.drop(func(from, to int) bool { return inside(from) && !inside(to) })
	case "estranged": // it answers an operator, and refuses its peers
		mend = b.drop(func(from, to int) bool { return inside(from) != inside(to) })
	}
	ended := false
	once := func() {
		if !ended {
			ended = true
			mend()
		}
	}
	for _, i := range indexes {
		b.replaced[i] = once
	}
	return once
}

// exitAtEachWrite has replicas end before any write of theirs is done, and starts them again as a supervisor does.
func (w *World) exitAtEachWrite(machines ...*machine) (mend func()) {
	free, failing := hangDisks(machines...), true
	w.self.every(300*ms, func() {
		if failing {
			each(machines, func(m *machine) { m.crash(false); m.start() })()
			hangDisks(machines...)
		}
	})
	return func() { failing = false; free() }
}

// obeyStatus does what "harrowgate status" says, which must be no more than a step, and must make the group resume.
func (b *bench) obeyStatus(most vsr.Step) vsr.Step {
	w := b.w
	remedy := w.remedy()
	var says []string
	for _, m := range w.machines {
		if !m.dead && !m.lost {
			says = append(says, fmt.Sprintf("%d: %s %v", m.index, m.node.Status().Reason, m.node.Status().Hinderers.List()))
		}
	}
	if w.logf("the remedy is %+v", remedy); remedy.Step == vsr.Wait || remedy.Step > most {
		w.failf("the group has stopped, and the remedy is %+v, where step %d is the most that it may need\n%s", remedy, most, strings.Join(says, "\n"))
	}
	switch named := remedy.Replicas.List(); remedy.Step {
	case vsr.StartWithout:
		var gone [vsr.MaxReplicas]bool
		for _, i := range named {
			gone[i], w.machines[i].bad = true, true
		}
		if err := w.giveLeave(gone); err != nil {
			w.failf("the remedy %+v is refused: %v", remedy, err)
		}
	case vsr.Reconnect:
		b.drops, w.network.site = nil, nil
	case vsr.Replace:
		for _, i := range named {
			b.replaced[i]()
			w.machines[i].restartOn(w.emptyDisk)
		}
	default:
		for _, i := range named {
			b.replaced[i]()
		}
	}
	w.expect(w.resumesWithin(b.patience), fmt.Sprintf("the remedy %+v worked", remedy))
	return remedy.Step
}
