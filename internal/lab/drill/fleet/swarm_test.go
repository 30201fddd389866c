package fleet

import (
	"context"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Only one gateway may be awake, and each needs two round trips of 0.2 s. So most never get their turn.
func TestGatewaysThatFindNoRoomToWakeAreAccountedFor(t *testing.T) {
	t.Parallel()
	run := record.Run{Text: "duration = 2\ndrain = 0\n[[group]]\nname = 'g'\ncount = 100\nstart = [0, 1]\nbacklog = 1\ninterval = 1\nrtt = 0.2"}
	run.Overrides.Warm = true
	s, err := run.Scenario()
	if err != nil {
		t.Fatal(err)
	}
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	secret, err := folders.TicketKey(cluster.Config)
	if err != nil {
		t.Fatal(err)
	}
	shard, err := New(s, 0, 1, cluster.Authority, cluster.Gateways(), cluster.Config.Map())
	if err == nil {
		err = shard.Warm(t.Context(), []string{cluster.Config.Replicas[0].Link}, secret, 0, time.Now())
	}
	if err != nil {
		t.Fatal(err)
	}
	shard.swarm.mostAwake = 1
	result, err := shard.Run(t.Context(), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	unserved := 0
	for _, d := range result.Devices {
		if want := s.Gateway(0, d.ID.Index()).Writes(); d.Writes != want {
			t.Errorf("%s accounts for %d writes of %d", s.Name(d.ID), d.Writes, want)
		}
		if len(d.Exceptions) == 1 && d.Exceptions[0] == (record.Exception{Count: d.Writes, Outcome: record.Pending}) {
			unserved++
		}
	}
	if w := result.Warm; len(result.Devices) != 100 || unserved < 80 || w.MostAwake != 1 || w.WokenLate < unserved-7 || w.Written != 0 {
		t.Errorf("%d gateways, of which %d were never served; %+v", len(result.Devices), unserved, w)
	}
}

// A shard that is far behind is still waking gateways when the run ends, and those play nothing.
func TestGatewaysWokenAsTheRunEndsAreAccountedFor(t *testing.T) {
	run := record.Run{Text: "duration = 5\n[[group]]\nname = 'g'\ncount = 17\narrival = 'periodic'\ninterval = 1"}
	run.Overrides.Warm = true
	s, err := run.Scenario()
	if err != nil {
		t.Fatal(err)
	}
	shard := &Shard{s: s, logs: new(wire.Map), meter: newMeter(s, 0, 1)}
	shard.clock.Start = time.Now().Add(-time.Minute)
	shard.ctx, shard.fail = context.WithCancelCause(t.Context())
	shard.fail(nil)
	w := newSwarm(shard, &mint{greetings: make([]wire.Greeting, 1)}, 0)
	shard.swarm, w.x = w, &exchange{shard: shard, clock: &shard.clock}
	w.wheel.take(shard.now(), func(i uint32) { w.due = append(w.due, i) })
	for ; len(w.due) > 8; w.due = w.due[1:] {
		w.play(w.wake(w.due[0]))
	}
	w.stop()
	devices := w.appendDevices(nil)
	if len(devices) != 16 || slices.ContainsFunc(devices, func(d record.Device) bool { return d.Writes != 5 }) {
		t.Errorf("got %+v", devices)
	}
}
