package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/standby"
	"corvale.example/harrowgate/internal/proto/pki"
)

// pausedPromotion runs promote until it has decided, and is about to start the nodes. The result lets it go on to its end.
func (c *cluster) pausedPromotion() (resume func() error) {
	c.t.Helper()
	return c.pausedPromotionUntil(c.t.Context())
}

// pausedPromotionUntil is pausedPromotion for a command that is killed when ctx ends.
func (c *cluster) pausedPromotionUntil(ctx context.Context) (resume func() error) {
	c.t.Helper()
	stop := append(argv("-f -qq -e trace=/^rename -e inject=/^rename:signal=STOP -P"), filepath.Join(c.Dir, config.AdminFile))
	cmd := exec.CommandContext(ctx, "strace", slices.Concat(stop, c.folderArgs(argv("promote --rehearsal --timeout 50s")...))...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	trace, err := cmd.StderrPipe()
	c.must(err, cmd.Start())
	var said []string
	lines := bufio.NewScanner(trace)
	stops := func() bool {
		for lines.Scan() {
			if strings.Contains(lines.Text(), "stopped by SIGSTOP") {
				return true
			} else if !strings.Contains(lines.Text(), "--- SIG") {
				said = append(said, lines.Text())
			}
		}
		return false
	}
	if !stops() {
		c.t.Fatalf("promote ended early: %v: %q", cmd.Wait(), said)
	}
	return func() error {
		for stopped := true; stopped; stopped = stops() {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGCONT)
		}
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("promote: %w: %q", err, said)
		}
		return nil
	}
}

// standbyWithOneAhead returns one whose store is lost, the records that all its replicas have, and those that only the first has.
// Between the two are some bulky records that have been read.
func standbyWithOneAhead(t *testing.T, bulky int) (west *cluster, shared, ahead []string) {
	needStrace(t)
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 << 20}), filepath.Join(t.TempDir(), "backup")
	backUp := func() string {
		times := commandJSON[struct{ Times []struct{ Through string } }](east, "backup", "--to", to, "--timeout", "50s").Times
		return times[len(times)-1].Through
	}
	shared = east.store("shared", 3)
	began := backUp()
	west = east.warmStandby(to)
	west.awaitStandby(began)
	west.must(west.Replicas[1].Kill(), west.Replicas[2].Kill())
	reader, bulk := east.consumer(client.ConsumerConfig{Name: "bulk", Prefix: "bulk"}), east.client("bulk", 1)
	for i := range bulky {
		result, err := bulk.Publish(east.ctx(), "bulk", make([]byte, 256<<10))
		if east.must(err, reader.Commit(east.ctx(), result.Commit)); i%20 == 19 {
			backUp()
		}
	}
	ahead = east.store("ahead", 3)
	west.awaitStandby(backUp())
	west.eventually("the first replica deletes what has been read", func() error {
		if logs, _ := filepath.Glob(filepath.Join(west.Replicas[0].Data, "log-*")); len(logs) > 32 {
			return fmt.Errorf("it has %d segments of 1 MiB", len(logs))
		}
		return nil
	})
	west.must(os.Rename(to, to+".away"), west.Replicas[1].Start(), west.Replicas[2].Start())
	west.awaitCopies()
	return west, shared, ahead
}

// awaitCopies waits until each node of a standby has opened its folder.
func (c *cluster) awaitCopies() { c.awaitCopiesBut("") }

func (c *cluster) awaitCopiesBut(name string) {
	c.eventually("every node answers", func() error {
		s, err := standby.Open(c.Config)
		c.must(err)
		s.Survey(c.ctx())
		for _, n := range s.Nodes {
			if !n.Ready && n.Grafted == nil && !n.Promoted && n.Name != name {
				return fmt.Errorf("%s: %s", n.Name, s.Problem(n))
			}
		}
		return nil
	})
}

func TestAPromotionLosesNothingWithTheOneReplicaThatWasAhead(t *testing.T) {
	west, shared, ahead := standbyWithOneAhead(t, 0)
	resume := west.pausedPromotion()
	west.must(west.Replicas[0].Kill())
	west.must(resume())
	west.expectSorted("t", shared, ahead, west.store("west", 3))
}

func TestAPromotionLeavesReplicasThatAreFarBehindTheirCopiesUntilOthersAreSafe(t *testing.T) {
	for _, way := range []string{"lost", "restarted"} {
		t.Run(way, func(t *testing.T) {
			west, stored, ahead := standbyWithOneAhead(t, 160) // more than a replica may hold
			resume := west.pausedPromotion()
			west.must(west.Replicas[0].Kill())
			west.must(mentions(fmt.Sprint(resume()), []string{"no replica that has the promoted log"}))
			if way == "restarted" {
				west.must(west.Replicas[0].Start())
				west.awaitCopies()
				args := west.folderArgs(argv("promote --rehearsal --timeout 50s")...)
				said, err := exec.CommandContext(west.ctx(), args[0], args[1:]...).CombinedOutput()
				west.must(err, mentions(string(said), []string{"keeps its older copy"}))
				west.command(argv("status --wait --timeout 50s"))
				stored = append(stored, ahead...)
			} else {
				west.command(argv("promote --rehearsal"))
			}
			west.expectSorted("t", stored, west.store("west", 3))
		})
	}
}

func TestAPromotionThatAnotherOperatorHasOvertakenStartsNothing(t *testing.T) {
	west, shared, ahead := standbyWithOneAhead(t, 0)
	other := west.copyFolder()
	west.must(os.CopyFS(other.Dir, os.DirFS(west.Dir)))
	first := other.pausedPromotion()
	second := west.pausedPromotion()
	west.must(mentions(fmt.Sprint(first()), []string{"another copy of this folder"}))
	west.must(second())
	west.expectSorted("t", shared, ahead, west.store("west", 3))
}

func TestAPromotionGoesOnWithoutTheOnlyCurrentReplicaIfThatDiesAsItStarts(t *testing.T) {
	west, shared, ahead := standbyWithOneAhead(t, 160) // more than a replica may hold
	first, others := west.Replicas[0], west.Replicas[1:]
	running, kill := context.WithCancel(t.Context())
	defer kill()
	resume, ended := west.pausedPromotionUntil(running), make(chan error, 1)
	west.must(local.Each(others, (*local.Replica).Kill)) // so that the first alone is started
	go func() { ended <- resume() }()
	west.eventually("it has started", func() error {
		if standby.Waits(first.Dir) {
			return errors.New("it waits")
		}
		return nil
	})
	kill()
	<-ended
	west.must(first.Kill(), local.Each(others, (*local.Replica).Start))
	west.awaitCopiesBut("replica-0")
	west.command(argv("promote --rehearsal --timeout 50s"))
	later := west.store("west", 3)
	west.must(first.Start())
	west.awaitInLog(west.Replicas[1].Log, "revoked")
	west.expectSorted("t", shared, later)
	west.must(first.Kill())
	west.must(mentions(fmt.Sprint(west.expectExport(first, ahead)), listOf("has only unread records of those"))) // it has deleted the bulky ones
}

// expectExport returns the error with which the command ends.
func (c *cluster) expectExport(from *local.Replica, want []string) error {
	c.t.Helper()
	printed, err := c.tryCommand(argv("export t --timeout 50s --data " + from.Data)...)
	if got := strings.Fields(printed); !slices.Equal(got, want) {
		c.t.Fatalf("export printed %q, want %q: %v", got, want, err)
	}
	return err
}

func TestExportTakesAStandbysReplicaThatWasDownDuringThePromotion(t *testing.T) {
	west, shared, ahead := standbyWithOneAhead(t, 0)
	west.must(west.Replicas[0].Kill())
	west.command(argv("promote --rehearsal --timeout 50s"))
	west.expectSorted("t", shared, west.store("west", 3))
	west.must(west.expectExport(west.Replicas[0], ahead))
	own := filepath.Join(t.TempDir(), "data")
	west.must(west.Replicas[1].Kill(), os.CopyFS(own, os.DirFS(west.Replicas[1].Data)), west.Replicas[1].Start())
	west.commandFails(argv("export --timeout 50s --data "+own), "it is not the data of a cluster that this one was made from")
}

func TestAPromotionGoesOnIfTheOnlyCurrentReplicaDiesBeforeAnEmptyOneHasCopiedIt(t *testing.T) {
	west, shared, _ := standbyWithOneAhead(t, 160) // more than a replica may hold
	first, others := west.Replicas[0], west.Replicas[1:]
	running, kill := context.WithCancel(t.Context())
	defer kill()
	resume, ended := west.pausedPromotionUntil(running), make(chan error, 1)
	west.must(local.Each(others, (*local.Replica).Pause))
	go func() { ended <- resume() }()
	west.eventually("the first has started, and a follower is chosen", func() error {
		var mark struct{ Decided struct{ Needed []string } }
		text, err := os.ReadFile(filepath.Join(west.Dir, config.StandbyFile))
		if err = errors.Join(err, json.Unmarshal(text, &mark)); err == nil && len(mark.Decided.Needed) == 0 {
			err = errors.New("none is")
		}
		return err
	})
	west.must(first.Kill(), local.Each(others, (*local.Replica).Resume))
	west.eventually("the follower has started", func() error {
		s, err := standby.Open(west.Config)
		west.must(err)
		if s.Survey(west.ctx()); !s.Nodes[1].Promoted && !s.Nodes[2].Promoted {
			return errors.New("neither answers as an ordinary replica")
		}
		return nil
	})
	kill()
	<-ended
	_, err := west.tryCommand(argv("promote --rehearsal --timeout 10s")...)
	if err == nil {
		west.expectSorted("t", shared)
	} else {
		west.must(mentions(err.Error(), listOf("no primary yet")))
	}
	knownbug.Expect(t, err)
}

// The second operator's run takes the seam off one group, just before the first's starts the other.
func TestAPromotionGoesOnThoughAnotherOperatorHasTakenOneGroupsSeamOff(t *testing.T) {
	needStrace(t)
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	stored := east.storeWidely("east")
	west.awaitStandby(east.awaitBackup(to))
	resume := west.pausedPromotion()
	for _, r := range west.Group(1) {
		west.takeSeamOff(r)
	}
	west.must(mentions(fmt.Sprint(resume()), []string{"another copy of this folder"}))
	west.command(argv("promote --rehearsal --timeout 50s"))
	west.expectSorted("t", stored, west.storeWidely("west"))
}

// takeSeamOff sends a standby's replica the order with which a promotion begins.
func (c *cluster) takeSeamOff(r *local.Replica) {
	operator, err := pki.Load(filepath.Join(c.Dir, "standby.pem"))
	var order bytes.Buffer
	c.must(err, gob.NewEncoder(&order).Encode(struct{ Hold, Withdraw bool }{true, true}))
	web := http.Client{Transport: &http.Transport{TLSClientConfig: operator.ClientTLS(pki.RoleReplica), DisableKeepAlives: true}}
	response, err := web.Post("https://"+c.Config.Replicas[slices.Index(c.Replicas, r)].Admin+"/v1/standby", "", &order)
	c.must(err)
	if c.must(response.Body.Close()); response.StatusCode != http.StatusOK {
		c.t.Fatal(response.Status)
	}
}

func TestAPromotionStartsNoMachineThatHasBeenReplaced(t *testing.T) {
	for _, when := range listOf("before", "after", "after, by another operator") {
		t.Run(when, func(t *testing.T) {
			_, west, _ := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
			given, old := west.Replicas[2], filepath.Join(t.TempDir(), "replica-2")
			west.must(given.Kill(), os.CopyFS(old, os.DirFS(given.Dir)))
			promote, operator := argv("promote --rehearsal --timeout 50s"), west
			if when != "before" {
				west.command(promote)
			}
			if strings.Contains(when, "another") {
				operator = west.copyFolder("cluster.toml", "admin.pem", "standby.*", "authority/*")
			}
			operator.command(argv("replace 2 --timeout 50s"))
			west.startAlone("replica", old)
			west.eventually("it listens", func() error { return accepts(west.Config.Replicas[2].Admin) })
			args := west.folderArgs(promote...)
			said, err := exec.CommandContext(west.ctx(), args[0], args[1:]...).CombinedOutput()
			west.must(err, mentions(string(said), listOf("has a revoked certificate")))
			if !standby.Waits(old) {
				t.Error("the old machine has a new certificate")
			}
		})
	}
}
