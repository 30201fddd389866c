package consumer

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// delayBeside returns the longest that two quick groups' records wait for an owner that commits each batch,
// while a third group's commits take so long. Each group has a record in each step, whose commit number is the time.
func delayBeside(t *testing.T, slow time.Duration) (longest time.Duration) {
	const step, quick = 5 * time.Millisecond, 10 * time.Millisecond
	m := NewMerge(Config{Name: "n", KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, make([]wire.Place, 3), true)
	m.open = true
	committing := false
	for now := step; now < time.Minute; now += step {
		for group, p := range m.parts {
			l, takes := p.tracks[0], []time.Duration{quick, 3 * quick, slow}[group]
			if l.opened = true; len(l.batches) < window {
				l.batches = append(l.batches, Batch{Delivery: wire.Delivery{Through: wire.Commit(now)}, groups: 3})
			}
			if p.commit != nil && now >= p.commitAt+takes {
				l.finish(nil)
			}
			p.store(now)
		}
		if done, _ := m.Committed(now, false); committing && !done {
			continue
		}
		before := m.Place()
		_, group, ok, err := m.Take(now)
		if committing = ok; ok && err == nil {
			err = m.Commit(nil, m.Place())
		}
		if err != nil {
			t.Fatal(err)
		}
		if ok && group < 2 {
			longest = max(longest, now-time.Duration(before[group].After))
		}
	}
	if behind := time.Minute - time.Duration(m.Place()[2].After); behind > 20*time.Second {
		t.Errorf("the slow group's reading is %v behind", behind)
	}
	return longest
}

func TestOneGroupsSlowCommitsDelayTheOthersByOneWaitAtMost(t *testing.T) {
	for _, slow := range []time.Duration{200 * time.Millisecond, 1400 * time.Millisecond, 3 * time.Second, time.Hour} {
		if delay := delayBeside(t, slow); delay > min(slow, stoppedAfter)+600*time.Millisecond {
			t.Errorf("beside commits of %v, a record of another group waited %v", slow, delay)
		}
	}
}
