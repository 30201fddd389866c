package admin

import (
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/replica/healing"
)

// The values of [Status.Status].
const (
	Normal      = "normal" // serving
	ViewChange  = "view_change"
	Recovering  = "recovering" // started, and not yet rejoined
	ColdStart   = "cold_start" // no view can form without every replica that is not excused
	PutBack     = "put_back"   // stopped, because the group may have been put back to old disks
	Unreachable = "unreachable"
)

// Status is one replica's account of itself.
type Status struct {
	Index     int    `json:"index"`
	Status    string `json:"status"`
	View      uint64 `json:"view"`
	IsPrimary bool   `json:"is_primary"` // of View, and taking writes
	// Whole says that its disk lacks nothing that it should hold. It is false from
	// when the disk is found empty or damaged until its peers have mended it.
	Whole bool `json:"whole"`
	// WaitingFor lists the replicas without which it cannot go on, and Waiting
	// says in a phrase what it waits for. Both are empty when all is normal.
	WaitingFor []int  `json:"waiting_for,omitempty"`
	Waiting    string `json:"waiting,omitempty"`
	// Hinderers lists, unless it is normal, the replicas that could not vote with it: it is out of touch with them,
	// their disks hang, or they keep exiting. Damaged says that a cold start counts its own disk as a bad one.
	Hinderers []int `json:"hinderers,omitempty"`
	Damaged   bool  `json:"damaged,omitempty"`
	// Joiners lists, likewise, those that have been admitted, and will count once they have copied the log.
	Joiners []int `json:"joiners,omitempty"`
	// Opening says that it is still checking its data folder, and knows nothing else yet.
	Opening bool `json:"opening,omitempty"`
	// Arriving says that this is a replica's new machine, which has yet to take over from the old.
	Arriving bool `json:"arriving,omitempty"`
	// Moving is set by the operator's client, if the old machine answered. It says how far the new one is.
	Moving  string  `json:"moving,omitempty"`
	Lineups Lineups `json:"lineups,omitzero"`
	Splits  Splits  `json:"splits,omitzero"`
	// Moves has where each replica is, once any has moved.
	Moves []config.Residence `json:"moves,omitempty"`
	// MovePlans has the moves that its log knows to be asked for, and that have not happened.
	MovePlans []MovePlan `json:"move_plans,omitempty"`
	// Run names this run of its process. LastNumber is the highest commit number in its log,
	// committed or not. SetAside counts the entries that it gave up and saved after a cold start.
	Run        string `json:"run,omitempty"`
	LastNumber uint64 `json:"last_number"`
	SetAside   uint64 `json:"set_aside_entries,omitempty"`
	// Copies are the second processes that have lately tried to pass for its peers.
	Copies []Copy `json:"copies,omitempty"`

	// Format is the cluster format. While a
	// newer one is held back, FormatAwaits lists the replicas that are older or away,
	// and OldEdgeLinks counts its links from older edges.
	Format       int   `json:"format"`
	FormatAwaits []int `json:"format_awaits,omitempty"`
	OldEdgeLinks int   `json:"old_edge_links,omitempty"`
	// AwaitsGroups says that no edge has found the other groups ready for the newer one.
	AwaitsGroups bool `json:"format_awaits_groups,omitempty"`
	// LatestFormat is the newest that the replica's build knows.
	LatestFormat int `json:"latest_format"`

	Commit     uint64 `json:"commit"` // highest applied commit number
	Digest     string `json:"digest"` // of the state at Commit, in hexadecimal; empty just after loading a checkpoint
	Op         uint64 `json:"op"`     // last entry in the log
	Checkpoint uint64 `json:"checkpoint_op"`
	// Synced is the last entry that is durable on its disk; nil from a replica too old to say.
	Synced *uint64 `json:"synced_op,omitempty"`
	// UncheckedBytes is how much of its log it has yet to verify since it started, if nothing else keeps it from being Whole.
	UncheckedBytes int64 `json:"unchecked_bytes,omitempty"`
	// WritingMS is how long the present write to its log has taken so far.
	WritingMS int64 `json:"writing_ms"`

	// Margin is how many more replicas can fail before writes stall, and Standings says
	// of each replica whether it counts. They are what this replica sees; the primary
	// sees best. A replica too old to say leaves them out.
	Margin    *int       `json:"margin,omitempty"`
	Standings []Standing `json:"standings,omitempty"`
	// Shortage is set at a primary for which writes are queueing.
	Shortage *Shortage `json:"shortage,omitempty"`

	Sessions     int    `json:"sessions"`
	Yielded      int    `json:"yielded_sessions"` // of Sessions: they end whenever their slots are wanted
	Lapsed       int    `json:"lapsed_sessions"`  // of Sessions: their leases have run out
	SessionBytes int64  `json:"session_bytes"`
	Receipts     int    `json:"receipts"` // credentials remembered
	ReceiptBytes int64  `json:"receipt_bytes"`
	Topics       int    `json:"topics"`
	Consumers    int    `json:"consumers"`
	Revocations  int    `json:"revocations"`
	Limits       Limits `json:"limits"`
	// Capacity is absent while a replica opens its folder.
	Capacity *Capacity `json:"capacity,omitempty"`
	// ForgetfulMQTT is absent while there is no such client.
	ForgetfulMQTT *ForgetfulMQTT `json:"forgetful_mqtt,omitempty"`
	Backups       []Backup       `json:"backups,omitempty"` // on the primary
	Archive       *Archive       `json:"archive,omitempty"`
	// Healing is at a primary, once a spare has been enrolled.
	Healing  *healing.Status `json:"healing,omitempty"`
	Rebuilds healing.Counts  `json:"rebuilds,omitzero"`

	// Register is how much of the authority's register the cluster has been told of. See [Followers].
	Register registry.RegisterMark `json:"register,omitzero"`

	// ShutOut has the revocations of its group's replicas, and of spares.
	ShutOut config.ShutOut `json:"shut_out,omitempty"`

	// OnCopy says that its data folder is a copy, which a cold start counts as damaged until an operator confirms it.
	OnCopy bool `json:"on_copy,omitempty"`
	// OfEarlierStay says that this copy was left on its host before the replica was moved or replaced.
	OfEarlierStay bool `json:"of_earlier_stay,omitempty"`
	// PutBack is the proof of old disks that has stopped it.
	PutBack *LostHistory `json:"put_back,omitempty"`
	// History is set once the group has gone back in time. While RestoreUnfinished, it releases no record.
	History           *History `json:"history,omitempty"`
	RestoreUnfinished bool     `json:"restore_unfinished,omitempty"`
	// Unasked is wire.State.Unasked.
	Unasked bool `json:"salvaged_beside_stopped_group,omitempty"`
	// Salvaged is the replica's salvaged.Book, for operators whose folders are older.
	Salvaged []byte `json:"salvaged,omitempty"`
	// LostHistory is set for a day after the replica last met a commit number that its log has lost.
	LostHistory *LostHistory `json:"lost_history,omitempty"`

	Clock     Clock     `json:"clock"`
	Retention Retention `json:"retention"`
	Log       Log       `json:"log"`
	Counters  Counters  `json:"counters"`
	Edges     int       `json:"edges"` // connected to it

	Listen config.ReplicaAddresses `json:"listen,omitzero"` // from its node.toml

	// RevocationsUnsaved says that some applied revocation is not yet stored beside the data folder.
	RevocationsUnsaved bool `json:"revocations_unsaved,omitempty"`
	// SaveErrors says why files beside the data folder could not be saved at the last try.
	SaveErrors []string `json:"save_errors,omitempty"`

	// Serve fills these in.
	Version            string    `json:"version"`
	PeakMemory         uint64    `json:"peak_memory_bytes,omitempty"` // the most resident since it started; Linux only
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	// CertificateIssued is in Unix nanoseconds. A [Client] takes it from the connection.
	CertificateIssued uint64 `json:"-"`
	// Spare and SpareName are the peer address and the name in its certificate, if that is a spare's. They are from the connection too.
	Spare     string `json:"-"`
	SpareName string `json:"-"`
}

// A Copy is a process that has a replica's certificate, and is not the one at its address.
type Copy struct {
	Replica int    `json:"replica"`
	From    string `json:"from"` // the address that it connects from
}

// KnownToLack reports whether the replica knows that its disk lacks something, rather than having yet to check it.
func (s Status) KnownToLack() bool { return !s.Whole && s.UncheckedBytes == 0 }

// stalledAfter is far longer than a working disk takes over a write and its sync.
const stalledAfter = 2 * time.Second

// Stalled reports whether the replica's disk has stopped answering. Such a replica
// is still normal, but counts towards no quorum.
func (s Status) Stalled() bool { return s.WritingMS >= stalledAfter.Milliseconds() }

// A LostHistory is evidence that the cluster started from old copies of its disks.
type LostHistory struct {
	SharedThrough uint64 `json:"shared_through"` // the last commit number that those copies had
	Seen          uint64 `json:"seen"`           // a later one, which a client or an edge has seen
}

// Limits are the replicated limits now in force.
type Limits struct {
	Sessions int   `json:"sessions"`
	LeaseMS  int64 `json:"lease_ms"`
	Receipts int   `json:"receipts"`
	Topics   int   `json:"topics"`
}

// Retention says when unread records may be dropped. Zero means never.
type Retention struct {
	MinAgeMS int64 `json:"keep_at_least_ms,omitempty"`
	MaxAgeMS int64 `json:"max_age_ms"`
	MaxBytes int64 `json:"max_bytes"`
	// Archive is the URL of the store to which unread records may move.
	Archive string `json:"archive,omitempty"`
}

// Log describes the records that a replica holds.
type Log struct {
	Floor  uint64 `json:"floor"` // records at or below this commit number may be gone
	Bytes  int64  `json:"bytes"` // counted against the budget
	Budget int64  `json:"budget"`
	// Capacity is the Bytes at which writes stop, by the budget or by the file system, and OfFileSystem says that it is the latter.
	Capacity     int64 `json:"capacity_bytes"`
	OfFileSystem bool  `json:"limited_by_file_system,omitempty"`
	Full         bool  `json:"full"` // some or all new writes are told to retry later
	// Refused says whose, from the primary. Holders names the credentials that are refused first, largest first.
	Refused string      `json:"refused,omitempty"`
	Holders []LogHolder `json:"holders,omitempty"`
	// FullBecause is "log", or one of the Full constants.
	FullBecause     string `json:"full_because,omitempty"`
	CheckpointBytes int64  `json:"checkpoint_bytes"` // their part of Bytes
	FreeBytes       int64  `json:"free_bytes"`       // on the file system
	// Kept records are unread ones from below the floor. KeptFull, from the primary,
	// says that there is no room for the next, so they hold the log.
	KeptRecords int64 `json:"kept_records"`
	KeptBytes   int64 `json:"kept_bytes"`
	KeptLimit   int64 `json:"kept_limit_bytes"`
	KeptFull    bool  `json:"kept_full"`
	// What keeps the floor from rising, if anything: a named consumer, or else
	// a topic that no named consumer covers. Both are left out while the disk is
	// full for a cause that releasing records would not mend.
	PinnedByConsumer string `json:"pinned_by_consumer,omitempty"`
	PinnedByTopic    string `json:"pinned_by_topic,omitempty"`
	// PinnedByFollowed, in their place, is a prefix that a gateway was issued to follow and has no position on.
	PinnedByFollowed string `json:"pinned_by_followed_prefix,omitempty"`
}

// A LogHolder is a credential whose writes take up much of the log that cannot be released.
type LogHolder struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"` // an estimate
}

// The values of [Log.Refused].
const (
	RefusedHolders  = "holders"
	RefusedOrdinary = "all_but_priority"
	RefusedAll      = "all"
)

// The values of [Log.FullBecause] that are not the log itself.
const (
	FullOfCheckpoints = "checkpoints"
	FullFileSystem    = "file_system"
	FullElsewhere     = "other_replicas"
)

// Counters only rise while a process lives.
type Counters struct {
	Writes        uint64 `json:"writes"`     // took effect
	Duplicates    uint64 `json:"duplicates"` // retries answered without running again
	Registrations uint64 `json:"registrations"`
	Refusals      uint64 `json:"refusals"` // registrations told to retry later
	Evictions     uint64 `json:"evictions"`
	Yields        uint64 `json:"yields"`            // sessions that gave up a slot that was wanted
	Slotless      uint64 `json:"slotless_sessions"` // that opened and ended within one command
	ViewChanges   uint64 `json:"view_changes"`

	Entries         uint64 `json:"entries"`           // proposed as the primary
	BatchesShed     uint64 `json:"batches_shed"`      // answered without the log, for want of queue or disk
	MessagesDropped uint64 `json:"messages_dropped"`  // found a peer's queue full
	ReadErrors      uint64 `json:"read_errors"`       // reads that its disk has failed
	Repairs         uint64 `json:"repairs"`           // stretches of log fetched to fill holes
	Transfers       uint64 `json:"transfers"`         // checkpoints fetched from peers
	KeptCopied      uint64 `json:"kept_copied_bytes"` // of kept records that it put in the log as the primary

	LateEntries uint64 `json:"late_entries"` // requests for entries that were late
	Detours     uint64 `json:"detours"`      // times that it had one backup pass an entry to another
	// Outlines are the entries that it put together from edges' copies, and WrongCopies those that then differed from the primary's.
	Outlines    uint64 `json:"outlines"`
	WrongCopies uint64 `json:"wrong_copies"`
	Fences      uint64 `json:"fences"` // replicas that it has fenced as the primary
	// MemoryPutBack counts the times that a peer showed it to have been put back to a snapshot with its memory.
	MemoryPutBack uint64 `json:"memory_put_back"`
	GaveWay       uint64 `json:"gave_way"`              // times that it began to hand over unasked
	YieldedMS     uint64 `json:"background_yielded_ms"` // for which its catching up and old reads waited for commits
	BulkHeldMS    uint64 `json:"bulk_held_ms"`          // always 0, since no write waits for a backup outside the quorum
}
