package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/slow"
)

// flip changes one byte near the start of a running replica's file.
func (m *machine) flip(name string) {
	f, err := m.fs.Open(name, 0)
	m.w.expect(err == nil, "the file was there")
	b := make([]byte, 1)
	_, readErr := f.ReadAt(b, 60)
	_, writeErr := f.WriteAt([]byte{^b[0]}, 60)
	m.w.expect(errors.Join(readErr, writeErr, f.Sync(), f.Close()) == nil, "the file was damaged")
}

func TestTheScrubFindsDamageBehindTheCacheAndInTheCheckpoint(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.CacheSize, p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<20, 64<<10, 64<<10
	script(t, p, func(w *World, cast []*machine) {
		m := cast[4]
		w.churn(150)
		m.flip(m.segments()[1])
		w.until("the entry was mended", func() bool { return m.node.Status().DamageRepairs > 0 })

		checkpoint := m.node.Status().Checkpoint
		m.flip(fmt.Sprintf("checkpoint-%020d", checkpoint))
		w.until("the checkpoint was replaced", func() bool { return m.node.Status().Checkpoint > checkpoint })
	})
}

// A restart applies all entries after the checkpoint again, even those whose records have been released.
func TestDamageToReleasedEntriesThatARestartNeedsIsMended(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes, p.Limits.MaxAge = 1<<30, 1<<30, time.Second
	script(t, p, func(w *World, cast []*machine) {
		m := cast[4]
		w.churn(150)
		written := m.node.Status().Commit
		w.until("the records were released", func() bool { return m.node.Status().Keep > written*3/4 })
		w.expect(m.node.Status().Checkpoint == 0, "no checkpoint covered them")
		m.flip(m.segments()[1])
		w.until("a checkpoint covered the damage", func() bool { s := m.node.Status(); return s.Checkpoint >= written && s.Whole })
		m.crash(true)
		m.start()
		w.expect(m.node.Status().Head >= written, "the restarted replica had its log")
	})
}

func TestTheScrubBeginsAgainThoughWritesGoOn(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<30, 1<<30
	script(t, p, func(w *World, cast []*machine) {
		m := cast[4]
		writeFor := func(d time.Duration) {
			for end := w.now + d; w.now < end && m.node.Status().DamageRepairs == 0; {
				w.put()
			}
		}
		writeFor(2 * time.Second)
		m.flip(m.segments()[1])
		writeFor(20 * time.Second)
		w.expect(m.node.Status().DamageRepairs > 0, "the entry was mended")
	})
}

func TestDamageToBothMetaRecordsIsMended(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		m := cast[4]
		w.runFor(time.Second)
		m.flip("meta-a")
		m.flip("meta-b")
		w.until("they were mended", func() bool { return m.node.Status().DamageRepairs > 0 })
		m.crash(true)
		m.start()
		s := m.node.Status()
		w.expect(s.Whole || s.Unchecked > 0, "the restarted replica found no damage")
	})
}

// A replica that cannot read its newest checkpoint starts from the one before, and the log after that.
func TestDamageToTheOlderCheckpointIsMended(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 64<<10, 64<<10
	script(t, p, func(w *World, cast []*machine) {
		m := cast[4]
		checkpoint := func() string { return fmt.Sprintf("checkpoint-%020d", m.node.Status().Checkpoint) }
		var older string
		for range 2 {
			for older = checkpoint(); checkpoint() == older; {
				w.put()
			}
		}
		newer := checkpoint()
		w.put()
		m.flip(older)
		w.until("another checkpoint was written", func() bool { return checkpoint() != newer })
		written := m.node.Status().Checkpoint
		w.condemn(m)
		m.flip(checkpoint())
		m.crash(true)
		m.start()
		w.expect(m.node.Status().Head >= written, "the restarted replica had its log")
	})
}

// Whichever file is hit, and whether its records are released or not, a restart must find no damage once the scrubber has been round.
func TestARestartFindsNoDamageThatTheScrubHasPassed(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, maxAge := range []time.Duration{0, time.Second} {
		for name, harm := range map[string]func(*vfs.Mem) string{"bit": (*vfs.Mem).FlipRandomBit, "sector": (*vfs.Mem).LoseRandomSector, "file": (*vfs.Mem).LoseRandomFile} {
			t.Run(fmt.Sprint(name, " ", maxAge), func(t *testing.T) {
				t.Parallel()
				p := calmPlan()
				p.VSR.Scrub, p.Limits.MaxAge = 5*ms, maxAge
				script(t, p, func(w *World, cast []*machine) {
					m := cast[4]
					for round := range 30 {
						w.churn(5 + round%7*10)
						file := harm(m.fs)
						w.runFor(20 * time.Second)
						if s := m.node.Status(); !s.Whole {
							t.Errorf("%d: after damage to %s the disk is not whole", round, file)
						}
						m.crash(true)
						w.condemn(m)
						m.start()
						if s := m.node.Status(); !s.Whole && s.Unchecked == 0 {
							t.Errorf("%d: after damage to %s a restart found damage", round, file)
						}
						w.settle()
					}
				})
			})
		}
	}
}

func TestAnUnreadableEndOfTheNewestSegmentIsNoDamageOnceTheScrubHasSeenIt(t *testing.T) {
	t.Parallel()
	for _, offset := range []int64{0, 8 << 10} { // among the entries, and among the zeros after them
		p := calmPlan()
		p.SegmentSize, p.VSR.Scrub = 512<<10, 20*ms // each read is of one small chunk
		script(t, p, func(w *World, cast []*machine) {
			m := cast[4]
			w.runFor(5 * time.Second) // by when the primary logs nothing more
			m.fs.LoseSector(m.segments()[0], offset)
			w.runFor(20 * time.Second)
			m.crash(true)
			m.start()
			w.expect(m.node.Status().Whole, "the restarted replica found no damage")
		})
	}
}
