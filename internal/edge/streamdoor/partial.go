package streamdoor

import (
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A partial is the start of a frame whose rest has yet to arrive. Only drop may
// be called by others than the stream's reader.
type partial struct {
	small   []byte // the frame so far, unless it is large
	large   atomic.Pointer[upload.Upload]
	missing int // of a large frame
	// noted is when the client was last told that its bytes are arriving, or when
	// they began to. It is zero between frames.
	noted time.Time
}

// next takes the first frame from what the stream has so far and its next bytes.
// The frame is nil if they end within it. A large frame comes with its upload,
// which the caller must end once it has no more use for the frame.
func (p *partial) next(st *stream, data []byte) (frame wire.Frame, from *upload.Upload, rest []byte, err error) {
	if p.missing == 0 {
		if len(p.small) == 0 {
			if frame, rest, err = wire.Split(data, wire.MaxClientFrame); frame != nil || err != nil {
				return frame, nil, rest, err
			}
		}
		data = p.fill(data, wire.HeaderSize)
		if len(p.small) < wire.HeaderSize {
			return nil, nil, nil, nil
		}
		size, err := wire.FrameSize(p.small, wire.MaxClientFrame)
		if err != nil {
			return nil, nil, nil, err
		}
		if size <= upload.Small {
			rest = p.fill(data, size)
			if len(p.small) == size {
				frame, p.small = p.small, nil
			}
			return frame, nil, rest, nil
		}
		p.begin(st, size)
		if p.missing == 0 {
			return nil, nil, nil, nil
		}
	}

	u, n := p.large.Load(), min(p.missing, len(data))
	if u == nil {
		return nil, nil, nil, nil // the stream has ended
	}
	_, _ = u.Write(data[:n]) // if it was pushed out, the stream is being closed
	p.missing -= n
	if p.missing > 0 {
		return nil, nil, nil, nil
	}
	if p.large.Swap(nil) == nil {
		return nil, nil, nil, nil // dropped meanwhile
	}
	if frame, err = u.Complete(); err != nil {
		st.turnAway(edge.Reason(err))
		return nil, nil, nil, nil
	}
	return frame, u, data[n:], nil
}

// fill moves bytes from data until the frame so far has size, and returns the others.
func (p *partial) fill(data []byte, size int) []byte {
	n := min(max(0, size-len(p.small)), len(data))
	p.small = append(slices.Grow(p.small, max(0, size-len(p.small))), data[:n]...)
	return data[n:]
}

// begin moves a large frame's header to an upload, or turns the stream away.
func (p *partial) begin(st *stream, size int) {
	u, refusal := st.door.hub.Uploads.Begin(st.identity.Name, st.identity.Priority, size, st.turnAway)
	if refusal != nil {
		st.turnAway(refusal)
		return
	}
	_, _ = u.Write(p.small)
	p.small, p.missing = nil, size-len(p.small)
	p.large.Store(u)
	if st.ended.Load() {
		p.drop()
	}
}

// drop gives back the room of a stream that has ended.
func (p *partial) drop() {
	if u := p.large.Swap(nil); u != nil {
		u.End()
	}
}
