package route

import (
	"testing"
	"time"
)

func TestAReplyThatWaitedOutASuspensionIsNotTakenForASlowLink(t *testing.T) {
	const ms = time.Millisecond
	r := new(Router)
	r.Init(1, true, Memory{}, func() uint64 { return 0 })
	r.pace.sample(92 * ms)
	r.Link(2000 * ms)
	r.Greeted(4700*ms, 0, true) // the handshake spans the suspension
	r.Heard(4750*ms, Path{Datagram: true}, Held, 100*ms)
	if wait := r.heldWait(); wait > 5*time.Second {
		t.Errorf("a held write is repeated only after %v", wait)
	}
	if r.Heard(8000*ms, Path{Datagram: true}, Held, 5000*ms); r.Trip() != 3*time.Second {
		t.Errorf("a link that has really become slow is taken to need %v", r.Trip())
	}
}
