package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/scenario"
)

func TestADrillOfSeveralGroupsStrikesAndAuditsEach(t *testing.T) {
	t.Parallel()
	const commands = `
[[group]]
name = "orders"
count = 6
interval = 0.5
[[listeners]]
name = "valves"
source = "orders"
gateways = "g"
`
	file := fleetFile(t, smallFleet+commands, 6, "1 kill primary; length = 1", "2 kill edge0; length = 1", "3.5 partition primary; length = 0.7", "5 wipe backup1; length = 0.2")
	p, err := NewPlan(file, scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r := run(t, p, Options{ReplicationGroups: 2, Replicas: 3})
	expectAllAcknowledged(t, r)
	if r.ReplicationGroups != 2 || r.Replicas != 6 || len(r.Faults) != 2*3+1 || r.Consumers["c"].Records != r.Records {
		t.Errorf("%d groups, %d replicas, faults %+v, consumers %+v", r.ReplicationGroups, r.Replicas, r.Faults, r.Consumers)
	}
}

func TestEachGroupMayHaveAnObserverOfItsOwn(t *testing.T) {
	t.Parallel()
	cluster, file := localtest.Start(t, local.Options{Groups: 2, Replicas: 3, Sessions: 100}), scenarioFile(t, 3)
	binary, out, start := localtest.Binary(t), t.TempDir(), time.Now().Add(5*time.Second)
	var wg sync.WaitGroup
	part := func(name string, args ...string) {
		args = append(args, file, "--dir", cluster.Dir, "--start", start.Format(time.RFC3339Nano), "--out", filepath.Join(out, name+record.Extension))
		wg.Go(func() {
			if output, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err != nil {
				t.Errorf("%s: %v: %s", name, err, output)
			}
		})
	}
	part("shard", "drill", "shard", "--shard", "0/1")
	for group := range 2 {
		part(fmt.Sprint("observer", group), "drill", "observe", "--witnesses", "--group", fmt.Sprint(group))
		for i := range 3 {
			replica := fmt.Sprintf("%d-%d", group, i)
			part(replica, "drill", "witness", "--replica", replica)
		}
	}
	wg.Wait()
	path := filepath.Join(out, "report.json")
	merge := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), binary, "drill", "merge", out, "--report", path).CombinedOutput()
	}
	if output, err := merge(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var r report.Report
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &r) != nil {
		t.Fatalf("%v: %s", err, text)
	}
	expectAllAcknowledged(t, &r)
	for _, c := range [][2]string{{"1-2", "group 1: replicas [2] could not be read"}, {"observer1", "has 2 replication groups"}} {
		if err := os.Remove(filepath.Join(out, c[0]+record.Extension)); err != nil {
			t.Fatal(err)
		}
		if output, err := merge(); err == nil || !strings.Contains(string(output), c[1]) {
			t.Errorf("a merge without the record %s: %v: %s", c[0], err, output)
		}
	}
}
