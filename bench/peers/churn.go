package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A churner registers credentials in turn, each with some writes, and closes nothing. The lease
// is a millisecond, so every registration in a full table evicts a session and leaves a receipt.
type churner struct {
	*harrowgatePeer
	registrations, credentials     int64
	links, inFlight, writes, bytes int

	next, registered, refused atomic.Int64
	commit                    atomic.Uint64 // a recent one
}

// churn prints the memory and checkpoint size of real replicas after each tenth of the registrations.
func churn(args []string) error {
	ch := &churner{harrowgatePeer: harrowgate}
	fs := flag.NewFlagSet("churn", flag.ExitOnError)
	fs.Int64Var(&ch.registrations, "registrations", 10_000_000, "how many to make")
	fs.Int64Var(&ch.credentials, "credentials", 3_000_000, "how many take turns")
	fs.IntVar(&ch.links, "links", 1, "connections to the primary, each like an edge's")
	fs.IntVar(&ch.inFlight, "in-flight", 4, "unanswered batches of 256 KiB on each; an edge sends up to 48")
	fs.IntVar(&ch.writes, "writes", 1, "writes that ride on each registration")
	fs.IntVar(&ch.bytes, "payload", 16, "bytes of each write")
	env := fs.String("server-env", "", "the servers' environment")
	profiles := fs.String("profiles", "", "a folder for the primary's heap profiles")
	harrowgate.flags(fs)
	if err := fs.Parse(args); err != nil {
		return err
	}
	if min(ch.links, ch.inFlight, ch.topics) < 1 || ch.credentials < 1 || ch.writes < 0 || ch.writes > wire.MaxWindow || ch.bytes < 0 {
		return errors.New("a count is out of range; see peers churn -h")
	}
	c, err := newCluster(strings.Fields(*env), false)
	if err != nil {
		return err
	}
	defer c.close()
	ch.lease, ch.maxLogBytes = time.Millisecond, 512<<20
	if err := ch.start(c); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for range ch.links {
		group.Go(func() error { return ch.feed(ctx) })
	}
	group.Go(func() error { return ch.watch(ctx, *profiles) })
	return group.Wait()
}

func (ch *churner) feed(ctx context.Context) error {
	link, commit, err := ch.dialPrimary(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = link.Close() }()
	ch.commit.Store(commit)
	payload := make([]byte, ch.bytes)
	rand.Read(payload)
	var commands []byte
	for sent, answered := 0, 0; ctx.Err() == nil; answered++ {
		for ; sent-answered < ch.inFlight && ch.registered.Load() < ch.registrations; sent++ {
			for commands = commands[:0]; len(commands) < 256<<10; {
				commands = ch.appendVisit(commands, ch.next.Add(1), payload)
			}
			if err := link.send(uint64(sent), commands); err != nil {
				return err
			}
		}
		if sent == answered {
			break
		}
		if err := link.receive(ch.check); err != nil {
			return err
		}
	}
	return nil
}

func (ch *churner) appendVisit(commands []byte, n int64, payload []byte) []byte {
	m := wire.Submit{Since: wire.Commit(ch.commit.Load()), Window: wire.MaxWindow, First: 1}
	binary.LittleEndian.PutUint64(m.Nonce[:], uint64(n))
	topic := strconv.AppendInt([]byte("bench/"), n%int64(ch.topics), 10)
	write := wire.Write{Checksum: wire.Checksum(topic, payload), Topic: topic, Payload: payload}
	for range ch.writes {
		m.Writes = append(m.Writes, write)
	}
	return appendSubmit(commands, "churn-"+strconv.FormatInt(n%ch.credentials, 10), &m)
}

// check allows a refusal: a stale since, a table of sessions under a millisecond old, or a full queue.
func (ch *churner) check(a *wire.Answer) error {
	if uint64(a.Commit) > ch.commit.Load() {
		ch.commit.Store(uint64(a.Commit))
	}
	if a.Result == wire.RetryLater || a.Result == wire.Stale {
		ch.refused.Add(1)
		return nil
	}
	ran := a.Result == wire.Registered && len(a.Replies) == ch.writes
	for i, r := range a.Replies {
		ran = ran && r.Result == wire.Applied && r.Commit == wire.Commit(a.Session)+1+wire.Commit(i)
	}
	if !ran {
		return fmt.Errorf("unexpected answer %+v", *a)
	}
	ch.registered.Add(1)
	return nil
}

func (ch *churner) watch(ctx context.Context, profiles string) error {
	fmt.Println("| registrations | refused | k/s | sessions | receipts | their MiB | resident MiB | peak of any replica MiB | checkpoint MiB |")
	fmt.Println("|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
	began, before := time.Now(), int64(0)
	for tenth := int64(1); tenth <= 10; tenth++ {
		for ch.registered.Load() < ch.registrations*tenth/10 {
			time.Sleep(5 * time.Millisecond)
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		count := ch.registered.Load()
		rate := float64(count-before) / time.Since(began).Seconds()
		began, before = time.Now(), count
		primary, err := ch.primary()
		if err != nil {
			return err
		}
		var peak uint64
		for _, r := range ch.cluster.Replicas {
			peak = max(peak, r.Usage().PeakMemory)
		}
		address := ch.cluster.Config.Replicas[primary.Index].Metrics
		fmt.Printf("| %d | %d | %.0f | %d | %d | %d | %d | %d | %.1f |\n", count, ch.refused.Load(), rate/1000,
			primary.Sessions, primary.Receipts, (primary.SessionBytes+primary.ReceiptBytes)>>20,
			ch.cluster.Replicas[primary.Index].Usage().Memory>>20, peak>>20, ch.checkpointMiB(primary))
		if profiles != "" {
			data, err := get("http://" + address + "/debug/pprof/heap")
			save(profiles, fmt.Sprintf("heap-%d.pprof", tenth), data, err)
		}
	}
	return nil
}

// checkpointMiB is the size of the primary's newest checkpoint file, or 0.
func (ch *churner) checkpointMiB(primary admin.Status) (size float64) {
	files, _ := filepath.Glob(filepath.Join(ch.cluster.Replicas[primary.Index].Data, "checkpoint-*"))
	for _, name := range files { // oldest first
		if info, err := os.Stat(name); err == nil {
			size = float64(info.Size()) / (1 << 20)
		}
	}
	return size
}
