package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
)

// copyGroup copies the disks of a group's replicas. Its result kills those, and puts the copies back.
func (c *cluster) copyGroup(group int) (putBack func()) {
	c.command(argv("status --wait --timeout 50s --except disk"))
	replicas := c.Group(group)
	var copies []local.DiskCopy
	for _, r := range replicas {
		copies = append(copies, c.copyDisk(r))
	}
	return func() {
		c.must(local.Each(replicas, (*local.Replica).Kill))
		for i, r := range replicas {
			c.must(r.RestoreDisk(copies[i]))
		}
	}
}

// goBack salvages a group from its first replica's data, and starts it. The restore is left unfinished.
func (c *cluster) goBack(group int, flags ...string) string {
	c.t.Helper()
	printed, err := c.Salvage(c.ctx(), c.Group(group)[0], flags...)
	c.must(err)
	return string(printed)
}

// finishRestore takes whatever names there are. Many tests salvage a lone disk, or one that has only just started.
func (c *cluster) finishRestore(words ...string) string {
	c.t.Helper()
	return c.command(argv("restore finish --deliver-commands --without-names --timeout 50s"), words...)
}

// backUp copies every replica's disk. Its result takes the cluster back to those copies, as the manual says.
func (c *cluster) backUp() (restore func()) {
	putBack := c.copyGroup(0)
	return func() {
		putBack()
		c.goBack(0)
		c.finishRestore()
	}
}

// backUpAndConfirm is backUp for an operator who restarts the edges, and wrongly says that the copies are current.
func (c *cluster) backUpAndConfirm() (restore func()) {
	putBack := c.copyGroup(0)
	return func() {
		c.must(local.Each(c.Edges, (*local.Node).Kill))
		putBack()
		c.must(c.EachReplica((*local.Replica).Start), local.Each(c.Edges, (*local.Node).Start))
		c.eventually("the copies are confirmed", func() error {
			overview := c.Admin.Status(c.ctx())
			if len(overview.Copies()) < len(c.Replicas) {
				return errors.New("not every replica has started")
			}
			return c.Admin.ConfirmDisks(c.ctx(), &overview)
		})
		c.ready()
	}
}

// backUpMachines is copyGroup for snapshots of whole machines, which leave a replica no trace of their return.
func (c *cluster) backUpMachines() (putBack func()) {
	putDataBack := c.copyGroup(0)
	return func() {
		putDataBack()
		for _, r := range c.Replicas {
			c.must(past.MarkOriginal(r.Data))
			c.forgetNames(r)
		}
	}
}

// readUntil returns the payloads up to the end of a batch that has this one, and that batch.
func (c *cluster) readUntil(consumer *client.Consumer, payload string) (payloads []string, batch client.Batch) {
	c.t.Helper()
	for ctx := c.ctx(); !slices.Contains(payloads, payload); {
		var err error
		batch, err = consumer.Next(ctx)
		c.must(err)
		for _, r := range batch.Records {
			payloads = append(payloads, string(r.Payload))
		}
	}
	return payloads, batch
}

// failure returns the error that ends a consumer, which must give no record before it.
func failure(ctx context.Context, consumer *client.Consumer) error {
	for {
		batch, err := consumer.Next(ctx)
		if err != nil {
			return err
		}
		if len(batch.Records) > 0 {
			return fmt.Errorf("it went on with %q", batch.Records[0].Payload)
		}
	}
}

func TestAPositionFromBeforeARestoreIsRefused(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("kept", 3)
	_, early := c.readUntil(c.consumer(client.ConsumerConfig{}), "kept2")
	restore := c.backUpAndConfirm()
	c.store("lost", 100)
	running := c.consumer(client.ConsumerConfig{})
	_, late := c.readUntil(running, "lost99")
	restore()
	c.ready()
	fresh := c.store("new", 300)

	for name, consumer := range map[string]*client.Consumer{
		"running":   running,
		"restarted": c.consumer(client.ConsumerConfig{After: late.Through, Cluster: late.Cluster}),
		"named":     c.consumer(client.ConsumerConfig{After: late.Through, Name: "billing"}),
	} {
		if err := failure(c.ctx(), consumer); !errors.Is(err, client.ErrOtherCluster) {
			t.Errorf("a %s consumer: %v", name, err)
		}
	}
	c.commandFails(argv(fmt.Sprint("consume --after ", late.Through)), "restored")
	web := c.webReader("web", "t")
	if code, body := web.call(http.MethodGet, fmt.Sprint("records?after=", late.Through)); code != http.StatusBadRequest || !strings.Contains(string(body), "shared_through") {
		t.Errorf("over HTTPS: %d %.200s", code, body)
	}
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{After: early.Through, Cluster: early.Cluster}), "new299"); !slices.Equal(got, fresh) {
		t.Errorf("a position that both histories share was followed by %q", got)
	}
	c.awaitStatus("old copies")
}

func TestANamedConsumerGoesOnAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	kept := c.store("kept", 3)
	billing := c.consumer(client.ConsumerConfig{Name: "billing"})
	_, batch := c.readUntil(billing, kept[2])
	c.must(billing.Commit(c.ctx(), batch.Through))
	restore := c.backUp()
	_, batch = c.readUntil(billing, c.store("lost", 100)[99])
	restore()

	fresh := c.store("new", 300)
	c.must(billing.Commit(c.ctx(), batch.Through))
	got, batch := c.readUntil(billing, fresh[299])
	if !slices.Equal(got, fresh) {
		t.Errorf("after the restore it read %q", got)
	}
	c.must(billing.Commit(c.ctx(), batch.Through))
}

func TestWritesFromBeforeARestoreEndAsUnknown(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	meter := c.client("meter", 1)
	publish := func() error {
		_, err := meter.Publish(c.ctx(), "t", nil)
		return err
	}
	c.must(publish())
	restore := c.backUp()
	c.must(publish(), publish(), publish())
	valve := c.issue("valve", pki.RoleGateway)
	var first struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(valve, http.MethodGet, "since", "", `"ok"`)), &first))
	call := fmt.Sprintf("writes/%032x?topic=valves/7&since=%d", 1, first.Commit)
	c.expectBody(valve, http.MethodPut, call, "open", `"applied"`)
	restore()
	c.ready()
	c.store("new", 100)

	c.expectBody(valve, http.MethodPut, call, "open", `"stale"`, `"applied_through":null`)
	// The restored session awaits a request that the gateway has long finished.
	if err := publish(); errors.Is(err, context.DeadlineExceeded) || err != nil && !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the gateway's next write: %v", err)
	}
	c.must(publish())
}

func TestAPowerCutRefusesNoPositionAndWarnsOfNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("before", 3)
	billing := c.consumer(client.ConsumerConfig{Name: "billing", Prefix: "t"})
	_, batch := c.readUntil(billing, want[2])
	c.must(billing.Commit(c.ctx(), batch.Through))
	for _, name := range []string{"between", "after"} {
		c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
		want = append(want, c.store(name, 3)...)
	}

	type listing struct{ Consumers []struct{ Lag uint64 } }
	if lag := commandJSON[listing](c, "consumers").Consumers[0].Lag; lag == 0 || lag > 1000 {
		t.Errorf("six records are a lag of %d", lag)
	}
	for _, consumer := range []*client.Consumer{billing, c.consumer(client.ConsumerConfig{After: batch.Through})} {
		if got, _ := c.readUntil(consumer, want[8]); !slices.Equal(got, want[3:]) {
			t.Errorf("it read %q", got)
		}
	}
	if out := c.command(argv("status")); strings.Contains(out, "old copies") {
		t.Error(out)
	}
}

func TestANamedConsumerAndRevocationsOutliveASalvage(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	billing := c.consumer(client.ConsumerConfig{Name: "billing"})
	_, batch := c.readUntil(billing, c.store("kept", 3)[2])
	c.must(billing.Commit(c.ctx(), batch.Through))
	_, thief := c.issueByCommand("thief --role gateway --all-topics")
	c.agree()
	c.must(c.Replicas[2].Kill())
	c.readUntil(billing, c.store("lost", 3)[2])
	c.command(argv("credential revoke thief"))
	c.must(c.EachReplica((*local.Replica).Kill))
	dir, _ := c.salvaged("2")

	next := c.launchSuccessor(dir)
	next.ready()
	fresh := next.store("new", 3)
	if got, _ := next.readUntil(billing, fresh[2]); !slices.Equal(got, fresh) {
		t.Errorf("after the salvage it read %q", got)
	}
	next.expectRevoked("thief", thief, true)
}

func TestRevocationsThatARestoreLostAreCommittedAgain(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	stolen, thief := c.issueByCommand("thief --role gateway --all-topics")
	restores := []func(){c.backUpAndConfirm(), c.backUpAndConfirm()}
	c.command(argv("credential revoke thief"))
	for _, command := range []string{"credential revoke --again", "restore finish"} {
		c.must(c.EachReplica((*local.Replica).Kill))
		c.dropBlocklists(c.Replicas...) // whole machines are put back, so only the operator's folder knows
		restores[0]()
		restores = restores[1:]
		c.ready()
		c.command(argv("status --wait --timeout 50s"), "NOT in force", "thief") // and changes nothing
		if seen, err := c.Admin.InspectPrimary(c.ctx(), stolen.Name); err != nil || seen.RevokedBefore != 0 {
			t.Fatalf("before %q, the restored log revokes before %d: %v", command, seen.RevokedBefore, err)
		}
		c.command(argv(command))
		c.awaitApplied(stolen)
		c.expectRevoked("thief", thief, true)
	}
}

func TestAReplacedMachineIsShutOutAgainAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	_, backups := c.roles()
	r := backups[0]
	predecessor, restore := c.keepCopy(c.Config.CredentialPath(r.Name)), c.backUpAndConfirm()
	c.must(r.Kill())
	c.command(argv("replace " + r.Name))
	c.must(r.Start())
	c.ready()
	restore()
	c.ready()
	old, err := pki.Load(predecessor)
	c.must(err)
	c.awaitApplied(old)
	c.expectRevoked(r.Name, predecessor, true)
	c.expectRevoked(r.Name, c.Config.CredentialPath(r.Name), false)
}
