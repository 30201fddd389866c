package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestStatusWarnsOfWrongClocks(t *testing.T) {
	enterNewCluster(t)
	cluster, err := config.LoadCluster("grid")
	if err != nil {
		t.Fatal(err)
	}
	hour := time.Hour.Milliseconds()
	stepped, longAgo := admin.Clock{StepMS: hour, StepAgeMS: 5000}, admin.Clock{StepMS: hour, StepAgeMS: 25 * hour}
	for _, c := range []struct {
		clocks [3]admin.Clock
		want   []string // how each warning about clocks begins
	}{
		{[3]admin.Clock{{OffMS: 1500}, {OffMS: -1500}, {StepMS: 1500}}, nil},
		{[3]admin.Clock{{OffMS: hour}, {}, {OffMS: -20_000}}, []string{"the clock of replica-0 is 1h0m0s ahead", "the clock of replica-2 is 20s behind"}},
		{[3]admin.Clock{stepped, stepped, stepped}, []string{"most replicas' clocks were set 1h0m0s ahead, 5s ago"}},
		{[3]admin.Clock{{}, {StepMS: -hour}, {}}, []string{"most replicas' clocks were set 1h0m0s back"}},
		{[3]admin.Clock{longAgo, longAgo, longAgo}, nil},
	} {
		s := clusterstatus.Report{Overview: admin.Overview{Primary: new(0)}}
		for i, clock := range c.clocks {
			s.Replicas = append(s.Replicas, admin.Replica{Status: admin.Status{Index: i, Status: admin.Normal, Whole: true, Clock: clock}})
		}
		got := slices.DeleteFunc(clusterstatus.Warnings(&cli.Operator{Cluster: cluster}, s), func(w string) bool { return !strings.Contains(w, "clock") })
		if !slices.EqualFunc(got, c.want, strings.HasPrefix) {
			t.Errorf("with clocks %+v, status warns %q, want %q", c.clocks, got, c.want)
		}
	}
}
