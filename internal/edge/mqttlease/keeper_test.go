package mqttlease

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Connections are counted without any core's lock, and reported under that of the core that they were at.
func TestConnectionsMayEndOnOtherGoroutinesWhileTheDiskIsFull(t *testing.T) {
	const connections = 20_000
	core, other, keeper := edge.New(edge.Config{Replicas: 1}), edge.New(edge.Config{Replicas: 1}), New(Config{Lease: 1})
	var ending sync.WaitGroup
	var allEnded atomic.Bool
	keeper.Count(connections + 1)
	ending.Go(func() {
		for client := range uint64(connections) {
			keeper.Count(-1)
			keeper.Report(other, &wire.MQTTEnded{Name: "billing", Client: client}, true)
		}
		allEnded.Store(true)
	})
	defer ending.Wait()

	var now time.Duration
	logged := map[uint64]int{}
	// tick has a primary answer the keeper. One whose disk is full logs nothing.
	tick := func(full bool) {
		now += wire.MQTTRenewEvery
		must(t, core.Uplink.Frame(now, 0, (&wire.State{Format: wire.OldestFormat, View: 1, Commit: 1, Serving: true, Primary: true, Full: full}).Append(nil)))
		keeper.Tick(now, core)
		for frames := core.Uplink.AppendOutbound(now, nil, 0); len(frames) > 0; {
			frame, rest, err := wire.Split(frames, wire.MaxFrame)
			if frames = rest; frame.Type() != wire.TypeBatch {
				continue
			}
			var batch wire.Batch
			var command wire.Command
			var renewal wire.MQTTRenewal
			must(t, err, batch.Decode(frame.Body()))
			_, err = command.Next(batch.Commands)
			must(t, err, renewal.Decode(command.Body))
			answer := wire.Answer{Result: wire.RetryLater, Commit: 1}
			if !full {
				answer.Result = wire.OK
				for _, e := range renewal.Ended {
					logged[e.Client]++
				}
			}
			must(t, core.Uplink.Frame(now, 0, (&wire.Answers{ID: batch.ID, Frames: answer.Append(nil)}).Append(nil)))
		}
	}
	for tick(true); !allEnded.Load(); {
		tick(true)
	}
	for range connections/wire.MaxMQTTEnded + 2 {
		tick(false)
	}
	for client := range uint64(connections) {
		if logged[client] != 1 {
			t.Fatalf("the end of connection %d was logged %d times", client, logged[client])
		}
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}
