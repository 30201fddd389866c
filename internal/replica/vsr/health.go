package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
)

// Health is another package's verdict on the replicas. It steers whom a Replica waits for
// and asks, and no promise depends on it. Its methods must not call the Replica.
type Health interface {
	// InStep reports whether a replica could take a failed one's place at once.
	InStep(i int) bool
	// Sound reports whether it can also be relied on to pass entries on.
	Sound(i int) bool
	// Roomier reports whether its file system is further from refusing writes than this replica's.
	Roomier(i int) bool
	// Place orders replicas whose logs are equally new: the lowest stands first.
	Place(i int) int
	// Lateness says how long the entry after op has been committed, beyond a time that is excused.
	// Above 1 a replica that lacks it is behind.
	Lateness(op Op, excused time.Duration) float64

	// Load says how unwelcome one more fetch is at a replica.
	Load(i int) balance.Load
	// Affords reports whether old entries may be fetched from it now, and Spend notes that they are.
	Affords(source int) bool
	Spend(source, bytes int)
	// Finished notes how long such a fetch has taken.
	Finished(bytes int, took time.Duration)

	// Note returns what this replica's beats should show to the others' Health.
	Note() Note
}

// A Note passes from one replica's Health to the others'. It means nothing here.
// Version 2 of the messages carries only the first of the numbers.
type Note struct {
	Flags   [3]bool
	Numbers [4]uint64
	// TableMemory is the bytes that the sender's tables may take, or 0.
	TableMemory int64
	// Unchecked says that the sender has yet to verify some of its log.
	Unchecked bool
	// LinkQueue is how long messages wait at the sender's own link, or 0 if that is not known.
	LinkQueue time.Duration
	// Applying is for how much of each second the sender has lately been applying entries.
	Applying time.Duration
	// DiskQueue is how long the sender's writes to its log have lately taken because of their size.
	DiskQueue time.Duration
	// Vouches is a hash of the name of the archive's next volume, once the sender has read its head from the store.
	Vouches uint64
}

// A Sight is what a replica knows of another, or of itself.
type Sight struct {
	Live     bool // it has been heard lately; the rest is as it was then
	Member   bool
	Leading  bool
	Governed bool // it is in this view, and hears its primary
	Able     bool // it could lead at once
	Stalled  bool // a write to its disk has hung
	Roomless bool // its disk may hold no more
	Head     Op   // its log ends here
	Done     Op   // it has synced and applied the log through here
	Unsynced Op   // how many entries wait for its disk
	Hears    uint64
	// Awaited is set at a primary. It is the age of the oldest entry that the replica has yet to sync, of those in memory.
	Awaited time.Duration
	// These two are set only in its sight of itself. See paths.go.
	Outreached bool          // it is hindered, and a peer that could lead is not
	Blocked    bool          // it is hindered just now, and not only by doubts
	Trip       time.Duration // of a message there and back
	Trips      Trips
	Note       Note
}

// Trips sums up all the round trips of beats to a peer, with the time that they waited in queues.
type Trips struct {
	Count int
	Total time.Duration
}

// Sight describes a replica.
func (r *Replica) Sight(i int) Sight {
	if i == r.cfg.Index {
		return Sight{
			Live: true, Member: r.member(), Leading: r.mode == leading, Governed: !r.complaining(), Able: r.able(),
			Stalled: r.diskStalled(), Roomless: r.roomless(), Head: r.log.head().Op, Done: r.done(), Unsynced: r.log.head().Op - r.writer.synced,
			Outreached: r.outreached(), Blocked: r.blocked(), Awaited: r.awaited(r.writer.synced),
		}
	}
	p := &r.peers[i]
	current := p.View == r.meta.View
	s := Sight{
		Live: r.live(i), Member: p.Member, Leading: p.Leading && current, Governed: current && !p.Complaining,
		Able: p.Able, Stalled: p.Stalled, Roomless: p.Roomless, Head: p.Head.Op, Done: p.Done, Hears: p.Hears, Trip: p.distance(&r.cfg), Trips: p.trip.all, Note: p.Note,
		Awaited: r.awaited(r.primary.acked[i]),
	}
	if p.Acked > 0 {
		s.Unsynced = p.Head.Op - min(p.Acked, p.Head.Op)
	}
	return s
}

func (r *Replica) awaited(synced Op) time.Duration {
	if r.mode != leading {
		return 0
	}
	return r.age(synced + 1)
}

// An Outlook is how far the log has got, as one replica knows.
type Outlook struct {
	View    View
	Primary int // -1 while none is known to work
	// Head and Commit are the primary's, and Applied is this replica's.
	Head, Commit, Applied Op
	// AppliedBytes and AppliedNumbers are the totals of the entries that this run has applied.
	AppliedBytes, AppliedNumbers int64
	Mending                      bool // it is fetching entries that it should already hold
	Checkpointing                bool
	Applying                     time.Duration // in all, for how long this run has had entries on its apply lane
	Hitches                      float64       // likewise the squares of the seconds by which writes to its log took longer than the disk needed
	DiskLoad                     float64       // and of the seconds that the disk needed for their bytes
	Rest                         time.Duration // how far apart its ticks may be while it rests, or else 0

	// These are set at a primary. Unanswered is the age of its oldest entry that is not yet
	// applied, and Quickest the least time that an entry of its view has taken to commit.
	Unanswered, Quickest time.Duration
	Step                 time.Duration // that a quorum takes for a round trip and a write to the log
	Elected              bool          // and not chosen by its predecessor
	HandingOver          bool
}

// Outlook describes the log.
func (r *Replica) Outlook() Outlook {
	a := &r.applier
	o := Outlook{
		View: r.meta.View, Primary: -1, Head: max(r.log.head().Op, r.backup.head), Commit: max(r.commit, r.backup.commit),
		Applied: a.finished, AppliedBytes: a.bytes, AppliedNumbers: a.numbers, Mending: r.repair.from != 0,
		Checkpointing: r.saver.busy, Applying: a.busyTime(r.now), Hitches: r.writer.hitches.squares, DiskLoad: r.writer.hitches.loadSquares,
	}
	if r.pulse.rest.resting {
		o.Rest = min(r.cfg.restingBeat(), r.cfg.Scrub)
	}
	if r.hasPrimary() {
		o.Primary = r.cfg.primaryOf(r.meta.View)
	}
	if r.mode == leading {
		o.Elected, o.Step = r.meta.View != r.inherited, r.tempo().quorumWrite()+r.tempo().quorumTrip()
		o.Unanswered, o.Quickest, o.HandingOver = r.age(a.finished+1), r.primary.quickest, r.primary.heir.chosen
	}
	return o
}

// done returns the op through which this replica has synced and applied the log.
func (r *Replica) done() Op { return min(r.writer.synced, r.applier.finished) }

// spares returns how many of the other replicas are in step, beyond a quorum.
func (r *Replica) spares() int {
	spares := -r.cfg.quorum()
	for i := range r.cfg.Replicas {
		if r.live(i) && r.health.InStep(i) {
			spares++
		}
	}
	return spares
}
