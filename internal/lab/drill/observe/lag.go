package observe

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// sighting is a serving replica's commit number at one time.
type sighting struct {
	replica int
	at      time.Duration
	commit  uint64
}

// lags gives each replica's worst lag in each second: how long before a sighting some other
// replica had already gone past its commit number. It is NotServing for a second without a sighting.
func lags(sightings []sighting, replicas int) [][]time.Duration {
	slices.SortStableFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	var front []sighting // those that were higher than all before them
	var seconds [][]time.Duration
	for _, s := range sightings {
		if len(front) == 0 || s.commit > front[len(front)-1].commit {
			front = append(front, s)
		}
		for len(seconds) <= int(s.at/time.Second) {
			seconds = append(seconds, slices.Repeat([]time.Duration{record.NotServing}, replicas))
		}
		worst := &seconds[s.at/time.Second][s.replica]
		*worst = max(*worst, s.at-passed(front, s))
	}
	return seconds
}

// passed estimates when the front went past a sighting's commit number. The front rose evenly
// between its own sightings, but no earlier than one round of samples before each.
func passed(front []sighting, s sighting) time.Duration {
	i := sort.Search(len(front), func(i int) bool { return front[i].commit > s.commit })
	if i == len(front) {
		return s.at
	}
	if i == 0 {
		return front[0].at
	}
	before, after := front[i-1], front[i]
	left := float64(after.commit-s.commit) / float64(after.commit-before.commit)
	return after.at - time.Duration(left*float64(min(after.at-before.at, sampleInterval)))
}
