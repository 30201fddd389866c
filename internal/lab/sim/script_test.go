package sim

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var stream = flag.Uint64("stream", 2, "the stream of random numbers for the stories, which should pass with any")

func storyRandom() *rand.Rand { return rand.New(rand.NewPCG(1, *stream)) }

// calmPlan is a cluster in which nothing goes wrong unprompted.
func calmPlan() plan {
	return plan{
		Replicas: 5, Edges: 1, Gateways: 3, Leasing: 1,
		Limits:      broker.Limits{Sessions: 16, Lease: 30 * time.Second, Receipts: 64, Topics: 64},
		VSR:         vsr.Config{DigestEvery: 1, CheckpointBytes: 4096, TailBytes: 1024, ChunkBytes: 1024},
		SegmentSize: 2048, CacheSize: -1, DiskBudget: 1 << 30,
		Peers: weather{Delay: ms}, Clients: weather{Delay: ms}, Disk: ms,
	}
}

// script runs a story on a calm cluster, under the oracle. Afterwards it heals
// the cluster and requires that every replica holds every write. The story gets
// the primary, then the backups.
func script(t *testing.T, p plan, story func(w *World, cast []*machine)) *World {
	t.Helper()
	var trace strings.Builder
	w := newWorld(storyRandom(), p, &trace)
	w.guard(func() {
		w.start()
		w.put()
		w.settle()
		first := w.primary().index
		story(w, slices.Concat(w.machines[first:], w.machines[:first]))
		for _, m := range w.machines {
			m.resume()
			m.start()
		}
		w.finish()
	})
	if w.Err != nil {
		t.Fatalf("%s%v", trace.String(), w.Err)
	}
	return w
}

// until runs the world until something is so.
func (w *World) until(what string, done func() bool) {
	for end := w.now + 20*time.Second; !done(); w.runFor(ms / 4) {
		if w.now > end {
			w.failf("waited in vain until %s", what)
		}
	}
}

// put makes a write and waits for its acknowledgement.
func (w *World) put() {
	wr := w.devices[0].write(topics[0])
	w.until("a write was acknowledged", func() bool { return wr.told })
}

// settle waits until every replica is normal and current.
func (w *World) settle() {
	w.until("all replicas were normal", func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.lacking() != "" })
	})
}

func (w *World) expect(ok bool, what string) {
	if !ok {
		w.failf("expected that %s", what)
	}
}

func (m *machine) leads() bool { return !m.dead && m.node.Status().IsPrimary }

// restartOn crashes the machine and starts it after harm is done to its disk.
func (m *machine) restartOn(harm func(*machine)) {
	m.crash(true)
	m.bad = true
	harm(m)
	m.start()
}

// An envelope is a message that a story has taken from the network.
type envelope struct {
	from, to int
	message  vsr.Message
}

func (m *machine) deliver(from int, message vsr.Message) { m.receive(m.w.machines[from], message) }

func (w *World) redeliver(list []envelope) {
	for _, e := range list {
		w.machines[e.to].node.Step(e.from, e.message)
	}
}
