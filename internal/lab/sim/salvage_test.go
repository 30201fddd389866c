package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
)

func TestASalvageKeepsAnAcknowledgedWriteWhoseDeadlineHasSincePassed(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		d := w.devices[0]
		timely := d.queue(w.oracle.newWrite(d, topics[1]), 5*time.Second)
		w.until("the write was reported", func() bool { return timely.told })
		w.expect(!timely.not, "it ran")
		holders := 0
		for _, m := range cast {
			survivor := m.fs.Clone(1)
			if _, found := m.inspect(survivor); found.Head.Last < w.oracle.lastRecord() {
				continue
			}
			holders++
			w.expect(w.salvage(m, survivor, time.Minute).records(topics[1]) == 1, "the successor had its record")
		}
		w.expect(holders >= 3, "a quorum had logged it")
	})
}

func (s *successor) records(prefix string) (count uint64) {
	for topic := range s.state.Topics(prefix) {
		count += topic.Records
	}
	return count
}

// The primary is cut off with one backup, just as it sends the write's entry.
func TestASalvageDoesNotRunAWriteThatWasReportedLate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		late := w.order(100*ms, func() { w.isolate(cast[0].index, cast[1].index) })
		w.runFor(50 * ms)
		for _, m := range cast[:2] {
			w.expect(w.salvage(m, m.fs, time.Minute).records(topics[1]) == 1, "both had logged it")
		}
		w.until("the write was reported", func() bool { return late.told })
		w.expect(late.not, "it was too late")
		w.runFor(500 * ms)
		for _, m := range cast[:2] {
			w.expect(w.salvage(m, m.fs, time.Minute).records(topics[1]) == 0, "the successor had no record of it")
		}
	})
}

// The survivor's disk is as it would be had the write been acknowledged: see journal/bugs/salvage-runs-a-write-reported-late.md.
func TestACommandThatASalvageStoresLateHasExpired(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		late := w.order(100*ms, func() { w.isolate(cast[0].index) })
		w.runFor(50 * ms)
		cast[0].crash(true)
		w.until("the write was reported", func() bool { return late.told })
		w.expect(late.not, "it was too late")
		fs, _ := w.transplant(cast[0], cast[0].fs, time.Second, w.rand.Uint64)
		s, disk := w.openSuccessor(cast[0], fs)
		var records []wire.Record
		for q := new(logread.Query); q.After < s.head.Last; q.SetPlace(q.Answer.Place()) {
			w.expect(s.state.NewReader(disk).Serve(q) == nil && q.Answer.Through > q.After, "the successor was read")
			for data := bytes.Clone(q.Answer.Data); len(data) > 0; {
				var r wire.Record
				data, _ = r.NextStamped(data)
				records = append(records, r)
			}
		}
		timing := s.state.Timing() // the first primary sets the clock by the wall clocks and this, before anything is delivered
		w.expectExpired(records, uint64(w.wall().Add(time.Second+timing.Lead-timing.Skipped).UnixMilli()))
	})
}

func TestALaterSuccessorHasHigherNumbersWhicheverCopyItBeginsFrom(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		var copies []*vfs.Mem
		for range 8 {
			copies = append(copies, cast[0].fs.Clone(1))
			w.put()
			w.runFor(time.Second)
		}
		last := w.oracle.lastRecord()
		for i, survivor := range copies {
			s := w.salvage(cast[0], survivor, time.Minute+time.Duration(i)*10*ms)
			w.expect(s.head.Last > last, "the numbers rose")
			last = s.head.Last
		}
	})
}

func TestASalvageRefusesAPositionThatABackupOfADeposedPrimaryAlsoUsed(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		backup := cast[1]
		w.isolate(cast[0].index, backup.index)
		for range 20 {
			w.command(broker.AppendEndSession(nil, "nobody", 0))
		}
		w.runFor(50 * ms)
		backup.crash(true)
		w.put()
		_, found := backup.inspect(backup.fs)
		position := w.oracle.lastRecord()
		w.expect(position < found.Head.Last, "a record of the next primary had a number that the backup had logged")
		w.salvage(backup, backup.fs, time.Minute).requireRefused(position)
	})
}

func TestASalvageRefusesAPositionThatADeposedPrimaryAlsoUsed(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		deposed := cast[0]
		w.isolate(deposed.index)
		for range 20 {
			w.command(broker.AppendEndSession(nil, "nobody", 0))
		}
		w.put()
		_, found := deposed.inspect(deposed.fs)
		position := w.oracle.lastRecord()
		w.expect(position < found.Head.Last, "a record of the next primary had a number that the old one had logged")
		w.salvage(deposed, deposed.fs, time.Minute).requireRefused(position)
	})
}

// The log is just under its size limit, all unread, and nearly all of it has to be copied past the hole.
func TestTheCopiesThatASalvageMakesReleaseNothingUnderASizeLimit(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		for range 100 {
			w.put()
		}
		w.settle()
		kept := w.oracle.reference.Keeping()
		limit := kept.Behind(0) + 2048
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: limit}, broker.FieldMaxBytes))
		w.until("the limit was set", func() bool { return w.oracle.reference.Stats().Limits.MaxBytes == limit })
		w.settle()
		m, checked := cast[0], 0
		names, _ := m.fs.List()
		slices.Sort(names)
		for _, name := range names {
			if !strings.HasPrefix(name, "log-") {
				continue
			}
			damaged := m.fs.Clone(1)
			damaged.FlipBit(name, 8*w.plan.SegmentSize/2)
			fs, report := w.transplant(m, damaged, 0, w.rand.Uint64)
			if report.Holes == nil {
				continue
			}
			checked++
			s, disk := w.openSuccessor(m, fs)
			s.checkLosses(disk, wire.Commit(report.Through), report.Holes.Lost)
			now := s.state.Stats().Limits.MaxBytes
			w.expect(now == cmp.Or(report.Holes.MaxBytes, limit) && now > report.Holes.LogBytes, "the limit was as reported, and left room")
		}
		w.expect(checked > 3, "several holes were tried")
	})
}

// requireRefused requires that a position of the cluster's log is taken for another history's, with its view's id or without.
func (s *successor) requireRefused(position wire.Commit) {
	for _, place := range []wire.Place{{After: position}, s.w.oracle.reference.Views().Place(position)} {
		shared := s.state.Views().Shared(place, s.state.Skips())
		s.w.expect(shared != position && shared <= s.state.Lineage().History.Shared, "the successor took that for another history's")
	}
}
