package streamdoor

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/wire"
)

// requestsPerLock bounds one reader's turn at the core.
const requestsPerLock = 64

// noteEvery is how often a client is told that its frame is still arriving.
const noteEvery = time.Second

// backlogMemory is how long a stream is read as a backlog after a request that was one.
const backlogMemory = time.Second

// stillArriving has a token that no client takes for the time of a ping of its own.
var stillArriving = wire.Frame((&wire.Ping{Token: math.MaxInt64}).Append(nil))

// An intake checks the requests of any number of streams, and gives them to the
// core together.
type intake struct {
	count    int
	streams  [requestsPerLock]*stream
	requests [requestsPerLock]edge.Request
	reads    []readCall
	uploads  []*upload.Upload // hold the bytes of some of the requests
}

// Feed implements polled.Intake.
func (in *intake) Feed(st *stream, data []byte) {
	if len(data) > 0 && st.waiting.Load() {
		st.turnAway(errEarly)
	}
	for len(data) > 0 && !st.refused.Load() {
		frame, from, rest, err := st.partial.next(st, data)
		if from != nil {
			in.uploads = append(in.uploads, from)
		}
		if frame != nil {
			st.partial.noted = time.Time{}
			err = in.add(st, frame, len(rest) == 0)
		}
		data = rest
		if err != nil {
			in.Flush()
			st.fail(err)
			return
		}
	}
}

// add checks a frame. last says that nothing has arrived after it.
func (in *intake) add(st *stream, frame wire.Frame, last bool) error {
	if frame.Type() == wire.TypeReplaced {
		in.Flush()
		st.turnAway(st.door.Replaced(frame.Body()))
		return nil
	}
	r := &in.requests[in.count]
	if err := r.Parse(&st.identity, frame); err != nil {
		return err
	}
	if last && r.Quiet() {
		st.socket.Acknowledge()
	}
	in.streams[in.count] = st
	in.count++
	if in.count == requestsPerLock {
		in.Flush()
	}
	return nil
}

// Arrived is called when bytes have arrived, before they are fed. A client that is
// sending a large frame on a slow link cannot ping, since the ping would queue
// behind the frame. So the edge pings itself on the client's behalf: the client
// hears that the link lives, and the core that the connection does.
func (in *intake) Arrived(st *stream, now time.Time) {
	switch p := &st.partial; {
	case p.noted.IsZero():
		p.noted = now
	case now.Sub(p.noted) >= noteEvery && !st.refused.Load() && !st.waiting.Load():
		p.noted = now
		_ = in.add(st, stillArriving, false) // a ping is always sound
	}
}

// Flush implements polled.Intake.
func (in *intake) Flush() {
	defer in.endUploads()
	if in.count == 0 {
		return
	}
	for i := range in.count {
		if in.streams[i] != nil {
			in.serveFrom(i)
		}
	}
	for _, call := range in.reads {
		call.run()
	}
	in.reads = slices.Delete(in.reads, 0, len(in.reads))
	in.count = 0
}

// serveFrom gives one request to its stream's core, with the later ones for the same core, and clears their streams.
// That is all of them, unless the door's group has been split.
func (in *intake) serveFrom(first int) {
	h, now := in.streams[first].seat.Lock()
	defer h.Unlock()
	for i := first; i < in.count; i++ {
		st := in.streams[i]
		if st == nil || !st.seat.IsAt(h) {
			continue
		}
		in.streams[i] = nil
		out := h.Core.Receive(now, st.conn, &in.requests[i], st)
		if out.Backlog || now-st.backlogAt > backlogMemory {
			st.backlogged, st.backlogAt = out.Backlog, now
		}
		st.pause = max(st.pause+out.Pause, out.Rest)
		switch {
		case out.Read != nil || out.Continue != 0:
			in.reads = append(in.reads, st.noteRead(&out))
		case out.Elsewhere:
			in.reads = append(in.reads, readCall{stream: st, position: &in.requests[i]})
		case out.Chosen:
			in.reads = append(in.reads, readCall{stream: st, chosen: new(st.conn.ReadsGroup())})
		case out.Ticket:
			st.Answer(st.door.ticket(&st.identity, st.tls))
		}
	}
}

func (in *intake) endUploads() {
	for _, u := range in.uploads {
		u.End()
	}
	in.uploads = slices.Delete(in.uploads, 0, len(in.uploads))
}
