package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An archiving cluster has a billing consumer that is away, and more unread records than its disks hold.
type archiving struct {
	*cluster
	to        string
	endBackup func(syscall.Signal) error
	gateways  []*client.Client
	readings  []string // the start of each payload, which is "METER-NUMBER", in the order of writing
	halfway   time.Time
}

const (
	archiveBudget = 16 * config.MiB
	archiveMeters = 40
)

// startArchiving writes the first readings. The backup keeps only a second for restores.
func startArchiving(t *testing.T, store func() string, backupFlags ...string) *archiving {
	a := &archiving{cluster: start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: archiveBudget}), to: store()}
	a.commandFails([]string{"retention", "--archive", a.to}, "first start")
	a.endBackup = a.background(append([]string{"backup", "--follow", "--keep", "1s", "--to", a.to}, backupFlags...)...)
	a.eventually("the archive is on", func() error { _, err := a.tryCommand("retention", "--archive", a.to); return err })
	a.command(argv("consume meters/ --name billing --timeout 50s"))
	a.write(200)
	a.halfway = time.Now()
	return a
}

// write adds so many readings of 60 KiB, from eight gateways.
func (a *archiving) write(count int) {
	random := rand.NewChaCha8([32]byte{byte(len(a.readings))})
	for len(a.gateways) < 8 {
		a.gateways = append(a.gateways, a.client(fmt.Sprint("gw", len(a.gateways)), 1))
	}
	for range count {
		meter, noise := len(a.readings)%archiveMeters, make([]byte, 30<<10)
		_, _ = random.Read(noise)
		a.readings = append(a.readings, fmt.Sprint(meter, "-", len(a.readings)))
		a.publish(a.gateways[meter%len(a.gateways)], fmt.Sprintf("meters/%d/", meter), fmt.Sprintf("%s %x", a.readings[len(a.readings)-1], noise))
	}
}

// outgrowDisks writes on until the archive has more than a disk could.
func (a *archiving) outgrowDisks() {
	for a.write(200); ; a.write(archiveMeters) {
		if !slices.ContainsFunc(a.Replicas, func(r *local.Replica) bool {
			s := a.status(r)
			return s.Archive == nil || s.Archive.Bytes < int64(archiveBudget)
		}) {
			return
		}
	}
}

func (a *archiving) of(meter int) []string {
	return slices.DeleteFunc(slices.Clone(a.readings), func(r string) bool { return !strings.HasPrefix(r, fmt.Sprint(meter, "-")) })
}

// expectReadings requires lines that begin with just these readings, in order for each meter.
func expectReadings(t testing.TB, way, printed string, want []string) {
	t.Helper()
	var got []string
	for line := range strings.Lines(printed) {
		got = append(got, strings.Fields(line)[0])
	}
	byMeter := func(list []string) []string {
		return slices.SortedStableFunc(slices.Values(list), func(x, y string) int { return strings.Compare(strings.Split(x, "-")[0], strings.Split(y, "-")[0]) })
	}
	if !slices.Equal(byMeter(got), byMeter(want)) {
		t.Errorf("%s gives %d readings of %d: %.300q", way, len(got), len(want), got)
	}
}

func (c *cluster) expectReadingsOf(flags string, want []string) {
	c.t.Helper()
	expectReadings(c.t, "consume "+flags, c.command(argv("consume --timeout 50s "+flags)), want)
}

func TestEveryReaderGetsRecordsThatOnlyAnEncryptedArchiveHas(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	public, err := (&cluster{t: t}).withoutFolder("backup", "keygen", key)
	if err != nil {
		t.Fatal(err)
	}
	a := startArchiving(t, t.TempDir, "--encrypt-to", strings.TrimSpace(public))
	valve, _ := a.issueByCommand("valve --role gateway --all-topics --follow commands/valve/")
	a.publish(a.client("control", 1), "commands/valve/open", "now")
	bridge := a.issue("bridge", pki.RoleConsumer)
	subscriber := a.connectMQTT(bridge, 0)
	subscriber.ask(subscriber.Subscribe(1, 1, "meters/5/#"), mqtt.SubAck)
	a.must(subscriber.Close()) // its first records may already be on their way
	later := len(a.readings)
	a.outgrowDisks()
	a.awaitStatus("has the only copy")

	a.expectReadingsOf("meters/", a.readings)
	a.expectReadingsOf("meters/7/", a.of(7))
	expectReadings(t, "two shares", a.command(argv("consume meters/ --timeout 50s --share 0/2"))+a.command(argv("consume meters/ --timeout 50s --share 1/2")), a.readings)
	if since := a.command(argv("consume meters/ --timeout 50s --since " + a.halfway.Format(time.RFC3339Nano))); !strings.Contains(since, "\n"+a.readings[later+archiveMeters]+" ") || strings.HasPrefix(since, a.readings[0]+" ") {
		t.Errorf("a reader from a time begins with %.20q", since)
	}
	a.awaitBackup(a.to, "--key", key)
	expectReadings(t, "a replay of the backup", a.command([]string{"consume", "meters/", "--from", a.to, "--key", key}), a.readings)

	credential, err := client.ParseCredential(valve.PEM())
	a.must(err)
	listener, err := client.NewConsumer(client.ConsumerConfig{Edges: a.Gateways(), Credential: credential, Prefix: "commands/valve/", Name: "valve"})
	a.must(err)
	defer func() { _ = listener.Close() }()
	for heard := false; !heard; {
		batch, err := listener.Next(a.ctx())
		a.must(err)
		if heard = len(batch.Records) == 1; !heard && batch.CaughtUp {
			t.Fatal("the gateway has missed its command")
		}
	}

	reader, pem := a.issueByCommand("tools --role consumer --all-topics")
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: reader.ClientTLS(pki.RoleEdge)}}
	response, err := web.Get(a.HTTP()[0] + "/v1/records?prefix=meters/3/")
	a.must(err)
	defer response.Body.Close()
	var lines strings.Builder
	for body := json.NewDecoder(response.Body); body.More(); {
		var line struct{ Payload []byte }
		if a.must(body.Decode(&line)); line.Payload != nil {
			fmt.Fprintf(&lines, "%s\n", line.Payload)
		}
	}
	expectReadings(t, "HTTPS", lines.String(), a.of(3))
	if _, err := exec.LookPath("kcat"); err == nil {
		a.addKafkaTopic(2)
		command := kcat(a.Config.KafkaAddresses()[0], pem, argv("-C -t meters -o beginning -e -q")...)
		printed, err := exec.CommandContext(a.ctx(), command[0], command[1:]...).Output()
		a.must(err)
		expectReadings(t, "kcat", string(printed), a.readings)
	}

	subscriber = a.connectMQTT(bridge, 0)
	for _, reading := range a.of(5)[later/archiveMeters:] {
		got := subscriber.ask(nil, mqtt.Publish)
		for !strings.HasPrefix(string(got.Payload), reading+" ") && slices.Contains(a.readings[:later], strings.Fields(string(got.Payload))[0]) {
			got = subscriber.ask(nil, mqtt.Publish) // from before it subscribed
		}
		expectReadings(t, "MQTT", string(got.Payload), []string{reading})
	}
	python := exec.CommandContext(a.ctx(), "python3", "-c", `
import sys
from harrowgate import Consumer
for batch in Consumer(sys.argv[1:2], sys.argv[2], "meters/"):
    sys.stdout.buffer.writelines(r.payload[:20] + b"\n" for r in batch.records)
    if batch.caught_up:
        break`, a.Gateways()[0], a.readerFile("python"))
	python.Dir, python.Stderr = "../clients/python", t.Output()
	printed, err := python.Output()
	a.must(err)
	expectReadings(t, "Python", string(printed), a.readings)
	t.Run("PostgreSQL", func(t *testing.T) {
		office := (&cluster{a.Cluster, t}).backOffice()
		office.command(office.sink("meters/9/", "--name", "office"))
		office.expectRows("SELECT split_part(convert_from(payload, 'UTF8'), ' ', 1) FROM readings", a.of(9)...)
	})

	// Nobody gives a rebuilt replica a key, and it copies only the disks' log.
	rebuilt := a.Replicas[2]
	a.must(rebuilt.Kill(), rebuilt.EmptyDisk(), rebuilt.Start())
	a.command(argv("status --wait --timeout 50s"))
	a.expectReadingsOf("meters/ --replica 2", a.readings)
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestDamageToTheArchiveStopsItsReadersUntilTheObjectIsPutBack(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM))
	pieces, err := filepath.Glob(filepath.Join(a.to, "*/*/*/*"))
	a.must(err)
	var lost []string // the objects that have readings
	for _, piece := range pieces {
		if info, _ := os.Stat(piece); info.Size() > 100<<10 && (strings.Contains(piece, "/log/") || strings.Contains(piece, "/copies/")) {
			lost = append(lost, piece)
			a.must(os.Rename(piece, piece+".away"))
		}
	}
	a.eventually("the reader is stopped", func() error {
		reader := a.consumer(client.ConsumerConfig{Prefix: "meters/7/"})
		for {
			batch, err := reader.Next(a.ctx())
			if named := func(piece string) bool { return err != nil && strings.Contains(err.Error(), filepath.Base(piece)) }; errors.Is(err, client.ErrDamaged) && slices.ContainsFunc(lost, named) {
				return nil
			} else if err != nil || batch.CaughtUp {
				t.Fatalf("it has caught up: %v, and is told %v", batch.CaughtUp, err)
			}
		}
	})
	a.awaitStatus("until an object is put back", "is missing")
	if _, err := exec.LookPath("kcat"); err == nil {
		_, pem := a.issueByCommand("tools --role consumer --all-topics")
		a.addKafkaTopic(1)
		command := kcat(a.Config.KafkaAddresses()[0], pem, argv("-C -t meters -o beginning -e -q")...)
		if printed, err := exec.CommandContext(a.ctx(), command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(printed), "Invalid message") {
			t.Errorf("kcat ends with %v: %.200q", err, printed[max(0, len(printed)-200):])
		}
	}
	a.background("backup", "--follow", "--to", a.to)
	a.awaitStatus("has LOST")
	for _, piece := range lost {
		a.must(os.Rename(piece+".away", piece))
	}
	a.eventually("status has no more warnings of the archive", func() error {
		if status, _ := a.tryCommand("status"); strings.Contains(status, "put that back") || strings.Contains(status, "is put back") {
			return errors.New(status)
		}
		return nil
	})
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestNoRecordIsGivenUpWithALostIndexOfTheArchive(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	pages, _ := catalog.ParsePiece(list.Proved()[len(list.Proved())/2].Head.Name)
	pages.Prefix = catalog.PagesPrefix
	lost := pages.Numbered(0).Name()
	a.must(os.Remove(filepath.Join(a.to, lost)))
	for _, r := range a.Replicas { // which may have it in their caches
		a.must(r.Kill(), r.Start())
	}
	a.commandFails(argv("consume meters/ --timeout 50s"), lost+" is missing; that object only indexes them")
	a.command([]string{"archive", "switch", "--from", a.to})
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestTheErrorAtLostRecordsGivesACursorPastThemOnSeveralGroups(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.resize("split 0")
	a.write(archiveMeters)
	a.must(a.endBackup(syscall.SIGTERM))
	pieces, err := filepath.Glob(filepath.Join(a.to, "*/*/*/*"))
	a.must(err)
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	lost := list.Proved()[len(list.Proved())/2].First + 1
	for _, piece := range pieces {
		name, _ := filepath.Rel(a.to, piece)
		if p, _ := catalog.ParsePiece(name); (p.Prefix == catalog.LogPrefix || p.Prefix == catalog.CopyPrefix) && p.First <= lost && lost <= p.Last {
			a.must(os.Remove(piece))
		}
	}
	var printed string
	stops := 0
	for after := ""; ; stops++ {
		some, err := a.tryCommand(argv("consume meters/ --name billing --timeout 50s" + after)...)
		if printed += some; err == nil {
			break
		}
		_, cursor, told := strings.Cut(err.Error(), "WITHOUT those records, read after the cursor ")
		if !told || stops == archiveMeters { // the object may also have kept records, each stretch of which stops it
			t.Fatalf("%.300s", err.Error()[max(0, len(err.Error())-300):])
		}
		after = " --after " + strings.Fields(cursor)[0]
	}
	got := slices.DeleteFunc(slices.Clone(a.readings), func(r string) bool { return !strings.Contains("\n"+printed, "\n"+r+" ") })
	if expectReadings(t, "the reader that went on", printed, got); stops == 0 || len(a.readings)-len(got) > archiveMeters { // an object has about 17
		t.Errorf("after %d stops it has %d readings of %d", stops, len(got), len(a.readings))
	}
}

func TestAnArchiveInS3OutlastsItsStoreHangingAndItsBackupsDeath(t *testing.T) {
	var server *s3test.Server
	a := startArchiving(t, func() string { server = s3test.New(t); return server.URL("grid") })
	a.must(a.Replicas[0].Kill(), a.Replicas[0].Start())
	_ = a.endBackup(syscall.SIGKILL) // with the keys of its open volume
	a.background("backup", "--follow", "--keep", "1s", "--to", a.to)
	a.outgrowDisks()

	hung, asked := make(chan struct{}), make(chan struct{}, 1000)
	server.Intercept(func(r *http.Request) bool {
		if r.Header.Get("Range") != "" {
			asked <- struct{}{}
			<-hung
		}
		return false
	}, nil)
	old := make(chan string)
	go func() {
		printed, _ := a.tryCommand(argv("consume meters/ --name billing --timeout 50s")...)
		old <- printed
	}()
	<-asked
	a.expectSorted("t", a.store("meanwhile", 3)) // whose reader begins in the archive, and has nothing there
	close(hung)
	expectReadings(t, "the reader that waited", <-old, a.readings)
	a.eventually("what has been read leaves the archive", func() error {
		a.write(archiveMeters)
		a.command(argv("consume meters/ --name billing --timeout 50s"))
		if primary, _ := a.roles(); a.status(primary).Archive.Bytes > int64(archiveBudget)/2 {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestSplitsRestoresSalvagesAndStandbysShareTheArchive(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	west := a.warmStandby(a.to)
	a.outgrowDisks()
	before := slices.Clone(a.readings)
	west.awaitStandby(a.awaitBackup(a.to))
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	salvaged := a.standby()

	a.resize("split 0")
	a.write(archiveMeters)
	a.awaitBackup(a.to)
	restored := a.restoreFrom(a.to)
	after := slices.Clone(a.readings)
	if v, err := a.verifyBackup(a.to); err != nil || len(v.Holds) != 4 {
		t.Errorf("the store has the holds %q: %v", v.Holds, err)
	}

	a.awaitStatus("Archive of group 0", "Archive of group 1", "has the only copy", a.to)

	// The parent reads on, and its backup prunes all that it may.
	a.expectReadingsOf("meters/ --name billing", after)
	headsOfParent := func() []string { heads, _ := filepath.Glob(filepath.Join(a.to, "volumes/*/*/*-000-*")); return heads }
	earlier := headsOfParent()
	var unheld []string
	pruned := func() error {
		a.write(archiveMeters)
		a.command(argv("consume meters/ --name billing --timeout 50s"))
		heads := headsOfParent()
		unheld = append(unheld, slices.DeleteFunc(slices.Clone(heads), func(head string) bool { return slices.Contains(earlier, head) })...)
		if !slices.ContainsFunc(unheld, func(head string) bool { return !slices.Contains(heads, head) }) {
			return errors.New("it has not")
		}
		return nil
	}
	for range 6 { // replicas keep a quarter of their budget, so no new volume can go sooner
		_ = pruned()
	}
	a.eventually("the backup has pruned a volume from after those", pruned)
	west.expectReadingsOf("meters/ --name billing", before)
	salvaged.expectReadingsOf("meters/ --name billing", before)
	restored.expectReadingsOf("meters/ --name billing", after)
}

func TestEveryOtherBackupIsWholeWithoutTheArchivesStore(t *testing.T) {
	key, following, late := filepath.Join(t.TempDir(), "key"), t.TempDir(), t.TempDir()
	a := startArchiving(t, t.TempDir)
	public, err := a.withoutFolder("backup", "keygen", key)
	a.must(err)
	follow := []string{"backup", "--follow", "--keep", "1s", "--to", following, "--encrypt-to", strings.TrimSpace(public)}
	end := a.background(follow...)
	a.awaitBackup(following, "--key", key)
	west := a.warmStandby(following, "--key", key)
	a.write(archiveMeters)
	_ = end(syscall.SIGKILL) // with its open volume
	a.background(follow...)
	a.outgrowDisks()
	a.command([]string{"backup", "--to", late})
	west.awaitStandby(a.awaitBackup(following, "--key", key))
	a.must(a.endBackup(syscall.SIGTERM), os.RemoveAll(a.to))

	_, err = a.verifyBackup(late)
	a.must(err)
	expectReadings(t, "a replay of the later backup", a.command([]string{"consume", "meters/", "--from", late}), a.readings)
	a.restoreFrom(late).expectReadingsOf("meters/ --name billing", a.readings)
	a.restoreFrom(following, "--key", key).expectReadingsOf("meters/ --name billing", a.readings)
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	west.expectReadingsOf("meters/ --name billing", a.readings)
	line := a.folderArgs("archive", "switch", "--from", "/proc/self/cwd", "--key", key) // a path that only the operator has
	unshared := exec.CommandContext(a.ctx(), line[0], line[1:]...)
	unshared.Dir = following
	if said, err := unshared.CombinedOutput(); err == nil || !strings.Contains(string(said), "replica 0: ") {
		t.Fatalf("a switch to a store that no replica can read gave %v: %s", err, said)
	}
	a.command([]string{"archive", "switch", "--from", following, "--key", key})
	a.expectReadingsOf("meters/7/", a.of(7))
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

// A file system that is not mounted shows an empty folder, or whatever once was stored beneath it.
func TestNoRecordMovesToAnotherBackupAtTheArchivesURL(t *testing.T) {
	stray, mounted := t.TempDir(), filepath.Join(t.TempDir(), "mounted")
	a := startArchiving(t, t.TempDir)
	a.command([]string{"backup", "--to", stray})
	a.must(a.endBackup(syscall.SIGTERM), os.Rename(a.to, mounted))
	a.commandFails([]string{"backup", "--to", a.to, "--timeout", "1s"}, "which is the cluster's archive")

	a.must(os.RemoveAll(a.to), os.Rename(stray, a.to))
	end := a.background("backup", "--follow", "--to", a.to)
	a.awaitStatus("is not the backup that was made the archive")
	a.must(end(syscall.SIGTERM), os.RemoveAll(a.to), os.Rename(mounted, a.to))
	a.background("backup", "--follow", "--to", a.to)
	a.outgrowDisks()
	a.expectReadingsOf("meters/ --name billing", a.readings)
}

func TestABackupThatStandsByTakesOverOnlyWhenTheOtherHasDied(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	end := c.background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	c.background("backup", "--follow", "--stand-by", "--to", to)
	for range 3 {
		c.store("before", 1)
		c.awaitBackup(to)
	}
	if err := end(syscall.SIGKILL); !strings.Contains(fmt.Sprint(err), "killed") {
		t.Fatalf("the first process had ended: %v", err)
	}
	time.Sleep(backup.TakeOverAfter) // which is not to count against the patience of the wait
	c.awaitBackup(to)
}

func TestUpKeepsItsArchiveThroughARestart(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "demo")
	u, c := up(t, dir, "--replicas", "3", "--archive", "--disk-budget", archiveBudget.String())
	c.Dir = dir
	a := &archiving{cluster: c}
	a.write(400)
	u.stop(t, syscall.SIGINT)
	u, c = up(t, dir)
	c.Dir, a.cluster, a.gateways = dir, c, nil
	a.write(400)
	a.awaitStatus("has the only copy")
	a.expectReadingsOf("meters/", a.readings)
	u.stop(t, syscall.SIGINT)
}

func TestInitSizesTheStoreForAReaderThatIsAwayForLong(t *testing.T) {
	t.Parallel()
	for unread, wantsStore := range map[string]bool{"6h": false, "30d": true} {
		said, err := (&cluster{t: t}).withoutFolder(argv("init --gateways 1000000 --unread " + unread)...)
		if err != nil || strings.Contains(said, "retention --archive") != wantsStore {
			t.Errorf("for %s it says %s: %v", unread, said, err)
		}
	}
}
