package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A restingHost has its requests answered after 80 ms by a cluster that runs everything, and keeps yielded sessions for 3 s.
type restingHost struct {
	config Config
	core   *Core
	commit wire.Commit
	sent   []byte // every frame, after the time at which it went
	trips  int
}

func (h *restingHost) wake(t *testing.T, now time.Duration, r Resting) {
	t.Helper()
	var err error
	if h.core, err = Wake(h.config, [16]byte{1}, r); err != nil {
		t.Fatal(err)
	}
	h.core.SetTicket(now, Ticket{Cluster: [16]byte{1}, Ticket: route.Ticket{Renew: Never, End: Never, MaxFrame: 1000}})
}

// write makes one, and returns the time at which it has finished.
func (h *restingHost) write(t *testing.T, now time.Duration) time.Duration {
	t.Helper()
	const trip = 80 * time.Millisecond
	h.core.Add(Write{Write: wire.Write{Topic: []byte("t")}})
	for ; len(h.core.Finished(nil)) == 0; now += trip {
		frame := h.core.Poll(now, nil).Frames
		var m wire.Submit
		if err := m.Decode(wire.Frame(frame).Body()); err != nil {
			t.Fatal(err)
		}
		if _, ok := h.core.Rest(Never); ok {
			t.Fatal("it rests with a write in flight")
		}
		h.sent = append(wire.AppendU64(wire.AppendU64(h.sent, uint64(now)), uint64(h.core.Deadline())), frame...)
		h.commit, h.trips = h.commit+10, h.trips+1
		a := wire.Answer{Result: wire.OK, Session: m.Session, Commit: h.commit, Yielded: true, Stay: 3000, First: m.First, Next: max(1, m.First+1)}
		if m.Session == 0 {
			a.Result, a.Nonce, a.Session = wire.Registered, m.Nonce, wire.SessionID(h.commit)
			a.Voucher = uint32(wire.Flag(h.commit%70 != 0, 1)) << 20
		}
		for range m.Writes {
			a.Replies = append(a.Replies, wire.Reply{Result: wire.Applied, Commit: h.commit})
		}
		if err := h.core.ReceiveDatagram(now+trip, 0, now, a.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	h.core.Poll(now, nil)
	return now
}

func TestACoreThatRestsSendsWhatOneThatStaysDoes(t *testing.T) {
	var hosts [2]restingHost
	rests := 0
	for i := range hosts {
		h, gaps := &hosts[i], rand.New(rand.NewPCG(1, 1))
		h.config, h.commit = Config{Window: 4, Datagrams: true, Random: rand.New(rand.NewPCG(2, 2)).Uint64}, 100
		h.wake(t, 0, RestingSince(100, 80*time.Millisecond))
		for now := time.Second; now < 10*time.Minute; {
			// The gaps are shorter and longer than the session's stay, the standing and the lease.
			now = h.write(t, now) + time.Duration(gaps.IntN(100<<gaps.IntN(10)))*time.Millisecond
			if i == 0 {
				continue
			}
			if r, ok := h.core.Rest(now); ok {
				h.wake(t, now, r)
				rests++
			}
		}
	}
	if rests < 20 || !bytes.Equal(hosts[0].sent, hosts[1].sent) {
		t.Errorf("after %d rests, one core has sent %d requests and the other %d, or at other times", rests, hosts[0].trips, hosts[1].trips)
	}
	if size := unsafe.Sizeof(Resting{}); size > 72 {
		t.Errorf("a resting core takes %d bytes", size)
	}
}
