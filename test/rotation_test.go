package test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/proto/pki"
)

var certificateLifetime = flag.Duration("lifetime", 0, "have TestAFleetWritesThroughARotation also wait for two renewals of certificates that last so long")

// A renewingFleet is gateways that write numbers in order, with credentials in files.
type renewingFleet struct {
	workbench
	names   []string
	stop    context.CancelFunc
	writing errgroup.Group

	mu          sync.Mutex
	acked, read map[string]int
	longest     time.Duration // that a write has waited
}

func (w workbench) startRenewingFleet(size int, flags ...string) *renewingFleet {
	f := &renewingFleet{workbench: w, acked: map[string]int{}, read: map[string]int{}}
	var writing context.Context
	writing, f.stop = context.WithCancel(w.t.Context())
	for g := range size {
		name := fmt.Sprint("gw-", g)
		w.issueFile(name, name+".pem", flags...)
		credential, err := client.LoadCredential(w.path(name + ".pem"))
		w.must(err)
		config := client.Config{Edges: w.Gateways(), Credential: credential}
		if g%2 == 1 {
			config.Transport = &client.TLSTransport{Config: credential.TLSConfig()}
		}
		gateway, err := client.New(config)
		w.must(err)
		w.t.Cleanup(gateway.Kill)
		f.names = append(f.names, name)
		f.writing.Go(func() error {
			for n := 0; writing.Err() == nil; n++ {
				began := time.Now()
				if _, err := gateway.Publish(w.t.Context(), "meters/"+name+"/kwh", fmt.Append(nil, n)); err != nil {
					return fmt.Errorf("write %d of %s: %w", n, name, err)
				}
				f.mu.Lock()
				f.acked[name], f.longest = n+1, max(f.longest, time.Since(began))
				f.mu.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
	}
	return f
}

// progress waits until every gateway has had another write acknowledged.
func (f *renewingFleet) progress(after string) {
	f.t.Helper()
	for _, name := range f.names {
		count := func() int {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.acked[name]
		}
		before := count()
		f.eventually(name+" writes after "+after, func() error {
			if count() <= before+1 {
				return fmt.Errorf("it stays at %d", before)
			}
			return nil
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.t.Logf("the longest wait through %s: %v", after, f.longest.Round(time.Millisecond))
	f.longest = 0
}

func (f *renewingFleet) awaitRenewals(lifetime time.Duration) {
	f.t.Helper()
	since := time.Now()
	for _, name := range f.names {
		for f.credentialIn(name + ".pem").Began().Before(since) {
			if time.Sleep(20 * time.Millisecond); time.Since(since) > lifetime {
				f.t.Fatalf("%s has not renewed", name)
			}
		}
	}
	f.progress("a renewal")
}

// follow requires each gateway's numbers once and in order, until the test ends.
func (f *renewingFleet) follow(consumer *client.Consumer) {
	var reading sync.WaitGroup
	f.t.Cleanup(reading.Wait)
	reading.Go(func() {
		defer func() { _ = consumer.Close() }()
		for {
			batch, err := consumer.Next(f.t.Context())
			if f.t.Context().Err() != nil {
				return
			} else if err != nil {
				f.t.Error(err)
				return
			}
			f.mu.Lock()
			for _, r := range batch.Records {
				if string(r.Payload) != fmt.Sprint(f.read[r.Credential]) {
					f.t.Errorf("record %d of %s is %q", f.read[r.Credential], r.Credential, r.Payload)
				}
				f.read[strings.Clone(r.Credential)]++
			}
			f.mu.Unlock()
		}
	})
}

func (f *renewingFleet) finish() {
	f.t.Helper()
	f.stop()
	f.must(f.writing.Wait())
	f.eventually("every acknowledged write is read", func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !maps.Equal(f.read, f.acked) {
			return fmt.Errorf("%v are read of %v", f.read, f.acked)
		}
		return nil
	})
}

func TestAFleetWritesThroughARotation(t *testing.T) {
	w := start(t, local.Options{Groups: 2, Replicas: 3, Signer: true}).workbench()
	var flags []string
	if *certificateLifetime != 0 {
		flags = listOf("--lifetime", certificateLifetime.String())
	}
	f := w.startRenewingFleet(8, flags...)
	w.issueFile("asleep", "asleep.pem")
	w.command(append(listOf("credential", "issue", "billing", "--role", "consumer", "--all-topics", "--out", w.path("billing.pem")), flags...))
	billing, err := client.LoadCredential(w.path("billing.pem"))
	w.must(err)
	consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: w.Gateways(), Credential: billing, Prefix: "meters/", AllGroups: true})
	w.must(err)
	f.follow(consumer)
	f.progress("the start")
	if *certificateLifetime != 0 {
		f.awaitRenewals(*certificateLifetime)
		f.awaitRenewals(*certificateLifetime)
	}
	old := w.credentialIn("gw-0.pem")
	w.must(os.WriteFile(w.path("stolen.pem"), old.PEM(), 0o600))

	w.run("mkdir stale; cp -r $GRID/authority $GRID/cluster.toml stale")

	// While a node lacks the new authority, that signs for nobody.
	w.must(w.Edges[1].Pause())
	w.commandFails(listOf("authority", "rotate"), "edge-1 has not taken")
	w.must(w.Edges[1].Resume(), w.Replicas[0].Kill(), w.Signer.Kill())
	f.progress("a frozen edge and a dead replica")
	w.commandFails(listOf("authority", "rotate"), "replica-0-0 has not taken")
	w.command(listOf("authority", "rotate", "--within", "1s", "--offline"), "Both are trusted", "replica-0-0")
	expectRefusal(t, listOf(w.Signer.Command[0], "authority", "rotate", "--offline", "--dir", w.path("stale")), "newer copy of authority/")
	w.commandFails(listOf("authority", "retire"), "gw-3", "billing", "asleep", "nothing was retired")
	w.run("since asleep.pem", "commit")
	f.progress("the rotation's start")

	// Clients learn of a rotation in a handshake.
	w.must(w.Replicas[0].Start(), w.Signer.Start())
	w.command(listOf("credential", "revoke", "edge-9", "--allow-unknown")) // which ends the datagram tickets
	for _, edge := range w.Edges {
		w.must(edge.Kill(), edge.Start())
		w.command(listOf("status", "--wait", "--timeout", "55s"))
	}
	f.progress("the edges' deaths")
	w.eventually("only the sleeper has the old authority", func() error {
		w.command(listOf("consume", "meters/", "--limit", "1", "--credential", w.path("billing.pem")))
		return mentions(w.command(listOf("authority", "status")), listOf("in use: 1\n", "asleep"))
	})
	w.command(listOf("credential", "revoke", "asleep"))
	w.command(listOf("authority", "retire"), "trusts only this authority")
	f.progress("the renewals and the rotation's end")

	if now := w.credentialIn("gw-0.pem"); now.Issuer() == old.Issuer() || !now.SameGrant(old.Identity) || pki.SameKey(now.Certificate().PublicKey, old.Certificate().PublicKey) {
		t.Errorf("%+v became %+v, or kept its key", old.Identity, now.Identity)
	}
	w.refuse("since stolen.pem gw-0.pem", "curl: (")
	for _, n := range append([]*local.Node{w.Replicas[1].Node, w.Replicas[3].Node}, w.Edges...) {
		w.must(n.Kill(), n.Start())
		w.command(listOf("status", "--wait", "--timeout", "55s"))
	}
	f.progress("more deaths")
	if *certificateLifetime != 0 {
		f.awaitRenewals(*certificateLifetime)
	}
	f.finish()
}

func TestNoRotationBeginsBeforeTheUpgrade(t *testing.T) {
	c := buildRelease(t, releases.Format4).start(t)
	expectRefusal(t, listOf(localtest.Binary(t), "authority", "rotate", "--offline", "--dir", c.Dir), "upgrade")
	if authority, err := c.Config.Authority(); err != nil || len(authority.Certificates()) != 1 {
		t.Errorf("the folder's authority has changed (%v)", err)
	}
}

func TestARotationThatAnotherHasOvertakenChangesNoNode(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	begin := func() (*cluster, config.Cluster, *pki.Authority) {
		operator := c.copyFolder("*.*", "authority/*")
		folder, err := config.LoadCluster(operator.Dir)
		next, rotateErr := c.Authority.Rotate()
		c.must(err, rotateErr, registry.Of(folder).SaveAuthority(next))
		return operator, folder, next
	}
	winner, _, authority := begin()
	_, loser, _ := begin()

	// The winner has reached only the first node when the loser, which has passed its checks, goes on.
	operator := c.issue(pki.AdminName, pki.RoleAdmin)
	first := admin.NewNode(operator, pki.RoleReplica, c.Config.Replicas[0].Admin)
	defer first.Close()
	own, err := pki.Load(c.Config.CredentialPath(c.Replicas[0].Name))
	c.must(err)
	renewed, err := authority.Renew(own.Certificate().PublicKey, time.Hour, own.Identity)
	c.must(err)
	_, err = admin.Post[struct{}](c.ctx(), first, time.Minute, admin.PathCertificate, config.Renewal{Certificates: string(renewed.PEM())})
	c.must(err)
	c.must(mentions(fmt.Sprint((&rotating.Rotator{Cluster: loser}).Rotate(c.ctx())), listOf("newer copy")))

	winner.command(argv("authority rotate"), "Both are trusted")
}
