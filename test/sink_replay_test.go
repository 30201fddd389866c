package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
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

// replayAfterDiscard returns what the advice of share 0/2 replays, when a record of one share that remains lies between two lost ones.
func replayAfterDiscard(t *testing.T, share uint16) string {
	o, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice(), t.TempDir()
	o.background("backup", "--follow", "--to", to)
	o.awaitBackup(to)
	meter, sink := o.client(nameInShare(wire.Share{Count: 2}, ""), 1), o.sink("t/", "--share", "0/2")
	o.publish(meter, "t/kept", "first")
	o.command(sink)
	o.publish(meter, "t/lost", "lost")
	o.publish(o.client(nameInShare(wire.Share{Index: share, Count: 2}, ""), 1), "t/kept", "between")
	o.publish(meter, "t/lost", "lost")
	o.command(argv("topics t/lost --delete --discard"))
	o.publish(meter, "t/kept", "last")
	_, advice := o.tryCommand(sink...)
	_, flags, _ := strings.Cut(fmt.Sprint(advice), " --from BACKUP --json ")
	o.awaitBackup(to)
	o.publish(meter, "t/kept", "later")
	o.awaitBackup(to)
	return o.command(append([]string{"consume", "t/", "--from", to}, strings.Fields(flags)...))
}

func TestTheReplayThatAShareAdvisesHasNoOtherSharesRecords(t *testing.T) {
	if replayed := replayAfterDiscard(t, 1); replayed != "lost\nlost\n" {
		t.Errorf("it has %q", replayed)
	}
}

func TestTheReplayThatASinkAdvisesHasNoRecordsThatRemainAmongDiscardedOnes(t *testing.T) {
	var shown error
	if replayed := replayAfterDiscard(t, 0); replayed != "lost\nlost\n" {
		shown = fmt.Errorf("it has %q", replayed)
	}
	knownbug.Expect(t, shown)
}
