//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/archived"
)

// archiveOptions say what happens to a cluster whose records move to an archive while its consumer is away.
type archiveOptions struct {
	url                string
	delay, away, hangs time.Duration
	returning          int
}

func (o *archiveOptions) addFlags() {
	flag.StringVar(&o.url, "archive", "", `let unread records move to an archive at this new URL, or with "s3" in a SeaweedFS that this starts`)
	flag.DurationVar(&o.delay, "store-delay", 0, "with -archive s3, added to each request")
	flag.DurationVar(&o.away, "away", 0, "with -archive, for how much of the measured load the consumer is away")
	flag.DurationVar(&o.hangs, "store-hangs", 0, "with -archive s3, for how long the store then answers nothing")
	flag.IntVar(&o.returning, "returning", 0, "with -away, so many gateways then return for a command each, before the consumer does")
}

// An archive is the store, and the backup that fills it.
type archive struct {
	*options
	cluster *local.Cluster
	server  *s3test.Server
	hung    atomic.Int64 // until when, in Unix nanoseconds
	sizes   sync.Map     // of the objects that it has been sent, by catalog.Piece
	ends    []func() error

	// The consumer read the archive between these times of the measured load.
	from, until time.Duration
}

// startStore comes before the cluster, whose replicas inherit the store's keys.
func startStore(ctx context.Context, o *options) (*archive, error) {
	a := &archive{options: o}
	if o.archive.url != "s3" {
		return a, nil
	}
	dir, err := os.MkdirTemp("", "s3")
	if err != nil {
		return nil, err
	}
	a.ends = append(a.ends, func() error { return os.RemoveAll(dir) })
	for name, value := range s3test.Keys {
		err = errors.Join(err, os.Setenv(name, value))
	}
	if err == nil {
		a.server, err = s3test.Start(ctx, dir)
	}
	if err != nil {
		return nil, errors.Join(err, a.close())
	}
	a.ends, o.archive.url = append(a.ends, func() error { a.server.Close(); return nil }), a.server.URL("swarm")
	a.server.Intercept(func(r *http.Request) bool {
		if _, name, _ := strings.Cut(r.URL.Path, "/swarm/"); r.Method == http.MethodPut {
			size, err := strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
			if err != nil {
				size = r.ContentLength
			}
			if p, ok := catalog.ParsePiece(name); ok && p.Prefix == catalog.LogPrefix {
				a.sizes.Store(p, size)
			}
		}
		time.Sleep(max(0, time.Until(time.Unix(0, a.hung.Load()))) + o.archive.delay)
		return false
	}, nil)
	return a, nil
}

func (a *archive) close() (err error) {
	for _, end := range slices.Backward(a.ends) {
		err = errors.Join(err, end())
	}
	return err
}

// turnOn runs a following backup to the store, and makes that the cluster's archive.
func (a *archive) turnOn(ctx context.Context, c *local.Cluster) (err error) {
	follow := exec.CommandContext(ctx, a.binary, "backup", "--follow", "--dir", c.Dir, "--to", a.archive.url)
	follow.Stderr = os.Stderr
	if err := follow.Start(); err != nil {
		return err
	}
	began := time.Now()
	a.cluster, a.ends = c, append(a.ends, func() error {
		err := errors.Join(follow.Process.Signal(syscall.SIGTERM), follow.Wait())
		fmt.Printf("backup: %.2f cores\n", (follow.ProcessState.UserTime()+follow.ProcessState.SystemTime()).Seconds()/time.Since(began).Seconds())
		return err
	})
	var said []byte
	for range 30 { // until the store has a catalog
		time.Sleep(time.Second)
		if said, err = exec.CommandContext(ctx, a.binary, "retention", "--dir", c.Dir, "--archive", a.archive.url).CombinedOutput(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %s", err, said)
}

// A standing is what the replicas say of the archive.
type standing struct {
	floor, fetched, requests uint64
}

func (a *archive) standing(ctx context.Context) (all standing, _ error) {
	for _, r := range a.cluster.Replicas {
		s, err := a.cluster.Admin.ReplicaStatus(ctx, r.Index)
		if err != nil {
			return all, err
		} else if own := s.Archive; own != nil {
			all = standing{max(all.floor, own.LocalFloor), all.fetched + own.FetchedBytes, all.requests + own.Requests}
		}
	}
	return all, nil
}

// cost runs a reading of the archive. It describes what the replicas fetched for it, and returns those bytes.
func (a *archive) cost(ctx context.Context, read func(before standing) error) (text string, bytes float64, _ error) {
	before, err := a.standing(ctx)
	if err == nil {
		err = read(before)
	}
	after, failure := a.standing(ctx)
	fetched := after.fetched - before.fetched
	return fmt.Sprintf("%s in %d requests", config.Size(fetched).Rounded(), after.requests-before.requests), float64(fetched), errors.Join(err, failure)
}

// play does what is due beside a load that is measured from a time on, until the auditor has read all that was archived when it returned.
func (a *archive) play(ctx context.Context, measured time.Time, reader *auditor) error {
	if a.archive.away == 0 {
		return nil
	}
	commands, err := a.sendCommands(ctx)
	if err != nil {
		return err
	}
	time.Sleep(time.Until(measured.Add(a.archive.away)))
	if err := errors.Join(a.readOneMeter(ctx), a.returnGateways(ctx, commands), a.hang(ctx)); err != nil {
		return err
	}
	list, _, err := a.cluster.Admin.Volumes(ctx)
	if err != nil {
		return err
	}
	cost, fetched, err := a.cost(ctx, func(standing) error {
		a.from = time.Since(measured)
		defer func() { a.until = time.Since(measured) }()
		return reader.readWhile(ctx, func(b *client.Batch) bool { return b.Through < uint64(list.Local()) })
	})
	var stored int64 // which is known only of a store that this has started
	for piece, size := range a.sizes.Range {
		if p := piece.(catalog.Piece); len(archived.ClaimsOf(list.Proved(), "").Within(archived.Claim{First: p.First, Last: p.Last})) > 0 {
			stored += size.(int64)
		}
	}
	fmt.Printf("return: %d archived records at %.0f records/s; for %s in the store, replicas fetched %s, or %.2f times that\n",
		reader.stored.count, float64(reader.stored.count)/(a.until-a.from).Seconds(), config.Size(stored).Rounded(), cost, fetched/float64(stored))
	return err
}

// printWaits compares the writes' p99 before and while the consumer read the archive.
func (a *archive) printWaits(t *tally) {
	if from, until := int(a.from/time.Second), min(int(a.until/time.Second)+1, len(t.waits)); a.archive.away > 0 && from < until {
		fmt.Printf("writes' p99: %.1f ms while the consumer was away, and %.1f ms while it read the archive\n",
			percentile(slices.Concat(t.waits[:a.archive.away/time.Second]...), 99), percentile(slices.Concat(t.waits[from:until]...), 99))
	}
}

// read takes one consumer's batches while more says so.
func (a *archive) read(ctx context.Context, credential *client.Credential, config client.ConsumerConfig, more func(*client.Batch) bool) error {
	config.Edges, config.Credential = a.cluster.Gateways(), credential
	consumer, err := client.NewConsumer(config)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()
	for {
		if batch, err := consumer.Next(ctx); err != nil || !more(&batch) {
			return err
		}
	}
}

func (a *archive) readOneMeter(ctx context.Context) error {
	credential, err := issue(a.cluster, pki.Identity{Name: "desk", Role: pki.RoleConsumer})
	if err != nil || !a.meters {
		return err
	}
	records, began := 0, time.Now()
	cost, fetched, err := a.cost(ctx, func(before standing) error {
		return a.read(ctx, credential, client.ConsumerConfig{Prefix: fmt.Sprintf("meters/meter-%d/", a.gateways/3)}, func(b *client.Batch) bool {
			for i := range b.Records {
				if b.Records[i].Commit <= before.floor {
					records++
				}
			}
			return !b.CaughtUp
		})
	})
	fmt.Printf("one meter: %d archived records in %.2f s, for %s; %.2f MB a record\n", records, time.Since(began).Seconds(), cost, fetched/1e6/float64(records))
	return err
}

// A command awaits a gateway.
type command struct {
	credential *client.Credential
	topic      string
	commit     uint64
}

// sendCommands spreads one for each returning gateway over the first third of the consumer's absence.
func (a *archive) sendCommands(ctx context.Context) ([]command, error) {
	credential, err := issue(a.cluster, pki.Identity{Name: "control", Role: pki.RoleGateway, Topics: []string{"commands/"}})
	if err != nil || a.archive.returning == 0 {
		return nil, err
	}
	control, err := client.New(client.Config{Edges: a.cluster.Gateways(), Credential: credential})
	if err != nil {
		return nil, err
	}
	defer control.Kill()
	commands, began := make([]command, a.archive.returning), time.Now()
	var sending errgroup.Group
	for i := range commands {
		time.Sleep(time.Until(began.Add(a.archive.away / 3 * time.Duration(i) / time.Duration(len(commands)))))
		sending.Go(func() error {
			c, name := &commands[i], fmt.Sprint("valve-", i)
			c.topic = "commands/" + name + "/"
			result, err := control.Publish(ctx, c.topic, []byte(name))
			if c.commit = result.Commit; err == nil {
				c.credential, err = issue(a.cluster, pki.Identity{Name: name, Role: pki.RoleGateway, Topics: []string{"meters/"}, Follow: []string{c.topic}})
			}
			return err
		})
	}
	return commands, sending.Wait()
}

// returnGateways connects them all at once, in an order that is not their commands'.
func (a *archive) returnGateways(ctx context.Context, commands []command) error {
	if len(commands) == 0 {
		return nil
	}
	waits, began := make([]time.Duration, len(commands)), time.Now()
	cost, _, err := a.cost(ctx, func(before standing) error {
		var returning errgroup.Group
		for i := range commands {
			c := &commands[i*scatter%len(commands)]
			returning.Go(func() error {
				var got []client.Record
				err := a.read(ctx, c.credential, client.ConsumerConfig{Prefix: c.topic, Name: "valve"}, func(b *client.Batch) bool {
					got, waits[i] = b.Records, time.Since(began)
					return len(got) == 0 && !b.CaughtUp
				})
				if err == nil && (len(got) != 1 || got[0].Commit != c.commit || c.commit > before.floor) {
					err = fmt.Errorf("%s has %d records, and the command %d is to be archived, as is all through %d", c.topic, len(got), c.commit, before.floor)
				}
				return err
			})
		}
		return returning.Wait()
	})
	fmt.Printf("%d gateways: half had their archived commands after %.0f ms, and all after %.0f ms, for %s\n", len(commands), percentile(waits, 50), percentile(waits, 100), cost)
	return err
}

// hang times readers that need no archived record: before the store hangs, while it does, and while wide readers wait for it too.
func (a *archive) hang(ctx context.Context) error {
	credential, err := issue(a.cluster, pki.Identity{Name: "desk", Role: pki.RoleConsumer})
	if err != nil || a.archive.hangs == 0 {
		return err
	}
	probe := func(phase string, length time.Duration) error {
		var waits [2][]time.Duration
		cost, _, err := a.cost(ctx, func(standing) (err error) {
			for end := time.Now().Add(length); time.Now().Before(end) && err == nil; time.Sleep(50 * time.Millisecond) {
				for i, config := range []client.ConsumerConfig{{Prefix: "meters/", Since: time.Now().Add(-time.Second)}, {Prefix: "idle/"}} {
					began := time.Now()
					err = errors.Join(err, a.read(ctx, credential, config, func(b *client.Batch) bool { return len(b.Records) == 0 && !b.CaughtUp }))
					waits[i] = append(waits[i], time.Since(began))
				}
			}
			return err
		})
		fmt.Printf("%s: recent records in %.0f ms, at worst %.0f; an idle prefix in %.0f ms, at worst %.0f; %s\n",
			phase, percentile(waits[0], 50), percentile(waits[0], 100), percentile(waits[1], 50), percentile(waits[1], 100), cost)
		return err
	}
	err = probe("sound store", a.archive.hangs/6)
	a.hung.Store(time.Now().Add(a.archive.hangs).UnixNano())
	err = errors.Join(err, probe("hung store", a.archive.hangs/2))
	stuck, end := context.WithCancel(ctx)
	defer end()
	for share := range 8 {
		go func() {
			_ = a.read(stuck, credential, client.ConsumerConfig{Prefix: "meters/", Share: client.Share{Index: share, Count: 8}}, func(*client.Batch) bool { return true })
		}()
	}
	return errors.Join(err, probe("hung store and 8 old readers", time.Until(time.Unix(0, a.hung.Load()))))
}
