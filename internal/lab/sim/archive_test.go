package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

var archiveSeeds = flag.Int("archive-seeds", 60, "how many seeds TestArchiveSeeds runs for each theme")

func TestArchiveSeeds(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	always := []string{"archive: volume proved", "archive: disk trimmed", "archive: record read", "archive: gap copied again"}
	for focus, paths := range map[string][]string{
		"archive,readers":   {"archive: reader told of damage", "archive: object pruned", "archive: volume released", "archive: a put stored nothing", "archive: volume relisted", "topics: record discarded"},
		"archive,full-disk": {"kept: records copied", "fault: store hangs", "fault: store is one host's own", "fault: backup makes wrong volumes"},
		"archive,salvage":   {"archive: salvaged", "salvage: a record in a lost span", "restored every disk"},
		"giving-up,readers": {"archive: entries given up", "archive: labels locked", "consumer: may have missed records", "consumer: passed a loss that it had accepted"},
		"archive,split":     {"archive: inherited"},
	} {
		t.Run(focus, func(t *testing.T) {
			t.Parallel()
			run, _ := Focused(strings.Split(focus, ",")...)
			seeds := *archiveSeeds
			if focus == "archive,salvage" {
				seeds *= 4 // about one in 30 has a record in a lost span
			}
			sum := Sweep(run, 1, seeds, 1)
			for _, f := range sum.Failures {
				t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus %s -replay %d", f.Err, focus, f.Seed)
			}
			for _, path := range append(paths, always...) {
				if sum.Paths[path] == 0 {
					t.Errorf("no seed reached %q", path)
				}
			}
		})
	}
}

const archiveBudget = 192 << 10

// withArchive runs a story in which the one consumer has been away while several disks' worth of records were written.
func withArchive(t *testing.T, least time.Duration, story func(*World, *archive)) {
	p := calmPlan()
	p.DiskBudget, p.SegmentSize, p.Consumers, p.Limits.KeepBytes, p.Archived = archiveBudget, 1024, 1, archiveBudget/4, true
	script(t, p, func(w *World, _ []*machine) {
		a := w.cluster.archive
		a.least, a.bytes, a.store.delay = least, archiveBudget/16, 10*ms
		a.work()
		w.runFor(time.Second)
		w.consumers[0].proc.paused = true
		w.fillArchive(4 * archiveBudget)
		story(w, a)
		w.consumers[0].proc.resume()
	})
}

// fillArchive writes so many bytes, and requires that no write is refused for space.
func (w *World) fillArchive(bytes int64) {
	w.plan.Pieced = 0.8
	for end := w.oracle.bytes + bytes; w.oracle.bytes < end; w.runFor(150 * ms) {
		w.stored(topics[0])
		w.expect(!w.primary().node.Status().Refusing, "no write is refused")
	}
}

// ask reads one replica, and returns its answer and how long that took.
func (w *World) ask(m *machine, request wire.Fetch) (answer wire.Delivery, took time.Duration) {
	began, answered := w.now, false
	m.accept(w.self, func(f wire.Frame) {
		answered = answered || f.Type() == wire.TypeDelivery && answer.Decode(f.Body()) == nil
	}, func() {}).send(request.Append(nil))
	w.until("the replica answered", func() bool { return answered })
	return answer, w.now - began
}

func TestWithAnArchiveNoReaderStopsAWriteAndARebuiltReplicaCopiesOnlyTheDisksLog(t *testing.T) {
	t.Parallel()
	withArchive(t, 0, func(w *World, _ *archive) {
		m := w.machines[(w.primary().index+1)%len(w.machines)]
		m.restartOn(w.wipe)
		w.settle()
		w.expect(m.node.Status().DiskUsed < archiveBudget*3/4 && w.oracle.reference.Stats().RetainedBytes > 3*archiveBudget, "the disk has a small part of the log")
		w.auditReplica(m)
	})
}

func TestAnArchiveThatHangsHoldsUpOnlyTheReadersOfItsRecords(t *testing.T) {
	t.Parallel()
	for _, least := range []time.Duration{0, time.Hour} {
		withArchive(t, least, func(w *World, a *archive) {
			w.stored("b/1")
			had := w.stored("a/1")
			w.fillArchive(archiveBudget)
			w.stored("a/1")
			w.stored(topics[0])
			w.runFor(time.Minute) // so that the caches are empty
			m, local := w.machines[(w.primary().index+1)%len(w.machines)], w.oracle.reference.LocalFloor()+1
			a.store.hungUntil = w.now + 10*time.Second
			for i := range 20 {
				(&reader{w: w, machine: m}).read("", cursor.Reader{Place: wire.Place{After: w.oracle.records[5*i].commit}}, func(*wire.Delivery) {})
			}
			w.runFor(100 * ms)
			requests := a.store.requests
			for what, request := range map[string]wire.Fetch{
				"a reader of the disks":   {After: local},
				"an idle listener":        {Prefix: []byte("idle/"), After: w.oracle.records[0].commit},
				"one with a new command":  {Prefix: []byte("a/1"), After: had.commit},
				"a reader of recent time": {Since: w.wall().Add(-time.Second).UnixNano()},
				"a quiet prefix's lately": {Since: w.wall().Add(-time.Second).UnixNano(), Prefix: []byte("b/")},
			} {
				answer, took := w.ask(m, request)
				w.expect(answer.Result == wire.OK && answer.Through > local && took < 20*ms, fmt.Sprintf("%s is served at once, not in %v with %v", what, took, answer.Result))
			}
			w.expect(a.store.requests == requests, "none of them has asked the store")
			old, took := w.ask(m, wire.Fetch{})
			w.expect(old.Result == wire.Unfetched && took < time.Second, "a reader of the archive is told to wait")
			w.stored(topics[0])
		})
	}
}

func TestAPrimaryThatAloneCannotReadTheArchiveStepsAside(t *testing.T) {
	t.Parallel()
	withArchive(t, 0, func(w *World, a *archive) {
		blind, local := w.primary(), w.oracle.reference.LocalFloor()
		a.store.blind[blind.index] = w.now + time.Hour
		w.fillArchive(archiveBudget / 8)
		w.await(time.Minute, func() string {
			if w.primary() == blind || w.oracle.reference.LocalFloor() == local {
				return "nothing moves to the archive"
			}
			return ""
		})
		w.fillArchive(2 * archiveBudget)
		delete(a.store.blind, blind.index)
	})
}

// Its edge then asks another replica, and does not wait for the request to fail.
func TestAReplicaThatTheArchiveDoesNotAnswerSoonSaysSoAtOnce(t *testing.T) {
	t.Parallel()
	withArchive(t, 0, func(w *World, a *archive) {
		w.runFor(time.Minute) // so that the caches are empty
		m := w.machines[(w.primary().index+1)%len(w.machines)]
		a.store.hungUntil = w.now + 10*time.Second
		first, _ := w.ask(m, wire.Fetch{})
		w.runFor(2 * time.Second)
		later, took := w.ask(m, wire.Fetch{})
		w.expect(first.Result == wire.Unfetched && len(first.Data) == 0, "it has patience at first")
		w.expect(later.Result == wire.Unfetched && len(later.Data) > 0 && took < 20*ms, "then it gives a reason at once")
		w.runFor(10 * time.Second)
		served, _ := w.ask(m, wire.Fetch{})
		w.expect(served.Count > 0, "it serves once the store answers")
	})
}

func TestAStrayRecordDoesNotHoldTheArchive(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize, p.Limits.KeepBytes, p.Archived = 1, 1, archiveBudget, 1024, archiveBudget/4, true
	script(t, p, func(w *World, _ []*machine) {
		a := w.cluster.archive
		a.bytes = archiveBudget / 16
		a.work()
		w.stored("b/1")
		w.fillArchive(2 * archiveBudget)
		w.expect(w.Paths["archive: volume proved"] == 0, "nothing is read back while the consumer keeps up")
		w.consumers[0].proc.paused = true
		w.stored("b/1")
		w.fillArchive(3 * archiveBudget)
		requests, local := a.store.requests, w.oracle.reference.LocalFloor()
		w.runFor(20 * time.Second)
		w.expect(a.store.requests-requests < 50, "a keeper that is blocked leaves the store alone")
		w.runFor(time.Minute)
		w.expect(a.store.requests-requests < 100, "it looks again once a minute, and that look ends")
		w.consumers[0].proc.resume()
		w.await(2*time.Minute, func() string {
			if w.stored(topics[0]); w.oracle.reference.Floor() < local {
				return "the stray records hold the archive"
			}
			return ""
		})
	})
}

func TestMarksFollowTheDisksLogAndTheSizeLimitCountsTheArchive(t *testing.T) {
	t.Parallel()
	withArchive(t, 0, func(w *World, _ *archive) {
		w.fillArchive(archiveBudget)
		keeping := w.oracle.reference.Keeping()
		for behind := int64(0); behind < archiveBudget/4; behind += 256 {
			gap := keeping.Behind(keeping.Reaching(behind)) - behind
			w.expect(gap < 3500, fmt.Sprintf("marks lie as close together as the disks need, and not %d bytes apart", gap))
		}
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 3 * archiveBudget}, broker.FieldMaxBytes))
		w.runFor(2 * time.Second)
		retained := w.oracle.reference.Stats().RetainedBytes
		w.expect(retained > 2*archiveBudget && retained <= 3*archiveBudget, "the limit is on both tiers together")
	})
}
