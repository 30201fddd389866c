package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	state "corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/past"
)

// useSuccessor starts a cluster that a salvage has made, finishes its restore, and stops it after use.
func (c *cluster) useSuccessor(dir string, use func(*cluster)) {
	next := c.launchSuccessor(dir)
	next.ready()
	next.command(argv("restore finish --timeout 50s"))
	use(next)
	next.must(next.Close())
}

func (c *cluster) salvageTo(flags ...string) (dir string, report salvage.Report) {
	dir = filepath.Join(c.t.TempDir(), "successor")
	return dir, commandJSON[salvage.Report](c, append([]string{"salvage", "0", "--out", dir, "--timeout", "1s"}, flags...)...)
}

func TestASalvageHasTheNamesOfEveryHistoryAndNothingOfARehearsal(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	putBack := c.copyGroup(0)
	c.expectConsumed("--name billing m/")
	c.awaitRecordOfName("billing")
	putBack()
	c.must(c.Close())

	for name, flags := range map[string][]string{"trial": nil, "first": {"--replace-parent"}} {
		dir, _ := c.salvageTo(flags...)
		c.useSuccessor(dir, func(next *cluster) {
			next.command(argv("consumers delete billing"))
			next.command(argv("credential revoke --allow-unknown gateway-of-" + name))
			next.expectConsumed("--name " + name + " m/")
			next.awaitRecordOfName(name)
		})
	}
	dir := filepath.Join(t.TempDir(), "second")
	printed := c.command([]string{"salvage", "0", "--out", dir, "--replace-parent", "--timeout", "1s"})
	c.useSuccessor(dir, func(next *cluster) {
		next.expectNames("billing  m/", "first  m/")
		if revoked := next.revokedInFolder(); !slices.Equal(revoked, []string{"gateway-of-first"}) || !strings.Contains(printed, "gateway-of-trial") {
			t.Errorf("%q are revoked, and the salvage printed:\n%s", revoked, printed)
		}
	})
}

func (c *cluster) revokedInFolder() (names []string) {
	revoked, err := registry.Of(c.Config).Revocations()
	c.must(err)
	for _, r := range revoked {
		names = append(names, r.Name)
	}
	return names
}

// The salvages begin from the parent, from its first successor, and from the parent again.
func TestEachSalvageLeadsAllEarlierOnesBySixtyDaysOfNumbers(t *testing.T) {
	const lead = uint64(60*24*time.Hour/time.Millisecond) * 2048
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	dir, last := c.salvageTo("--replace-parent")
	first := &cluster{&local.Cluster{Dir: dir}, t}
	for i, from := range []*cluster{c, first, c} {
		_, report := from.salvageTo("--replace-parent")
		if report.Resumes < last.Resumes+lead-1000 {
			t.Errorf("salvage %d goes on from %d, and the one before it from %d", i+2, report.Resumes, last.Resumes)
		}
		last = report
	}
}

// Each way has one thing in common between the third salvage and the two before it.
func TestASalvageFromAnOldCopyOfTheFolderLeadsTwoThatItDoesNotKnow(t *testing.T) {
	for _, common := range []string{"disk", "user", "backup", "following backup", "standby"} {
		t.Run(common, func(t *testing.T) {
			c, store, home := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir(), os.DevNull
			old := c.copyWithAuthority()
			salvageFrom := func(index int) []string {
				return argv(fmt.Sprint("salvage --timeout 1s ", index, " --data ", c.Replicas[index].Data, " --out ", t.TempDir(), "/successor"))
			}
			third := []string{"restore", "--from", store, "--out", t.TempDir() + "/successor"}
			switch common {
			case "disk":
				third = salvageFrom(0)
			case "user":
				third, home = salvageFrom(1), t.TempDir()
			case "following backup":
				end := c.anotherOperator("backup-host").background("backup", "--follow", "--to", store)
				c.awaitBackup(store)
				c.eventually("the survivor has noted the backup", func() error {
					saved, _ := os.ReadFile(filepath.Join(c.Replicas[0].Dir, past.NamesFile))
					return mentions(string(saved), []string{store})
				})
				c.must(end(syscall.SIGTERM))
			default:
				c.command([]string{"backup", "--to", store, "--timeout", "50s"})
			}
			if common == "standby" {
				old, third = c.warmStandby(store), []string{"promote"}
				old.awaitStandby("2020-01-01T00:00:00Z")
			}
			c.agree()
			c.must(c.Close())
			resumes := func(from *cluster, args []string) uint64 {
				cmd := exec.CommandContext(c.ctx(), "env", slices.Concat([]string{"XDG_STATE_HOME=" + home}, from.folderArgs(args...), argv("--replace-parent --json"))...)
				printed, err := localtest.Output(t, cmd)
				var report struct {
					Resumes uint64
					Groups  []salvage.Report
				}
				if c.must(err, json.Unmarshal(printed, &report)); len(report.Groups) > 0 {
					return report.Groups[0].Resumes
				}
				return report.Resumes
			}
			resumes(c, salvageFrom(0))
			if second, third := resumes(c, salvageFrom(0)), resumes(old, third); third <= second {
				t.Errorf("it goes on from %d, and the one before it from %d", third, second)
			}
		})
	}
}

func TestASalvageThatHasNothingInCommonWithTwoEarlierOnesLeadsThemOnceItIsRepeated(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	old := c.copyWithAuthority()
	c.agree()
	c.must(c.Close())
	c.salvageTo("--replace-parent")
	_, second := c.salvageTo("--replace-parent")
	var last salvage.Report
	for range 3 { // one more than it does not know of
		last = commandJSON[salvage.Report](old, "salvage", "1", "--data", c.Replicas[1].Data, "--out", t.TempDir()+"/later", "--replace-parent", "--timeout", "1s")
	}
	if last.Resumes <= second.Resumes {
		t.Errorf("it goes on from %d, and the one before it from %d", last.Resumes, second.Resumes)
	}
}

func TestAKilledSalvageLeavesNoClusterWithoutItsTraces(t *testing.T) {
	needStrace(t)
	c, dir := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), filepath.Join(t.TempDir(), "successor")
	c.agree()
	c.must(c.Close())
	trace := filepath.Join(c.Replicas[0].Dir, "salvages-"+c.Config.AuthorityID().String()+".txt")
	c.killAtWriteOf(trace, "salvage", "0", "--out", dir, "--replace-parent", "--timeout", "1s")
	if _, err := config.LoadCluster(dir); err == nil {
		t.Errorf("it has made a cluster before it wrote %s", trace)
	}
}

// The second successor has lost its replicas, and its edge runs on.
func TestASalvageFromAnOldCopyOfTheFolderLeadsASuccessorWhoseEdgeRuns(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	old := c.copyWithAuthority()
	c.agree()
	c.must(c.Close())
	c.salvageTo("--replace-parent")
	dir, second := c.salvageTo("--replace-parent")
	next := c.launchSuccessor(dir)
	next.ready()
	next.store("seen", 1)
	next.must(next.EachReplica((*local.Replica).Kill))
	args := []string{"salvage", "1", "--data", c.Replicas[1].Data, "--out", t.TempDir() + "/third", "--replace-parent", "--timeout", "1s"}
	if third := commandJSON[salvage.Report](old, args...); third.Resumes <= second.Resumes {
		t.Errorf("it goes on from %d, and the one before it from %d", third.Resumes, second.Resumes)
	}
}

func TestASalvageThatOutlastsItsTimeoutLeavesATraceInTheBackup(t *testing.T) {
	c, store := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir()
	c.command([]string{"backup", "--to", store, "--timeout", "50s"})
	c.agree()
	c.must(c.Close())
	c.salvageTo("--replace-parent", "--timeout", "1ms")
	if traces, err := filepath.Glob(store + "/salvages/*/0-*"); len(traces) != 1 {
		t.Errorf("the store has the traces %q: %v", traces, err)
	}
}

func TestAKilledSalvageLeavesNoClusterAndCanBeRunAgain(t *testing.T) {
	if exec.Command("strace", "true").Run() != nil {
		t.Skip("it needs strace")
	}
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.expectConsumed("--name billing t")
	c.awaitRecordOfName("billing")
	want := c.store("kept", 3)
	c.agree()
	c.must(c.Close())
	dir := filepath.Join(t.TempDir(), "successor")
	args := []string{"salvage", "0", "--out", dir, "--replace-parent", "--timeout", "1s"}
	for _, file := range []string{dir + "/authority/replaced.pem", dir + "/edge-0/node.toml", c.Dir + "/authority/salvages.txt", dir + "/cluster.toml"} {
		c.killAtWriteOf(file, args...)
		if _, err := config.LoadCluster(dir); err == nil {
			t.Fatalf("killed at %s, it has left a folder that commands take for a cluster's", file)
		}
	}
	if report := commandJSON[salvage.Report](c, args...); len(report.Unread) > 0 {
		t.Errorf("it takes %q for an earlier successor", report.Unread)
	}
	c.useSuccessor(dir, func(next *cluster) { next.expectConsumed("t", want...) })
}

// A snapshot of one replica's folder has a names.bin, which is no newer than its data.
func TestTheFinishFailsWithoutNamesThatAreNewerThanTheData(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.expectConsumed("--name old m/")
	c.awaitRecordOfName("old")
	c.must(c.Replicas[0].Kill())
	oldNames := c.keepCopy(filepath.Join(c.Replicas[0].Dir, past.NamesFile))
	c.expectConsumed("--name billing --timeout 50s m/")
	c.must(c.EachReplica((*local.Replica).Kill))
	c.forgetNames(c.Replicas[1])
	c.forgetNames(c.Replicas[2])
	if printed := c.goBack(0); !strings.Contains(printed, "No names.bin is newer") {
		t.Errorf("the salvage printed:\n%s", printed)
	}
	c.agree()
	c.commandFails(argv("restore finish --timeout 50s"), "NOT finished", "--names", "--without-names")
	doubted, err := past.ReadNamesFile(oldNames) // as a replica saves it once its disk is proved to have been put back
	doubted.Through, doubted.Doubted = doubted.Reach()+1<<30, true
	c.must(err, os.WriteFile(oldNames, doubted.Bytes(), 0o600))
	c.commandFails([]string{"restore", "finish", "--names", oldNames}, "NOT finished", "--without-names")
	c.must(c.checkUnfinished(0, true))
	c.command(argv("restore finish --without-names"))
	c.expectNames("old  m/")
}

func TestASalvageTakesOverFromOneThatTheLastReleaseMadeWithoutReplacing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.expectConsumed("--name old m/")
	c.awaitRecordOfName("old")
	c.must(c.Close())
	first, report := c.salvageTo()
	c.must(os.Remove(filepath.Join(c.Dir, "authority", "salvages.txt")))
	c.must(registry.Of(c.Config).RecordSalvage(registry.Salvage{First: report.Resumes, Shared: report.Through, Folder: first})) // as that release wrote it
	c.useSuccessor(first, func(next *cluster) {
		next.expectConsumed("--name billing m/")
		next.awaitRecordOfName("billing")
	})
	second, _ := c.salvageTo("--replace-parent")
	c.useSuccessor(second, func(next *cluster) { next.expectNames("billing  m/", "old  m/") })
}

func TestASecondSalvageHasTheNamesOfASuccessorThatWasNeverFinished(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.expectConsumed("--name old m/")
	c.awaitRecordOfName("old")
	c.must(c.Close())
	dir, _ := c.salvageTo("--replace-parent")
	first := c.launchSuccessor(dir)
	first.ready()
	first.command(argv("retention --max-age 77h"))
	first.expectConsumed("--name billing m/")
	first.awaitUnfinishedName("billing")
	first.must(first.Close())

	dir, report := c.salvageTo("--replace-parent")
	c.useSuccessor(dir, func(second *cluster) { second.expectNames("billing  m/", "old  m/") })
	if report.Retention.MaxAgeMS != (77 * time.Hour).Milliseconds() {
		t.Errorf("its retention is %+v", report.Retention)
	}
}

func (c *cluster) awaitUnfinishedName(name string) {
	c.eventually("the first replica remembers "+name, func() error {
		saved, err := past.ReadNames(c.Replicas[0].Dir)
		return errors.Join(err, mentions(fmt.Sprint(saved.Unfinished), []string{name}))
	})
}

func TestTheNamesOfAnUnfinishedRestoreComeBackFromItsBackupAndItsFile(t *testing.T) {
	c, store := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir()
	unaware := c.copyWithAuthority()
	c.agree()
	c.must(c.Close())
	dir, _ := c.salvageTo("--replace-parent")
	first := c.launchSuccessor(dir)
	first.background("backup", "--follow", "--to", store)
	before := first.awaitBackup(store)
	first.awaitBackup(store)
	first.expectConsumed("--name billing m/")
	first.awaitUnfinishedName("billing")
	folder, _ := bucket.Open(store)
	first.eventually("the backup has the name", func() error {
		archive := &backup.Archive{Store: folder}
		all, err := archive.Catalog(c.ctx())
		c.must(err)
		facts, err := archive.Facts(c.ctx(), all, 0)
		return errors.Join(err, mentions(fmt.Sprint(facts.Names), []string{"billing"}))
	})
	restored := first.restoreFrom(store, "--until", before)
	restored.finishRestore()
	restored.expectNames("billing  m/")
	first.must(first.Close())

	file := filepath.Join(first.Replicas[0].Dir, past.NamesFile)
	for _, copied := range []bool{false, true} {
		dir, _ = unaware.salvageTo("--data", c.Replicas[0].Data)
		second, finish := c.launchSuccessor(dir), argv("restore finish --without-names --timeout 50s")
		if second.ready(); copied {
			second.must(second.Replicas[1].Kill(), exec.Command("cp", file, second.Replicas[1].Dir).Run(), second.Replicas[1].Start())
			second.agree()
		} else {
			finish = append(finish, "--names", file)
		}
		second.command(finish)
		second.expectNames("billing  m/")
		second.must(second.Close())
	}
}

// The first salvage is only the quick way to make so many names.
func TestASalvageBringsBackTwentyThousandNames(t *testing.T) {
	const count = 20_000
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	made := past.Names{Commit: wire.Commit(c.status(c.Replicas[0]).LastNumber) + 1<<20}
	for i := range count {
		made.List = append(made.List, state.MadeName{Name: state.Name{Name: fmt.Sprint("n", i), Prefix: "m/", Owner: fmt.Sprint("o", i)}})
	}
	c.must(c.Close(), made.Save(c.Replicas[0].Dir))
	dir, _ := c.salvageTo("--replace-parent")
	c.useSuccessor(dir, func(first *cluster) {
		first.eventually("each replica has saved its own names", func() error {
			return first.EachReplica(func(r *local.Replica) error {
				if saved, err := past.ReadNames(r.Dir); !saved.IsReplicas() || len(saved.Unfinished) > 0 {
					return errors.Join(err, fmt.Errorf("%s has not", r.Name))
				}
				return nil
			})
		})
	})
	c.forgetNames(c.Replicas[0])
	dir, _ = c.salvageTo("--replace-parent")
	c.useSuccessor(dir, func(second *cluster) {
		if names := strings.Count(second.command(argv("consumers --json --timeout 50s")), `"m/"`); names != count {
			t.Errorf("it has %d names", names)
		}
	})
}

func TestAnOlderNamesFileRevivesNoDeletedConsumer(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.expectConsumed("--name old m/")
	c.expectConsumed("--name gone m/")
	c.awaitRecordOfName("gone")
	file := c.keepCopy(filepath.Join(c.Replicas[0].Dir, past.NamesFile))
	c.command(argv("consumers delete gone"))
	c.expectConsumed("--name later m/")
	c.awaitRecordOfName("later")
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.goBack(0)
	c.command([]string{"restore", "finish", "--without-names", "--timeout", "50s", "--names", file})
	c.expectNames("later  m/", "old  m/")
}
