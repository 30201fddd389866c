package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/standby"
	"corvale.example/harrowgate/internal/proto/pki"
)

// warmStandby makes and starts a standby of the cluster, beside it.
func (c *cluster) warmStandby(from ...string) *cluster {
	out, copied := filepath.Join(c.t.TempDir(), "west"), c.elsewhere()
	copied.command(append([]string{"standby", "--out", out, "--from"}, from...))
	c.must(os.RemoveAll(copied.Dir)) // with its region
	return c.launchSuccessor(out)
}

// awaitStandby waits until each replica that runs has the log through a time.
func (c *cluster) awaitStandby(through string) {
	c.t.Helper()
	wanted, err := time.Parse(time.RFC3339, through)
	c.must(err)
	c.eventually("the standby has caught up", func() error {
		s, err := standby.Open(c.Config)
		c.must(err)
		s.Survey(c.ctx())
		for i, n := range s.Nodes {
			if replica := i < len(c.Replicas); replica && c.Replicas[i].Running() && n.Through.Before(wanted) || !replica && !n.Ready {
				return fmt.Errorf("%s has %v: %s%s", n.Name, n.Through, n.Error, n.Trouble)
			}
		}
		return nil
	})
}

// A roamingFleet lists the edges of two regions, and writes without pause. Each payload is unique.
type roamingFleet struct {
	c        *cluster
	acked    []atomic.Int64 // by gateway
	stop     func()
	outcomes sync.Map // of error, by payload
	ackedAt  sync.Map // of time.Time, by payload
}

func (c *cluster) startRoamingFleet(gateways int, edges []string) *roamingFleet {
	f := &roamingFleet{c: c, acked: make([]atomic.Int64, gateways)}
	ctx, cancel := context.WithCancel(c.t.Context())
	var writing sync.WaitGroup
	var clients []*client.Client
	for g := range gateways {
		gateway, err := client.New(client.Config{Edges: edges, Credential: c.clientCredential(gatewayName(g), pki.RoleGateway), Window: []int{16, 1, 4}[g%3], MaxQueued: 64})
		c.must(err)
		c.t.Cleanup(gateway.Kill)
		clients = append(clients, gateway)
		writing.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				payload := fmt.Sprint(g, "/", n)
				_ = gateway.PublishAsync(ctx, client.Write{Topic: "t", Payload: []byte(payload)}, func(_ client.Result, err error) {
					if f.outcomes.Store(payload, err); err == nil {
						f.ackedAt.Store(payload, time.Now())
						f.acked[g].Add(1)
					}
				})
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	f.stop = func() {
		cancel()
		writing.Wait()
		for _, gateway := range clients {
			c.must(gateway.Flush(c.ctx()))
		}
	}
	return f
}

// advance waits until every gateway has had more writes acknowledged than one window holds.
func (f *roamingFleet) advance() {
	f.c.t.Helper()
	goals := make([]int64, len(f.acked))
	for g := range goals {
		goals[g] = f.acked[g].Load() + 20
	}
	f.c.eventually("every gateway writes", func() error {
		for g, goal := range goals {
			if f.acked[g].Load() < goal {
				return fmt.Errorf("%s does not", gatewayName(g))
			}
		}
		return nil
	})
}

func (f *roamingFleet) acknowledged() (payloads []string) {
	for payload, err := range f.outcomes.Range {
		if err == nil {
			payloads = append(payloads, payload.(string))
		}
	}
	return payloads
}

func TestARegionIsLostUnderLoadAndItsStandbyTakesOver(t *testing.T) {
	east, to := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2, OnCrash: func(local.Crash) {}}), t.TempDir()
	endBackup := east.background("backup", "--follow", "--to", to)
	began := east.awaitBackup(to)
	west := east.warmStandby(to)
	west.awaitStandby(began)
	fleet := east.startRoamingFleet(12, slices.Concat(west.Gateways(), east.Gateways()))
	fleet.advance()
	_, batch := east.readUntil(east.consumer(client.ConsumerConfig{Prefix: "t", AllGroups: true}), "0/0")
	thief := east.issue("thief", pki.RoleConsumer)
	east.command(argv("credential revoke thief --allow-unknown --timeout 50s"))
	backedUp, late := fleet.acknowledged(), west.Group(1)[0]
	west.must(west.Replicas[1].Kill(), west.Replicas[1].Start(), late.Kill())
	west.awaitStandby(east.awaitBackup(to))
	west.commandFails(argv("standby status"), "replica-1-0: unreachable")
	west.commandFails(argv("promote"), "--replace-parent")

	_ = endBackup(syscall.SIGKILL)
	fleet.advance() // so that some acknowledged writes are only in the east
	east.must(east.EachReplica((*local.Replica).Kill), local.Each(east.Edges, (*local.Node).Kill))
	west.command(argv("promote --replace-parent"))
	fleet.advance()
	beforeWest := fleet.acknowledged()
	west.expectCode(thief, "GET", "/v1/records", http.StatusForbidden)
	both := strings.Join(slices.Concat(east.Gateways(), west.Gateways()), ",")
	west.commandFails(argv(fmt.Sprint("consume t --timeout 30s --edges ", both, " --after ", batch.Cursor)), "run this again with --after")
	west.must(late.Start())
	west.eventually("the late replica is promoted", func() error {
		if west.command(argv("promote --replace-parent")); standby.Waits(late.Dir) {
			return errors.New("it waits")
		}
		return nil
	})
	west.ready()
	west.finishRestore()
	fleet.advance()
	fleet.stop()

	copies, exported := map[string]int{}, map[string]bool{}
	for _, payload := range strings.Fields(west.command(argv("consume t --timeout 50s"))) {
		copies[payload]++
	}
	for _, payload := range fleet.acknowledged() {
		if copies[payload] == 0 && (slices.Contains(backedUp, payload) || !slices.Contains(beforeWest, payload)) {
			t.Fatalf("the west lacks %s, which was backed up or written there", payload)
		}
	}
	for _, r := range slices.Concat(east.Group(0)[:2], east.Group(1)[1:]) {
		for _, payload := range strings.Fields(west.command([]string{"export", "t", "--data", r.Data, "--timeout", "50s"})) {
			exported[payload] = true
		}
	}
	for payload := range exported {
		copies[payload]++
	}
	for payload, outcome := range fleet.outcomes.Range {
		err, _ := outcome.(error)
		if n := copies[payload.(string)]; n > 1 || err == nil && n == 0 || err != nil && !errors.Is(err, client.ErrUnknown) {
			t.Errorf("%s ended with %v, and the two regions have it %d times", payload, err, n)
		}
	}
	if len(exported) == 0 {
		t.Error("nothing was exported")
	}

	east.must(east.EachReplica((*local.Replica).Start))
	east.background("backup", "--follow", "--to", to)
	east.awaitReplaced(1)
}

func TestAStandbyTrimsItsLogAndARehearsalNeedsNoStoreAndStopsNothing(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 << 20}), filepath.Join(t.TempDir(), "backup")
	backUp := func() string {
		times := commandJSON[struct{ Times []struct{ Through string } }](east, "backup", "--to", to, "--timeout", "50s").Times
		return times[len(times)-1].Through
	}
	unread := east.store("unread", 3)
	backUp()
	west := east.warmStandby(to)
	reader, bulk := east.consumer(client.ConsumerConfig{Name: "bulk", Prefix: "bulk"}), east.client("bulk", 1)
	for i := range 200 { // more than a replica may hold
		result, err := bulk.Publish(east.ctx(), "bulk", make([]byte, 256<<10))
		if east.must(err, reader.Commit(east.ctx(), result.Commit)); i%20 == 19 {
			backUp()
		}
	}
	west.awaitStandby(backUp())
	west.eventually("the standby deletes what has been read", func() error {
		if logs, _ := filepath.Glob(filepath.Join(west.Replicas[0].Data, "log-*")); len(logs) > 32 {
			return fmt.Errorf("it has %d segments of 1 MiB", len(logs))
		}
		return nil
	})
	west.must(west.EachReplica((*local.Replica).Kill), os.Rename(to, to+".away"), west.EachReplica((*local.Replica).Start))
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	west.expectSorted("t", unread, west.store("west", 3))

	east.must(os.Rename(to+".away", to))
	backUp()
	east.expectSorted("t", unread, east.store("east", 3))
}

func TestAStandbyFollowsItsClusterThroughASplit(t *testing.T) {
	east, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	east.background("backup", "--follow", "--to", to)
	before := east.storeWidely("before")
	began := east.awaitBackup(to)
	west := east.warmStandby(to)
	west.awaitStandby(began)
	west.commandFails(argv("standby grow"), "no replica of this standby has seen a group 1")

	east.resize("split 0")
	after := east.storeWidely("after")
	split := east.awaitBackup(to)
	west.awaitStandby(split)
	west.eventually("the standby asks to grow", func() error {
		s, err := standby.Open(west.Config)
		west.must(err)
		if s.Survey(west.ctx()); s.Lacking() == nil {
			return errors.New("it lacks no group")
		}
		return nil
	})
	west.commandFails(argv("standby status"), "harrowgate standby grow")
	west.commandFails(argv("promote --rehearsal"), "harrowgate standby grow")

	west.command(argv("standby grow"))
	added, err := west.Successors()
	west.must(err, local.Each(added, (*local.Replica).Start))
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	west.expectSorted("t", before, after, west.storeWidely("west"))
}

func TestNoClusterIsRestoredOrPromotedWithAnAuthorityThatWasReplaced(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	east.command(argv("backup --timeout 50s --to " + to))
	west, old := east.warmStandby(to), east.elsewhere()
	east.command(argv("authority rotate"))
	east.command(argv("authority retire --force"))
	var err error
	east.Authority, err = east.Config.Authority()
	east.must(err)
	stored := east.store("east", 3)
	endBackup := east.background("backup", "--follow", "--to", to)
	through := east.awaitBackup(to)
	west.awaitStandby(through)
	_ = endBackup(syscall.SIGKILL)

	const refusal = "has a newer authority"
	restore := []string{"restore", "--from", to, "--out", filepath.Join(t.TempDir(), "new")}
	old.commandFails(restore, refusal)
	old.command(append(restore, "--older-authority"))
	west.commandFails(argv("standby status"), refusal)
	west.must(west.EachReplica((*local.Replica).Kill), os.RemoveAll(to), west.EachReplica((*local.Replica).Start))
	west.awaitStandby(through) // a promotion would leave out a replica that is still starting
	west.eventually("restarted replicas without a store refuse too", func() error {
		said, err := west.tryCommand("promote", "--rehearsal")
		if err == nil {
			t.Fatal("it was promoted")
		} else if strings.Contains(fmt.Sprint(said, err), refusal) {
			return nil
		}
		return err
	})

	west.must(folders.CopyTo(east.Config, filepath.Join(west.Dir, "parent")))
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	if said := west.command(argv("promote --rehearsal")); strings.Contains(said, "at 0001-") {
		t.Errorf("the promotion does not say what time it has:\n%s", said)
	}
	west.expectSorted("t", stored)
	west.expectCode(east.issue("renewed", pki.RoleConsumer), "GET", "/v1/records", http.StatusOK)
	west.eventually("every node is seen to be promoted", func() error {
		s, err := standby.Open(west.Config)
		west.must(err)
		s.Survey(west.ctx())
		if at := slices.IndexFunc(s.Nodes, func(n *standby.Node) bool { return !n.Promoted }); at >= 0 {
			return errors.New(s.Nodes[at].Error)
		}
		return nil
	})
}

func TestAStandbyIsNotBehindBecauseItsClustersDiskIsFull(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}), t.TempDir()
	east.background("backup", "--follow", "--to", to)
	east.awaitBackup(to)
	west := east.warmStandby(to)
	east.fillDisk()
	west.awaitStandby(time.Now().Add(3 * time.Second).Format(time.RFC3339))
}

func TestAPromotionTakesASoundReplicasLogBeforeADamagedOnes(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 << 20}), t.TempDir()
	backUp := func() string {
		times := commandJSON[struct{ Times []struct{ Through string } }](east, "backup", "--to", to, "--timeout", "50s").Times
		return times[len(times)-1].Through
	}
	const precious = "a-record-that-nobody-has-read"
	gateway := east.client("gw", 1)
	east.publish(gateway, "t", precious)
	backUp()
	west := east.warmStandby(to)
	for range 20 { // so that a checkpoint covers it
		east.publish(gateway, "bulk", strings.Repeat("x", 200_000))
	}
	through := backUp()
	west.awaitStandby(through)
	west.must(os.RemoveAll(filepath.Join(to, "catalogs"))) // or the replicas would mend the damage
	for _, r := range west.Replicas[:2] {
		west.eventually("it has a checkpoint", func() error {
			if found, _ := filepath.Glob(filepath.Join(r.Data, "checkpoint-*")); len(found) == 0 {
				return errors.New(r.Name + " has none")
			}
			return nil
		})
		west.must(r.Kill(), corrupt(r, precious), r.Start())
	}
	west.awaitStandby(through)
	west.eventually("the standby is promoted", func() error { _, err := west.tryCommand("promote", "--rehearsal"); return err })
	west.expectSorted("t", []string{precious}, west.store("west", 3))
}
