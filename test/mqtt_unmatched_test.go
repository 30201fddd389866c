package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestACommandThatMatchedNoMQTTFilterCanBeCancelled(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	program := c.link.subscriber("-q 1 -t commands/valve/+/config")
	tell := func(id, leaf string) {
		command := shed(id, "valve")
		command.Topic = "commands/{name}/v/" + leaf
		c.order(command)
	}
	tell("hello", "config")
	program.expect("hello")
	c.awaitFates("hello", 0, 1, 0, 0, 0)
	tell("open", "open")
	tell("config", "config")
	program.expect("config")
	c.awaitFates("config", 0, 1, 0, 0, 0)
	_, _, err := c.control.Cancel(c.ctx(), "open")
	c.must(err)
	c.awaitFates("open", 0, 0, 0, 1, 0)
}
