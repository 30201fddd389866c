package streamdoor

import (
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
)

// A readCall is what a stream asks of the read side, once the hub is unlocked.
type readCall struct {
	stream *stream
	read   *reads.Request
	upTo   uint64 // if read is nil
}

// noteRead prepares the call for a request that the core has permitted. The caller holds the core.
func (st *stream) noteRead(out *edge.Outcome) readCall {
	if st.reads == nil {
		st.reads = reads.NewClient(st)
	}
	st.door.hub.Core.ReadsServed(st.conn, int(st.served.Swap(0)))
	return readCall{st, out.Read, out.Continue}
}

func (c readCall) run() {
	st, d := c.stream, c.stream.door
	if c.read == nil {
		d.relay.Continue(st.reads, c.upTo)
	} else {
		d.relay.Ask(st.reads, c.read)
	}
}

// Deliver implements reads.Sink.
func (st *stream) Deliver(a *reads.Answer) {
	if a.Count > 0 || a.More() {
		st.served.Add(1)
	}
	st.door.hub.Workers.Go(func() {
		defer st.door.relay.Taken(a)
		if st.refused.Load() {
			st.door.relay.Close(st.reads)
			return
		}
		frame := a.Frame()
		if st.socket.writeLarge(len(frame), func() error { _, err := st.tls.Write(frame); return err }) != nil {
			st.end()
		}
	})
}

// Drop implements reads.Sink.
func (st *stream) Drop() {
	st.door.hub.Workers.Go(func() {
		st.door.hub.Sparse.Warn("closed a connection", "credential", st.identity.Name, "reason", reads.WhyDropped)
		st.end()
	})
}
