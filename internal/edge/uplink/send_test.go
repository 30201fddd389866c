package uplink

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func following(t *testing.T) (u *Uplink, send func(now time.Duration) wire.Batch) {
	u = New(Config{Replicas: 2, MaxBatchBytes: 1 << 10}, nil)
	u.cluster.primary = 0
	return u, func(now time.Duration) (batch wire.Batch) {
		u.Add(now, WriteClass, &wire.Command{Kind: wire.KindSubmit, Body: make([]byte, 100)}, nil)
		if err := batch.Decode(wire.Frame(u.AppendOutbound(now, nil, 0)).Body()); err != nil {
			t.Fatal(err)
		}
		return batch
	}
}

func TestBatchSaysHowLongTheQueueHasStood(t *testing.T) {
	u, send := following(t)
	u.Queued(time.Minute)
	u.Queued(time.Minute + 200*time.Millisecond)
	if waited := send(time.Minute + 300*time.Millisecond).Waited; waited != 256 {
		t.Errorf("behind a queue of 300 ms, a batch says %d", waited)
	}
	u.Drained()
	u.Queued(2 * time.Minute)
	u.Drained()
	if waited := send(2 * time.Minute).Waited; waited != 1 {
		t.Errorf("after a queue that came and went, a batch says %d", waited)
	}
	if waited := send(3 * time.Minute).Waited; waited != 0 {
		t.Errorf("long after the queue, a batch says %d", waited)
	}
}

func TestOnlyThePrimarysGrantCountsAndOnlyABusyLinkRests(t *testing.T) {
	u, send := following(t)
	for from, bytes := range []uint32{200, 1 << 20} {
		if err := u.Frame(0, from, (&wire.Grant{Bytes: bytes, Pace: 2000}).Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	send(0)
	if !u.HasRoom() || u.Rest(0, 0) != 0 {
		t.Errorf("after the first batch, room is %t and the rest %v", u.HasRoom(), u.Rest(0, 0))
	}
	send(0)
	if u.HasRoom() || u.Rest(0, 0) != 2*time.Millisecond {
		t.Errorf("after the second, room is %t and the rest %v", u.HasRoom(), u.Rest(0, 0))
	}
	u.Add(0, WriteClass, &wire.Command{Kind: wire.KindSubmit, Body: make([]byte, ampleBytes)}, nil)
	if send(0); u.Rest(0, 0) != 0 {
		t.Errorf("after a large one, the rest is %v", u.Rest(0, 0))
	}
}
