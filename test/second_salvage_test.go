package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestTheResumePointAfterASecondSalvageSkipsNothing(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	group, name := c.Group(1), inGroup("meter", 1)
	write := func(payload string) {
		gateway := c.client(name, 1)
		c.publish(gateway, name, payload)
		c.must(gateway.Close(c.ctx()))
	}
	cursor := func() string {
		lines := strings.Split(strings.TrimSpace(c.command(argv("consume --json"))), "\n")
		var last struct{ Cursor string }
		c.must(json.Unmarshal([]byte(lines[len(lines)-1]), &last))
		return last.Cursor
	}
	keepDisk := func() (r *local.Replica, data string) {
		c.command(argv("status --wait --timeout 50s"))
		r, data = group[c.primaryOf(1).Index], filepath.Join(t.TempDir(), "data")
		c.must(r.Kill(), os.CopyFS(data, os.DirFS(r.Data)), r.Start())
		c.ready()
		return r, data
	}
	salvage := func(r *local.Replica, data string, words ...string) {
		c.must(local.Each(group, (*local.Replica).Kill))
		c.command([]string{"salvage", r.Name, "--data", data}, words...)
		var err error
		c.Config, err = config.LoadCluster(c.Dir)
		c.must(err, local.Each(group, (*local.Replica).Start))
		c.Groups.Close()
		c.Groups, err = admin.OpenGroups(c.Config)
		c.must(err, c.Edges[0].Stop(), c.Edges[0].Start())
		c.Admin = c.Groups[0]
		c.ready()
	}
	resume := func(cursor, want string) {
		t.Helper()
		_, err := c.tryCommand("consume", "--after", cursor)
		told := regexp.MustCompile(`run this again with --after (\S+)`).FindStringSubmatch(fmt.Sprint(err))
		if told == nil {
			t.Fatalf("a cursor from a lost history gave %v", err)
		}
		if got := c.command([]string{"consume", "--after", told[1]}); got != want {
			t.Errorf("resuming after %s gave %q, want %q", told[1], got, want)
		}
	}

	write("monday")
	older, olderData := keepDisk()
	write("tuesday")
	better, betterData := keepDisk()
	write("lost")
	original := cursor()
	salvage(older, olderData)
	write("between")
	between := cursor()
	salvage(better, betterData)
	write("after")
	resume(between, "monday\ntuesday\nafter\n") // this log knows nothing of that history
	resume(original, "after\n")
}
