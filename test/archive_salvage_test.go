package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
)

// writePeriod adds readings, and returns the flags that replay just those. It goes by the records' own times, since the cluster's date may be a little off.
func (a *archiving) writePeriod(count int) string {
	before := a.primaryOf(0).Commit
	time.Sleep(2 * time.Millisecond) // records' times are whole milliseconds
	a.write(count)
	time.Sleep(2 * time.Millisecond)
	var times []time.Time
	for line := range strings.Lines(a.command(argv(fmt.Sprint("consume meters/ --json --timeout 50s --after ", before)))) {
		var record struct {
			Time    time.Time
			Payload []byte
		}
		if a.must(json.Unmarshal([]byte(line), &record)); record.Payload != nil {
			times = append(times, record.Time)
		}
	}
	times = times[len(times)-count:]
	return "--since " + times[0].Format(time.RFC3339Nano) + " --until " + times[count-1].Add(time.Millisecond).Format(time.RFC3339Nano)
}

func TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	recipient := (&cluster{t: t}).keygen(key)
	a := startArchiving(t, t.TempDir, "--encrypt-to", recipient)
	a.outgrowDisks()
	a.command(argv("consume alarms/0/ --name alarms --timeout 50s"))
	// Replicas prove no volume while the store is hidden, so those that have been offered stay above the local floor.
	hidden, survivor := a.to+".hidden", a.Replicas[2]
	var commits []wire.Commit
	// firstOffered returns the first of four readings above the local floor that an offered volume has, or -1.
	firstOffered := func() int {
		list, _, err := a.Admin.Volumes(a.ctx())
		floor := wire.Commit(a.status(survivor).Archive.LocalFloor)
		at := slices.IndexFunc(commits, func(c wire.Commit) bool { return c > floor })
		if err != nil || at < 0 || at+3 >= len(commits) || commits[at+3] > list.All()[len(list.All())-1].Commit {
			return -1
		}
		return at
	}
	for round := 0; ; round++ {
		a.awaitBackup(a.to, "--key", key)
		if commits = a.commitsOfReadings(); firstOffered() >= 0 {
			a.must(a.endBackup(syscall.SIGTERM), os.Rename(a.to, hidden))
			a.write(5)
			if a.agree(); firstOffered() >= 0 {
				break
			}
			a.must(os.Rename(hidden, a.to)) // the proof was under way
			a.endBackup = a.background("backup", "--follow", "--keep", "1s", "--to", a.to, "--encrypt-to", recipient)
		}
		if a.write(8); round == 50 {
			t.Fatal("the group is never offered a volume above its local floor")
		}
	}
	backedUp := len(commits)
	beforeAlarm := time.Now().Format(time.RFC3339Nano)
	a.publish(a.gateways[0], "alarms/0/", "the only alarm")
	a.write(1)
	afterAlarm := time.Now().Format(time.RFC3339Nano)
	for holed := a.status(survivor).Op + 2; a.status(survivor).Checkpoint < holed; {
		a.write(1)
	}
	a.write(1) // whose time shows that the hole is older than the period
	intact := a.writePeriod(2)
	commits = append(commits, a.commitsOfReadings("--after", fmt.Sprint(uint64(commits[backedUp-1])))...)
	a.agree()
	around, localFloor := firstOffered(), wire.Commit(a.status(survivor).Archive.LocalFloor)
	if around < 0 {
		t.Fatal("a volume was proved in a store that is hidden")
	}
	a.must(a.EachReplica((*local.Replica).Kill), a.Edges[0].Kill(), os.Rename(hidden, a.to))

	// The readings around the local floor are in the archive's volumes too. The last hole has writes that no backup has.
	a.spoilEntryWith(survivor, localFloor+1) // which need not have a reading
	for i := around - 2; i < around+4; i++ {
		a.spoil(survivor, a.readings[i]+" ")
	}
	a.spoil(survivor, a.readings[backedUp+4]+" ")
	a.spoil(survivor, "the only alarm")
	far, out, away := a.elsewhere(), filepath.Join(t.TempDir(), "next"), filepath.Join(t.TempDir(), "away")
	line := []string{"salvage", "2", "--data", survivor.Data, "--out", out, "--timeout", "1s"}
	a.must(os.Rename(a.to, away))
	far.commandFails(line, "let this machine read the archive's store")
	a.must(os.Rename(away, a.to))
	var spans []lostSpan
	for _, s := range commandJSON[salvage.Report](far, line...).Holes.Spans {
		spans = append(spans, lostSpan{After: wire.Commit(s.After), Through: wire.Commit(s.Through)})
	}
	left := a.outside(spans, commits)
	if lost := len(a.readings) - len(left); lost == 0 || lost > 4 || slices.Contains(left, a.readings[backedUp+4]) {
		t.Fatalf("it gives up %v, which have %d readings", spans, lost)
	}

	// The successor goes on: it archives to a store of its own, which is then whole.
	a.cluster, a.gateways, a.to = a.launchSuccessor(out), nil, t.TempDir()
	a.ready()
	a.finishRestore()
	a.expectReadingsOf("meters/", left)
	a.expectReadingsOf("meters/ "+intact, a.readings[len(a.readings)-2:])
	a.commandFails([]string{"consume", "alarms/", "--since", beforeAlarm, "--until", afterAlarm}, "--skip-released")
	a.commandFails(argv("consume alarms/0/ --name alarms --timeout 50s"), "--skip-released")
	a.command([]string{"backup", "--to", a.to, "--timeout", "50s"})
	for _, prefix := range []string{"meters/", "alarms/"} {
		a.commandFails([]string{"consume", prefix, "--from", a.to}, "--skip-released")
		a.commandFails([]string{"consume", prefix, "--from", a.to, "--since", beforeAlarm, "--until", afterAlarm}, "--skip-released")
	}
	a.background("backup", "--follow", "--keep", "1s", "--to", a.to)
	a.eventually("the archive is on", func() error { _, err := a.tryCommand("retention", "--archive", a.to); return err })
	a.write(400)
	left = a.outside(spans, commits)
	a.eventually("the new backup is whole", func() error { _, err := a.verifyBackup(a.to); return err })
	a.command([]string{"archive", "switch", "--from", a.to})
	a.must(a.Replicas[2].Kill(), a.Replicas[2].EmptyDisk(), a.Replicas[2].Start())
	before, err := a.tryCommand(argv("consume meters/ --name billing --timeout 50s")...)
	if err == nil || !strings.Contains(err.Error(), "--skip-released") {
		t.Fatal(errors.Join(errors.New("billing is not told of the loss"), err))
	}
	expectReadings(t, "billing", before+a.command(argv("consume meters/ --name billing --skip-released --timeout 50s")), left)
}
