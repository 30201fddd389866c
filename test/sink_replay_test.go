package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestTheReplayThatASinkAdvisesHasAnEnd(t *testing.T) {
	o, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice(), t.TempDir()
	o.background("backup", "--follow", "--to", to)
	o.awaitBackup(to)
	meter := o.client("meter", 1)
	o.publish(meter, "t/kept", "first")
	o.command(o.sink("t/"))
	o.publish(meter, "t/lost", "second")
	o.command(argv("topics t/lost --delete --discard"))
	o.publish(meter, "t/kept", "third")
	_, advice := o.tryCommand(o.sink("t/")...)
	_, until, ends := strings.Cut(fmt.Sprint(advice), " --until ")
	if !ends {
		t.Fatal(advice)
	}
	o.awaitBackup(to) // by when that time has passed
	o.publish(meter, "t/kept", "fourth")
	o.awaitBackup(to)
	if replayed := o.command([]string{"consume", "t/", "--from", to, "--until", strings.Fields(until)[0]}); replayed != "first\nsecond\nthird\n" {
		t.Errorf("the replay has %q", replayed)
	}
}
