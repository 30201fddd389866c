package consumer

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rival is a worker of the share, with what it has sent to each group and is yet to be answered.
type rival struct {
	*Merge
	sent [][]wire.Frame
	read bool // it has been given a batch
}

func newRival(groups int, began time.Duration) *rival {
	claim := wire.Claim{Share: wire.Share{Count: 1}, Holder: wire.NewHolder(began.Milliseconds(), uint32(began.Milliseconds())<<1)}
	config := Config{Name: "n", Claim: claim, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}
	r := &rival{Merge: NewMerge(config, make([]wire.Place, groups), true), sent: make([][]wire.Frame, groups)}
	r.Start()
	for group := range groups {
		r.Core(group).Poll(0)
		r.Core(group).Receive(0, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	}
	return r
}

// step has a group answer the worker's oldest request, by the broker's rules for a share that holder has.
func (r *rival) step(group int, holder *uint64) {
	for again := true; again; again, _ = r.Step(0) {
		for i := range r.sent {
			effects, _ := r.Core(i).Poll(0)
			for _, frame := range effects[0].Frames {
				r.sent[i] = append(r.sent[i], frame)
			}
		}
	}
	if _, _, ok, _ := r.Take(0); ok {
		r.read = true
	}
	if len(r.sent[group]) == 0 {
		return
	}
	frame := r.sent[group][0]
	r.sent[group] = r.sent[group][1:]
	result := map[bool]wire.Result{true: wire.OK, false: wire.Fenced}
	var p wire.Position
	var f wire.Fetch
	switch {
	case frame.Type() == wire.TypePosition && p.Decode(frame.Body()) == nil:
		if p.Op == wire.PositionOpen && !p.GivesWayTo(*holder, wire.LatestFormat) {
			*holder = p.Holder
		}
		a := wire.Positioned{ID: p.ID, Result: result[*holder == p.Holder]}
		if a.Result == wire.OK {
			a.Commit, a.Made = 1, 1
		} else if p.Made == wire.MadeToOutbid {
			a.Holder = *holder
		}
		r.Core(group).Receive(0, 0, a.Append(nil))
	case frame.Type() == wire.TypeFetch && f.Decode(frame.Body()) == nil:
		r.Core(group).Receive(0, 0, (&wire.Delivery{ID: f.ID, Result: result[*holder == f.Holder], CaughtUp: true, Through: 1, Head: 1}).Append(nil))
	}
}

// survivors runs workers in a random order, on a share that a holder had, and returns how many are reading in the end.
func survivors(seed uint64, holder uint64, began ...time.Duration) (reading int) {
	random, holders := rand.New(rand.NewPCG(seed, 0)), []uint64{holder, holder, holder}
	var rivals []*rival
	for _, at := range began {
		rivals = append(rivals, newRival(len(holders), at))
	}
	for range 2000 {
		group := random.IntN(len(holders))
		rivals[random.IntN(len(rivals))].step(group, &holders[group])
	}
	for _, r := range rivals {
		if r.Err() == nil && r.read {
			reading++
		}
	}
	return reading
}

func TestOneWorkerOfAShareSurvivesInWhateverOrderTheGroupsHearThem(t *testing.T) {
	slow.Skip(t)
	const now = time.Hour
	ahead := wire.NewHolder((now + 10*time.Minute).Milliseconds(), 0)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1)).Uint64()
		for story, reading := range map[string]int{
			"two start together":                     survivors(seed, 0, now, now+time.Millisecond),
			"three start together":                   survivors(seed, 0, now, now+time.Millisecond, now+time.Second),
			"one follows a worker whose clock leads": survivors(seed, ahead, now),
			"two follow such a worker":               survivors(seed, ahead, now, now+time.Second),
			"two follow a random holder":             survivors(seed, random, now, now+time.Second),
		} {
			if reading != 1 {
				t.Fatalf("with seed %d, when %s, %d are left", seed, story, reading)
			}
		}
	}
}

// begunWithoutGroup1 returns a worker that reads group 0, and has yet to hear from the other.
func begunWithoutGroup1(t *testing.T, began time.Duration, holders []uint64) *rival {
	r := newRival(2, began)
	for !r.parts[0].tracks[0].opened {
		r.step(0, &holders[0])
	}
	r.parts[0].tracks[0].everywhere = true // as after an earlier run
	r.Step(0)
	r.Step(stoppedAfter)
	for range 3 {
		r.step(0, &holders[0])
	}
	if !r.read {
		t.Fatal("the worker has not begun without group 1")
	}
	return r
}

func TestAGroupThatIsReachedAfterTheReadingBeganKeepsALaterWorker(t *testing.T) {
	const now, day = time.Hour, 24 * time.Hour
	for story, s := range map[string]struct{ later, rival time.Duration }{
		"began just after it":                  {later: time.Second},
		"began days after it":                  {later: 20 * day},
		"had to outbid a rival":                {later: time.Second, rival: 17 * time.Minute},
		"had to outbid one that is days ahead": {later: time.Second, rival: 20 * day},
	} {
		holders := make([]uint64, 2)
		first, second := begunWithoutGroup1(t, now, holders), newRival(2, now+s.later)
		if s.rival != 0 {
			holders[0] = wire.NewHolder((now + s.rival).Milliseconds(), 0)
		}
		for i := range 200 {
			second.step(i%2, &holders[i%2])
		}
		for range 10 {
			first.step(1, &holders[1])
		}
		for i := range 10 {
			second.step(i%2, &holders[i%2])
		}
		if !errors.Is(first.Err(), ErrFenced) || second.Err() != nil || !second.read {
			t.Errorf("the first worker has %v, and one that %s has %v; that has read: %t", first.Err(), story, second.Err(), second.read)
		}
	}
}
