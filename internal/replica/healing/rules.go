package healing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A View is a group as one of its replicas sees it now.
type View struct {
	// Leads says that the replica is the primary, has applied every entry of earlier views, and logs in a format that all nodes which know of spares have.
	Leads bool
	// Governed says that the replica knows of a primary that works.
	Governed bool
	Self     int
	Date     time.Time
	Members  []Member
	// Bytes is what the replica's data takes of its disk budget.
	Bytes int64
	// Changing says that an operator is resizing or splitting the group.
	Changing bool
	Format   wire.Format // of the log
}

// A Member is one of the group's replicas.
type Member struct {
	Name string
	Host string // in lower case
	// Away is for how long the group has worked while no replica heard this one. Unreached is for how long no edge has reached it in spite of that.
	Away, Unreached time.Duration
	Present         bool // it takes part in the group's work
	// Idle is for how long the group has worked and this replica has not. It is the clock that also decides fences.
	Idle  time.Duration
	Heard bool // by this replica itself
	// Moving says that an operator's move of it is under way.
	Moving bool
	// Arrived is the date of its latest move or seat, and RevokedBefore that of its name's revocation. Either may be 0.
	Arrived, RevokedBefore uint64
}

// margin returns how many more replicas the group could lose.
func (v *View) margin() int {
	margin := -(len(v.Members)/2 + 1)
	for _, m := range v.Members {
		if m.Present {
			margin++
		}
	}
	return margin
}

// A Hold is why a replica that is away, or has long done no work, is not being rebuilt.
type Hold string

// The holds. Only the last two need a person.
const (
	HoldDelay    Hold = "delay"
	HoldTurn     Hold = "turn" // another replica goes first, or a spare has yet to answer
	HoldPause    Hold = "pause"
	HoldOperator Hold = "operator"
	HoldSites    Hold = "sites" // every site that could take it is away, so the group is as well placed as it can be
	HoldNetwork  Hold = "network"
	HoldNoSpare  Hold = "no_spare"
)

// Holds lists them.
var Holds = []Hold{HoldDelay, HoldTurn, HoldPause, HoldOperator, HoldSites, HoldNetwork, HoldNoSpare}

// A Wait says why one replica is not being rebuilt.
type Wait struct {
	Replica string `json:"replica"`
	Hold    Hold   `json:"hold"`
	Why     string `json:"why"`
}

// NeedsAPerson reports whether the replica stays a hole until somebody acts.
func (w Wait) NeedsAPerson() bool {
	return w.Hold == HoldNetwork || w.Hold == HoldNoSpare
}

// forbids returns what keeps a replica from being rebuilt however long it is away, and ends a rebuild that has begun.
func forbids(v *View, f *Facts, index int) (Hold, string) {
	m := v.Members[index]
	switch pause := f.pauseOf(m.Host, v.Date); {
	case v.Changing:
		return HoldOperator, "the group is being resized or split"
	case m.Moving:
		return HoldOperator, "an operator has asked it to move"
	case pause != nil:
		return HoldPause, fmt.Sprintf("healing is paused for %s until %s", pause.Scope(), pause.Until.UTC().Format(time.RFC3339))
	}
	return "", ""
}

// neighbours counts the other replicas in a site, those that are away too: they may return.
func neighbours(v *View, f *Facts, index int, site string) (count int) {
	for i, m := range v.Members {
		if i != index && f.Sites[m.Host] == site {
			count++
		}
	}
	return count
}

// misplaces returns why a replica may not be on a host, or "". No host may have two of a group, and no site half of it.
func (c *Config) misplaces(v *View, f *Facts, index int, host string) string {
	site := f.Sites[host]
	for i, m := range v.Members {
		if i != index && c.SameMachine(m.Host, host) {
			return fmt.Sprintf("%s has %s", host, m.Name)
		} else if site == "" && f.Sites[m.Host] != "" {
			return fmt.Sprintf("no site is recorded for %s", host)
		}
	}
	if there := neighbours(v, f, index, site); site != "" && there >= len(v.Members)/2 {
		return fmt.Sprintf("site %s already has %d of the group's %d replicas", site, there, len(v.Members))
	}
	return ""
}

// candidates returns the spares that may take a replica, best first: those in its own site, then in the
// group's emptiest site, and then on the host with the most spares left.
func (c *Config) candidates(v *View, f *Facts, index int) (spares []Spare) {
	left := map[string]int{}
	for _, s := range f.Spares {
		if s.Available() && f.pauseOf(s.Host, v.Date) == nil && c.misplaces(v, f, index, s.Host) == "" {
			spares = append(spares, s)
			left[s.Host]++
		}
	}
	distance := func(s Spare) int {
		if site := f.Sites[s.Host]; site != f.Sites[v.Members[index].Host] {
			return 1 + neighbours(v, f, index, site)
		}
		return 0
	}
	slices.SortStableFunc(spares, func(a, b Spare) int { return cmp.Or(distance(a)-distance(b), left[b.Host]-left[a.Host]) })
	return spares
}

// onlySeatsArePresent reports whether every replica that works runs on a spare. One that has missed all those rebuilds can believe none of them.
func onlySeatsArePresent(v *View, f *Facts) bool {
	return !slices.ContainsFunc(v.Members, func(m Member) bool {
		return m.Present && !slices.ContainsFunc(f.Spares, func(s Spare) bool {
			return s.Seated != nil && s.Seated.Replica == m.Name && s.Seated.Since == m.Arrived
		})
	})
}

// bestSource returns a backup that is present, in a host's own site if there is one. The primary's network is the group's scarcest.
func bestSource(v *View, f *Facts, host string) (best int) {
	for i, m := range v.Members {
		if m.Present && i != v.Self {
			if best = i; f.Sites[m.Host] == f.Sites[host] {
				break
			}
		}
	}
	return best
}

// sitesAreFull reports whether a replica's whole site is away, the group has a margin, and each site that still works has all the replicas that it may.
func sitesAreFull(v *View, f *Facts, index int) bool {
	own := f.Sites[v.Members[index].Host]
	return own != "" && v.margin() > 0 && !slices.ContainsFunc(v.Members, func(m Member) bool {
		return m.Present && neighbours(v, f, index, f.Sites[m.Host]) < len(v.Members)/2
	})
}
