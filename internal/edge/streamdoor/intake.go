package streamdoor

import (
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// requestsPerLock bounds one reader's turn at the core.
const requestsPerLock = 64

// An intake checks the requests of any number of streams, and gives them to the
// core together.
type intake struct {
	count    int
	streams  [requestsPerLock]*stream
	requests [requestsPerLock]edge.Request
}

// feed takes a stream's next bytes, which must not change before flush.
func (in *intake) feed(st *stream, data []byte) {
	if len(data) == 0 {
		return
	}
	continued := len(st.partial) > 0
	if continued {
		st.partial = append(st.partial, data...)
		data = st.partial
	}
	for !st.refused.Load() {
		frame, rest, err := wire.Split(data, wire.MaxClientFrame)
		if frame != nil {
			err = in.requests[in.count].Parse(&st.identity, frame)
		}
		if err != nil {
			in.flush()
			st.fail(err)
			break
		}
		if frame == nil {
			if !continued {
				st.partial = append([]byte(nil), data...)
			}
			return
		}
		if len(rest) == 0 && in.requests[in.count].Quiet() {
			st.socket.descriptor.acknowledge()
		}
		data, continued = rest, false
		in.streams[in.count] = st
		if in.count++; in.count == requestsPerLock {
			in.flush()
		}
	}
	st.partial = nil
}

func (in *intake) flush() {
	if in.count == 0 {
		return
	}
	h := in.streams[0].door.hub
	now := h.Lock()
	for i, st := range in.streams[:in.count] {
		out := h.Core.Receive(now, st.conn, &in.requests[i], st)
		if st.pause += out.Pause; out.Read != nil {
			st.serve(out.Read)
		}
	}
	h.Unlock()
	clear(in.streams[:in.count])
	in.count = 0
}
