package uplink

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// copiedShare offers a copy every millisecond for a minute, over a link whose delay is given,
// and returns the share that were sent.
func copiedShare(delay func(now time.Duration) time.Duration) float64 {
	const length = time.Minute
	var c copier
	var arrivals []time.Duration
	var received uint64
	sent := 0
	for now := time.Duration(0); now < length; now += time.Millisecond {
		for ; len(arrivals) > 0 && arrivals[0] <= now; received++ {
			arrivals = arrivals[1:]
		}
		if now%(20*time.Millisecond) == 0 {
			c.count(now, &wire.CopyCount{Received: received, Wanted: true})
		}
		if c.takes(now) {
			c.made, arrivals, sent = append(c.made, now), append(arrivals, now+delay(now)), sent+1
		}
	}
	return float64(sent) / float64(length/time.Millisecond)
}

func TestCopiesAreSentWhileTheyArriveInTime(t *testing.T) {
	for _, c := range []struct {
		name        string
		delay       func(time.Duration) time.Duration
		least, most float64
	}{
		{"a near backup", func(time.Duration) time.Duration { return 30 * time.Millisecond }, 1, 1},
		{"a far one", func(time.Duration) time.Duration { return time.Second }, 0.001, 0.02},
		{"one that stalls now and then", func(now time.Duration) time.Duration { return max(0, 300*time.Millisecond-now%(5*time.Second)) }, 0.85, 0.95},
	} {
		if share := copiedShare(c.delay); share < c.least || share > c.most {
			t.Errorf("%s was sent %.3f of the copies", c.name, share)
		}
	}
}

// copyProbe returns an uplink, and a function that sends a batch on it and reports whether that was copied.
func copyProbe() (*Uplink, func(now time.Duration) bool) {
	u := New(Config{Replicas: 3, MaxBatchBytes: 3000}, nil)
	u.cluster.primary, u.cluster.format = 0, wire.Format3
	return u, func(now time.Duration) bool {
		u.cluster.replicas[1].copier = copier{wanted: true}
		u.Add(now, WriteClass, &wire.Command{Kind: wire.KindSubmit, Body: make([]byte, 2000)}, nil)
		u.AppendOutbound(now, nil, 0)
		return u.CopiesDue() == 1<<1
	}
}

func TestBatchesAreCopiedOnlyWhenPacedOrWhenCapacityIsShort(t *testing.T) {
	u, copied := copyProbe()
	if copied(0) {
		t.Error("a batch was copied at ease")
	}
	u.Queued(0)
	if copied(shortAfter/2) || !copied(shortAfter) || !copied(time.Minute) {
		t.Error("batches should be copied once a queue has stood for a while")
	}
	u.Drained()
	if !copied(time.Minute+leastSpell/2) || copied(time.Minute+leastSpell) {
		t.Error("batches should be copied for a short time after the queue has gone")
	}
	u.grant.Pace = 2000
	if !copied(2 * time.Minute) {
		t.Error("a batch should be copied while the link is paced")
	}
}

func TestCopyingLastsWhereAQueueFormsWheneverItStops(t *testing.T) {
	u, copied := copyProbe()
	uncopied := 0
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if copied(now) {
			u.Drained()
		} else {
			u.Queued(now)
			uncopied++
		}
		u.batches.retire(0)
	}
	if uncopied > 300 {
		t.Errorf("writes queued for %d ms of a minute", uncopied)
	}
}

func TestACopyStaysWholeUntilItsLinkAsksForMore(t *testing.T) {
	u := New(Config{Replicas: 3, MaxBatchBytes: 3000, AlwaysCopy: true}, nil)
	u.cluster.primary, u.cluster.format = 0, wire.Format3
	u.cluster.replicas[1].copier.wanted = true
	send := func(fill byte) (batch wire.Batch) {
		u.Add(0, WriteClass, &wire.Command{Kind: wire.KindSubmit, Body: bytes.Repeat([]byte{fill}, 2000)}, nil)
		_, rest, _ := wire.Split(u.AppendOutbound(0, nil, 0), wire.MaxFrame)
		if err := batch.Decode(wire.Frame(rest).Body()); err != nil {
			t.Fatal(err)
		}
		u.batches.retire(u.batches.find(batch.ID))
		return batch
	}
	first := send(1)
	pieces := u.TakeCopies(nil, 1)
	send(2)
	frame, rest, err := wire.Split(slices.Concat(pieces...), wire.MaxFrame)
	var got wire.Copy
	if err != nil || frame == nil || len(rest) > 0 || got.Decode(frame.Body()) != nil {
		t.Fatalf("the pieces are not one frame: %v", err)
	}
	if got.ID != first.ID || !bytes.Equal(got.Commands, first.Commands) {
		t.Error("the copy changed while its link was still sending it")
	}
	u.TakeCopies(nil, 1)
	if len(u.batches.spare) != 1 {
		t.Errorf("%d batches are spare, and only the first should be", len(u.batches.spare))
	}
}

func TestAQueueMakesNoCopiesWhileTheEdgeIsShortOfProcessors(t *testing.T) {
	u, copied := copyProbe()
	u.Queued(0)
	u.Strained(shortAfter)
	if copied(shortAfter) || !copied(shortAfter+leastSpell) {
		t.Error("batches should be copied only once the strain is over")
	}
}
