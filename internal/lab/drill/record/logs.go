package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Observers returns the observer of each log.
func (set *Set) Observers() []*Observer {
	if len(set.Logs) > 0 {
		return set.Logs
	}
	return []*Observer{set.Observer}
}

// AddFault adds one that was applied from outside, and may have struck any log.
func (set *Set) AddFault(f Fault) {
	for _, o := range append(slices.Clip(set.Logs), set.Observer) {
		o.Faults = append(o.Faults, f)
	}
}

// arrange requires one observer of each log, and gives each its witnesses.
func (set *Set) arrange(observers []*Observer, witnesses []*Witness) error {
	slices.SortFunc(observers, func(a, b *Observer) int { return cmp.Compare(a.Index, b.Index) })
	for i, o := range observers {
		switch {
		case i+1 < len(observers) && o.Index == observers[i+1].Index:
			return errors.New("there are two observers' records")
		case o.Index != i || max(1, o.Of) != len(observers):
			return fmt.Errorf("the cluster has %d replication groups, and there are records of %d observers", max(1, o.Of), len(observers))
		}
		if err := o.AddWitnesses(slices.DeleteFunc(slices.Clone(witnesses), func(w *Witness) bool { return w.Log != i })); err != nil {
			return err
		}
	}
	set.Observer = observers[0]
	if len(observers) > 1 {
		set.Logs = observers
	}
	return nil
}

// sum describes several logs as one. The replicas are numbered through, and the table is the fullest.
func sum(logs []*Observer) *Observer {
	first := logs[0]
	all := &Observer{Edges: first.Edges, Groups: make([]Sequence, len(first.Groups)), Consumers: make([]Consumer, len(first.Consumers))}
	for _, o := range logs {
		all.addFigures(o)
		all.addTimeline(o, len(all.Replicas))
		all.Stored, all.Replicas, all.Usage = append(all.Stored, o.Stored...), append(all.Replicas, o.Replicas...), append(all.Usage, o.Usage...)
	}
	slices.SortStableFunc(all.Changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(all.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return all
}

func (o *Observer) addFigures(more *Observer) {
	for i := range o.Groups {
		o.Groups[i].Add(more.Groups[i])
	}
	for i, c := range more.Consumers {
		total := &o.Consumers[i]
		total.Sources, total.MostBehind = append(total.Sources, c.Sources...), total.MostBehind+c.MostBehind
		total.Lag.Merge(&c.Lag)
	}
	t := &o.Table
	t.Peak, t.Compared = max(t.Peak, more.Table.Peak), t.Compared+more.Table.Compared
	t.Registrations, t.Evictions = t.Registrations+more.Table.Registrations, t.Evictions+more.Table.Evictions
	o.OutOfOrder, o.CPU = o.OutOfOrder+more.OutOfOrder, o.CPU+more.CPU
	o.PeakBytes += more.PeakBytes
}

func (o *Observer) addTimeline(more *Observer, replicasBefore int) {
	for _, s := range more.Samples {
		fullest := Grow(&o.Samples, int(s.At/time.Second))
		fullest.At, fullest.Sessions = s.At, max(fullest.Sessions, s.Sessions)
	}
	for second, lags := range more.Lags {
		row := Grow(&o.Lags, second)
		*row = slices.Concat(*row, slices.Repeat([]time.Duration{NotServing}, replicasBefore-len(*row)), lags)
	}
	for _, c := range more.Changes {
		o.Changes = append(o.Changes, Change{c.At, fmt.Sprintf("%s in group %d", c.What, more.Index)})
	}
	for _, f := range more.Faults {
		if !slices.Contains(o.Faults, f) {
			o.Faults = append(o.Faults, f)
		}
	}
}
