package sim

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A mergeHost runs a consumer of all groups on the client's real logic.
type mergeHost struct {
	program mergeProgram
	proc    *process
	merge   *consumer.Merge
	conns   [][consumer.Connections]*connection // by group
	wake    time.Duration
	// busyUntil is when the program next takes a batch.
	busyUntil time.Duration
}

// A mergeProgram is that consumer's owner. It also stands for the door, which leads a connection to the group that it chooses.
type mergeProgram interface {
	take(group int, b *consumer.Batch)
	end(err error)
	dial(group int, receive func(wire.Frame), closed func()) *connection
	send(group int, conn *connection, frame wire.Frame)
}

func (h *mergeHost) start(program mergeProgram, config consumer.Config, after []wire.Place) {
	h.program, h.merge, h.wake = program, consumer.NewMerge(config, after, true), consumer.Never
	h.merge.Start()
}

func (h *mergeHost) stop() {
	h.proc.dead = true
	for group := range h.conns {
		for track := range h.conns[group] {
			h.hangUp(group, track)
		}
	}
}

func (h *mergeHost) hangUp(group, track int) {
	if conn := h.conns[group][track]; conn != nil {
		conn.hangUp()
		h.conns[group][track] = nil
	}
}

// drive takes what has come, unless the program is busy, and then does the host's duty.
func (h *mergeHost) drive() {
	now, deadline := h.proc.Now(), consumer.Never
	for again := true; again && !h.proc.dead; {
		if now < h.busyUntil {
			deadline = min(deadline, h.busyUntil)
		} else if batch, group, ok, err := h.merge.Take(now); err != nil {
			h.program.end(err)
			return
		} else if ok {
			h.program.take(group, &batch)
			continue
		}
		for group := range h.merge.Groups() {
			if group == len(h.conns) {
				h.conns = append(h.conns, [consumer.Connections]*connection{})
			}
			effects, due := h.merge.Core(group).Poll(now)
			for track := range effects {
				h.perform(group, track, &effects[track])
			}
			deadline = min(deadline, due)
		}
		var due time.Duration
		again, due = h.merge.Step(now)
		deadline = min(deadline, due)
	}
	if deadline < h.wake {
		h.wake = deadline
		h.proc.after(max(deadline-now, ms), func() {
			if h.wake == deadline {
				h.wake = consumer.Never
				h.drive()
			}
		})
	}
}

func (h *mergeHost) perform(group, track int, effects *consumer.Effects) {
	core := h.merge.Core(group)
	if effects.HangUp != nil {
		h.hangUp(group, track)
	}
	if effects.Dial {
		h.conns[group][track] = h.program.dial(group, func(frame wire.Frame) {
			core.Receive(h.proc.Now(), track, frame)
			h.drive()
		}, func() {
			h.conns[group][track] = nil
			core.Closed(h.proc.Now(), track)
			h.drive()
		})
	}
	for _, frame := range effects.Frames {
		h.program.send(group, h.conns[group][track], frame)
	}
}
