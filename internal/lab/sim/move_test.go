package sim

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (w *World) awaitMove(v *move) {
	w.until("the new machine had taken over", func() bool { return v.done })
}

func TestMovesUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	sum := Sweep(RunWithMoves, 1, 150, 1)
	for _, f := range sum.Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -moves -replay %d", f.Err, f.Seed)
	}
	for _, path := range []string{"move: taken over under faults", "follower: copy cut short", "move: old machine refused"} {
		if sum.Paths[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestMovesBackOntoOldDataUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	sum := Sweep(func(seed uint64, trace io.Writer) Result {
		with, r := featuresOf(seed), rand.New(rand.NewPCG(seed, 1))
		with.moved = true
		w := newWorld(r, drawPlan(r), trace)
		w.self.after(100*ms, w.moveBack)
		return w.play(seed, with)
	}, 1, 100, 1)
	for _, f := range sum.Failures {
		t.Errorf("seed %d: %v", f.Seed, f.Err)
	}
	if sum.Paths["move: back onto old data"] == 0 {
		t.Error("no replica moved back")
	}
}

func TestAMoveAlwaysRunsTheSame(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for seed := range uint64(10) {
		var first, second strings.Builder
		RunWithMoves(seed, &first)
		RunWithMoves(seed, &second)
		if first.String() != second.String() {
			t.Fatalf("seed %d ran in two ways", seed)
		}
	}
}

func TestAReplicaMovesWhileItsOldMachineRunsOn(t *testing.T) {
	t.Parallel()
	for _, role := range []int{0, 1} { // the primary, and a backup
		script(t, calmPlan(), func(w *World, cast []*machine) {
			for range 40 {
				w.put()
			}
			old := cast[role]
			w.expect(old.node.Status().Checkpoint > 0, "there is a checkpoint to copy")
			v := w.startMove(old)
			w.awaitMove(v)
			w.expect(!v.next.node.Status().Member, "a copy gives no vote")
			w.put()
			w.settle()
			w.expect(v.next.node.Status().Transfers == 0, "the new machine lacked only the last moments")
			w.expect(w.Paths["move: old machine refused"] > 0, "the old machine spoke, and was not heard")
		})
	}
}

// The source has released its first entries and has no checkpoint, so the copy begins at op 1.
func TestAReplicaMovesBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers, p.VSR.CheckpointBytes = 1, 1<<30
	script(t, p, func(w *World, cast []*machine) {
		w.until("entries had been released", func() bool {
			w.put()
			return cast[1].node.Status().Keep > 2
		})
		w.expect(cast[1].node.Status().Checkpoint == 0, "the source has no checkpoint")
		v := w.startMove(cast[1])
		w.awaitMove(v)
		w.expect(v.next.node.Status().Checkpoint == 0, "the move did not wait for one")
	})
}

// A copy cannot take an entry back, and a new primary may replace one that its source has stored.
func TestAMoveCopiesOnlyWhatIsCommitted(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		primary, source := cast[0], cast[1]
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			return from == primary.index && to != source.index && m.Channel() != vsr.ChannelControl
		}
		w.devices[0].write(topics[0])
		w.until("the source held an entry that was not committed", func() bool { return int(source.node.Status().Synced) > len(w.oracle.log) })
		v := w.startMove(source)
		w.runFor(100 * ms)
		primary.crash(true)
		source.crash(true)
		w.network.intercept = nil
		w.put()
		w.self.after(time.Second, primary.start)
		w.awaitMove(v)
	})
}

// The old machine still serves, and gets no more entries. The copy has a checkpoint from beyond its log.
func TestAMoverLeavesASourceThatIsBehindItsCopy(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		old := cast[1]
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == old.index && m.Channel() != vsr.ChannelControl }
		for range 40 {
			w.put()
		}
		old.paused = true
		v := w.startMove(old)
		w.until("it was copying old records from another", func() bool { return strings.HasPrefix(v.next.following.doing, "copying old records") })
		old.resume()
		v.next.fs.HaltAfter(0) // after its restart it turns to its old machine
		v.next.sabotaged = true
		w.awaitMove(v)
		w.expect(w.Paths["follower: copy cut short"] == 1, "the mover had restarted")
		w.network.intercept = nil
	})
}

// Its successor gives way to any replica that an edge reaches, sooner than it would let a mover take over.
func TestAPrimaryThatStepsDownForItsMoveIsNotGivenThePartBack(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		v := w.startMove(cast[0])
		for end := w.now + 20*time.Second; !v.done && w.now < end; {
			w.withoutLinks(100*ms, cast[1:]...)
		}
		w.expect(v.done, "the new machine took over")
	})
}
