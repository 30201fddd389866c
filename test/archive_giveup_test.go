package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

type lostSpan struct {
	Group          int
	After, Through wire.Commit
}

// giveUp runs the command, and returns the spans of all groups.
func (c *cluster) giveUp(flags ...string) (spans []lostSpan) {
	c.t.Helper()
	var printed struct{ Spans []lostSpan }
	c.must(json.Unmarshal([]byte(c.command(append(argv("archive give-up --force --json --timeout 50s --from"), flags...))), &printed))
	return printed.Spans
}

// commitsOfReadings returns their commit numbers, in the order of a.readings.
func (a *archiving) commitsOfReadings(flags ...string) (commits []wire.Commit) {
	for line := range strings.Lines(a.command(append(argv("consume meters/ --json --timeout 50s"), flags...))) {
		var record struct {
			Commit  json.Number
			Payload []byte
		}
		if a.must(json.Unmarshal([]byte(line), &record)); record.Payload != nil {
			commit, err := strconv.ParseUint(record.Commit.String(), 10, 64)
			a.must(err)
			commits = append(commits, wire.Commit(commit))
		}
	}
	return commits
}

// outside returns the readings that lie in none of some spans.
func (a *archiving) outside(spans []lostSpan, commits []wire.Commit) (left []string) {
	for i, reading := range a.readings {
		if i >= len(commits) || !slices.ContainsFunc(spans, func(s lostSpan) bool { return s.After < commits[i] && commits[i] <= s.Through }) {
			left = append(left, reading)
		}
	}
	return left
}

// emptyCaches restarts every node. An edge that followed the log for a reader may still have all of it.
func (a *archiving) emptyCaches() {
	a.must(a.Edges[0].Kill(), a.Edges[0].Start())
	for _, r := range a.Replicas {
		a.must(r.Kill(), r.Start())
		a.command(argv("status --wait --timeout 50s"))
	}
}

// changeByteOf damages a block in the archive's store.
func (a *archiving) changeByteOf(block volume.Row) {
	object, err := os.ReadFile(filepath.Join(a.to, block.Name))
	a.must(err)
	object[block.Offset+block.Length/2] ^= 1
	a.must(os.WriteFile(filepath.Join(a.to, block.Name), object, 0o600))
}

func TestEveryReaderGetsPastJustTheRecordsOfAnObjectThatIsGivenUp(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.awaitPruning()
	commits := a.commitsOfReadings()
	if spans := a.giveUp(a.to); len(spans) > 0 {
		t.Fatalf("of a sound archive it gives up %v", spans)
	}
	a.hidePiece(commits[oldReading])
	a.emptyCaches()
	a.commandFails([]string{"archive", "give-up", "--from", a.to, "--timeout", "50s"}, "again with --force")
	a.commandFails(argv("consume meters/ --timeout 50s"), "archive give-up")
	spans := a.giveUp(a.to)
	left := a.outside(spans, commits)
	if lost := len(a.readings) - len(left); len(spans) != 1 || lost == 0 || lost > archiveMeters/2 { // an object has at most 18
		t.Fatalf("it gives up %v, which have %d readings", spans, lost)
	}
	a.emptyCaches()

	a.expectReadingsOf("meters/", left)
	a.expectReadingsOf("meters/7/", slices.DeleteFunc(a.of(7), func(r string) bool { return !slices.Contains(left, r) }))
	python := exec.CommandContext(a.ctx(), "python3", "-c", `
import sys
from harrowgate import Consumer
for batch in Consumer(sys.argv[1:2], sys.argv[2], "meters/", after=int(sys.argv[3]), skip_released=True):
    sys.stdout.buffer.writelines(r.payload[:20] + b"\n" for r in batch.records)
    if batch.caught_up:
        break`, a.Gateways()[0], a.readerFile("python"), fmt.Sprint(commits[0]))
	python.Dir, python.Stderr = "../clients/python", t.Output()
	printed, err := python.Output()
	a.must(err)
	expectReadings(t, "Python", string(printed), left[1:])
	if _, err := exec.LookPath("kcat"); err == nil {
		_, pem := a.issueByCommand("tools --role consumer --all-topics")
		a.addKafkaTopic(1)
		command := kcat(a.Config.KafkaAddresses()[0], pem, argv("-C -t meters -o beginning -e -q")...)
		printed, err := exec.CommandContext(a.ctx(), command[0], command[1:]...).Output()
		a.must(err)
		expectReadings(t, "kcat", string(printed), left)
	}

	a.eventually("nothing warns of the loss any more, and the backup has a time again", func() error {
		a.write(1)
		status, _ := a.tryCommand("status")
		if _, err := a.verifyBackup(a.to); err != nil || strings.Contains(status, "LOST") || strings.Contains(status, "is put back") {
			return errors.Join(err, errors.New(status))
		}
		return nil
	})
	a.awaitBackup(a.to)
	left = a.outside(spans, commits)
	a.restoreFrom(a.to).expectReadingsOf("meters/", left)

	before, err := a.tryCommand(argv("consume meters/ --name billing --timeout 50s")...)
	if want := slices.IndexFunc(commits, func(c wire.Commit) bool { return c > spans[0].After }); err == nil || !strings.Contains(err.Error(), "--skip-released") || strings.Count(before, "\n") != want {
		t.Fatalf("billing gets %d readings of the %d before the loss: %v", strings.Count(before, "\n"), want, err != nil)
	}
	expectReadings(t, "billing", before+a.command(argv("consume meters/ --name billing --skip-released --timeout 50s")), left)
	a.eventually("the archive shrinks", func() error {
		a.write(archiveMeters)
		a.command(argv("consume meters/ --name billing --timeout 50s"))
		if primary, _ := a.roles(); a.status(primary).Archive.Bytes > int64(archiveBudget)/2 {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestASinkOfTwoGroupsLosesOnlyTheBlockWithAChangedByte(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	office := a.backOffice()
	sink := office.sink("meters/", "--name", "office")
	office.command(sink)
	copied := len(a.readings)
	a.write(2 * copied)
	a.outgrowDisks()
	commits := a.commitsOfReadings()
	a.resize("split 0") // so both groups read the object
	a.write(archiveMeters)
	a.must(a.endBackup(syscall.SIGTERM))
	a.changeByteOf(a.blockOf(commits[copied+oldReading]))
	a.emptyCaches()

	office.commandFails(sink, "archive give-up")
	spans := a.giveUp(a.to)
	left := a.outside(spans, commits)
	if lost := len(a.readings) - len(left); lost == 0 || lost > 5 { // a block has up to three, and the verdicts of one more
		t.Fatalf("it gives up %v, which have %d readings", spans, lost)
	}
	office.commandFails(sink, "--skip-released")
	office.command(append(sink, "--skip-released"))
	office.expectRows("SELECT split_part(convert_from(payload, 'UTF8'), ' ', 1) FROM readings", left...)
}

func TestOnlyTheBlockWithAChangedByteIsGivenUpThoughItsIndexIsLost(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM))
	middle := len(a.readings) + 20
	a.write(40) // which the next backup stores in few objects
	a.endBackup = a.background("backup", "--follow", "--keep", "1s", "--to", a.to)
	commit := a.commitsOfReadings()[middle]
	var head string
	a.eventually("those readings are in the archive", func() error {
		a.write(archiveMeters)
		list, _, err := a.Admin.Volumes(a.ctx())
		if err != nil || list.Local() < commit+100 {
			return errors.Join(err, errors.New("they are not"))
		}
		head = list.Proved()[slices.IndexFunc(list.Proved(), func(v archived.Volume) bool { return v.Commit >= commit })].Head.Name
		return nil
	})
	a.must(a.endBackup(syscall.SIGTERM))
	commits, block := a.commitsOfReadings(), a.blockOf(commit)
	a.changeByteOf(block)
	a.must(os.Remove(filepath.Join(a.to, head)))
	a.emptyCaches()
	_, _ = a.verifyBackup(a.to)
	_, _ = a.tryCommand("archive", "switch", "--from", a.to)
	spans := a.giveUp(a.to)
	left := a.outside(spans, commits)
	if lost := len(a.readings) - len(left); lost == 0 || lost > 5 {
		t.Fatalf("of %s it gives up %v, which have %d readings", block.Name, spans, lost)
	}
	a.expectReadingsOf("meters/ --name billing --skip-released", left)
}

func TestNothingIsGivenUpThatAReplicaOrAnotherBackupHas(t *testing.T) {
	a, second := startArchiving(t, t.TempDir), t.TempDir()
	endSecond := a.background("backup", "--follow", "--to", second)
	a.outgrowDisks()
	a.awaitBackup(second)
	a.awaitBackup(a.to)
	commits := a.commitsOfReadings()
	lost, _ := a.hidePiece(commits[oldReading])
	a.eventually("it names the second backup", func() error {
		_, err := a.tryCommand("archive", "give-up", "--from", a.to)
		if err == nil || !strings.Contains(err.Error(), "has every archived record") {
			return errors.Join(fmt.Errorf("it does not, without %s", lost), err)
		}
		return nil
	})

	// The operator takes the archive for gone, and the second backup has lost an object too.
	a.must(endSecond(syscall.SIGTERM), a.endBackup(syscall.SIGTERM))
	entryOf := func(reading int) vsr.Op { return a.blockOf(commits[reading]).First }
	expectRefusal := func(thenPutBack ...func()) {
		t.Helper()
		a.commandFails([]string{"archive", "give-up", "--force", "--from", second, "--gone", a.to, "--timeout", "50s"}, "can read entry")
		for _, putBack := range thenPutBack {
			putBack()
		}
	}
	name, _ := hidePiecesOf(a.cluster, second, entryOf(3*oldReading/2))
	later, _ := catalog.ParsePiece(name)
	expectRefusal()

	// An earlier span is lost in both stores.
	name, inSecond := hidePiecesOf(a.cluster, second, entryOf(oldReading/2))
	earlier, _ := catalog.ParsePiece(name)
	_, inFirst := hidePiecesBetween(a.cluster, a.to, earlier.First, earlier.Last)
	expectRefusal(inFirst, inSecond)

	// Only the ends of the spans are, which also end with each volume. An object has at most 18 readings.
	name, inSecond = hidePiecesBetween(a.cluster, second, entryOf(oldReading+20), later.Last)
	start, _ := catalog.ParsePiece(name)
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	for _, v := range list.Proved() {
		if start.First <= v.Last && v.Last < later.Last && a.blockOf(v.Commit).Name != a.blockOf(commits[oldReading]).Name {
			a.changeByteOf(a.blockOf(v.Commit))
		}
	}
	hidePiecesOf(a.cluster, a.to, later.Last)
	expectRefusal(inSecond)

	a.must(os.RemoveAll(a.to))
	spans := a.giveUp(second, "--gone", a.to)
	left := a.outside(spans, commits)
	if lost := len(a.readings) - len(left); lost == 0 || lost > archiveMeters/2 {
		t.Fatalf("it gives up %v, which have %d readings", spans, lost)
	}
	a.emptyCaches()
	a.expectReadingsOf("meters/ --name billing --skip-released", left)
}

// The operator takes a store for gone that still answers, and whose faults hide intact records from the replicas.
func TestNothingIsGivenUpOnAReadErrorOrALostIndex(t *testing.T) {
	a, second := startArchiving(t, t.TempDir), t.TempDir()
	a.outgrowDisks()
	a.command([]string{"backup", "--to", second, "--timeout", "50s"})
	a.must(a.endBackup(syscall.SIGTERM))
	commit := a.commitsOfReadings()[oldReading]
	name, _ := hidePiecesOf(a.cluster, second, a.blockOf(commit).First)
	lacked, _ := catalog.ParsePiece(name)
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	var heads, tables, blocks []string
	for _, v := range list.Proved() {
		if v.First <= lacked.Last && lacked.First <= v.Last {
			pages, _ := catalog.ParsePiece(v.Head.Name)
			pages.Prefix = catalog.PagesPrefix
			heads, tables = append(heads, v.Head.Name), append(tables, pages.Numbered(0).Name())
		}
	}
	for _, commit := range a.commitsOfReadings()[oldReading/2 : 2*oldReading] {
		blocks = append(blocks, a.blockOf(commit).Name)
	}
	unreadable := func(path string) error { return os.Symlink(filepath.Base(path), path) }
	missing := func(string) error { return nil }
	for _, fault := range []struct {
		objects []string
		make    func(path string) error
		said    string
	}{
		{slices.Compact(blocks), unreadable, "symbolic links"},
		{heads, unreadable, "symbolic links"},
		{heads, missing, "only indexes them"},
		{tables, missing, "only indexes them"},
	} {
		for _, name := range fault.objects {
			path := filepath.Join(a.to, name)
			a.must(os.Rename(path, path+".away"), fault.make(path))
		}
		a.commandFails([]string{"archive", "give-up", "--force", "--from", second, "--gone", a.to, "--timeout", "50s"}, "is not gone", fault.said)
		for _, name := range fault.objects {
			a.must(os.Rename(filepath.Join(a.to, name+".away"), filepath.Join(a.to, name)))
		}
	}
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestAReplayTellsOfASpanThatIsGivenUpAndCanGoOn(t *testing.T) {
	for name, keep := range map[string]string{"in the chain": "1h", "before the chain": "1s"} {
		t.Run(name, func(t *testing.T) {
			a := startArchiving(t, t.TempDir, "--keep", keep)
			if a.outgrowDisks(); keep == "1s" {
				a.awaitPruning()
			}
			commits := a.commitsOfReadings()
			a.must(a.endBackup(syscall.SIGTERM))
			a.hidePiece(commits[oldReading])
			a.changeByteOf(a.blockOf(commits[3*oldReading/2]))
			_, _ = a.verifyBackup(a.to)
			spans := a.giveUp(a.to)
			expectReplay := func() {
				t.Helper()
				a.command([]string{"backup", "--to", a.to, "--timeout", "50s"})
				replay := []string{"consume", "meters/", "--from", a.to}
				if before, err := a.tryCommand(replay...); err == nil || !strings.Contains(err.Error(), "--skip-released") || strings.Count(before, "\n") > oldReading {
					t.Fatalf("the replay gives %d readings, and ends with %.300s", strings.Count(before, "\n"), fmt.Sprint(err)[max(0, len(fmt.Sprint(err))-300):])
				}
				expectReadings(t, "the replay", a.command(append(replay, "--skip-released")), a.outside(spans, commits))
			}
			expectReplay()
			primary, _ := a.roles()
			givenUpAt, end := vsr.Op(a.status(primary).Op), a.background("backup", "--follow", "--keep", "1s", "--to", a.to)
			a.eventually("the backup has no state from before", func() error {
				if a.write(archiveMeters / 4); a.catalogOf(a.to).Chains[0].Bases[0].Op <= givenUpAt {
					return errors.New("it has")
				}
				return nil
			})
			a.must(end(syscall.SIGTERM))
			expectReplay()
		})
	}
}

func TestNothingIsGivenUpThatASecondBackupHasWhichLacksOtherRecords(t *testing.T) {
	a, second := startArchiving(t, t.TempDir), t.TempDir()
	a.outgrowDisks()
	a.awaitPruning()
	commits := a.commitsOfReadings()
	name, _ := a.hidePiece(commits[oldReading/2])
	inBoth, _ := catalog.ParsePiece(name)
	a.emptyCaches()
	a.background("backup", "--follow", "--to", second)
	a.eventually("the second backup lacks only that object", func() error {
		primary, _ := a.roles()
		for _, b := range a.status(primary).Backups {
			if b.To == second && !b.CaughtUp.IsZero() && b.Uncopied == uint64(inBoth.Last-inBoth.First+1) {
				return nil
			}
		}
		return fmt.Errorf("the backups are %+v", a.status(primary).Backups)
	})
	a.hidePiece(commits[oldReading])
	a.commandFails([]string{"archive", "give-up", "--force", "--from", a.to, "--timeout", "50s"}, "nothing was given up", "--from "+second+" --gone "+a.to)
	spans := a.giveUp(second, "--gone", a.to)
	left := a.outside(spans, commits)
	if len(spans) != 1 || !slices.Contains(left, a.readings[oldReading]) {
		t.Fatalf("it gives up %v", spans)
	}
	a.emptyCaches()
	a.expectReadingsOf("meters/ --name billing --skip-released", left)
}

func TestAGiveUpTakesNothingFromTheOldBackupThatARestoreHasUndone(t *testing.T) {
	giveUpAfterARestore(t, (*archiving).outgrowDisks)
}

func TestAGiveUpAfterASplitAndARestoreGoesByEachGroupsOwnSeam(t *testing.T) {
	giveUpAfterARestore(t, func(old *archiving) {
		old.splitFirstGroup()
		old.write(2 * archiveMeters)
		old.advanceGroup(0, 50) // so that the groups' numbers differ
		old.write(archiveMeters)
	})
}

// advanceGroup has one group give out so many commit numbers.
func (a *archiving) advanceGroup(group, count int) {
	for range count {
		_, err := a.Groups[group].Commit(a.ctx(), admin.Change{Configure: &admin.Configure{}})
		a.must(err)
	}
}

// giveUpAfterARestore undoes some readings, loses the restored cluster's archive, and has it go on with the old backup.
func giveUpAfterARestore(t *testing.T, before func(*archiving)) {
	old := startArchiving(t, t.TempDir, "--keep", "1h")
	before(old)
	until, kept := old.awaitBackup(old.to), slices.Clone(old.readings)
	time.Sleep(2 * time.Millisecond) // a time has no finer part
	old.write(16)
	old.awaitBackup(old.to)
	old.must(old.endBackup(syscall.SIGTERM))

	a := &archiving{cluster: old.restoreFrom(old.to, "--until", until), to: t.TempDir(), readings: slices.Clone(old.readings)}
	a.finishRestore()
	a.endBackup = a.background("backup", "--follow", "--to", a.to)
	a.eventually("the archive is on", func() error { _, err := a.tryCommand("retention", "--archive", a.to); return err })
	for group, client := range a.Groups {
		history := a.primaryOf(group).History
		a.eventually("the seam is in the new archive", func() error {
			list, _, err := client.Volumes(a.ctx())
			if err != nil || list.Local() < wire.Commit(history.Began) {
				a.write(archiveMeters)
				return errors.Join(err, errors.New("it is not"))
			}
			return nil
		})
	}
	a.must(a.endBackup(syscall.SIGTERM), os.RemoveAll(a.to))
	a.emptyCaches()
	spans := a.giveUp(old.to, "--gone", a.to)
	for group := range a.Groups {
		first, shared := slices.IndexFunc(spans, func(s lostSpan) bool { return s.Group == group }), a.primaryOf(group).History.Shared
		if first < 0 || spans[first].After > wire.Commit(shared) {
			t.Fatalf("it gives up %v, and the histories share group %d's log through %d", spans, group, shared)
		}
	}
	for line := range strings.Lines(a.command(argv("consume meters/ --name billing --skip-released --timeout 50s"))) {
		kept = slices.DeleteFunc(kept, func(reading string) bool { return strings.HasPrefix(line, reading+" ") })
	}
	if len(kept) > len(a.Groups) { // a group's last may have its verdict among the lost entries
		t.Errorf("it has given up %q, which the old backup has", kept)
	}
}

func TestAGiveUpKeepsTheIntactRecordsOfAChainThatWasPruned(t *testing.T) {
	a, second := startArchiving(t, t.TempDir), t.TempDir()
	follow := []string{"backup", "--follow", "--keep", "1s", "--to", second}
	end := a.background(follow...)
	a.awaitBackup(second)
	first := len(a.readings)
	for range 6 { // so that a volume has several objects
		a.write(4)
		a.awaitBackup(second)
	}
	a.write(archiveMeters)
	a.awaitBackup(second)
	a.must(end(syscall.SIGTERM))
	copied := a.catalogOf(second).Chains[0]
	a.eventually("the replicas have deleted the entries that it would go on with", func() error {
		a.write(archiveMeters)
		list, _, err := a.Admin.Volumes(a.ctx())
		if err != nil || list.Local() < copied.Commit+600 {
			return errors.Join(err, errors.New("they have not"))
		}
		return nil
	})
	end = a.background(follow...)
	a.eventually("the first chain is pruned", func() error {
		a.write(archiveMeters / 4)
		if _, err := a.verifyBackup(second); err != nil || a.catalogOf(second).Chain(copied.Number) != nil {
			return errors.Join(err, errors.New("it is not"))
		}
		return nil
	})
	a.awaitBackup(second)
	commits := a.commitsOfReadings()
	entry := a.blockOf(commits[first+14]).First
	a.must(end(syscall.SIGTERM), a.endBackup(syscall.SIGTERM), os.RemoveAll(a.to))
	hidePiecesOf(a.cluster, second, entry)
	a.emptyCaches()
	spans := a.giveUp(second, "--gone", a.to)
	if lost := len(a.readings) - len(a.outside(spans, commits)); lost == 0 || lost > 5 { // an object has up to four, and the verdicts of one more
		t.Fatalf("it gives up %v, which have %d readings", spans, lost)
	}
}

// The cluster knows how far it shares its parent's log, and no earlier one.
func TestAGiveUpTakesNoEntriesOfAGrandparentForLost(t *testing.T) {
	a, second := &archiving{cluster: start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2, DiskBudget: archiveBudget}), to: t.TempDir()}, t.TempDir()
	a.endBackup = a.background("backup", "--follow", "--keep", "1h", "--to", a.to)
	end := a.background("backup", "--follow", "--keep", "1h", "--to", second)
	a.eventually("the archive is on", func() error { _, err := a.tryCommand("retention", "--archive", a.to); return err })
	a.command(argv("consume meters/ --name billing --timeout 50s"))
	for range 4 { // so that a volume has several objects
		a.write(8)
		a.awaitBackup(second)
	}
	var lost vsr.Op
	var chain int // of the grandparent
	a.eventually("a volume is archived that the second backup has in several objects", func() error {
		a.write(archiveMeters)
		list, _, err := a.Groups[0].Volumes(a.ctx())
		if err != nil || len(list.Proved()) == 0 {
			return errors.Join(err, errors.New("none is archived"))
		}
		a.awaitBackup(second)
		files, _ := filepath.Glob(filepath.Join(second, "*/*/*/*"))
		for _, v := range list.Proved() {
			for _, file := range files {
				name, _ := filepath.Rel(second, file)
				if p, _ := catalog.ParsePiece(name); p.Prefix == catalog.LogPrefix && p.Group == 0 && v.First < p.First && p.First <= v.Last && v.Last <= p.Last {
					lost, chain = v.Last, p.Chain
					return nil
				}
			}
		}
		return errors.New("each is in one")
	})
	for range 2 {
		a.must(local.Each(a.Group(0), (*local.Replica).Kill))
		a.goBack(0)
		a.finishRestore()
	}
	history := a.primaryOf(0).History.ID
	a.eventually("the second backup has the new history", func() error {
		if a.catalogOf(second).Newest(0).History != history {
			return errors.New("it has not")
		}
		return nil
	})
	a.must(end(syscall.SIGTERM), a.endBackup(syscall.SIGTERM), os.RemoveAll(a.to))
	hidePiecesOf(a.cluster, second, lost)
	// The backup stores the log again for each new history that it meets, and may have got to that. Only the grandparent's copy is to be left.
	files, err := filepath.Glob(filepath.Join(second, "*/*/*/*"))
	a.must(err)
	for _, file := range files {
		name, _ := filepath.Rel(second, file)
		if p, is := catalog.ParsePiece(name); is && p.Group == 0 && p.Chain > chain && p.First <= lost {
			a.must(os.Remove(file))
		}
	}
	a.emptyCaches()
	a.commandFails([]string{"archive", "give-up", "--from", second, "--gone", a.to, "--force", "--timeout", "50s"}, "nothing was given up", "nothing shows which entries")
}

// The new group archives its inherited log under its own number, and the old backup has that under the parent's.
func TestAGiveUpTakesNoEntriesOfAParentGroupForLost(t *testing.T) {
	old := startArchiving(t, t.TempDir, "--keep", "1h")
	old.awaitBackup(old.to)
	old.must(old.endBackup(syscall.SIGTERM))

	a := &archiving{cluster: old.restoreFrom(old.to), to: t.TempDir(), readings: slices.Clone(old.readings)}
	a.finishRestore()
	began := wire.Commit(a.primaryOf(0).History.Began)
	a.splitFirstGroup()
	a.endBackup = a.background("backup", "--follow", "--to", a.to)
	a.eventually("the archive is on", func() error { _, err := a.tryCommand("retention", "--archive", a.to); return err })
	for _, client := range a.Groups {
		a.eventually("the restored records are in the new archive", func() error {
			list, _, err := client.Volumes(a.ctx())
			if err != nil || list.Local() < began {
				a.write(archiveMeters)
				return errors.Join(err, errors.New("they are not"))
			}
			return nil
		})
	}
	a.must(a.endBackup(syscall.SIGTERM), os.Rename(a.to, a.to+".away"))
	a.emptyCaches()
	a.commandFails([]string{"archive", "give-up", "--from", old.to, "--gone", a.to, "--force", "--timeout", "50s"}, "from before the split")
	a.must(os.Rename(a.to+".away", a.to))
	a.expectReadingsOf("meters/ --name billing", a.readings)
}
