package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// Action is what an event does.
type Action string

// Actions on gateways. A consumer accepts Outage and Reboot, and an archive Outage.
const (
	Outage     Action = "outage"
	Disconnect Action = "disconnect"
	Reboot     Action = "reboot"
	Reset      Action = "reset"
	Vanish     Action = "vanish"
	Reregister Action = "reregister"
	Clone      Action = "clone"
	Surge      Action = "surge"
)

// Actions on replicas. An edge accepts Kill, Restart, Pause, Slow and Cap, and an archive Kill.
const (
	Kill      Action = "kill"
	PowerLoss Action = "power_loss"
	Restart   Action = "restart"
	Pause     Action = "pause"
	Partition Action = "partition"
	Deafen    Action = "deafen"
	Wipe      Action = "wipe"
	OldDisk   Action = "old_disk"
	Resize    Action = "resize"
	Split     Action = "split"
	Slow      Action = "slow"
	Cap       Action = "cap"
	SlowDisk  Action = "slow_disk"
)

// TargetKind is the sort of thing that an event acts on.
type TargetKind string

// The kinds of target.
const (
	OnGroup    TargetKind = "group"
	OnConsumer TargetKind = "consumer"
	OnReplicas TargetKind = "replica"
	OnEdges    TargetKind = "edge"
	OnSite     TargetKind = "site"
	OnArchive  TargetKind = "archive"
)

var actionsOn = map[TargetKind][]Action{
	OnGroup:    {Outage, Disconnect, Reboot, Reset, Vanish, Reregister, Clone, Surge},
	OnConsumer: {Outage, Reboot},
	OnReplicas: {Kill, PowerLoss, Restart, Pause, Partition, Deafen, Wipe, OldDisk, Slow, Cap, SlowDisk, Resize, Split},
	OnEdges:    {Kill, Restart, Pause, Slow, Cap},
	OnSite:     {Kill, PowerLoss, Pause},
	OnArchive:  {Outage, Kill},
}

// Event is something that happens to a group, a consumer, some replicas, some edges or a site.
type Event struct {
	At        Range
	Action    Action
	On        TargetKind
	Index     int      // of the group or consumer
	Selectors []string // the target as written
	Length    Range
	Fraction  float64
	Every     float64 // 0 if it happens once
	Factor    float64
	Period    float64 // in which a slow process runs and stands still
	Age       float64
	Size      int  // of a resize
	All       bool // a split is of the first group alone, and leaves that only commands
	// Meanwhile, of a resize or a split, strikes a new replica while it copies, and then the new replicas' first primary.
	Meanwhile Action
	// In bytes a second, or 0 for no limit.
	Rate, StreamRate int64
}

// OnCluster reports whether the event acts on replicas, edges, a site or the archive.
func (e *Event) OnCluster() bool { return e.On != OnGroup && e.On != OnConsumer }

var (
	replicaSelector = regexp.MustCompile(`^(?:primary|all|(backup)([1-4])|(replica)([0-4]))$`)
	edgeSelector    = regexp.MustCompile(`^(?:edges|(edge)(0|[1-9][0-9]{0,3}))$`)
)

// Resolve gives the indexes, ascending, of the nodes that the event's selectors match. There is
// one entry in busy for each replica, or for each edge: whether it is under an action.
func (e *Event) Resolve(primary int, busy []bool) ([]int, error) {
	pattern := replicaSelector
	if e.On == OnEdges {
		pattern = edgeSelector
	}
	var all, backups, matched []int
	for i := range busy {
		all = append(all, i)
		if i != primary && !busy[i] {
			backups = append(backups, i)
		}
	}
	for _, selector := range e.Selectors {
		from, n := all, primary
		switch m := pattern.FindStringSubmatch(selector); {
		case selector == "all" || selector == "edges":
			matched = append(matched, all...)
			continue
		case m[1] == "backup":
			n, _ = strconv.Atoi(m[2])
			from, n = backups, n-1
		case selector != "primary":
			n, _ = strconv.Atoi(m[len(m)-1])
		}
		if n < 0 || n >= len(from) {
			return nil, fmt.Errorf("selector %q matches no %s", selector, e.On)
		}
		matched = append(matched, from[n])
	}
	slices.Sort(matched)
	return slices.Compact(matched), nil
}

// EdgesNeeded is the fewest edges that the scenario's sites and selectors need.
func (s *Scenario) EdgesNeeded() int {
	need := s.Sites
	for _, e := range s.Events {
		for _, selector := range e.Selectors {
			if m := edgeSelector.FindStringSubmatch(selector); m != nil && e.On == OnEdges {
				n, _ := strconv.Atoi(m[2])
				need = max(need, n+1)
			}
		}
	}
	return need
}
