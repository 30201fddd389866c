package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/replica/past"
)

// salvageOfPresentDisk copies a disk of a group, and returns the command that salvages the group from that copy.
func (c *cluster) salvageOfPresentDisk(group int) (command []string, rescued string) {
	c.command(argv("status --wait --timeout 50s"))
	survivor, rescued := c.Group(group)[0], c.t.TempDir()
	data := filepath.Join(rescued, "data")
	c.must(survivor.Kill(), os.CopyFS(data, os.DirFS(survivor.Data)), survivor.Start())
	c.command(argv("status --wait --timeout 50s"))
	if command = listOf("salvage", survivor.Name, "--data", data); c.Config.GroupCount() == 1 {
		command = append(command, "--out", filepath.Join(c.t.TempDir(), "successor"))
	}
	return command, rescued
}

func TestAGroupIsNotSalvagedWhileNothingShowsWhetherItsSplitHasHappened(t *testing.T) {
	for _, tc := range []struct {
		name              string
		groups            int
		firstRuns, copied bool // group 0 answers; the folder is from before the plan
	}{
		{"the whole cluster", 1, false, false},
		{"in the dark", 2, false, false},
		{"beside a group that has only the plan", 2, true, false},
		{"from a folder without the plan", 2, true, true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			c, group := start(t, local.Options{Groups: tc.groups, Replicas: 3, Edges: 1}), tc.groups-1
			operator := c
			if tc.copied {
				operator = c.copyWithAuthority()
			}
			salvage, _ := c.salvageOfPresentDisk(group)
			c.command(argv(fmt.Sprint("split ", group)))
			if c.must(local.Each(c.Group(group), (*local.Replica).Kill), c.Edges[0].Kill()); !tc.firstRuns {
				c.must(c.EachReplica((*local.Replica).Kill))
			}
			operator.commandFails(salvage, "nothing was salvaged", "a split of this group was under way")
			operator.command(append(salvage, "--without-split"), "it is called off")
		})
	}
}

func TestASalvageLearnsOfASplitFromTheNamesBesideItsDisk(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	unaware := c.copyWithAuthority()
	salvage, rescued := c.salvageOfPresentDisk(0)
	c.resize("split 0")
	newest := filepath.Dir(c.Group(1)[0].Data)
	c.eventually("the new group's replica has saved its names", func() error {
		if names, err := past.ReadNames(newest); err != nil || !names.IsReplicas() || names.Through == 0 {
			return errors.Join(err, errors.New("it has not"))
		}
		return nil
	})
	c.must(c.EachReplica((*local.Replica).Kill), c.Edges[0].Kill())
	names, err := past.ReadNames(newest)
	c.must(err, names.Save(rescued))
	unaware.commandFails(salvage, "2 groups", "now lists")
	unaware.command(salvage[:4], "Group 0 has its records")
}
