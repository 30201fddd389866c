package replica

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/fetches"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestRetryAfterHandoverIsReplayed(t *testing.T) {
	c := newCluster(t, nil)
	heir := c.backup(1)
	old, next := c.connect(c.primary()), c.connect(c.nodes[heir])
	expect(t, "first try", old.write("a", 1, 10), wire.Applied)
	expect(t, "answer from a backup", next.write("a", 1, 10), 0)

	expect(t, "handover", old.node.Handover(heir), nil)
	c.drain() // no time passes: edges are told at once
	expect(t, "the old primary takes batches", old.state.Primary, false)
	expect(t, "the heir takes batches", next.state.Primary, true)
	expect(t, "retry", next.write("a", 1, 10), wire.Replayed)

	next.state.View--
	expect(t, "answer to a batch for an earlier view", next.write("a", 2, 10), 0)
}

func TestBatchesShareAnEntry(t *testing.T) {
	withWrites := map[vsr.Op]bool{} // a submit uses two numbers, and an idle entry at most one
	c := newCluster(t, func(c *Config) {
		c.Witness = func(e vsr.Entry, _ uint64) {
			if e.Numbers > 1 {
				withWrites[e.Op] = true
			}
		}
	})
	l := c.connect(c.primary())
	clear(withWrites)
	for i := range 100 {
		l.submit(strconv.Itoa(i), 1, 10)
	}
	c.drain()
	for id := range uint64(100) {
		expect(t, "write", l.outcome(id+1), wire.Applied)
	}
	expect(t, "entries", len(withWrites), 2) // the first batch, and then all the others
}

func TestFullQueueShedsOnlyTheBusyEdge(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.EdgeQueueBytes = 4000 })
	busy, quiet := c.connect(c.primary()), c.connect(c.primary())
	for i := range 50 {
		busy.submit(strconv.Itoa(i), 1, 1000)
	}
	if queued := busy.node.Status().QueuedBytes; queued > 5200 {
		t.Fatalf("%d bytes are queued, and the limit is 4000 and one batch", queued)
	}
	id := quiet.submit("quiet", 1, 1000)
	c.drain()
	expect(t, "the busy edge's first write", busy.outcome(1), wire.Applied)
	expect(t, "the busy edge's last write", busy.outcome(50), wire.RetryLater)
	expect(t, "the quiet edge's write", quiet.outcome(id), wire.Applied)
	expect(t, "the last write, again", busy.write("49", 1, 1000), wire.Applied)
}

func TestEdgeIsBackloggedWhileItsRefusalsWait(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.EdgeQueueBytes = 4000 })
	busy, quiet := c.connect(c.primary()), c.connect(c.primary())
	for i := 0; !busy.edge.Backlogged(); i++ {
		if busy.submit(strconv.Itoa(i), 1, 10_000); i > 100 {
			t.Fatal("a megabyte waits to be refused, and the link is still to be read")
		}
	}
	expect(t, "the quiet edge is backlogged", quiet.edge.Backlogged(), false)
	c.drain()
	expect(t, "the busy edge is backlogged once answered", busy.edge.Backlogged(), false)
}

func TestCreditsAddUpAndTakeTurns(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions = 3 })
	links := []*link{c.connect(c.primary()), c.connect(c.primary()), c.connect(c.primary())}
	links[0].write("a", 1, 10)
	links[0].write("b", 1, 10)
	var got [3]uint32
	for range links {
		c.pass(TickInterval)
		sum := uint32(0)
		for i, l := range links {
			sum, got[i] = sum+l.state.Credits, got[i]+l.state.Credits
		}
		expect(t, "credits for one free slot", sum, 1)
	}
	expect(t, "turns", got, [3]uint32{1, 1, 1})
}

func TestIdleEntriesEndLeases(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions, c.Limits.Lease = 1, 2*time.Minute })
	l := c.connect(c.primary())
	l.write("a", 1, 10)
	c.pass(2*time.Minute - time.Second)
	expect(t, "credits within the lease", l.state.Credits, 0)

	head := l.node.Status().Head
	s := wire.Submit{Nonce: wire.Nonce{1}, Window: 1}
	id := l.send(wire.Batch{Probe: true}, wire.KindSubmit, "b", s.Append(nil))
	c.drain()
	expect(t, "probe", l.outcome(id), wire.RetryLater)
	expect(t, "head after the probe", l.node.Status().Head, head)

	c.pass(2 * time.Second)
	expect(t, "credits after the lease", l.state.Credits, 1)
	for _, n := range c.nodes {
		expect(t, "digest", n.Status().Digest, l.node.Status().Digest)
	}
}

func TestClusterWithoutSessionsGoesQuiet(t *testing.T) {
	c := newCluster(t, nil)
	c.pass(2 * linger)
	head := c.primary().Status().Head
	c.pass(10 * time.Second)
	expect(t, "head", c.primary().Status().Head, head)
}

func TestFullDiskRefusesWritesUntilTheyAreRead(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	request := wire.RequestNum(1)
	for ; l.write("a", request, 20_000) == wire.Applied; request++ {
		c.pass(TickInterval)
	}
	l.fill()
	if used, budget := c.disks[0].Used(), l.node.config.DiskBudget; used < budget*8/10 || used > budget {
		t.Fatalf("writes stopped at %d bytes of %d", used, budget)
	}
	c.pass(time.Minute)
	expect(t, "edges are told", l.state.Full, true)
	expect(t, "credits while full", l.state.Credits, 0)
	expect(t, "a new write", l.write("a", request, 20_000), wire.RetryLater)
	expect(t, "a retry", l.write("a", request-1, 20_000), wire.Replayed)

	p := wire.Position{Op: wire.PositionOpen, Commit: l.state.Commit, Name: []byte("all")}
	l.send(wire.Batch{Control: true}, wire.KindPosition, "reader", p.Append(nil))
	c.pass(5 * time.Second)
	expect(t, "the write, once all is read, in its old session", l.write("a", request, 20_000), wire.Applied)
	expect(t, "credits again", l.state.Credits > 0, true)
}

func TestFullBackupsStopWritesOnlyWithoutAQuorum(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	c.disks[c.backup(1)].free = 0
	c.pass(time.Second)
	expect(t, "one backup full", l.write("a", 1, 10), wire.Applied)
	c.disks[c.backup(2)].free = 0
	c.pass(time.Second)
	expect(t, "both backups full", l.write("a", 2, 10), wire.RetryLater)
	c.disks[c.backup(1)].free = 1 << 30
	c.pass(time.Second)
	expect(t, "one has room again", l.write("a", 2, 10), wire.Applied)
}

func TestLongPollWaitsForItsPrefix(t *testing.T) {
	c := newCluster(t, nil)
	w, r := c.connect(c.primary()), c.connect(c.nodes[c.backup(1)])
	read := wire.Fetch{ID: 7, Wait: 5000, Prefix: []byte("t/b")}
	r.frame(read.Append(nil))
	r.types = nil
	w.write("a", 1, 10)
	c.pass(time.Second)
	expect(t, "frames before a matching record", len(r.types), 0)
	greedy := wire.Fetch{Wait: 30_000, Prefix: []byte("none"), Room: wire.MaxFrame}
	for range wire.MaxFetchRoom/wire.MaxFrame - 1 {
		r.frame(greedy.Append(nil))
	}
	if err := r.node.Frame(r.edge, greedy.Append(nil)); !errors.Is(err, ErrFlooded) {
		t.Fatalf("a read beyond the link's room: %v", err)
	}
	w.write("b", 1, 10)
	c.pass(2 * TickInterval)
	expect(t, "records", r.records[0].Count, 1)

	read.After = r.records[0].Through
	r.frame(read.Append(nil))
	w.write("a", 2, 10)
	c.pass(6 * time.Second)
	expect(t, "records at the deadline", r.records[1].Count, 0)
	expect(t, "scanned through", r.records[1].Through, w.state.Commit)

	r.frame((&wire.Fetch{AtLeast: 1000}).Append(nil))
	c.pass(2 * fetches.Patience)
	expect(t, "a read ahead of the replica", r.records[2].Result, wire.RetryLater)
}

func TestRevocationsPrecedeTheState(t *testing.T) {
	c := newCluster(t, nil)
	early := c.connect(c.nodes[c.backup(1)])
	outcome := errors.New("no answer")
	c.primary().Commit(broker.AppendRevoke(nil, "a", 5), 1, func(_ wire.Commit, err error) { outcome = err })
	c.drain()
	expect(t, "change", outcome, nil)
	late := c.connect(early.node)
	expect(t, "a new link's first frame", late.types[0], wire.TypeRevoked)
	c.pass(time.Second)
	for _, l := range []*link{early, late} {
		if want := []wire.Revocation{{Key: wire.KeyOf("a"), IssuedBefore: 5}}; !slices.Equal(l.revoked, want) {
			t.Fatalf("got %v, want %v", l.revoked, want)
		}
	}
}

func TestDeposedPrimaryAnswersNoWriteAndFailsChanges(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	c.cut = true
	var outcomes []error
	l.node.Commit(broker.AppendRevoke(nil, "a", 5), 1, func(_ wire.Commit, err error) { outcomes = append(outcomes, err) })
	for i := range 10 {
		l.submit(strconv.Itoa(i), 1, 10)
	}
	c.pass(time.Second)
	expect(t, "answers", len(l.answers), 0)
	expect(t, "takes batches", l.state.Primary, false)
	c.cut = false
	c.pass(2 * time.Second)
	if len(outcomes) != 1 || !errors.Is(outcomes[0], ErrNotPrimary) {
		t.Fatalf("the change ended with %v", outcomes)
	}
}

// FuzzFrame checks that nothing an edge sends stops a replica or sets them apart.
func FuzzFrame(f *testing.F) {
	submit := wire.Submit{Nonce: wire.Nonce{1}, Since: 1, Window: 2, First: 1, Writes: []wire.Write{{Topic: []byte("t")}}}
	command := wire.Command{Kind: wire.KindSubmit, Name: []byte("a"), Body: submit.AppendBody(nil)}
	for _, probe := range []bool{false, true} {
		f.Add((&wire.Batch{View: 1, Probe: probe, Commands: command.Append(nil)}).Append(nil))
	}
	f.Add((&wire.Batch{View: 1, Commands: broker.AppendFull(nil, true)}).Append(nil))
	f.Add((&wire.Fetch{Wait: 10}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, _, _ := wire.Split(data, wire.MaxFrame)
		if frame == nil {
			return
		}
		c := newCluster(t, nil)
		l := c.connect(c.primary())
		_ = l.node.Frame(l.edge, frame)
		c.pass(idleEvery)
		expect(t, "full", l.state.Full, false)
		expect(t, "digest", c.nodes[c.backup(1)].Status().Digest, l.node.Status().Digest)
	})
}

func TestCatchingUpReadsAheadAndMissesNothing(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.EntryBytes = 4000 })
	w := c.connect(c.primary())
	const writes = 300
	for request := range wire.RequestNum(writes) {
		w.write("a", request+1, 1000)
		w.write("a", request+1, 1000) // a duplicate, which is logged too
	}
	c.pass(TickInterval) // for the backup to apply them
	r := c.connect(c.nodes[c.backup(1)])
	for read, next := (wire.Fetch{MaxBytes: 5000}), wire.RequestNum(1); next <= writes; {
		r.frame(read.Append(nil))
		c.drain()
		m := r.records[len(r.records)-1]
		expect(t, "result", m.Result, wire.OK)
		for data := m.Data; len(data) > 0; next++ {
			var record wire.Record
			data, _ = record.NextStamped(data)
			expect(t, "request", record.Request, next)
		}
		read.After = m.Through
	}
	expect(t, "chunks held", r.node.reads.Stats().Chunks, fetches.MaxChunks)
	c.pass(2 * fetches.ChunkLife)
	expect(t, "chunks held later", r.node.reads.Stats().Chunks, 0)
}
