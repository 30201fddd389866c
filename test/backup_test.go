package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() { // for the commands that tests run
	for name, value := range s3test.Keys {
		_ = os.Setenv(name, value)
	}
}

// background runs an operator's command until the test ends, or the result is called with a signal.
func (c *cluster) background(args ...string) (end func(syscall.Signal) error) {
	return c.backgroundOf(localtest.Binary(c.t), args...)
}

// backgroundOf is background for any version's program.
func (c *cluster) backgroundOf(binary string, args ...string) (end func(syscall.Signal) error) {
	cmd, said := exec.CommandContext(c.t.Context(), binary, c.folderArgs(args...)[1:]...), new(bytes.Buffer)
	cmd.Stderr = said
	c.must(cmd.Start())
	c.t.Cleanup(func() {
		if _ = cmd.Wait(); c.t.Failed() {
			c.t.Logf("%q said:\n%s", args, said)
		}
	})
	return func(signal syscall.Signal) error { return errors.Join(cmd.Process.Signal(signal), cmd.Wait()) }
}

// withoutFolder runs a command that needs no cluster.
func (c *cluster) withoutFolder(args ...string) (string, error) {
	out, err := localtest.Output(c.t, exec.CommandContext(c.ctx(), localtest.Binary(c.t), args...))
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%q: %w: %s%s", args, err, out, failed.Stderr)
	}
	return string(out), err
}

func (c *cluster) verifyBackup(from ...string) (v backup.Verdict, _ error) {
	out, err := c.withoutFolder(append(argv("backup verify --json --from"), from...)...)
	return v, errors.Join(err, json.Unmarshal([]byte(out), &v))
}

// awaitBackup waits until a following backup has all that is committed now, and returns a time that restores just that.
func (c *cluster) awaitBackup(from ...string) (until string) {
	c.t.Helper()
	now := time.Now().Add(500 * time.Millisecond) // the cluster's date may be a little ahead
	groups, err := admin.OpenGroups(c.Config)
	c.must(err)
	defer groups.Close()
	c.eventually("the backup has caught up", func() error {
		_, _ = groups.Commit(c.ctx(), admin.Change{Configure: &admin.Configure{}}) // a quiet log is dated only every few seconds
		v, err := c.verifyBackup(from...)
		if err != nil || len(v.Times) == 0 || v.Times[len(v.Times)-1].Through.Before(now) {
			return errors.Join(err, fmt.Errorf("it has %v", v.Times))
		}
		until = v.Times[len(v.Times)-1].Through.Format(catalog.TimeLayout)
		return nil
	})
	return until
}

// elsewhere returns a copy of the cluster's folder without its data, and with other ports. Its successors cannot reach this cluster's edges.
func (c *cluster) elsewhere() *cluster {
	far := c.copyFolder("cluster.toml", "authority/*", "*/node.toml")
	moved := c.Config
	free, err := local.FreeAddresses(len(moved.Replicas) + len(moved.Edges))
	c.must(err)
	moved.Dir, moved.Replicas, moved.Edges = far.Dir, free[:len(moved.Replicas)], slices.Clone(moved.Edges)
	for i, at := range free[len(moved.Replicas):] {
		moved.Edges[i] = config.EdgeAddresses{Name: moved.Edges[i].Name, Binary: at.Peer, HTTPS: at.Link, MQTT: "off", Kafka: "off"}
	}
	release, err := local.SetAside(moved)
	c.must(err, moved.Save(), far.forgetEdges())
	c.t.Cleanup(release)
	return far
}

// restoreFrom makes a cluster beside this one, and starts it.
func (c *cluster) restoreFrom(from ...string) *cluster {
	c.t.Helper()
	out := filepath.Join(c.t.TempDir(), "restored")
	c.elsewhere().command(append([]string{"restore", "--out", out, "--from"}, from...))
	next := c.launchSuccessor(out)
	next.ready()
	return next
}

func (c *cluster) expectSorted(flags string, want ...[]string) {
	c.t.Helper()
	got := strings.Fields(c.command(argv("consume --timeout 50s " + flags)))
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(slices.Concat(want...)))) {
		c.t.Fatalf("consume %s printed %q, want %q", flags, got, want)
	}
}

// storeWidely has so many gateways write that every group is likely to get some.
func (c *cluster) storeWidely(round string) (payloads []string) {
	for g := range 8 {
		payloads = append(payloads, c.store(fmt.Sprint(round, g, "-"), 2)...)
	}
	return payloads
}

func TestARestoreHasTheRecordsOfItsTimeAndTheNewestRevocations(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	to, key := t.TempDir(), filepath.Join(t.TempDir(), "key")
	public, err := c.withoutFolder("backup", "keygen", key)
	c.must(err)
	follow := []string{"backup", "--follow", "--to", to, "--encrypt-to", strings.TrimSpace(public)}
	read := c.storeWidely("read")
	c.expectSorted("t --name billing", read)
	end := c.anotherOperator("backup-host").background(follow...)
	unread, meter := c.storeWidely("unread"), c.gateway("meter").register(1)
	meter.retry(1, "in the backup")
	until := c.awaitBackup(to, "--key", key)

	_ = end(syscall.SIGKILL)
	later, thief := c.storeWidely("later"), c.issue("thief", pki.RoleConsumer)
	meter.retry(2, "after the time")
	c.command(argv("credential revoke thief --allow-unknown"))
	c.commandFails(follow[:4], "encrypted")
	c.command(append(slices.Delete(slices.Clone(follow), 1, 2), "--timeout", "50s"))
	c.must(filepath.WalkDir(to, func(path string, _ fs.DirEntry, _ error) error {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte("in the backup")) {
			return fmt.Errorf("%s is not encrypted", path)
		}
		return nil
	}))
	c.commandFails([]string{"restore", "--from", to, "--out", t.TempDir()}, "--key")
	c.commandFails([]string{"restore", "--from", to, "--key", key, "--out", t.TempDir(), "--until", "2020-01-01"}, "it has the times from")

	then := c.restoreFrom(to, "--key", key, "--until", until)
	then.expectCode(thief, "GET", "/v1/records", http.StatusForbidden)
	then.finishRestore()
	then.expectSorted("t", read, unread)
	then.expectSorted("t --name billing", unread)
	meter.cluster = then
	meter.connect(0)
	for request, payload := range []string{"in the backup", "after the time"} {
		if a := meter.insist(meter.writes(wire.RequestNum(request+1), payload)); a.Result != wire.SessionEnded || a.Known {
			t.Errorf("the retry of %q is answered %+v", payload, a)
		}
	}
	then.expectSorted("meter", argv("in the backup"))
	then.commandFails(follow, "a URL of its own")
	then.commandFails([]string{"backup", "forget", "--to", to}, "expects no backup")

	latest := c.restoreFrom(to, "--key", key)
	latest.expectSorted("t", read, unread, later, latest.storeWidely("new"))
}

func TestADamagedBackupIsRefusedWithItsLastWholeTime(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	backUp := func() (newest string) {
		c.command([]string{"backup", "--to", to, "--timeout", "50s"})
		pieces, err := filepath.Glob(filepath.Join(to, "log/*/*/*"))
		c.must(err)
		return pieces[len(pieces)-1]
	}
	whole := c.store("whole", 3)
	backUp()
	backUp()
	c.store("spoilt", 3)
	spoilt := backUp()
	c.store("beyond", 3)
	backUp()
	c.must(os.Truncate(spoilt, 30))
	v, err := c.verifyBackup(to)
	if err == nil || len(v.Faults) != 1 || !strings.Contains(v.Faults[0], filepath.Base(spoilt)) {
		t.Fatalf("verify says %+v, %v", v, err)
	}
	out, until := t.TempDir(), v.Times[0].Through.Format(catalog.TimeLayout)
	restore := []string{"restore", "--from", to, "--out", out}
	c.commandFails(restore, filepath.Base(spoilt), "--until "+until)

	c.command(append(restore, argv("--replicas 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6 --edges 127.0.0.7 --until "+until)...))
	larger, err := config.LoadCluster(out)
	if c.must(err); config.Host(larger.Replicas[4].Peer) != "127.0.0.6" || config.Host(larger.Edges[0].Binary) != "127.0.0.7" {
		t.Errorf("the new hosts are %v and %v", larger.Replicas, larger.Edges)
	}
	c.restoreFrom(to, "--until", until).expectSorted("t", whole)
}

func TestASingleBackupCanBeRestoredFromItsCheckpoint(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 2 * config.GiB}), t.TempDir()
	c.command(argv("consume --name holder"))
	stored, bulk := c.store("early", 3), c.client("bulk", 16)
	for range 1100 { // a backup copies a checkpoint only after 256 MiB of log
		c.must(bulk.PublishAsync(c.ctx(), client.Write{Topic: "bulk", Payload: make([]byte, 256<<10)}, nil))
	}
	c.must(bulk.Close(c.ctx()))
	stored = append(stored, c.store("late", 3)...)
	for _, r := range c.Replicas {
		c.eventually("every replica has a checkpoint", func() error {
			if c.status(r).Checkpoint == 0 {
				return errors.New("one has none")
			}
			return nil
		})
	}
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	store, err := bucket.Open(to)
	c.must(err)
	all, err := (&backup.Archive{Store: store}).Catalog(c.ctx())
	c.must(err)
	if plan, _ := all.Plan(0, time.Time{}); plan.Bases[0].Op == 0 {
		t.Fatalf("a restore would apply the whole log, since the bases are %+v", plan.Chain.Bases)
	}
	c.restoreFrom(to).expectSorted("t", stored)
}

func TestABackupToS3OutlastsItsFaultsAndReportsItsGap(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB})
	server, always := s3test.New(t), func(*http.Request) bool { return true }
	to := server.URL("grid")
	end := c.background("backup", "--follow", "--to", to)
	stored := c.store("first", 3)
	c.awaitBackup(to)
	c.awaitStatus("Backup", "behind")
	for _, code := range []string{"InternalError", "QuotaExceeded"} {
		server.Intercept(func(r *http.Request) bool { return code == "InternalError" || r.Method == http.MethodPut }, s3test.Refusal(http.StatusInternalServerError, code))
		stored = append(stored, c.store(code, 3)...)
		c.awaitStatus("is failing", code)
	}
	server.Intercept(func(*http.Request) bool { time.Sleep(200 * time.Millisecond); return false }, nil)
	beforeGap := c.awaitBackup(to)

	server.Intercept(always, s3test.ShortBody)
	reader, bulk := c.consumer(client.ConsumerConfig{Name: "bulk", Prefix: "bulk"}), c.client("bulk", 1)
	for range 200 { // more than a replica may hold
		result, err := bulk.Publish(c.ctx(), "bulk", make([]byte, 256<<10))
		c.must(err, reader.Commit(c.ctx(), result.Commit))
	}
	c.command(argv("status --wait --timeout 50s"))
	server.Mend()
	c.awaitStatus("has a GAP")
	last := c.store("last", 3)
	c.awaitBackup(to)
	primary, _ := c.roles()
	if _, metrics := c.scrape(c.Config.Replicas[primary.Index].Metrics, "/metrics"); !regexp.MustCompile(`harrowgate_backup_gap\S* 1\n`).MatchString(metrics) {
		t.Error("no metric shows the gap")
	}
	c.must(end(syscall.SIGTERM))
	c.command([]string{"backup", "forget", "--to", to})
	if status := c.command(argv("status")); strings.Contains(status, "s3://") {
		t.Errorf("the backup is still expected:\n%s", status)
	}

	v, err := c.verifyBackup(to)
	if c.must(err); len(v.Times) < 2 {
		t.Fatalf("it has %v", v.Times)
	}
	c.commandFails([]string{"restore", "--from", to, "--out", t.TempDir(), "--until", v.Times[0].Through.Add(time.Millisecond).Format(catalog.TimeLayout)}, "cannot restore")
	c.restoreFrom(to, "--until", beforeGap).expectSorted("t", stored)
	c.restoreFrom(to).expectSorted("t", stored, last)
}

func TestABackupFollowsAResizeAndASplit(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	stale := c.documentedBackup()
	end := c.background("backup", "--follow", "--to", to)
	first := c.storeWidely("first")
	c.awaitBackup(to)
	c.resize("resize 5")
	resized := c.storeWidely("resized")
	beforeSplit := c.awaitBackup(to)
	c.resize("split 0")
	split := c.storeWidely("split")
	c.awaitBackup(to)
	if v, _ := c.verifyBackup(to); len(v.Groups) != 2 || len(v.Groups[0]) != 1 {
		t.Errorf("the groups have %v", v.Groups)
	}
	c.must(end(syscall.SIGTERM))
	if replayed := strings.Fields(c.command([]string{"consume", "t", "--from", to})); len(replayed) != len(first)+len(resized)+len(split) {
		t.Errorf("the backup replays %q", replayed)
	}
	stale.command([]string{"restore", "--from", to, "--out", t.TempDir()}, "Group 1 is as it was")
	latest := c.restoreFrom(to)
	latest.expectSorted("t", first, resized, split, latest.storeWidely("new"))
	earlier := c.restoreFrom(to, "--until", beforeSplit)
	if earlier.expectSorted("t", first, resized); earlier.Config.GroupCount() != 1 {
		t.Errorf("before the split it has %d groups", earlier.Config.GroupCount())
	}

	c.dropFromCatalog(to, 1)
	partial := c.restoreFrom(to)
	kept := slices.DeleteFunc(split, func(payload string) bool { return wire.Owner(c.Config.Map(), payload[:len(payload)-1]) == 1 })
	partial.expectSorted("t", first, resized, kept, partial.storeWidely("new"))
}

// dropFromCatalog leaves a backup as if the cluster had been lost before a group's first copy.
func (c *cluster) dropFromCatalog(folder string, group int) {
	store, _ := bucket.Open(folder)
	all, err := (&backup.Archive{Store: store}).Catalog(c.ctx())
	c.must(err)
	all.Chains = slices.DeleteFunc(all.Chains, func(chain catalog.Chain) bool { return chain.Group == group })
	name := catalog.Edition{Term: 1 << 20, Writer: "TEST", Serial: all.Serial}.Name()
	sealed, err := bucket.Seal(name, all.Bytes())
	c.must(err, store.Put(c.ctx(), name, sealed))
}
