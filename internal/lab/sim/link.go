package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
)

// A link is a stream between a replica and an edge or a reader. It keeps order
// and loses nothing until it breaks.
type link struct {
	w              *World
	server, client *process
	node           *replica.Node
	edge           *replica.Edge
	up, down       pipe
	closed         func()
	broken, jammed bool
	distance       time.Duration // added to each frame's way to the replica

	fault           func() pathFault // nil unless its client is an edge
	outward, inward lossyStream
	deaf            bool // nothing more gets through from the replica
}

// accept returns a new link to the machine, or nil if it is down.
func (m *machine) accept(client *process, receive func(wire.Frame), closed func()) *link {
	if m.dead {
		return nil
	}
	w := m.w
	l := &link{w: w, server: m.process, client: client, node: m.node, closed: closed}
	m.links = append(slices.DeleteFunc(m.links, func(l *link) bool { return l.broken }), l)
	l.up.put(l.server, 0, func() {
		l.edge, _ = l.node.Connect(wire.LatestFormat, func(frame []byte) {
			if stall, arrives := l.passIn(frame); arrives {
				l.down.put(client, stall+l.delay(frame), func() {
					if !l.broken {
						receive(frame)
					}
				})
			}
		})
	})
	return l
}

// ping stands for the frames with which an edge shows that it is there.
func (l *link) ping(unfit bool, heard wire.Commit) {
	l.up.put(l.server, 0, func() {
		if unfit {
			l.edge.Unfit()
		}
		l.node.Ping(l.edge, heard)
	})
}

// jam lets nothing more through to the replica, which ends the link after a silence.
func (l *link) jam() {
	if !l.jammed {
		l.jammed = true
		l.w.self.after(linkSilence, l.sever)
	}
}

// delay returns a frame's time on a sound path. The tests of a path wait only for the frames before them, as pings do.
func (l *link) delay(f wire.Frame) time.Duration {
	if f.Type() == wire.TypePathTest || f.Type() == wire.TypePathReport {
		return 0
	}
	return l.w.upTo(l.w.plan.Peers.Delay)
}

// passIn returns how long lost packets hold up a frame from the replica, and whether it arrives.
func (l *link) passIn(frame []byte) (stall time.Duration, arrives bool) {
	if l.broken || l.deaf {
		return 0, false
	}
	if l.fault == nil || !l.fault().in {
		return 0, true
	}
	if stall, arrives = l.inward.stall(l.w, l.fault(), len(frame)); !arrives {
		l.deaf = true
		l.w.self.after(linkSilence, l.sever)
	}
	return stall, arrives
}

// passOut is passIn for a frame to the replica.
func (l *link) passOut(frame []byte) (stall time.Duration, arrives bool) {
	if l.broken || l.jammed {
		return 0, false
	}
	if l.fault == nil || !l.fault().out {
		return 0, true
	}
	if stall, arrives = l.outward.stall(l.w, l.fault(), len(frame)); !arrives {
		l.jam()
	}
	return stall, arrives
}

// send passes a frame to the replica. One under way still arrives if the link breaks.
func (l *link) send(f wire.Frame) {
	stall, arrives := l.passOut(f)
	if !arrives {
		return
	}
	l.up.put(l.server, stall+l.distance+l.delay(f), func() {
		var r replica.Request
		err := r.Parse(f)
		if err == nil && r.CheckGroup(l.w.plan.Group) != nil {
			l.w.count("replica: refused another group's gateway", 1)
			l.sever()
			return
		}
		if err == nil {
			err = l.node.Receive(l.edge, &r)
		}
		if err != nil {
			l.w.failf("a replica refused a frame: %v", err)
		}
	})
}

func (l *link) sever() {
	if !l.broken {
		l.broken = true
		l.up.put(l.server, 0, func() { l.node.Disconnect(l.edge) })
		l.down.put(l.client, l.w.upTo(50*ms), l.closed)
	}
}
