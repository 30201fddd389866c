package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
)

func TestTheReplayThatASinkAdvisesHasAnEnd(t *testing.T) {
	o := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice()
	meter := o.client("meter", 1)
	o.publish(meter, "t/kept", "first")
	o.command(o.sink("t/"))
	o.publish(meter, "t/lost", "second")
	o.publish(meter, "t/kept", "third")
	o.command(argv("topics t/lost --delete --discard"))
	_, advice := o.tryCommand(o.sink("t/")...)
	o.must(mentions(fmt.Sprint(advice), []string{"--from BACKUP"}))
	knownbug.Expect(t, mentions(fmt.Sprint(advice), []string{"--until"}))
}
