package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// An Overview is the cluster as its replicas describe it.
type Overview struct {
	// Primary is nil unless a majority of the replicas is normal in its view.
	Primary *int   `json:"primary"`
	View    uint64 `json:"view"`
	// Margin is how many more replicas can fail before writes stall, by the primary's word.
	Margin   *int      `json:"margin"`
	Replicas []Replica `json:"replicas"`
}

// Replica is a replica's status, or why it gave none.
type Replica struct {
	Status
	Lag      uint64 `json:"lag"` // commit numbers behind the most advanced replica
	Error    string `json:"error,omitempty"`
	Standing        // by the primary's word

	err error
}

func unreachable(index int, err error) Replica {
	return Replica{Status: Status{Index: index, Status: Unreachable}, Error: err.Error(), err: err}
}

func summarize(replicas []Replica) Overview {
	o := Overview{Replicas: replicas}
	var commit uint64
	normalIn := make(map[uint64]int)
	for _, r := range replicas {
		o.View, commit = max(o.View, r.View), max(commit, r.Commit)
		if r.Status.Status == Normal {
			normalIn[r.View]++
		}
	}
	for i, r := range replicas {
		if r.err == nil {
			replicas[i].Lag = commit - r.Commit
		}
		if r.IsPrimary && r.Status.Status == Normal && normalIn[r.View] >= o.majority() {
			o.Primary, o.View, o.Margin = &i, r.View, r.Margin
			for peer := range min(len(r.Standings), len(replicas)) {
				replicas[peer].Standing = r.Standings[peer]
			}
		}
	}
	if o.Primary == nil {
		o.noteExcuses()
	}
	return o
}

// noteExcuses marks the replicas that all who answer take to be excused.
func (o Overview) noteExcuses() {
	witnesses := slices.DeleteFunc(slices.Clone(o.Replicas), func(r Replica) bool { return len(r.Standings) != len(o.Replicas) })
	for i := range o.Replicas {
		o.Replicas[i].Excused = len(witnesses) > 0 && !slices.ContainsFunc(witnesses, func(r Replica) bool { return !r.Standings[i].Excused })
	}
}

func (o Overview) majority() int { return len(o.Replicas)/2 + 1 }

// changingView reports that there is no primary, but enough replicas to choose one.
func (o Overview) changingView() bool {
	return o.Primary == nil && len(o.with(Normal))+len(o.with(ViewChange)) >= o.majority()
}

// with lists the replicas that have a status.
func (o Overview) with(status string) (indexes []int) {
	for _, r := range o.Replicas {
		if r.Status.Status == status {
			indexes = append(indexes, r.Index)
		}
	}
	return indexes
}

// Refusal returns the error of a replica that is running, and would not answer the operator.
func (o Overview) Refusal() error { return cmp.Or(o.failure(ErrForbidden), o.failure(errHungUp)) }

// failure returns a replica's error of some kind, or nil.
func (o Overview) failure(kind error) error {
	for _, r := range o.Replicas {
		if errors.Is(r.err, kind) {
			return r.err
		}
	}
	return nil
}

// Problem says what a cluster without a primary waits for.
func (o Overview) Problem() string {
	down, count := o.with(Unreachable), len(o.Replicas)
	switch {
	case o.Primary != nil:
		return fmt.Sprintf("replica %d is still the primary, in view %d", *o.Primary, o.View)
	case len(down) == count:
		return "no replica answers (replica 0: " + o.Replicas[0].Error + ")"
	case o.DoubtsDisks() != "":
		return o.DoubtsDisks()
	}
	awaited, remedy := slices.Clone(down), o.Remedy()
	if remedy.Step == vsr.Wait && remedy.Replicas != 0 {
		return o.advise(remedy) // the replicas' own reasons count those disks as lost
	}
	var reasons []string
	for _, r := range o.Replicas {
		if remedy.Step != vsr.Wait && !remedy.Voters.Has(r.Index) && !r.Absent() && !r.Opening {
			continue // it is the one that is out of touch
		}
		awaited = append(awaited, r.WaitingFor...)
		if r.Waiting != "" && !slices.Contains(reasons, r.Waiting) {
			reasons = append(reasons, r.Waiting)
		}
	}
	slices.Sort(awaited)
	awaited = slices.Compact(awaited)
	if len(reasons) == 0 {
		reasons = []string{fmt.Sprintf("a view needs %d of the %d replicas", o.majority(), count)}
	}
	problem := strings.Join(reasons, "; ")
	if len(awaited) > 0 {
		problem = "waiting for " + ListReplicas(awaited) + ": " + problem
	}
	if advice := o.advise(remedy); advice != "" {
		problem += ": " + advice
	}
	return problem
}

// ListReplicas names replicas in a sentence.
func ListReplicas(indexes []int) string {
	words := make([]string, len(indexes))
	for i, index := range indexes {
		words[i] = strconv.Itoa(index)
	}
	if len(words) == 1 {
		return "replica " + words[0]
	}
	return "replicas " + strings.Join(words, ", ")
}
