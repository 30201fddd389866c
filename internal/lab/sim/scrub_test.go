package sim

import (
	"errors"
	"fmt"
	"testing"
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
