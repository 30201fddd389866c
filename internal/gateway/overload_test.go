package gateway

import (
	"strings"
	"testing"
	"time"
)

// The costs are in the proportions measured at a real edge. It is 55% busy, then for
// half a minute it is offered more than it can do, and then it has its speed again.
func TestOverloadedEdgesKeepTheirPaceAndRecover(t *testing.T) {
	const gateways, edges, every, usual = 450, 3, 2 * time.Second, 2400 * time.Microsecond
	for _, slower := range []int{2, 4} {
		slow := time.Duration(slower) * usual
		capacity := edges * every.Seconds() / (gateways * 3 * slow.Seconds()) // as a share of what is offered
		f := newFleet(t, true, edges, gateways, every, nil)
		f.padding = strings.Repeat("x", 256)
		phase := func(cost, length time.Duration) (writes, datagrams float64) {
			for i := range f.edges {
				f.edges[i].cost = cost
			}
			return f.shares(length, every)
		}
		phase(0, 10*time.Second)
		phase(usual, 10*time.Second)
		handshakes := f.handshakes
		writes, datagrams := phase(slow, 30*time.Second)
		recovery := time.Duration(0)
		for ; f.made-len(f.waits) > gateways/5 && recovery < time.Minute; recovery += time.Second {
			phase(usual, time.Second)
		}
		each := float64(f.handshakes-handshakes) / gateways
		t.Logf("%d times slower: %.0f%% of the writes, in %.2f times the usual datagrams; %.2f handshakes a gateway; recovery in %v",
			slower, 100*writes, datagrams, each, recovery)
		if writes < capacity*2/3 || datagrams > 1.6 || each > 0.3 || recovery > 25*time.Second {
			t.Errorf("one datagram for each write would carry %.0f%%", 100*capacity)
		}
		phase(0, 0)
		f.measure(0)
	}
}

// shares runs for a while, and returns the writes finished and the datagrams sent, for each write that fell due.
func (f *fleet) shares(length, every time.Duration) (writes, datagrams float64) {
	sent := func() (n int) {
		for _, d := range f.devices {
			n += d.datagramsOut
		}
		return n
	}
	done, before := len(f.waits), sent()
	f.run(length)
	offered := float64(len(f.devices)) * length.Seconds() / every.Seconds()
	return float64(len(f.waits)-done) / offered, float64(sent()-before) / offered
}

// The primary can do half of what is offered for a minute, and then twice it.
func TestRefusedGatewaysSendLittle(t *testing.T) {
	const gateways, every = 500, 2 * time.Second
	f := newFleet(t, true, 3, gateways, every, nil)
	f.padding = strings.Repeat("x", 256)
	f.run(10 * time.Second)
	f.writeCost = 2 * every / gateways
	f.run(20 * time.Second)
	writes, datagrams := f.shares(40*time.Second, every)
	began := f.now
	for f.writeCost /= 4; f.made-len(f.waits) > gateways/5 && f.now < began+2*time.Minute; {
		f.run(time.Second)
	}
	t.Logf("%.0f%% of the writes, in %.2f times the usual datagrams; recovery in %v", 100*writes, datagrams, f.now-began)
	if writes < 0.45 || datagrams > 1 || f.now-began > 50*time.Second || f.handshakes > gateways {
		t.Errorf("with %d handshakes, that is too slow or too costly", f.handshakes)
	}
	f.measure(0)
}

func TestAWindowIsNotRepeatedWhileItIsHeldAsLongAsTheLast(t *testing.T) {
	f := newFleet(t, true, 3, 100, 30*time.Second, nil)
	f.run(time.Minute)
	f.commitTime = 5 * time.Second
	f.run(2 * time.Minute)
	submits, windows, made := f.submits, f.windows, f.made
	f.run(5 * time.Minute)
	each := float64(f.windows-windows) / float64(f.made-made)
	empty := float64(f.submits-submits)/float64(f.made-made) - each // a write that follows a pause needs one
	t.Logf("each write took %.2f datagrams, and %.2f without writes", each, empty)
	if each > 1.3 || empty > 1.3 {
		t.Error("the limit for either is 1.3")
	}
	f.measure(0)
}
