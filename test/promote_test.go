package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/standby"
	"corvale.example/harrowgate/internal/proto/pki"
)

var fileWrite = regexp.MustCompile(`\b(fsync|rename\w*)\(`)

// promoteUntil runs promote, and kills it at the first sync or rename that is chosen. It reports whether the command ended before that.
func (c *cluster) promoteUntil(chosen func(call string) bool) (ended bool) {
	c.t.Helper()
	return c.runUntil(chosen, "promote", "--replace-parent")
}

// runUntil is promoteUntil for any command.
func (c *cluster) runUntil(chosen func(call string) bool, args ...string) (ended bool) {
	c.t.Helper()
	const calls = "fsync,/^rename"
	cmd := exec.CommandContext(c.ctx(), "strace", slices.Concat(argv("-f -qq -y -e signal=none -e trace="+calls+" -e inject="+calls+":delay_enter=10ms"), c.folderArgs(args...))...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	trace, err := cmd.StderrPipe()
	c.must(err, cmd.Start())
	var said []string
	for lines := bufio.NewScanner(trace); lines.Scan(); {
		if !fileWrite.MatchString(lines.Text()) {
			said = append(said, lines.Text())
		} else if chosen(lines.Text()) {
			_, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait()
			return false
		}
	}
	if err := cmd.Wait(); err != nil {
		c.t.Fatalf("%s: %v: %q", args[0], err, said)
	}
	return true
}

// killAtWriteOf runs a command, which is killed as it is about to write a file.
func (c *cluster) killAtWriteOf(file string, args ...string) {
	c.t.Helper()
	const calls = "write,pwrite64,?rename,?renameat,?renameat2"
	kill := []string{"-f", "-o", os.DevNull, "-P", file, "-e", "trace=" + calls, "-e", "inject=" + calls + ":error=EIO:signal=KILL"}
	if out, err := exec.Command("strace", append(kill, c.folderArgs(args...)...)...).CombinedOutput(); err == nil || len(out) > 0 {
		c.t.Fatalf("it was not killed at %s: %v: %s", file, err, out)
	}
}

func startWithStandby(t *testing.T, options local.Options) (east, west *cluster, to string) {
	east, to = startCalm(t, options), filepath.Join(t.TempDir(), "backup")
	east.background("backup", "--follow", "--to", to)
	began := east.awaitBackup(to)
	west = east.warmStandby(to)
	west.awaitStandby(began)
	return east, west, to
}

func needStrace(t *testing.T) {
	if exec.Command("strace", "true").Run() != nil {
		t.Skip("it needs strace")
	}
}

func TestPromoteCanBeKilledAtEveryFileWriteAndRunAgain(t *testing.T) {
	needStrace(t)
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1, Groups: 2, OnCrash: onlyIfReplaced(t)})
	stored := east.storeWidely("east")
	west.awaitStandby(east.awaitBackup(to))
	west.must(west.Group(1)[2].Kill())
	kills := 0
	for ; ; kills++ {
		if kills > 200 {
			t.Fatal("each run writes more files than the last")
		}
		left := kills
		if west.promoteUntil(func(string) bool { left--; return left < 0 }) {
			break
		}
	}
	if kills < 20 {
		t.Errorf("it was killed only %d times", kills)
	}
	west.expectSorted("t", stored, west.storeWidely("west"))
}

func TestAnInterruptedPromotionIsReportedAndItsRerunHasLaterWrites(t *testing.T) {
	needStrace(t)
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1, OnCrash: onlyIfReplaced(t)})
	var stored []string
	for _, file := range []string{"parent/authority/salvages.txt", config.AdminFile} { // before it has saved its decision, and after
		west.killAtWriteOf(filepath.Join(west.Dir, file), "promote", "--replace-parent")
		west.must(west.EachReplica((*local.Replica).Kill), west.Edges[0].Kill())
		west.must(west.EachReplica((*local.Replica).Start), west.Edges[0].Start())
		west.eventually("status reports every replica", func() error {
			if said, err := west.tryCommand("standby", "status"); err == nil || strings.Count(said, "STOPPED") != 3 || strings.Contains(said, "unreachable") {
				return errors.New(said)
			}
			return nil
		})
		if _, metrics := west.scrape(west.Config.Replicas[0].Metrics, "/metrics"); !regexp.MustCompile(`harrowgate_standby_ready\S* 0\n`).MatchString(metrics) {
			t.Errorf("no alert would fire:\n%s", metrics)
		}
		stored = append(stored, east.store(file[:3], 3)...)
		east.awaitBackup(to)
	}
	west.command(argv("promote --replace-parent"))
	west.expectSorted("t", stored)
}

func TestAStandbyMendsItsOlderLogFromTheBackup(t *testing.T) {
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 << 20})
	const precious = "a-record-that-nobody-has-read"
	gateway := east.client("gw", 1)
	east.publish(gateway, "t", precious)
	for range 20 { // so that a checkpoint covers it
		east.publish(gateway, "bulk", strings.Repeat("x", 200_000))
	}
	west.awaitStandby(east.awaitBackup(to))
	west.must(west.EachReplica(func(r *local.Replica) error { return corrupt(r, precious) }))
	for _, r := range west.Replicas {
		west.eventually("it has the record again", func() error {
			logs, _ := filepath.Glob(filepath.Join(r.Data, "log-*"))
			if !slices.ContainsFunc(logs, func(log string) bool { text, _ := os.ReadFile(log); return bytes.Contains(text, []byte(precious)) }) {
				return fmt.Errorf("%s does not", r.Name)
			}
			return nil
		})
	}
	west.must(os.Rename(to, to+".away"))
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", []string{precious})
}

func TestAPromotedClusterMakesNoStandbyFolders(t *testing.T) {
	_, west, _ := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	r := west.Replicas[2]
	file := filepath.Join(r.Dir, config.StandbyFile)
	mark, err := os.ReadFile(file)
	west.command(argv("promote --rehearsal"))
	stored := west.store("west", 3)
	west.ready()
	// On real hosts the node deletes only its own copy of that file, and the operator's can come back.
	west.must(err, r.Kill(), os.WriteFile(file, mark, 0o600), r.Start())
	west.eventually("the replica keeps its data", func() error {
		_, err := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(err), []string{"has served"})
	})
	west.must(r.Kill())
	if west.command(argv("replace 2 --timeout 50s")); standby.Waits(r.Dir) {
		t.Fatal("the new folder is a standby's")
	}
	west.expectSorted("t", stored)
}

func TestAPromotionTakesTheNewerCopyOfTheOldFolder(t *testing.T) {
	east, to, out := startCalm(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir(), filepath.Join(t.TempDir(), "west")
	east.background("backup", "--follow", "--to", to)
	east.awaitBackup(to)
	origin := east.elsewhere()
	origin.command([]string{"standby", "--out", out, "--from", to})
	west := east.launchSuccessor(out)
	east.command(argv("authority rotate"))
	east.command(argv("authority retire --force"))
	east.command(argv("credential issue valve --role gateway --all-topics --follow commands/valve/ --out " + filepath.Join(t.TempDir(), "valve.pem")))
	west.awaitStandby(east.awaitBackup(to))
	west.commandFails(argv("standby status"), "newer authority", "lacks credentials")
	west.must(folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")))
	west.command(argv("standby status"))
	west.command(argv("credential issue western --role consumer --all-topics --out " + filepath.Join(t.TempDir(), "western.pem")))
	west.command(argv("promote --rehearsal"), filepath.Join("west", "parent"))
	west.command(argv("credential list"), "valve", "western")
}

func TestAStandbyThatGrowsUnderANewerAuthorityIsPromoted(t *testing.T) {
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	east.command(argv("authority rotate"))
	east.command(argv("authority retire --force"))
	own := filepath.Join(west.Dir, "authority")
	west.must(folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")), exec.Command("cp", "-a", filepath.Join(east.Dir, "authority")+"/.", own).Run())
	east.resize("split 0")
	split := east.awaitBackup(to)
	west.awaitStandby(split)
	west.eventually("the standby grows", func() error { _, err := west.tryCommand("standby", "grow"); return err })
	added, err := west.Successors()
	west.must(err, local.Each(added, (*local.Replica).Start))
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
}

func TestAPromotionHasWhatEitherCopyOfTheOldFolderRecorded(t *testing.T) {
	east, to, out := startCalm(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir(), filepath.Join(t.TempDir(), "west")
	east.command([]string{"backup", "--to", to, "--timeout", "50s"})
	deleted, added := newFactoryCertificate(east), newFactoryCertificate(east)
	east.must(registry.Of(east.Config).AddFactories(deleted))
	origin := east.elsewhere()
	origin.command([]string{"standby", "--out", out, "--from", to})
	west, hourAgo := east.launchSuccessor(out), time.Now().Add(-time.Hour)
	east.must(os.Chtimes(filepath.Join(origin.Dir, "authority", "factories.pem"), hourAgo, hourAgo))
	east.must(os.Remove(filepath.Join(east.Dir, "authority", "factories.pem")), registry.Of(east.Config).AddFactories(added))
	east.command(argv("credential revoke --allow-unknown stolen"))
	west.must(exec.Command("cp", "-a", filepath.Join(east.Dir, "authority"), filepath.Join(west.Dir, "parent")).Run())
	west.awaitStandby("2020-01-01T00:00:00Z")
	west.command(argv("promote --rehearsal"))
	west.expectFactories(west.Config, added)
	if revoked := west.revokedInFolder(); !slices.Equal(revoked, []string{"stolen"}) {
		t.Errorf("%q are revoked", revoked)
	}
}

func TestAStandbysStatusFailsForCredentialsThatOnlyItsBackupShows(t *testing.T) {
	east, west, _ := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	east.command(argv("credential issue meter --role gateway --all-topics --out " + filepath.Join(t.TempDir(), "meter.pem")))
	west.eventually("the status fails", func() error {
		_, err := west.tryCommand("standby", "status")
		return mentions(fmt.Sprint(err), []string{`lacks credentials such as "meter"`})
	})
	west.must(folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")))
	west.eventually("the standby is ready", func() error { _, err := west.tryCommand("standby", "status"); return err })
}

func TestAPromotionTrustsNoFactoryThatACopyOfTheOldFolderHasDeleted(t *testing.T) {
	east, west, _ := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	stolen := filepath.Join(t.TempDir(), "factory.crt")
	east.must(os.WriteFile(stolen, pki.CertificatesPEM(newFactoryCertificate(east)...), 0o600))
	east.command([]string{"enrol", "meter", "--trust", stolen, "--all-topics"})
	east.must(folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")), os.Remove(filepath.Join(east.Dir, "authority", "factories.pem")))
	west.command([]string{"promote", "--rehearsal", "--parent", east.Dir})
	west.expectFactories(west.Config)
}

func TestAPromotionTrustsAFactoryThatWasDeletedAndTrustedAgain(t *testing.T) {
	east, west, _ := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	file, factory := filepath.Join(t.TempDir(), "factory.crt"), newFactoryCertificate(east)
	east.must(os.WriteFile(file, pki.CertificatesPEM(factory...), 0o600))
	east.command([]string{"enrol", "meter", "--trust", file, "--all-topics"})
	east.must(os.Remove(filepath.Join(east.Dir, "authority", "factories.pem")), folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")))
	east.command([]string{"enrol", "valve", "--trust", file, "--all-topics"})
	west.command([]string{"promote", "--rehearsal", "--parent", east.Dir})
	west.expectFactories(west.Config, factory)
}
