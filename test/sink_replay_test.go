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
	_, flags, _ := strings.Cut(fmt.Sprint(advice), " --from BACKUP --json ")
	o.awaitBackup(to)
	o.publish(meter, "t/kept", "fourth")
	o.awaitBackup(to)
	if replayed := o.command(append([]string{"consume", "t/", "--from", to}, strings.Fields(flags)...)); replayed != "second\n" {
		t.Errorf("with %s the replay has %q", flags, replayed)
	}
	o.commandFails([]string{"consume", "t/", "--from", to, "--commits", "0:5"}, "GROUP:FIRST-LAST")
}
