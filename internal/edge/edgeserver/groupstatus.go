package edgeserver

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagramdoor"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/ops/telemetry"
)

// GroupStatus is what an edge knows of one group.
type GroupStatus struct {
	Ready    bool   `json:"ready"`
	NotReady string `json:"not_ready,omitempty"` // why
	edge.Stats

	reading   reads.Stats
	datagrams datagramdoor.Status
}

func (s *server) groupStatus(index int) GroupStatus {
	g := s.live.Now().Set[index]
	h := g.Hub
	status := GroupStatus{reading: g.Relay.Stats()}
	now := h.Lock()
	status.Stats, status.datagrams = h.Core.Stats(now), s.datagrams.Status(index)
	err := h.Core.Uplink.Ready(now)
	h.Unlock()
	err = cmp.Or(s.links()[index].Doubt(), err)
	if replaced := s.links()[index].CheckHistory(); replaced != nil {
		err = fmt.Errorf("%w; give this edge the node.toml that the salvage wrote, and restart it", replaced)
	}
	status.Ready = err == nil
	if err != nil {
		status.NotReady = err.Error()
	}
	return status
}

// add counts a group in. The primary, the view and the commit number stay those of the first.
func (s *Status) add(index int, g GroupStatus) {
	s.Groups = append(s.Groups, g)
	if index == 0 {
		s.Ready, s.NotReady, s.Stats, s.Reading, s.Datagrams = g.Ready, g.NotReady, g.Stats, g.reading, g.datagrams
		return
	}
	if g.Ready {
		s.Ready, s.NotReady = true, ""
	}
	before := s.Stats
	sum(&s.Stats, g.Stats)
	sum(&s.Reading, g.reading)
	sum(&s.Datagrams.Counts, g.datagrams.Counts)
	s.Primary, s.View, s.Commit = before.Primary, before.View, before.Commit
	s.Unsplittable = slices.Concat(before.Unsplittable, g.Unsplittable)
	s.LongestWaitMillis = max(before.LongestWaitMillis, g.LongestWaitMillis)
	s.UnansweredMillis = max(before.UnansweredMillis, g.UnansweredMillis)
}

// sum adds every number in one structure to its place in another.
func sum[T any](total *T, more T) { sumValues(reflect.ValueOf(total).Elem(), reflect.ValueOf(more)) }

func sumValues(total, more reflect.Value) {
	switch {
	case !total.CanSet():
	case total.CanInt():
		total.SetInt(total.Int() + more.Int())
	case total.CanUint():
		total.SetUint(total.Uint() + more.Uint())
	case total.CanFloat():
		total.SetFloat(total.Float() + more.Float())
	case total.Kind() == reflect.Struct:
		for i := range total.NumField() {
			sumValues(total.Field(i), more.Field(i))
		}
	case total.Kind() == reflect.Array:
		for i := range total.Len() {
			sumValues(total.Index(i), more.Index(i))
		}
	}
}

// Of returns the status as it would be if the edge served only one of its groups.
func (s Status) Of(group int) Status {
	if group < len(s.Groups) {
		g := s.Groups[group]
		s.Ready, s.NotReady, s.Stats, s.Groups = g.Ready, g.NotReady, g.Stats, nil
	} else if group > 0 {
		s.Ready, s.NotReady, s.Stats, s.Groups = false, "this edge has not heard of the group", edge.Stats{Primary: -1}, nil
	}
	return s
}

func groupMetrics(groups []GroupStatus) (metrics []telemetry.Metric) {
	for index, g := range groups {
		m := telemetry.Flag("edge_group_ready", "Whether the edge hears from this group's primary.", g.Ready)
		m.Labels = map[string]string{"group": strconv.Itoa(index)}
		metrics = append(metrics, m)
	}
	return metrics
}
