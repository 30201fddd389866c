package main

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
)

func TestInitDealsGroupsOverHostsAndSites(t *testing.T) {
	enterNewCluster(t)
	mustOffline(t, "init --dir wide --groups 12 --site a=r0,r1 --site b=r2,r3 --site c=r4 --edges r0 --edges-per-host 3")
	c, err := config.LoadCluster("wide")
	if err != nil || c.GroupCount() != 12 || c.GroupSize() != 5 || c.Sites.Of("r3") != "b" {
		t.Fatalf("%+v, %v", c, err)
	}
	for place := range c.Replicas {
		r, err := config.LoadReplica(c.ReplicaDir(place))
		if err != nil || r.Group() != c.Group(place/5) || r.Index != place%5 || r.Peers[r.Index] != c.Replicas[place].Peer {
			t.Errorf("%s: %+v, %v", c.ReplicaName(place), r, err)
		}
	}
	edge, err := config.LoadEdge(c.EdgeDir(2))
	if group, links := edge.Group(11); err != nil || group != c.Group(11) || links[4] != c.Replicas[59].Link {
		t.Errorf("%+v, %v", edge, err)
	}

	for line, want := range map[string]string{
		"init --dir x --edges e --groups 0 --replicas a,b,c":                                  "from 1 to 64",
		"init --dir x --edges e --groups 2 --replicas a,b,c,d":                                "needs 5 hosts",
		"init --dir x --edges e --groups 2 --replicas a,b,c,d --group-size 4":                 "5 or 3",
		"init --dir x --edges e --groups 2 --site a=a,b,c --site b=d,e,f":                     "room for 4",
		"init --dir x --edges e --site a":                                                     "NAME=HOST",
		"credential issue v --dir wide --out x --role gateway --topics t --follow m":          "only commands",
		"credential issue gw-17@group-1 --dir wide --out x --role gateway --topics commands/": `name it "gw-17@group-1@group-0"`,
		"credential issue replica-1-2 --dir wide --out x --role consumer":                     "reserved",
		"replace 2 --dir wide":           "from 0-0 to 11-4",
		"handover --dir wide":            "several groups",
		"status --group 12 --dir wide":   "0 to 11",
		"salvage 1-2 --out x --dir wide": "leave --out out",
	} {
		if _, err := offline(line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
	mustOffline(t, "credential issue control@group-0 --dir wide --out control.pem --role gateway --topics commands/")
}

func TestInitListsEveryNodeForPrometheus(t *testing.T) {
	t.Chdir(t.TempDir())
	mustOffline(t, "init --dir wide --groups 2 --replicas a,b,c --edges a --open-metrics")
	var list []struct {
		Targets []string
		Labels  map[string]string
	}
	text, err := os.ReadFile("wide/prometheus-targets.json")
	if err = errors.Join(err, json.Unmarshal(text, &list)); err != nil || len(list) != 7 {
		t.Fatalf("%s: %v", text, err)
	}
	replica, _ := config.LoadReplica("wide/replica-1-2")
	if got, want := list[5], config.Host(replica.Peers[2])+replica.Listen.Metrics; got.Targets[0] != want || got.Labels["job"] != "harrowgate-replica" {
		t.Errorf("%+v is not a replica at %s", got, want)
	}
	if got := list[6]; got.Targets[0] != "a:7503" || got.Labels["job"] != "harrowgate-edge" {
		t.Errorf("the edge is %+v", got)
	}
}
