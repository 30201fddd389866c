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
			if !l.broken {
				l.down.put(client, w.upTo(w.plan.Peers.Delay), func() {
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
		l.w.self.after(2*time.Second, l.sever)
	}
}

// send passes a frame to the replica. One under way still arrives if the link breaks.
func (l *link) send(f wire.Frame) {
	if l.broken || l.jammed {
		return
	}
	l.up.put(l.server, l.distance+l.w.upTo(l.w.plan.Peers.Delay), func() {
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
