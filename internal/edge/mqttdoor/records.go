package mqttdoor

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
)

// writeGrace is how long a write may take though others need the memory. Its records may have waited for the edge until then.
const writeGrace = time.Second

// A sink takes the answers of one subscription. An answer counts against the memory for
// reading until its records have left the socket, so that subscribers take turns as other readers do.
type sink struct {
	*client
	reader uint32
	relay  *reading.Relay
}

type answer struct {
	*reads.Answer
	reader uint32
	relay  *reading.Relay
}

// Deliver implements reads.Sink.
func (s sink) Deliver(a *reads.Answer) {
	s.home.hub.Workers.Go(func() {
		held := false
		s.post(func(now time.Duration) {
			s.served++
			s.logic.Delivered(now, &a.Delivery, a.Records()...)
			if held = !a.Small() && !s.done; held {
				s.answers = append(s.answers, answer{a, s.reader, s.relay})
			}
		})
		if !held {
			s.relay.Taken(a)
		}
	})
}

// Drop implements reads.Sink. Records that wait for their turn can be read again. Only a write that
// the client does not take ends the connection, and then a last packet could not pass it.
func (s sink) Drop() {
	s.home.hub.Workers.Go(func() {
		s.post(func(time.Duration) { s.logic.GiveBack(s.reader) })
		began := s.writeBegan.Load()
		if began == 0 {
			return
		}
		time.Sleep(time.Duration(began) + writeGrace - s.door.now())
		if s.writeBegan.Load() == began {
			s.home.hub.Sparse.Warn("closed a connection", "credential", s.identity.Name, "reason", reads.WhyDropped)
			s.End()
		}
	})
}

// Acked implements reads.Sink.
func (s sink) Acked() uint64 { return s.socket.Acked() }

// noteSent follows a Poll, with c locked.
func (c *client) noteSent(done bool) {
	c.done = done
	c.answers = slices.DeleteFunc(c.answers, func(a answer) bool {
		sent := done || !c.logic.HasUnsent(a.reader)
		if sent {
			c.sent = append(c.sent, a)
		}
		return sent
	})
}

// releaseSent follows the write of what that Poll gave.
func (c *client) releaseSent() {
	c.writeBegan.Store(0)
	for _, a := range c.sent {
		a.relay.Taken(a.Answer)
	}
	c.sent = nil
}
