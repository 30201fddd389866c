package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOperatorsCommandsCoverEveryGroup(t *testing.T) {
	c := start(t, threeGroups)
	for group := range c.Groups {
		c.gateway(inGroup("meter", group)).register(1).write(1, "x", wire.Applied)
	}
	c.command(argv("status --wait --timeout 1m"), "3 groups", "replica-2-", "3 of 3 groups")
	c.command(argv("status --group 2"), "Group 2 of cluster", "1 of 65536 slots")
	c.command(argv("session list"), "meter@group-0", "meter@group-2")
	c.command(argv("credential inspect meter@group-2 --request 1"), "is in group 2", "applied")
	c.command(argv("session end meter@group-2"))
	if topics := commandJSON[struct {
		Topics []struct{ Group, Records int }
	}](c, "topics").Topics; len(topics) != 3 || topics[2].Group != 2 {
		t.Errorf("the topics are %+v", topics)
	}
	to := (c.primaryOf(1).Index + 1) % 3
	c.command([]string{"handover", "--to", c.Group(1)[to].Name}, "is the primary")

	c.command(argv("limits --sessions 77"), "Each group has these limits")
	c.command(argv("retention --max-age 9d"), "Group 2's log")
	c.command(argv("credential revoke stolen --allow-unknown"))
	for group := range c.Groups {
		if s := c.primaryOf(group); s.Limits.Sessions != 77 || s.Retention.MaxAgeMS == 0 || s.Revocations != 1 {
			t.Errorf("group %d: %+v", group, s)
		}
	}

	lines := filepath.Join(t.TempDir(), "lines")
	c.must(os.WriteFile(lines, []byte(strings.Repeat("open\n", 500)), 0o600))
	c.command([]string{"publish", "commands/valve", lines, "--parallel", "8"})
}

func TestAChangeSucceedsOnlyWhenEveryGroupHasIt(t *testing.T) {
	c := start(t, threeGroups)
	c.must(local.Each(c.Group(1), (*local.Replica).Stop))
	c.commandFails(argv("status"), "group 1 has NO PRIMARY", "replica-1-0 is unreachable")
	c.commandFails(argv("credential revoke stolen --allow-unknown --timeout 3s"), "group 1: found no primary")
	c.commandFails(argv("limits --sessions 77 --timeout 3s"), "group 1: found no primary", "gets it from the others")
	if s := c.primaryOf(2); s.Revocations != 1 || s.Limits.Sessions != 77 {
		t.Errorf("a stopped group kept the changes from group 2: %+v", s)
	}

	c.must(local.Each(c.Group(1)[:2], (*local.Replica).Start))
	c.eventually("status offers to start without the third", func() error {
		_, err := c.tryCommand("status")
		return mentions(err.Error(), []string{"start --without 1-2"})
	})
	c.command(argv("start --without 1-2"))
	c.eventually("group 1 has both changes, with no further command", func() error {
		if s := c.primaryOf(1); s.Revocations != 1 || s.Limits.Sessions != 77 {
			return fmt.Errorf("it has %d revocations and %+v", s.Revocations, s.Limits)
		}
		return nil
	})
	c.command(argv("limits"), "77")
}

func TestOneGroupIsSalvagedWhileTheOthersGoOn(t *testing.T) {
	c := start(t, threeGroups)
	bystander := c.gateway(inGroup("bystander", 0)).register(1)
	bystander.write(1, "before", wire.Applied)
	meter := c.gateway(inGroup("meter", 1)).register(1)
	kept := meter.write(1, "kept", wire.Applied)
	survivor := c.Group(1)[c.primaryOf(1).Index]
	c.commandFails([]string{"salvage", survivor.Name}, "is running")

	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	stale := c.Group(1)[(survivor.Index+1)%3]
	old := filepath.Join(t.TempDir(), "old")
	c.must(os.CopyFS(old, os.DirFS(stale.Dir)))
	c.command([]string{"salvage", survivor.Name}, "Group 1 has its records", "1 sessions were ended")
	expectRefusal(t, []string{stale.Command[0], "replica", "--dir", c.withData(stale.Dir, filepath.Join(old, "data"))}, "cluster")

	var err error
	c.Config, err = config.LoadCluster(c.Dir)
	c.must(err, local.Each(c.Group(1), (*local.Replica).Start))
	c.Groups.Close()
	c.Groups, err = admin.OpenGroups(c.Config)
	c.must(err)
	bystander.write(2, "during", wire.Applied)
	c.must(c.Edges[0].Stop(), c.Edges[0].Start())
	c.ready()

	bystander.connect(0)
	bystander.write(3, "in the same session", wire.Applied)
	meter.connect(0)
	if a := meter.insist(meter.writes(2, "unknown")); a.Result != wire.SessionEnded || a.Known {
		t.Errorf("a session from before the salvage was answered %+v", a)
	}
	after, err := c.client(inGroup("other", 1), 1).PublishWrite(c.ctx(), client.Write{Topic: meter.credential.Name})
	if c.must(err); after.Offset != kept.Offset+1 || after.Commit < 1<<44 {
		t.Errorf("after %+v came %+v", kept, after)
	}
}

// withData returns a copy of a replica's folder that has other data.
func (c *cluster) withData(folder, data string) string {
	dir := c.t.TempDir()
	c.must(errors.Join(os.CopyFS(dir, os.DirFS(folder)), os.RemoveAll(filepath.Join(dir, "data")), os.CopyFS(filepath.Join(dir, "data"), os.DirFS(data))))
	return dir
}
