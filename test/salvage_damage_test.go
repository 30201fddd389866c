package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// spoil zeroes the sector of a replica's log in which some text begins.
func (c *cluster) spoil(r *local.Replica, text string) {
	files, err := filepath.Glob(filepath.Join(r.Data, "log-*"))
	c.must(err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		c.must(err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			clear(data[at&^4095 : min(at&^4095+4096, len(data))])
			c.must(os.WriteFile(file, data, 0o600))
		}
	}
}

func (c *cluster) openDisk(r *local.Replica) (*store.Store, vsr.Recovered) {
	disk, found, err := store.Open(vfs.OS(r.Data), datadir.Identity(c.Config, r.Index), store.Options{SegmentSize: store.SegmentSizeFor(int64(c.Config.DiskBudget))})
	c.must(err)
	return disk, found
}

// spoilEntryWith is spoil for the entry that has a commit number.
func (c *cluster) spoilEntryWith(r *local.Replica, number wire.Commit) {
	disk, _ := c.openDisk(r)
	entries, err := disk.Read(disk.Locate(number), 1)
	c.must(err)
	header := string(entries[0].Bytes[:vsr.HeaderSize])
	c.must(disk.Close())
	c.spoil(r, header)
}

// spoilCheckpointEntry cuts a replica's log short within the entry of its newest checkpoint. A salvage's skip then follows the hole.
func (c *cluster) spoilCheckpointEntry(r *local.Replica) {
	disk, found := c.openDisk(r)
	entries, err := disk.Read(found.Checkpoint.Op, 1)
	c.must(err)
	header := string(entries[0].Bytes[:vsr.HeaderSize])
	if found.Head.Op > found.Checkpoint.Op {
		c.must(disk.Truncate(found.Checkpoint))
	}
	c.must(disk.Close())
	c.spoil(r, header)
}

// checkpointAfresh writes to "bulk" until a replica's checkpoint lies after all that was written before.
func (c *cluster) checkpointAfresh(r *local.Replica, gateway *client.Client) (last client.Result) {
	for range 2 { // the one being written now may have begun too early
		for before := c.status(r).Checkpoint; c.status(r).Checkpoint == before; {
			last = c.publish(gateway, "bulk", strings.Repeat(".", 40_000))
		}
	}
	c.agree()
	return last
}

func TestTheCopiesThatASalvageMakesDoNotTripTheSizeLimit(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, DiskBudget: 64 * config.MiB, Dir: t.TempDir()})
	survivor, gateway := c.Replicas[2], c.client("gateway", 1)
	unread := client.ConsumerConfig{Name: "unread", Prefix: "unread/"}
	c.caughtUpAs("reader", unread)
	reader, _ := c.caughtUpAs("reader", client.ConsumerConfig{Name: "bulk", Prefix: "bulk"})
	const records = 50
	padding := strings.Repeat(".", 20_000)
	for range records {
		c.publish(gateway, "unread/1", padding+padding)
	}
	for _, payload := range []string{"", "<spoil>"} {
		c.publish(gateway, "bulk", padding+payload+padding)
	}
	last := c.checkpointAfresh(survivor, gateway)
	c.must(reader.Commit(c.ctx(), last.Commit))
	// The limit is above the log, by less than one entry of copies.
	var size int64
	c.eventually("the status counts every record", func() error {
		if size = c.status(survivor).Log.Bytes; size < int64(records+last.Offset+1)*40_000 {
			return fmt.Errorf("the log has %d bytes", size)
		}
		return nil
	})
	commandJSON[any](c, "retention", "--max-size", fmt.Sprintf("%dKiB", size>>10+96))
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.spoil(survivor, "<spoil>")

	dir, report := c.salvaged("2")
	if report.Holes == nil || len(report.Holes.Lost) > 0 {
		t.Fatalf("the salvage reported %+v", report.Holes)
	}
	next := c.launchSuccessor(dir)
	next.ready()
	// This is more than the survivor had room for, and would have cost it only its oldest records.
	later := next.client("later", 1)
	for range records / 4 {
		next.publish(later, "bulk", padding+padding)
	}
	if got, _, _, err := payloadsToEnd(next.ctx(), next.consumerAs("reader", unread)); err != nil || len(got) != records {
		t.Errorf("got %d of %d unread records: %v", len(got), records, err)
	}
}

func TestTheSuccessorOfAHoleThatEndsAtASkipIsWholeAndRestarts(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, DiskBudget: 64 * config.MiB, Dir: t.TempDir()})
	survivor, gateway := c.Replicas[2], c.client("gateway", 1)
	c.checkpointAfresh(survivor, gateway)
	c.must(c.EachReplica((*local.Replica).Kill))
	c.spoilCheckpointEntry(survivor)

	dir, _ := c.salvaged("2")
	next := c.launchSuccessor(dir)
	for range 2 {
		next.command(argv("status --wait --timeout 50s"))
		next.must(next.EachReplica((*local.Replica).Kill), next.EachReplica((*local.Replica).Start))
	}
	next.ready()
}

func TestSalvageGetsPastBadSectorsAndTellsTheReadersOfWhatIsLost(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, DiskBudget: 64 * config.MiB, Dir: t.TempDir()})
	survivor, gateway := c.Replicas[2], c.client("gateway", 1)
	configs := map[string]client.ConsumerConfig{}
	for _, name := range []string{"read", "spared", "hit"} {
		configs[name] = client.ConsumerConfig{Name: name, Prefix: name + "/"}
	}
	reader, _ := c.caughtUpAs("reader", configs["read"])
	c.caughtUpAs("reader", configs["spared"])
	c.caughtUpAs("reader", configs["hit"])
	written, padding := map[string][]string{}, strings.Repeat(".", 20_000)
	write := func(name string, count int) (last client.Result) {
		for range count {
			payload := fmt.Sprintf("%s<%s %d>%s", padding, name, len(written[name]), padding)
			last, written[name] = c.publish(gateway, name+"/1", payload), append(written[name], payload)
		}
		return last
	}
	for range 2 {
		write("spared", 3)
		write("hit", 8)
		c.must(reader.Commit(c.ctx(), write("read", 8).Commit))
	}
	c.checkpointAfresh(survivor, gateway)
	c.must(c.EachReplica((*local.Replica).Kill))
	c.spoil(survivor, "<read 4>")
	c.spoil(survivor, "<hit 12>")

	dir, report := c.salvaged("2")
	if report.Holes == nil || len(report.Holes.Lost) != 1 {
		t.Fatalf("the salvage reported %+v", report.Holes)
	}
	// The record before goes too if its verdict was in the same entry.
	loss := report.Holes.Lost[0]
	if loss.Topic != "hit/1" || loss.FirstOffset == nil || *loss.FirstOffset < 11 || loss.LastOffset != 12 {
		t.Fatalf("the salvage reported the loss of %+v", loss)
	}
	next := c.launchSuccessor(dir)
	next.ready()
	later := next.client("later", 1)
	expect := func(config client.ConsumerConfig, want []string) {
		t.Helper()
		got, _, _, err := payloadsToEnd(next.ctx(), next.consumerAs("reader", config))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s got %d records, want %d: %v", config.Name, len(got), len(want), err)
		}
	}
	for range 2 {
		expect(configs["read"], nil)
		expect(configs["spared"], written["spared"])
		hit := configs["hit"]
		if _, _, _, err := payloadsToEnd(next.ctx(), next.consumerAs("reader", hit)); !errors.Is(err, client.ErrTruncated) {
			t.Errorf("the reader that lacks a record was told %v", err)
		}
		hit.SkipReleased = true
		expect(hit, slices.Concat(written["hit"][:*loss.FirstOffset], written["hit"][13:]))
		next.publish(later, "bulk", "new")
		next.agree()
		next.must(next.EachReplica((*local.Replica).Kill), next.EachReplica((*local.Replica).Start))
		next.ready()
	}
}

// The first entry has no commit numbers, so its loss takes no record.
func TestEveryReplicaJoinsAfterASalvageOfALogWithoutItsFirstEntry(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 256 * config.MiB, Dir: t.TempDir()})
	survivor, stored := c.Replicas[0], c.store("early", 3)
	c.checkpointAfresh(survivor, c.client("gateway", 1))
	c.must(c.Close())
	disk, _, err := store.Open(vfs.OS(survivor.Data), datadir.Identity(c.Config, 0), store.Options{SegmentSize: store.SegmentSizeFor(int64(c.Config.DiskBudget))})
	c.must(err)
	entries, err := disk.Read(1, 1)
	c.must(err, disk.Close())
	c.must(corrupt(survivor, string(entries[0].Bytes[:vsr.HeaderSize])))

	dir, _ := c.salvageTo()
	next := c.launchSuccessor(dir)
	next.ready()
	next.eventually("every replica is whole", func() error {
		out, _ := next.tryCommand("status")
		for _, r := range next.Replicas {
			if s := next.status(r); !s.Whole {
				return errors.New(out)
			}
		}
		return nil
	})
	next.expectSorted("t", stored)
}
