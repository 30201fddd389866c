package vsr

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxChunkBytes is the default of Config.ChunkBytes, and its limit.
const MaxChunkBytes = 2 << 20

// Config sets up a Replica. Zero fields, but for the first three, take defaults.
type Config struct {
	Index    int
	Replicas int // 3 or 5
	Lineup   Lineup

	Heartbeat time.Duration // between beats; 20 ms
	Suspect   time.Duration // silence after which a peer counts as down; 150 ms
	// Silence between a primary and its quorum ends the view after this long. It is at least Suspect, its
	// default, and lengthens no other wait in this package: a peer that counts as down is still not asked or chosen.
	Silence time.Duration
	// FenceAfter is how long replicas are silent before they are fenced, if the group could spare no other: 10 s, or twice Silence if that is more.
	FenceAfter time.Duration

	// PipelineBytes and PipelineEntries bound what a replica holds that is not
	// yet synced, committed or applied: a primary stops proposing, and a backup
	// takes no more until it has room. 32 MiB and 256.
	PipelineBytes   int64
	PipelineEntries int
	// TailBytes of finished entries stay in memory for peers; 16 MiB.
	TailBytes int64
	// ChunkBytes is how much one fetch or read moves; 2 MiB, which is the most.
	ChunkBytes int
	// DecodeProposedBytes is the size from which a proposal is worth decoding while it is replicated; 64 KiB.
	DecodeProposedBytes int
	// CheckpointBytes of log are applied between checkpoints; 256 MiB.
	CheckpointBytes int64
	// After a large checkpoint they are further apart, up to MostCheckpointBytes.
	MostCheckpointBytes int64
	// CheckpointWaits, if set, may postpone a checkpoint that only the amount of log has made due, up to MostCheckpointBytes.
	CheckpointWaits func(Unsaved) bool
	// Scrub is the pause between reads that look for damage; 250 ms.
	Scrub time.Duration
	// DigestEvery is the distance between ops at which digests are compared; 8.
	DigestEvery Op

	// ColdSkip, if set, says how many commit numbers the entry that opens a cold start
	// passes over, given the entry before it, and what Header.Clock that opening has.
	ColdSkip func(head Header) (numbers wire.Commit, clock uint64)
	// ColdView, if set, gives the lowest view that a cold start may open. If it rises with
	// real time, a log from before that start is older than every log after it, whatever the disks forgot.
	ColdView func() View
	// Preloaded, if set, gives the machine the state of Recovered.Checkpoint, which then need not be read. It had PreloadedBytes.
	Preloaded      func()
	PreloadedBytes int64
	// Unchecked, if set, returns how many bytes of its log the disk has yet to verify. Until then it is not whole.
	Unchecked func() int64
	// Copied, if set, reports whether the disk is a copy that may lack what the replica has acknowledged.
	Copied func() bool
	// Deadline, if set, returns the time on the scale of Header.Clock after which an entry should not be
	// committed, or 0. Clock then gives the present one.
	Deadline func(e *Entry) uint64
	Clock    func() uint64
	// Proposing, if set, is called with each entry that the replica makes as the primary. It is for tests.
	Proposing func(e *Entry)
	// Committing, if set, is called when the replica commits entries as the primary. It is for tests.
	Committing func(through Header)
	// Truncating, if set, is called when the replica gives up entries that its disk has yet to drop. It is for tests.
	Truncating func()
}

func (c Config) withDefaults() Config {
	c.Heartbeat = cmp.Or(c.Heartbeat, 20*time.Millisecond)
	c.Suspect = cmp.Or(c.Suspect, 150*time.Millisecond)
	c.Silence = max(c.Silence, c.Suspect)
	c.FenceAfter = cmp.Or(c.FenceAfter, max(10*time.Second, 2*c.Silence))
	c.PipelineBytes = cmp.Or(c.PipelineBytes, 32<<20)
	c.PipelineEntries = cmp.Or(c.PipelineEntries, 256)
	c.TailBytes = cmp.Or(c.TailBytes, 16<<20)
	c.DecodeProposedBytes = cmp.Or(c.DecodeProposedBytes, 64<<10)
	c.ChunkBytes = min(cmp.Or(c.ChunkBytes, MaxChunkBytes), MaxChunkBytes)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 256<<20)
	c.Scrub = cmp.Or(c.Scrub, 250*time.Millisecond)
	c.DigestEvery = cmp.Or(c.DigestEvery, 8)
	return c
}

// Forbearance returns by how much Silence exceeds its default.
func (c Config) Forbearance() time.Duration {
	c = c.withDefaults()
	return c.Silence - c.Suspect
}

func (c *Config) quorum() int { return c.Replicas/2 + 1 }

func (c *Config) primaryOf(v View) int { return int(v % View(c.Replicas)) }

// count returns of how many replicas something is true.
func (c *Config) count(is func(i int) bool) (n int) {
	for i := range c.Replicas {
		if is(i) {
			n++
		}
	}
	return n
}
