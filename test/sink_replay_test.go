package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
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
	if replayed := replayAfterDiscard(t, 0); replayed != "lost\nlost\n" {
		t.Errorf("it has %q", replayed)
	}
}

func TestTheReplayThatASinkAdvisesHasJustTheGoneRecordsOfEachGroup(t *testing.T) {
	o, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2}).backOffice(), t.TempDir()
	o.background("backup", "--follow", "--to", to)
	o.awaitBackup(to)
	var lost []string
	for round := range 3 {
		for group := range 2 {
			meter := o.client(fmt.Sprint("meter", round, wire.GroupSuffix, group), 1)
			if o.publish(meter, "t/kept", "kept"); round > 0 {
				lost = append(lost, fmt.Sprint("lost", 2*round+group))
				o.publish(meter, "t/lost", lost[len(lost)-1])
			}
		}
		if round == 0 {
			o.command(o.sink("t/"))
		}
	}
	o.command(argv("topics t/lost --delete --discard"))
	_, advice := o.tryCommand(o.sink("t/")...)
	_, flags, _ := strings.Cut(fmt.Sprint(advice), " --from BACKUP --json ")
	o.awaitBackup(to)
	replayed := strings.Fields(o.command(append([]string{"consume", "t/", "--from", to}, strings.Fields(flags)...)))
	if slices.Sort(replayed); !slices.Equal(replayed, lost) {
		t.Errorf("with %s the replay has %q", flags, replayed)
	}
}

// The sink's cursor knows nothing of the new group. Its rows have been deleted, so no time bounds the replay.
func TestTheReplayThatASinkAdvisesAfterASplitHasEachGoneRecordOnce(t *testing.T) {
	o, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice(), t.TempDir()
	o.background("backup", "--follow", "--to", to)
	o.awaitBackup(to)
	round := func(name string) (payloads []string) {
		for i := range 12 {
			payloads = append(payloads, o.store(fmt.Sprint(name, i, "-"), 1)...)
		}
		return payloads
	}
	round("copied")
	o.command(o.sink())
	o.db.Exec("DELETE FROM readings")
	lost := round("lost")
	o.splitGroup(0)
	o.command(argv("topics t --delete --discard"))
	round("kept")
	_, advice := o.tryCommand(o.sink()...)
	_, flags, _ := strings.Cut(fmt.Sprint(advice), " --from BACKUP --json ")
	o.awaitBackup(to)
	replayed := strings.Fields(o.command(append([]string{"consume", "--from", to}, strings.Fields(flags)...)))
	if !slices.Equal(slices.Sorted(slices.Values(replayed)), slices.Sorted(slices.Values(lost))) {
		t.Errorf("with %s the replay has %q", flags, replayed)
	}
}

func TestTheReplayThatASinkAdvisedBeforeASplitHasTheMovedGatewaysGoneRecords(t *testing.T) {
	o, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}).backOffice(), t.TempDir()
	o.background("backup", "--follow", "--to", to)
	o.awaitBackup(to)
	meters := []*client.Client{o.client("meter@group-0", 1), o.client(nameThatMoves(), 1)}
	o.publish(meters[0], "t/kept", "copied")
	o.command(o.sink("t/"))
	for i := range 4 {
		o.publish(meters[i%2], "t/lost", fmt.Sprint("lost", i))
		o.publish(meters[i%2], "t/kept", "kept")
	}
	o.command(argv("topics t/lost --delete --discard"))
	_, advice := o.tryCommand(o.sink("t/")...)
	_, flags, _ := strings.Cut(fmt.Sprint(advice), " --from BACKUP --json ")
	o.splitGroup(0)
	o.awaitBackup(to)
	replayed := strings.Fields(o.command(append([]string{"consume", "t/", "--from", to}, strings.Fields(flags)...)))
	if slices.Sort(replayed); fmt.Sprint(replayed) != "[lost0 lost1 lost2 lost3]" {
		t.Errorf("with %s the replay has %q", flags, replayed)
	}
}
