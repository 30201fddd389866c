package link

import (
	"sync"
	"unsafe"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// A message is one copy of a frame or datagram on its way.
type message struct {
	data []byte
	to   destination
	// Of a datagram.
	addr     string // that a request goes to
	silences int    // of the link, when a reply set out

	room [448]byte // for data, which usually fits
}

func (m *message) fetch() { flat.FetchAll(unsafe.Slice((*byte)(unsafe.Pointer(m)), unsafe.Sizeof(*m))) }

// A destination takes a message when its delay is over. It may change the data, and does not keep it.
type destination interface{ arrived(m *message) }

var messages sync.Pool

// maxKept is the largest buffer that is used again.
const maxKept = 16 << 10

// deliver has a copy of m arrive after each delay.
func (l *Link) deliver(delays []float64, m message) {
	for _, delay := range delays {
		held, _ := messages.Get().(*message)
		if held == nil {
			held = new(message)
			held.data = held.room[:0]
		}
		held.to, held.addr, held.silences = m.to, m.addr, m.silences
		held.data = append(held.data[:0], m.data...)
		if delay == 0 {
			held.end()
		} else {
			l.clock.set(l.clock.Now()+scenario.Seconds(delay)-Grain/2, call{message: held})
		}
	}
}

func (m *message) end() {
	m.to.arrived(m)
	if cap(m.data) <= maxKept {
		m.to = nil
		messages.Put(m)
	}
}
