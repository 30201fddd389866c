package test

import (
	"errors"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestARepeatedSplitSplitsOnceAndALaterOneKeepsWhomTheFirstKept(t *testing.T) {
	kept := "room" // which only the second split would move
	for m := (&wire.Map{Roots: 1}).With(wire.GroupSplit{}).With(wire.GroupSplit{}); wire.Owner(m, kept) != 2; {
		kept += "x"
	}
	c := start(t, smallCluster)
	for _, step := range []struct{ line, made string }{{"split 0 --keep " + kept, "made group 1"}, {"split 0 --into 2", "made group 2"}} {
		c.resize(step.line)
		for range 2 {
			c.command(argv(step.line), step.made)
		}
	}
	c.commandFails(argv("split 0 --into 4"), "makes group 3")
	c.commandFails(argv("split 1 --into 2"), "makes group 3")
	c.expectGroups(3)
	c.publish(c.client(kept, 1), "commands/valve/main", "open")
}

func TestNoWriterOfCommandsIsIssuedIntoTheWayOfASplit(t *testing.T) {
	c := start(t, smallCluster)
	other := c.copyWithAuthority()
	c.command(argv("split 0"))
	issue := func(name, rights string) []string {
		return append(argv("credential issue --role gateway "+rights), name, "--out", filepath.Join(t.TempDir(), "gateway.pem"))
	}
	name := movedName("room")
	c.commandFails(issue(name, "--all-topics"), "split that is under way", name+"@group-0")
	c.command(issue(name+"@group-0", "--all-topics"))
	c.command(issue(name, "--topics meters/"))
	other.commandFails(issue(name, "--all-topics"), "split that is under way")
}

func TestASplitThatAnotherOperatorHasCalledOffRefusesNoName(t *testing.T) {
	c := start(t, smallCluster)
	other := c.copyWithAuthority()
	c.command(argv("split 0"))
	other.command(argv("split 0 --call-off"))
	c.command(append(argv("credential issue --role gateway --all-topics"), movedName("room"), "--out", filepath.Join(t.TempDir(), "gateway.pem")))
}

func TestAFolderThatReachesNoPrimaryIssuesNoWriterIntoTheWayOfASplit(t *testing.T) {
	c := start(t, smallCluster)
	other := c.copyWithAuthority()
	c.command(argv("split 0"))
	c.must(c.EachReplica((*local.Replica).Kill))
	var shown error
	if _, err := other.tryCommand(append(argv("credential issue --role gateway --all-topics"), movedName("room"), "--out", filepath.Join(t.TempDir(), "gateway.pem"))...); err == nil {
		shown = errors.New("it issues a writer of commands that the split will move")
	}
	knownbug.Expect(t, shown)
}
