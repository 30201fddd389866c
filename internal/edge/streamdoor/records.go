package streamdoor

import (
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
)

// A readCall is what a stream asks of the read side, once the hub is unlocked.
type readCall struct {
	stream   *stream
	read     *reads.Request
	upTo     uint64        // if read is nil
	position *edge.Request // in place of both: one for another group
	atHome   bool          // it reads the group whose core has permitted this
	chosen   *int          // in place of all: the group that it reads from now on
}

// noteRead prepares the call for a request that the core has permitted. The caller holds the core.
func (st *stream) noteRead(out *edge.Outcome) readCall {
	if st.reads == nil {
		st.reads = reads.NewClient(st)
		st.accepted.Listens()
	}
	st.conn.Core().ReadsServed(st.conn, int(st.served.Swap(0)))
	return readCall{stream: st, read: out.Read, upTo: out.Continue, atHome: st.conn.ReadsAtHome()}
}

func (c readCall) run() {
	switch st := c.stream; {
	case c.chosen != nil:
		st.choose(*c.chosen)
	case c.position != nil:
		st.positionElsewhere(c.position)
	case !c.atHome && !st.enterGroup():
	case c.read == nil:
		st.relay.Continue(st.reads, c.upTo)
	default:
		st.relay.Ask(st.reads, c.read)
	}
}

// Deliver implements reads.Sink.
func (st *stream) Deliver(a *reads.Answer) {
	if a.Count > 0 || a.More() {
		st.served.Add(1)
	}
	st.door.hub.Workers.Go(func() {
		defer st.relay.Taken(a)
		if st.refused.Load() {
			st.relay.Close(st.reads)
			return
		}
		frame := a.Frame()
		if st.socket.WriteLarge(len(frame), func() error { _, err := st.tls.Write(frame); return err }) != nil {
			st.End()
		}
	})
}

// Drop implements reads.Sink.
func (st *stream) Drop() {
	st.door.hub.Workers.Go(func() {
		st.door.hub.Sparse.Warn("closed a connection", "credential", st.identity.Name, "reason", reads.WhyDropped)
		st.End()
	})
}

// Acked implements reads.Sink.
func (st *stream) Acked() uint64 { return st.socket.Acked() }
