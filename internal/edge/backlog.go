package edge

import (
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An allowance is what a credential may send before it counts as having a backlog.
// Its bytes are those of command.size: a 256-byte write has about 430.
type allowance struct {
	lane   uplink.Lane // for what is within it
	bytes  int         // at once, and in each second
	weight int         // of the credential's backlog, against others
}

var priorityAllowance = allowance{lane: uplink.PriorityLane, bytes: 1 << 20, weight: 16}

// maxOverdraft is how long a backlog that has ended still counts.
const maxOverdraft = time.Second

func (a *allowance) cost(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(a.bytes)
}

func (c *Core) allowanceOf(id *Identity) *allowance {
	if id.Priority {
		return &priorityAllowance
	}
	return &c.light
}

// A flow is one credential's commands on their way to the log.
type flow struct {
	spent time.Duration // until when its allowance is spent
	// lane is that of its latest command, while it has unanswered ones. A later
	// command must not take a quicker lane, or it would overtake.
	lane       uplink.Lane
	unanswered int32

	// Its commands in the backlog.
	first, last *command
	bytes       int
	served      service // where the first of them starts, or else the last one ended

	shed shedding
}

// laneFor returns the lane of a credential's next command.
func (f *flow) laneFor(now time.Duration, a *allowance, size int) uplink.Lane {
	lane := a.lane
	if max(f.spent, now)+a.cost(size) > now+time.Second {
		lane = uplink.BulkLane
	}
	if f.unanswered > 0 {
		return max(lane, f.lane)
	}
	return lane
}

// A service counts the bytes that a backlog has had, as a credentialHeap's key.
type service = time.Duration

// A backlog holds the bulk commands for which the uplink has no room, and lets
// them go in fair shares by bytes. It is a fair queue: each flow's next command
// would end at some amount of service, and the least goes first. A flow that
// arrives starts level with those being served, so one that asks little waits little.
type backlog struct {
	flows  credentialHeap
	level  service
	bytes  int
	waited uint64 // commands, so far
}

// ageing is how much slower than the flows' real service the level rises while only
// newcomers are served. At the real pace it would soon pass a herd that came
// together, and put small newcomers behind the rest of that herd.
const ageing = 8

// turnBytes is how much of a flow goes at once. A window of small writes that is
// answered together comes back together, in fewer packets.
const turnBytes = 8 << 10

func (cmd *command) service() service { return service(cmd.size / cmd.conn.allowance.weight) }

// forward sends a command on to the log, by the lane that its credential has earned.
func (cs *commands) forward(now time.Duration, cmd *command) {
	cmd.arrived = now
	if cmd.kind == wire.KindPosition || cmd.kind == wire.KindClose && cs.uplink.Full() {
		cs.send(uplink.ControlLane, cmd)
		return
	}
	cred, a, b := cmd.conn.credential, cmd.conn.allowance, &cs.backlog
	f := &cred.flow
	f.lane = f.laneFor(now, a, cmd.size)
	f.spent = min(max(f.spent, now)+a.cost(cmd.size), now+time.Second+maxOverdraft)
	f.unanswered++
	if cmd.flowing = true; f.lane != uplink.BulkLane || b.bytes == 0 && cs.uplink.HasBulkRoom() {
		cs.send(f.lane, cmd)
		return
	}

	cmd.buffer = spare.Sized(len(cmd.body))
	cmd.body = append(*cmd.buffer, cmd.body...)
	if f.first == nil {
		f.first, f.served = cmd, max(f.served, b.level)
		b.flows.set(cred, f.served+cmd.service())
	} else {
		f.last.next = cmd
	}
	f.last = cmd
	f.bytes += cmd.size
	b.bytes += cmd.size
	b.waited++
}

// returned notes that the log has answered a command, which may be forwarded again.
func (cmd *command) returned() {
	if cmd.flowing {
		cmd.flowing = false
		cmd.conn.credential.flow.unanswered--
	}
}

// drain gives the uplink as much of the backlog as it has room for.
func (cs *commands) drain() {
	for b := &cs.backlog; b.bytes > 0 && cs.uplink.HasBulkRoom(); {
		cred := b.flows.first()
		f := &cred.flow
		start, before := f.served, f.bytes
		for cs.sendFirst(f); f.first != nil && before-f.bytes+f.first.size <= turnBytes; {
			cs.sendFirst(f)
		}
		b.level = max(start, b.level+(f.served-start)/service(ageing*b.flows.Len())+1)
		if f.first != nil {
			b.flows.set(cred, f.served+f.first.service())
		} else {
			f.last = nil
			b.flows.remove(cred)
		}
	}
}

func (cs *commands) sendFirst(f *flow) {
	cmd := f.first
	f.first, cmd.next = cmd.next, nil
	f.served += cmd.service()
	f.bytes -= cmd.size
	cs.backlog.bytes -= cmd.size
	cs.send(uplink.BulkLane, cmd)
	spare.Return(cmd.buffer)
	cmd.buffer = nil
}
