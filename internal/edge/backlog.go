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
	class  uplink.Class // for what is within it
	bytes  int          // at once, and in each second
	weight int          // of the credential's backlog, against others
}

var priorityAllowance = allowance{class: uplink.PriorityClass, bytes: 1 << 20, weight: 16}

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
	// class is that of its latest command, while it has unanswered ones. A later
	// command must not take a quicker class, or it would overtake.
	class      uplink.Class
	unanswered int32

	// Its commands in the backlog.
	first, last *command
	bytes       int
	served      service // where the first of them starts, or else the last one ended

	// A registration that goes on to the log begins a turn, in which the rest of its window
	// follows at once. After a wait of its own, that would find the session gone.
	turnEnds time.Duration
	turnLeft int

	shed shedding
}

// turnTime allows for the datagrams of one window to arrive apart.
const turnTime = 100 * time.Millisecond

// went notes that a command is going on to the log.
func (f *flow) went(now time.Duration, cmd *command) {
	if cmd.registers() && cmd.first == 1 {
		f.turnEnds, f.turnLeft = now+turnTime, turnBytes
	}
	f.turnLeft -= cmd.size
}

func (f *flow) inTurn(now time.Duration, cmd *command) bool {
	return cmd.registers() && cmd.first > 1 && f.first == nil && now < f.turnEnds && cmd.size <= f.turnLeft
}

// allows reports whether a command is within its credential's allowance.
func (f *flow) allows(now time.Duration, a *allowance, size int) bool {
	return max(f.spent, now)+a.cost(size) <= now+time.Second
}

// classFor returns the class of a credential's next command.
func (cs *commands) classFor(now time.Duration, conn *Conn, size int) uplink.Class {
	f, class := &conn.credential.flow, conn.allowance.class
	if !f.allows(now, conn.allowance, size) || class == uplink.LightClass && (cs.crowd.present || cs.outsized.refuses(size)) {
		class = uplink.BulkClass
	}
	if f.unanswered > 0 {
		return max(class, f.class)
	}
	return class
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

// leastTurn is what any command counts as in the order of flows, so that those of about a
// datagram go in the order of their arrival. Otherwise the smallest, which cost the
// cluster most for each write, would keep all others waiting.
const leastTurn = 1400

func (cmd *command) service() service { return service(cmd.size / cmd.conn.allowance.weight) }

// end returns the flow's place among the others.
func (f *flow) end() service {
	return f.served + service(max(f.first.size, leastTurn)/f.first.conn.allowance.weight)
}

// forward sends a command on to the log, by the class that its credential has earned.
func (cs *commands) forward(now time.Duration, cmd *command) {
	cmd.arrived = now
	if cmd.kind == wire.KindPosition || cmd.kind == wire.KindClose && cs.uplink.Full() {
		cs.send(uplink.ControlClass, cmd)
		return
	}
	cred, a, b := cmd.conn.credential, cmd.conn.allowance, &cs.backlog
	f := &cred.flow
	inTurn := f.inTurn(now, cmd)
	if !inTurn {
		f.class = cs.classFor(now, cmd.conn, cmd.size)
	}
	f.spent = min(max(f.spent, now)+a.cost(cmd.size), now+time.Second+maxOverdraft)
	f.unanswered++
	if cmd.outsized = f.class == uplink.LightClass && cs.outsized.is(cmd.size); cmd.outsized {
		cs.outsized.bytes += cmd.size
	}
	if cmd.flowing = true; inTurn || f.class != uplink.BulkClass || b.bytes == 0 && cs.uplink.HasBulkRoom() {
		f.went(now, cmd)
		cs.send(f.class, cmd)
		return
	}

	cmd.buffer = spare.Sized(len(cmd.body))
	cmd.body = append(*cmd.buffer, cmd.body...)
	if f.first == nil {
		f.first, f.served = cmd, max(f.served, b.level)
		b.flows.set(cred, f.end())
	} else {
		f.last.next = cmd
	}
	f.last = cmd
	f.bytes += cmd.size
	b.bytes += cmd.size
	b.waited++
}

// returned notes that the log has answered a command, which may be forwarded again.
func (cs *commands) returned(cmd *command) {
	if cmd.outsized {
		cmd.outsized = false
		cs.outsized.bytes -= cmd.size
	}
	if cmd.flowing {
		cmd.flowing = false
		cmd.conn.credential.flow.unanswered--
	}
}

// drain gives the uplink as much of the backlog as it has room for.
func (cs *commands) drain(now time.Duration) {
	for b := &cs.backlog; b.bytes > 0 && cs.uplink.HasBulkRoom(); {
		cred := b.flows.first()
		f := &cred.flow
		start, before := f.served, f.bytes
		for cs.sendFirst(now, f); f.first != nil && before-f.bytes+f.first.size <= turnBytes; {
			cs.sendFirst(now, f)
		}
		b.level = max(start, b.level+(f.served-start)/service(ageing*b.flows.Len())+1)
		if f.first != nil {
			b.flows.set(cred, f.end())
		} else {
			f.last = nil
			b.flows.remove(cred)
		}
	}
}

func (cs *commands) sendFirst(now time.Duration, f *flow) {
	cmd := cs.takeFirst(f)
	f.went(now, cmd)
	if !cs.crowd.present && now-cmd.arrived > turnTime {
		f.spent = max(f.spent, now+time.Second+maxOverdraft/2) // waiting here earns no allowance
	}
	f.served += cmd.service()
	cs.send(uplink.BulkClass, cmd)
	spare.Return(cmd.buffer)
	cmd.buffer = nil
}

func (cs *commands) takeFirst(f *flow) *command {
	cmd := f.first
	f.first, cmd.next = cmd.next, nil
	f.bytes -= cmd.size
	cs.backlog.bytes -= cmd.size
	return cmd
}

// dropEnded takes an answer for a pipelined client. If it says that the session is over, it
// also serves for that session's waiting writes, which would be logged only to hear the same.
func (cs *commands) dropEnded(answered *command, a *wire.Answer) {
	cred := answered.conn.credential
	f := &cred.flow
	if f.first == nil || !a.Ended && a.Result != wire.Stale && a.Result != wire.SessionEnded {
		return
	}
	for f.first != nil && f.first.conn == answered.conn && f.first.writes > 0 &&
		f.first.session == answered.session && f.first.nonce == answered.nonce && !f.first.credit {
		cmd := cs.takeFirst(f)
		spare.Return(cmd.buffer)
		cs.returned(cmd)
		cs.finish(cmd)
	}
	if f.first == nil {
		f.last = nil
		cs.backlog.flows.remove(cred)
	}
}
