package test

import (
	"regexp"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

func TestALastTagSaysThatASalvageHasLostOthers(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	write := func(tag uint64) {
		meter := c.client("meter", 1)
		_, err := meter.PublishWrite(c.ctx(), client.Write{Topic: "t", Tag: tag})
		c.must(err, meter.Close(c.ctx()))
	}
	write(89)
	restore := c.backUp()
	write(300)
	restore()
	c.output(argv("credential inspect meter"), "last tag is 89", "later tags may have been acknowledged, and are LOST")
	write(301)
	c.output(argv("credential inspect meter"), "last tag is 301", "earlier tags may have been acknowledged, and be LOST")
}

func TestTheCursorThatASalvagePrintsSkipsNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("kept", 2)
	putBack := c.copyGroup(0)
	c.store("lost", 2)
	putBack()
	printed := regexp.MustCompile(`this cursor:\n +(\S+)\n`).FindStringSubmatch(c.goBack(0))
	if printed == nil {
		t.Fatal("it prints no cursor")
	}
	c.store("new", 1)
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{Cursor: new(client.Cursor(printed[1]))}), "new0"); len(got) != 1 {
		t.Errorf("after that cursor come %q", got)
	}
}
