package test

import (
	"errors"
	"net"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestDeletingSharesTakesOneCommandThatCannotReachASuccessor(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("consume m/ --name split --share 0/64"))
	before := c.agree().Commit
	c.command(argv("consumers delete split"), "with all its shares")
	if used := c.agree().Commit - before; used >= 64 {
		t.Errorf("it took %d commit numbers, and each deletion after the first could remove a new position", used)
	}
}

func TestADiscardLeavesWhatIsWrittenWhileItWaitsForAnotherGroup(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	control := c.client(inGroup("control", 0), 1)
	c.publish(control, "commands/old", "old")

	// The command reaches group 1 only when the test lets it.
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	door, err := net.Listen("tcp", c.Config.AdminAddresses(1)[0])
	c.must(err)
	done := make(chan error, 1)
	go func() {
		_, err := c.tryCommand(argv("topics commands/ --delete --discard --timeout 60s")...)
		done <- err
	}()
	for range 80 { // rounds of its search for a primary, the first of which finds that of group 0
		conn, err := door.Accept()
		c.must(err)
		c.must(conn.Close())
	}
	c.must(door.Close())
	c.publish(control, "commands/new", "new")
	c.must(local.Each(c.Group(1), (*local.Replica).Start))
	if err := <-done; err == nil {
		c.must(errors.New("it did not say that a topic is left"))
	}
	c.command(argv("topics commands/"), "commands/new")
}
