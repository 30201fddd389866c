package record

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// Set is the records of one run.
type Set struct {
	Run      Run
	Scenario *scenario.Scenario
	Observer *Observer   // of several logs, it is their sum, and serves only the report
	Logs     []*Observer // by log, if there are several
	Shards   []*Shard    // those that are present
	Missing  []int       // the indexes of those that are not

	ObserverEnded, ShardsEnded time.Duration
}

// maxShards bounds what a record may claim.
const maxShards = 1 << 16

// Gather checks that the records are of one run, with one observer of each log and no shard twice.
func Gather(records []*Record) (*Set, error) {
	var set Set
	var witnesses []*Witness
	var observers []*Observer
	present := map[int]bool{}
	for _, r := range records {
		first, run := records[0].Run, r.Run
		if run.Text != first.Text || !reflect.DeepEqual(run.Overrides, first.Overrides) {
			return nil, errors.New("the records differ in their scenario or its overrides")
		}
		if run.Cluster != first.Cluster || !run.Start.Equal(first.Start) {
			return nil, fmt.Errorf("the records are of two runs: cluster %s at %v, and cluster %s at %v", first.Cluster, first.Start, run.Cluster, run.Start)
		}
		if r.Witness != nil {
			witnesses = append(witnesses, r.Witness)
			continue
		}
		if r.Observer != nil {
			if observers == nil || r.Ended < set.ObserverEnded {
				set.Run, set.ObserverEnded = run, r.Ended
			}
			observers = slices.Concat(observers, []*Observer{r.Observer}, r.Others)
			continue
		}
		set.Shards, set.ShardsEnded = append(set.Shards, r.Shard), max(set.ShardsEnded, r.Ended)
		switch s := r.Shard; {
		case s.Of != set.Shards[0].Of:
			return nil, fmt.Errorf("one record is of %d shards and another of %d", set.Shards[0].Of, s.Of)
		case s.Index < 0 || s.Index >= s.Of || s.Of > maxShards:
			return nil, fmt.Errorf("a record claims to be shard %d of %d", s.Index, s.Of)
		case present[s.Index]:
			return nil, fmt.Errorf("there are two records of shard %d", s.Index)
		}
		present[r.Shard.Index] = true
	}
	if len(observers) == 0 || len(set.Shards) == 0 {
		return nil, errors.New("a run needs the observer's record and the shards' records")
	}
	for i := range set.Shards[0].Of {
		if !present[i] {
			set.Missing = append(set.Missing, i)
		}
	}
	err := set.arrange(observers, witnesses)
	if err != nil {
		return nil, err
	}
	if set.Scenario, err = set.Run.Scenario(); err != nil {
		return nil, fmt.Errorf("the records' scenario: %w", err)
	}
	for _, o := range set.Observers() {
		if err := set.checkShape(o); err != nil {
			return nil, err
		}
	}
	if len(set.Logs) > 0 {
		set.Observer = sum(set.Logs)
	}
	return &set, nil
}

// AddWitnesses puts the witnesses' readings in place. A replica that has none stays unread.
func (o *Observer) AddWitnesses(witnesses []*Witness) error {
	present := map[int]bool{}
	for _, w := range witnesses {
		i := w.Replica.Index
		switch {
		case o.Log == nil || len(o.Away) != len(o.Replicas) || w.After != o.After || w.End != o.End || i < 0 || i >= len(o.Replicas):
			return fmt.Errorf("the record of replica %d's witness does not fit the observer's", i)
		case present[i]:
			return fmt.Errorf("there are two records of replica %d's witness", i)
		}
		present[i], o.Replicas[i], o.Rereads = true, w.Replica, append(o.Rereads, w.Rereads...)
	}
	for i := range o.Replicas {
		if o.Log != nil && !present[i] {
			o.Replicas[i].Stopped = "there is no record of its witness, which may still be reading: a replica that was away is read twice"
		}
	}
	return nil
}

// checkShape makes sure that what is indexed by the scenario fits it.
func (set *Set) checkShape(o *Observer) error {
	s := set.Scenario
	fits := len(o.Groups) == len(s.Groups) && len(o.Consumers) == len(s.Consumers)
	for i, c := range o.Consumers {
		fits = fits && len(c.Sources) == len(s.Consumers[i].Sources)
	}
	for _, stored := range o.Stored {
		fits = fits && s.Has(stored.ID)
	}
	for _, shard := range set.Shards {
		fits = fits && len(shard.Groups) == len(s.Groups)
		for _, d := range shard.Devices {
			fits = fits && s.Has(d.ID)
		}
	}
	if !fits {
		return errors.New("a record does not fit its own scenario")
	}
	return nil
}
