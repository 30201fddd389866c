package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// flood has a gateway write as fast as it can until the test ends, or stop is called.
func (c *cluster) flood(name string) (stop func()) {
	gateway, payload := c.client(name, 16), make([]byte, 16<<10)
	_, _ = rand.Read(payload)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for gateway.PublishAsync(ctx, client.Write{Topic: "meters/" + name, Payload: payload}, func(client.Result, error) {}) == nil {
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) priorityClient() *client.Client {
	issued, err := c.Authority.Issue(pki.Identity{Name: "control", Role: pki.RoleGateway, Priority: true})
	c.must(err)
	credential, err := client.ParseCredential(issued.PEM())
	c.must(err)
	control, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential})
	c.must(err)
	c.t.Cleanup(func() { control.Kill() })
	return control
}

// fillDisk writes until not even a priority credential may. No writer is a holder, since each writes little.
func (c *cluster) fillDisk() {
	payload := make([]byte, 64<<10)
	writes := func(gateway *client.Client, payload []byte) bool {
		ctx, cancel := context.WithTimeout(c.ctx(), time.Second)
		defer cancel()
		_, err := gateway.Publish(ctx, "meters/bulk", payload)
		return err == nil
	}
	for i := 0; c.primaryOf(0).Log.Refused != admin.RefusedOrdinary; i++ {
		gateway := c.client(fmt.Sprint("bulk-", i), 1)
		writes(gateway, payload)
		gateway.Kill()
	}
	for control := c.priorityClient(); c.primaryOf(0).Log.Refused != admin.RefusedAll; {
		writes(control, payload[:16<<10])
	}
}

func TestOnAFullDiskAConsumerReadsOnAndItsLastCommitIsStored(t *testing.T) {
	const small = 300
	c := startCalm(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	consumer := c.consumer(client.ConsumerConfig{Name: "billing", Prefix: "meters/"})
	batch, err := consumer.Next(c.ctx())
	c.must(err)
	meter := c.client("meter", 16)
	for range small {
		c.must(meter.PublishAsync(c.ctx(), client.Write{Topic: "meters/7"}, func(client.Result, error) {}))
	}
	c.must(meter.Flush(c.ctx()))
	c.fillDisk()

	primary, _ := c.roles()
	before, last := c.status(primary).Op, uint64(0)
	for read := 0; read < small; {
		batch, err = consumer.Next(c.ctx())
		c.must(err)
		for i := 0; i < len(batch.Records) && read < small; i, read = i+1, read+1 {
			last = batch.Records[i].Commit
			c.must(consumer.CommitCursor(c.ctx(), batch.CursorAt(&batch.Records[i])))
		}
	}
	if entries := c.status(primary).Op - before; entries > small/2 {
		t.Errorf("%d commits took %d entries", small, entries)
	}
	c.must(consumer.Close())
	if stored := c.positionsIn(0, "billing")[0].Position; stored != last {
		t.Errorf("the position is %d after a commit of %d", stored, last)
	}
}

func TestOneGatewayThatFillsTheDiskIsNamedAndStopsNobodyElse(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	c.command(argv("consume meters/ --name billing"))
	stop := c.flood("junk")
	c.awaitStatus("FULL", "largest holders", "credential junk holds", "pinned by consumer billing")

	for _, gateway := range []*client.Client{c.priorityClient(), c.client("meter", 1)} {
		_, err := gateway.Publish(c.ctx(), "meters/7", []byte("41.9 kWh"))
		c.must(err)
	}

	c.commandFails(argv("status --wait --timeout 1s"), "FULL", "junk")
	c.command(argv("status --wait --except disk"))
	primary, _ := c.roles()
	if code, body := c.scrape(c.Config.Replicas[primary.Index].Metrics, "/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("the primary's /readyz is %d: %s", code, body)
	}

	stop()
	c.command(argv("retention --max-size 4MiB"))
	c.command(argv("status --wait"))
}

func folderBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // files come and go
		}
		if info, err := entry.Info(); err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}

func TestARebuiltReplicaKeepsWithinItsBudget(t *testing.T) {
	const budget = config.MinDiskBudget
	c := start(t, local.Options{Replicas: 3, DiskBudget: budget})
	c.command(argv("retention --max-size 10MiB"))
	c.flood("meter")
	for range 3 {
		_, backups := c.roles()
		r := backups[0]
		c.eventually("the log has been trimmed", func() error {
			if c.status(r).Log.Floor == 0 {
				return errors.New("its floor is 0")
			}
			return nil
		})
		c.must(r.Kill(), r.Replace(c.ctx()))
		most := int64(0)
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
			most = max(most, folderBytes(r.Data))
		}
		if most > int64(budget+budget/8) {
			t.Errorf("the rebuilt replica took %d bytes, with a budget of %d", most, budget)
		}
		c.command(argv("status --wait --except disk"))
	}
}
