package sim

import (
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const ms = time.Millisecond

// A plan is everything that a seed decides before the run. Each seed leaves
// some kinds of fault out, since one kind can hide another.
type plan struct {
	Replicas, Edges, Gateways, Consumers int

	// Group, if set, makes the world one group of several. They share nothing but their edges.
	Group wire.Group

	Limits      broker.Limits
	VSR         vsr.Config
	SegmentSize int64
	CacheSize   int
	Preloads    bool // a replica loads its checkpoint while it opens its disk, and not afterwards
	DiskBudget  int64
	EntryBytes  int
	ManyTopics  int
	BatchBytes  int // if it is 0, each edge draws its own

	Postponement replica.Postponement // see postpone.go

	// Memory, if set, is what each replica has for its tables, and Growth says which limits grow: see growth.go.
	Memory []int64
	Growth broker.Growth

	// UpgradeBy, if set, is when every replica has been upgraded from the oldest format that nodes work in.
	UpgradeBy time.Duration
	// Marks is the chance that a write has a tag, and that it has a deadline.
	Marks float64

	// ClockRate is how many seconds of the cluster's time pass in one, as datagrams
	// see it. With 0 the gateways use none.
	ClockRate int

	// Leasing is the share of gateways that never yield. Holders never give up a slot.
	Leasing float64
	Holders int

	Peers, Clients weather
	Disk           time.Duration // typical time of a lane's job

	Archived   bool    // the cluster has an archive: see archive.go
	GivesUp    bool    // its operator gives up some of that: see giveup.go
	Strays     float64 // the share of writes that nobody may read for long: see kept.go
	WriteEvery time.Duration
	Silence    float64 // chance that a gateway falls silent just after writing
	FaultEvery time.Duration
	Pieced     float64       // the chance that a write does not fit one datagram
	Waiting    bool          // an edge that does not hear the cluster keeps new gateways waiting, where an older one refuses them
	Length     time.Duration // of the time with faults
	Faults     []string
}

// weather is how a network treats each message.
type weather struct {
	Delay                 time.Duration // at most, unless it is late
	Loss, Duplicate, Late float64
	Lateness              time.Duration
}

func pick[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

func drawWeather(r *rand.Rand, delay time.Duration) weather {
	return weather{
		Delay: delay, Loss: pick(r, 0, 0, 0.01, 0.05, 0.15), Duplicate: pick(r, 0, 0.02, 0.1),
		Late: pick(r, 0, 0.005, 0.05), Lateness: pick(r, 100*ms, 600*ms, 3*time.Second),
	}
}

func drawPlan(r *rand.Rand) plan {
	p := plan{
		Replicas: pick(r, 5, 5, 5, 3), Edges: pick(r, 1, 2), Gateways: 2 + r.IntN(7), Consumers: pick(r, 0, 1, 2, 4),
		Limits: broker.Limits{
			Sessions: pick(r, 1, 2, 3, 4, 16), Lease: pick(r, 150*ms, 400*ms, time.Second, 2*time.Second),
			Receipts: pick(r, 0, 1, 3, 64, 64), Topics: pick(r, 3, 64), KeepBytes: pick[int64](r, 0, 0, 4096),
		},
		VSR: vsr.Config{
			Heartbeat: 40 * ms, Suspect: 150 * ms, Scrub: pick(r, 50*ms, time.Second), DigestEvery: 1,
			PipelineBytes: pick[int64](r, 1024, 1<<20), PipelineEntries: pick(r, 2, 8, 64),
			TailBytes: pick[int64](r, 1, 2048, 1<<20), ChunkBytes: pick(r, 512, 2048, 16384),
			CheckpointBytes: pick[int64](r, 1024, 4096, 16384, 1<<20),
		},
		SegmentSize: pick[int64](r, 1024, 4096, 32768), CacheSize: pick(r, -1, 2048),
		Preloads: true, DiskBudget: 1 << 30, EntryBytes: pick(r, 0, 256),
		Peers: drawWeather(r, pick(r, 1*ms, 5*ms, 20*ms)), Clients: drawWeather(r, pick(r, 1*ms, 20*ms, 80*ms)),
		Disk:       pick(r, 200*time.Microsecond, 2*ms, 10*ms),
		Silence:    pick(r, 0, 0.05, 0.3),
		WriteEvery: pick(r, 60*ms, 200*ms, 700*ms), FaultEvery: pick(r, 60*ms, 200*ms, 500*ms),
		Length: pick(r, 2*time.Second, 4*time.Second, 6*time.Second),
	}
	if p.Consumers > 0 && p.SegmentSize <= 4096 && r.IntN(3) == 0 {
		p.DiskBudget = 96 << 10 // the first consumer reads every topic, so room can be made
	}
	if r.IntN(4) == 0 {
		p.addStrays(r)
	}
	p.ClockRate = pick(r, 0, 0, 1, 20)
	p.Leasing = pick(r, 0, 0, 0.5, 1)
	if p.Leasing == 0 && p.Limits.Receipts >= ampleReceipts {
		p.Holders = pick(r, 0, 1, 4)
	}
	p.Waiting = pick(r, true, true, true, false)
	p.UpgradeBy, p.Marks = pick(r, 0, 0, 0, p.Length/2), pick(r, 0, 0.1, 0.5)
	share := pick(r, 0.2, 0.5, 0.9)
	for _, f := range faults {
		if r.Float64() < share {
			p.Faults = append(p.Faults, f.name)
		}
	}
	if p.ClockRate > 0 && p.DiskBudget >= 1<<30 {
		p.Pieced = pick(r, 0, 0.05, 0.2)
	}
	return p
}
