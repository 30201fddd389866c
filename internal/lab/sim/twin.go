package sim

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// startTwin has the follower sleep, while a second process with its credential deletes
// its named position, leaves retention some time, and makes the position anew.
func (f *follower) startTwin() {
	w := f.w
	if f.config.Name == "" || f.twin != nil && !f.twin.proc.dead {
		return
	}
	t := &follower{w: w, identity: f.identity, proc: w.spawn(), core: consumer.New(f.config), wake: consumer.Never, deleting: true}
	remakeAt := w.now + w.upTo(2*time.Second)
	f.twin, f.busyUntil = t, max(f.busyUntil, remakeAt+w.upTo(time.Second))
	f.exposeNow()
	op := &consumer.Operation{Op: wire.PositionDelete}
	t.core.Operate(op)
	t.proc.every(20*ms, func() {
		switch {
		case op.Err != nil:
			w.failf("the twin of %s was told: %v", f.identity.Name, op.Err)
		case op.Done && op.Op == wire.PositionOpen:
			w.count("position made anew", 1)
			t.hangUp(0)
			t.proc.dead, t.ended = true, w.now
			return
		case op.Done && w.now >= remakeAt:
			op, t.deleting = &consumer.Operation{Op: wire.PositionOpen}, false
			t.core.Operate(op)
		}
		t.drive()
	})
}

// checkAdvance requires that a reader whose position has been deleted does not move a later one of the same name.
func (o *oracle) checkAdvance(e vsr.Entry, cmd *wire.Command, frame wire.Frame) {
	var p wire.Position
	var a wire.Positioned
	if cmd.Kind != wire.KindPosition || cmd.DecodePosition(&p) != nil || p.Op != wire.PositionAdvance || p.Made == 0 {
		return
	}
	for _, f := range o.w.consumers {
		if f.identity.Name != string(cmd.Name) || p.Made >= f.deleted {
			continue
		}
		o.w.count("position: advance of a deleted one", 1)
		if a.Decode(frame.Body()) == nil && a.Result == wire.OK {
			o.w.failf("op %d lets %s advance the position that was made at %d and deleted at %d", e.Op, f.identity.Name, p.Made, f.deleted)
		}
	}
}
