package admin

import (
	"strings"
	"testing"
)

// stoppedGroup has a replica for each letter: w is whole, e empty, j empty and joining, g has gaps, x is down, and h has a disk that hangs. A capital is excused.
func stoppedGroup(replicas string) Overview {
	var o Overview
	var hinderers, awaited, joiners []int
	standings := make([]Standing, len(replicas))
	for i, letter := range replicas {
		if standings[i].Excused = letter < 'a'; strings.ContainsRune("xXhH", letter) {
			hinderers = append(hinderers, i)
		}
		switch letter {
		case 'x', 'h':
			awaited = append(awaited, i)
		case 'j':
			joiners = append(joiners, i)
		}
	}
	for i, letter := range strings.ToLower(replicas) {
		r := Replica{Status: Status{Index: i, Status: ColdStart, Whole: !strings.ContainsRune("ejg", letter), LatestFormat: 8, Commit: 9, LastNumber: 9,
			Damaged: letter == 'e' || letter == 'j', Joiners: joiners, Hinderers: hinderers, WaitingFor: awaited, Standings: standings}}
		if letter == 'x' {
			r = Replica{Status: Status{Index: i, Status: Unreachable}, Error: "refused"}
		}
		o.Replicas = append(o.Replicas, r)
	}
	return o
}

func TestSalvageIsNamedOnlyIfNothingLessMayWork(t *testing.T) {
	for _, c := range []struct {
		replicas, advice  string
		salvage, accepted bool
	}{
		{"wwwxh", "start or replace replicas 3, 4. Although running, replica 4 cannot vote", false, true},
		{"wwewh", "start or replace replica 4", false, true},
		{"wggxx", "start or replace replicas 3, 4", false, true},
		{"gggxx", "At least 2 of them", true, false},
		{"wwxXH", "start or replace replica 2", false, false},
		{"wwxEE", "start or replace replica 2", false, false},
		{"wwehh", "At least 1 of them", false, false},
		{"wwjjx", "wait for replicas 2, 3 to finish copying", false, false},
		{"wwjje", "wait for replicas 2, 3 to finish copying", false, false},
		{"wjxxx", "At least 1 of them", true, false},
		{"ggjjx", "At least 1 of them", true, false},
		{"wwxxx", "At least 1 of them", true, false},
		{"wweee", "unless some of replicas 2, 3, 4 get their own disks back", true, false},
	} {
		o := stoppedGroup(c.replicas)
		if problem := o.Problem(); !strings.Contains(problem, c.advice) || strings.Contains(problem, "salvage") != c.salvage {
			t.Errorf("%s: %s", c.replicas, problem)
		}
		err := o.CheckStartWithout(o.Remedy().Replicas.List(), 0, "")
		if (err == nil) != c.accepted || err != nil && !c.salvage && strings.Contains(err.Error(), "salvage") {
			t.Errorf("%s: a start without those got %v", c.replicas, err)
		}
	}
}

func TestAHungReplicaMustBeStoppedBeforeRelease070StartsWithoutIt(t *testing.T) {
	for _, old := range [][]int{{0}, {0, 1}} {
		o := stoppedGroup("wwh")
		for _, i := range old { // it takes the hung replica for a voter
			s := &o.Replicas[i].Status
			s.LatestFormat, s.Status, s.Hinderers, s.WaitingFor = 7, Recovering, nil, nil
		}
		if problem := o.Problem(); !strings.Contains(problem, "stop replica 2") {
			t.Errorf("with %v old: %s", old, problem)
		}
		if err := o.CheckStartWithout([]int{2}, 0, ""); err == nil || !strings.Contains(err.Error(), "stop replica 2") {
			t.Errorf("with %v old, a start without it got %v", old, err)
		}
	}
}
