// Package replica is one replica without I/O: replication and the broker, and
// what stands between them and the edges. The server and the simulator drive
// the same Node.
//
// A Node is not safe for concurrent use. Only the work that it hands to its
// Host runs beside it.
package replica

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/fetches"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// TickInterval is how often a host calls Tick.
const TickInterval = 5 * time.Millisecond

// A Host is the node's clock, network and goroutines.
type Host interface {
	vsr.Host
	// Spawn is Run for work that needs no order and may wait for the disk.
	Spawn(work, done func())
}

// A Disk is the replica's store.
type Disk interface {
	fetches.Disk
	// Used returns, without waiting, the bytes that count against the budget.
	Used() int64
	// Free returns how many more bytes it could take, its reserve among them.
	Free() (int64, error)
	// Checkpoints returns, without waiting, their part of Used.
	Checkpoints() int64
	// Expect says, without waiting, about how large the next checkpoints will be.
	Expect(checkpoint int64)
	// MakeRoom gives up files that only save time, so far as they would exceed
	// the budget or leave the file system less than wantFree bytes.
	MakeRoom(budget, wantFree int64) error
	// PresumeReplaced lets MakeRoom delete unreadable segments that have only probably been fetched again.
	PresumeReplaced(budget, wantFree int64) error
	// GiveUpUnreadable deletes one that has not.
	GiveUpUnreadable() (deleted bool, _ error)
	// HoldReserve allocates so many pieces of a size, or as many as there is space for.
	HoldReserve(pieces int, size int64) error
	// Economize says, without waiting, whether saving space is worth more time.
	Economize(short bool)
	// Reserve returns, without waiting, how much of that is left.
	Reserve() int64
	// Unchecked returns, without waiting, how many bytes of log it has yet to verify.
	Unchecked() int64
	// CheckNext verifies some of those, and returns how many.
	CheckNext() (int64, error)
}

// Config describes a Node. The zero value of any field after DiskBudget takes
// its default.
type Config struct {
	vsr.Config
	Limits     broker.Limits // committed if this node is a new cluster's first primary
	DiskBudget int64
	// BackupKeys is the prefix for ExpectedBackups. The primary keeps log for those while it has room.
	BackupKeys string

	// Growth is committed with Limits.
	Growth broker.Growth
	// TableMemory returns, without waiting, the bytes that the tables may take on this machine; 0, for not known.
	TableMemory func() int64

	// Format is the newest cluster format that the node turns to; the latest.
	Format wire.Format
	// SwitchAfter is how long every replica and every connected edge must have
	// understood a newer format before the primary turns to it. Older edges that are
	// only reconnecting to a new primary are back long before. 5 s.
	SwitchAfter time.Duration
	// Wall reads the machine's wall clock; the host's clock, counted from 1970.
	Wall func() time.Time
	// Elapsed reads a clock that never goes back and counts the machine's suspends; the host's clock.
	Elapsed func() time.Duration
	// EntryBytes of commands make an entry full; 1 MiB, which is the most.
	EntryBytes int
	// EdgeQueueBytes from one edge, and four times as much from all, may wait
	// for the log. Further batches are answered without it. 16 MiB.
	EdgeQueueBytes int

	// Fetch reads the archive's stores, and ArchiveCacheBytes of what it has read are kept; coldlog.CacheBytes.
	Fetch             coldlog.Fetcher
	ArchiveCacheBytes int

	// From ManyTopics on, the primary paces the sweep by the room on its disk, and clears old log without waiting for it; 200,000.
	ManyTopics int

	// Postponement says when a checkpoint waits.
	Postponement Postponement

	// Preferred, if set, is the replica that should lead while nothing speaks against it.
	Preferred *int

	// Group is the index of the node's group.
	Group int
	// OneOfSeveral says that the cluster has other groups, with which this one changes its format.
	OneOfSeveral bool

	// OnCopy says that the disk is a copy of the one that the replica last ran on: see putback.go.
	OnCopy bool

	// Witness, if set, is shown each applied entry and the state's digest after it.
	Witness func(e vsr.Entry, digest uint64)
}

func (c Config) withDefaults() Config {
	// The other half of an entry is room for the verdicts of any earlier one.
	const maxEntryBytes = vsr.MaxBody / 2
	c.EntryBytes = min(cmp.Or(c.EntryBytes, maxEntryBytes), maxEntryBytes)
	c.Format = cmp.Or(c.Format, wire.LatestFormat)
	c.SwitchAfter = cmp.Or(c.SwitchAfter, 5*time.Second)
	c.EdgeQueueBytes = cmp.Or(c.EdgeQueueBytes, 16<<20)
	c.ManyTopics = cmp.Or(c.ManyTopics, manyTopics)
	c.Postponement = c.Postponement.withDefaults()
	if c.TableMemory == nil {
		c.TableMemory = func() int64 { return 0 }
	}
	if c.CheckpointBytes == 0 {
		c.CheckpointBytes, c.MostCheckpointBytes = min(256<<20, c.DiskBudget/16), c.DiskBudget/8
	}
	return c
}

// A Node is one replica.
type Node struct {
	config  Config
	host    Host
	disk    Disk
	vsr     *vsr.Replica
	health  *health.Monitor
	machine machine

	applied   applied
	view      vsr.View
	term      *term // nil unless this node is the primary
	edges     edges
	sharing   int // see wire.Sharing; 0 until an edge has said
	formats   FormatGate
	clock     *clock.Keeper
	reads     *fetches.Scheduler
	budget    diskUse
	counts    Counts
	history   History
	witness   witness
	checker   logChecker
	archivist *archivist
	revoked   RevocationFeed
}

// Counts are totals since the node started.
type Counts struct {
	Views   uint64 // entered, whether or not they came to have a primary
	Entries uint64 // proposed
	Shed    uint64 // batches answered without the log, for want of queue or disk
	// KeptCopied is the bytes of kept records that it has put in the log, the first time or again.
	KeptCopied uint64
}

// New returns a node that starts from what its disk held. Check Err.
func New(config Config, host Host, disk Disk, found vsr.Recovered) *Node {
	n := &Node{config: config.withDefaults(), host: host, disk: disk, machine: machine{broker: broker.New(), witness: config.Witness}}
	if config.Elapsed == nil {
		n.config.Elapsed = host.Now
	}
	if config.Wall == nil {
		n.config.Wall = func() time.Time { return time.Unix(0, int64(host.Now())) }
	}
	n.formats = FormatGate{log: &n.applied, now: host.Now, newest: n.config.Format, index: config.Index, replicas: config.Replicas, oneOfSeveral: config.OneOfSeveral}
	n.history = History{log: &n.applied, now: host.Now, copied: config.OnCopy, found: found.Head.Last}
	n.revoked = RevocationFeed{log: &n.applied, broker: n.machine.broker, edges: &n.edges, date: n.Date, wall: n.config.Wall}
	n.archivist = newArchivist(n)
	n.reads = fetches.New(fetches.Config{
		EntryBytes: n.config.EntryBytes, CheckpointBytes: n.config.CheckpointBytes, Foreign: n.history.noteNumber, Allowance: ownDisk{n},
		NewDecoder: func() logread.Decoder { return n.machine.broker.NewDecoder() }, Serving: n.serving, Archive: n.archivist.cache,
	}, host, disk)
	n.setApplied(n.machine.report())
	n.clock = clock.New(clock.Config{Replicas: config.Replicas, Wall: n.config.Wall, Elapsed: n.config.Elapsed, Log: n.loggedTime})
	n.budget.Read(budget.Reading{Budget: config.DiskBudget})
	n.config.Copied = n.history.OnCopy
	n.config.Preloaded, n.config.PreloadedBytes = n.machine.adopt(found)
	n.config.Unchecked, n.checker.began = disk.Unchecked, host.Now()
	n.config.ColdSkip, n.config.ColdView = n.coldSkip, n.coldView
	n.config.Deadline, n.config.Clock = broker.Deadline, n.clock.DeadlineClock
	n.config.CheckpointWaits = n.checkpointWaits
	n.health = health.New(health.Config{
		Index: config.Index, Replicas: config.Replicas, Preferred: config.Preferred, LeastRate: cmp.Or(config.ChunkBytes, vsr.MaxChunkBytes) / 2,
		Forbearance: config.Forbearance(),
	}, host.Now())
	n.vsr = vsr.New(n.config.Config, observed{host, n}, disk, &n.machine, reporter{n.health, n}, found)
	n.vsr.SetRoom(n.budget.BackupRoom()) // entries may come before the first tick
	n.view, _ = n.vsr.Leading()
	return n
}

// Err returns why the node has stopped, or nil.
func (n *Node) Err() error {
	if fork := n.fork(); fork != nil {
		return n.witness.outcome(fork)
	}
	return n.vsr.Err()
}

// Tick moves the timers.
func (n *Node) Tick() {
	if n.fork() != nil {
		n.testify()
		return
	}
	n.clock.Tick()
	n.vsr.Tick()
	n.watchDisk()
	n.judgeHealth()
	n.keep()
	n.archivist.tick()
	n.raiseFormat()
	n.growTables()
	n.checkLog()
	n.reads.Tick()
	n.proceed()
	n.revoked.tick()
	n.announceRegularly()
}

// Step handles a message from another replica.
func (n *Node) Step(from int, m vsr.Message) {
	if n.fork() != nil {
		n.witness.hear(n.host.Now(), m)
	} else if contradiction, ok := m.(*vsr.Contradiction); ok {
		n.hearContradiction(from, contradiction)
	} else {
		n.vsr.Step(from, m)
	}
	n.proceed()
}

// Arriving is [vsr.Replica.Arriving].
func (n *Node) Arriving(from int, start []byte) { n.vsr.Arriving(from, start) }

// PeerDown says that the connection carrying a peer's beats has closed.
func (n *Node) PeerDown(peer int) {
	n.formats.peers[peer] = 0 // its clock still counts, or this node's own could be left to decide alone
	n.vsr.PeerDown(peer)
	n.proceed()
}

// proceed ends every event with whatever the new state allows.
func (n *Node) proceed() {
	n.followView()
	n.watchDisks()
	n.confirmBarriers()
	n.announceChanges()
	n.propose()
}

// observed is the host as replication sees it. It lets the node act on what
// each finished job has changed.
type observed struct {
	vsr.Host
	node *Node
}

func (o observed) Run(lane vsr.Lane, work, done func()) {
	n := o.node
	if lane != vsr.LaneApply {
		o.Host.Run(lane, work, func() {
			done()
			n.proceed()
		})
		return
	}
	var report applied
	var err error
	o.Host.Run(lane, func() {
		if n.machine.broker.Err() == nil {
			work()
		}
		report, err = n.machine.report(), n.machine.broker.Err()
	}, func() {
		if err != nil {
			n.vsr.Stop(err)
			return
		}
		done()
		n.absorb(report)
		n.proceed()
	})
}

func (n *Node) setApplied(report applied) {
	report.newborn = report.splits.Enter(&report.lineups, n.config.Lineup)
	n.applied, n.applied.answered = report, nil
	n.reads.Advance(fetches.Applied{Op: report.op, Commit: report.commit, Floor: report.floor, Archive: report.archive.List})
}

// absorb takes in the broker's new state, and delivers the answers behind it.
func (n *Node) absorb(report applied) {
	n.setApplied(report)
	if t := n.term; t != nil && t.first != 0 && report.op >= t.first {
		n.clock.Logged()
	}
	n.followLineups()
	n.history.watch(n.edges.list)
	n.announceChanges() // so that whoever acts on an answer finds every edge up to date
	for _, p := range report.answered {
		n.deliver(p)
	}
}
