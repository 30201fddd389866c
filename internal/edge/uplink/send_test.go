package uplink

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestBatchSaysHowLongTheBacklogHasStood(t *testing.T) {
	u := New(Config{Replicas: 1, MaxBatchBytes: 1 << 10, BulkBytes: 1}, nil)
	u.cluster.primary = 0
	// exchange sends a new command and takes its answer. A backlog has the next one ready by then.
	exchange := func(now time.Duration, refilled bool) uint32 {
		var batch wire.Batch
		u.Add(now, BulkClass, &wire.Command{Kind: wire.KindSubmit}, nil)
		if refilled {
			u.watchBacklog(now)
		}
		if err := batch.Decode(wire.Frame(u.AppendOutbound(now, nil, 0)).Body()); err != nil {
			t.Fatal(err)
		}
		u.batches.retire(0)
		return batch.Waited
	}
	exchange(time.Minute, true)
	if waited := exchange(time.Minute+300*time.Millisecond, true); waited != 256 {
		t.Errorf("behind a backlog of 300 ms, a batch says %d", waited)
	}
	u.watchBacklog(2 * time.Minute)
	if waited := exchange(3*time.Minute, false); waited != 0 {
		t.Errorf("long after the backlog, a batch says %d", waited)
	}
}
