package sim

import (
	"flag"
	"maps"
	"runtime"
	"strings"
	"testing"
	"weak"

	"corvale.example/harrowgate/internal/lab/slow"
)

// enoughSeeds reach every rare path.
const enoughSeeds = 1500

var (
	seeds     = flag.Int("seeds", enoughSeeds, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("first", 1, "the first of them")
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	count := *seeds
	if testing.Short() {
		count = 30
	}
	sum := Sweep(Run, *firstSeed, count, 1)
	for _, f := range sum.Failures {
		t.Fatalf("seed %d: %v\nreplay it with: go run ./cmd/harrowgate-sim -replay %[1]d", f.Seed, f.Err)
	}
	if count < enoughSeeds {
		return // so few seeds do not reach every path
	}
	rare := []string{
		"cold start", "leave to start without a replica", "candidacy lost", "primary resigned", "handover", "rejoin", "log truncated", "wrong size refused",
		"fence: made", "fence: lifted", "fence: cold start on an excuse", "fence: bad disk in a start on an excuse", "enduring: resumed beside a lost site",
		"primary gave way", "late entry asked for", "entry sent through another backup",
		"checkpoint transferred", "checkpoint postponed", "hole repaired", "damage repaired", "two bad disks at once", "read errors on every replica", "retention moved the floor",
		"batch answered without the log", "edge: batch resubmitted", "edge: registration queued",
		"client: save undone", "client: tried another edge", "datagram: taken", "datagram: stale", "datagram: duplicate", "datagram: dead ticket", "datagram: held",
		"edge: scan", "edge: stretch read ahead", "edge: fed", "consumer: caught up", "consumer: left an edge", "consumer: truncated",
		"kept: records copied", "kept: parcel renewed", "kept: records freed", "kept: salvaged", "read: a record below the floor",
		"consumer: passed a loss that it had accepted", "consumer: surely missed records", "consumer: may have missed records", "a lost place was refused",
		"consumer: went on past released records", "consumer: fetched a stretch", "consumer: took a stretch from a slow edge",
		"table: slot yielded", "table: session without a slot", "table: lease in place of yield",
		"table: replies from a protected receipt",
		"restored every disk", "moved to new disks", "stopped on copies", "stopped by an edge", "salvaged and ran", "salvage: commands withheld",
		"mqtt: message finished", "mqtt: handed over in time", "mqtt: record delivered", "mqtt: write replayed", "mqtt: command answered stale", "mqtt: command answered session_ended",
		"crew: record taken", "crew: share taken over", "crew: fenced", "crew: caught up in several groups",
		"topics: record discarded", "topics: begun anew", "revoked", "position deleted", "retention limit reached", "format raised under faults",
		"expiry: handed over in time", "expiry: notice from an edge", "expiry: ran out in the client", "expiry: marked for the back office", "expiry: left out for an old gateway",
		"write: in time", "write: refused as late", "client: learned its last tag",
		"table: eviction", "table: takeover", "table: receipts forgotten", "verdict: gap", "verdict: stale",
		"verdict: replayed", "verdict: already_applied", "write: unknown",
	}
	for _, f := range faults {
		rare = append(rare, "fault: "+f.name)
	}
	rare = append(rare, "groups: audited together", "replica: refused another group's gateway", "directory: fact carried", "directory: revocation carried", "directory: edge added")
	for _, f := range clusterFaults {
		rare = append(rare, "fault: "+f.name)
	}
	for _, path := range rare {
		if sum.Paths[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestASeedAlwaysRunsTheSame(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for seed := range uint64(40) {
		var first, second strings.Builder
		a, b := Run(seed, &first), Run(seed, &second)
		quiet := Run(seed, nil)
		if first.String() != second.String() || a.Steps != b.Steps || a.Steps != quiet.Steps || !maps.Equal(a.Paths, quiet.Paths) {
			t.Fatalf("seed %d ran in %d, %d and %d steps", seed, a.Steps, b.Steps, quiet.Steps)
		}
	}
}

// A coroutine that is left suspended keeps its whole world in memory, for as long as the sweep lasts.
func TestARunWithSplitsLeavesNothingBehind(t *testing.T) {
	slow.Skip(t)
	run, err := Focused("split")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(10) {
		trace := new(strings.Builder) // which the world refers to
		left := weak.Make(trace)
		run(seed, trace)
		if runtime.GC(); left.Value() != nil {
			t.Errorf("the world of seed %d is still in memory", seed)
		}
	}
}
