package gateway

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
)

// oneOff has another program write once under a credential, and leave.
func (w *world) oneOff(name, payload string) {
	w.t.Helper()
	d := w.device(name, 2*ms)
	d.timed(payload)
	d.core.Leave()
	d.step()
	w.run(10 * ms)
	d.wantOutcomes(Acknowledged)
}

func TestAWriteIsStoredAfterOtherProgramsHaveUsedTheCredential(t *testing.T) {
	for name, before := range map[string]func(*device){
		"it keeps running":   func(*device) {},
		"it holds a session": func(d *device) { d.core.Register(); d.step(); d.run(100 * ms) },
		"it is started anew": func(d *device) { d.core.Leave(); d.step(); d.run(100 * ms); d.reboot() },
	} {
		t.Run(name, func(t *testing.T) {
			eachTransport(t, func(t *testing.T, tickets bool) {
				w := newWorld(t, 1, nil)
				w.tickets = tickets
				d := w.connected("gw")
				d.timed("first")
				before(d)
				for _, payload := range numbered("other", 5) {
					w.oneOff("gw", payload)
				}
				d.timed("last")
				d.wantOutcomes(Acknowledged, Acknowledged)
				w.wantStored(append(append([]string{"first"}, numbered("other", 5)...), "last")...)
			})
		})
	}
}

func TestProgramsThatShareACredentialAtOnceLoseNothing(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, nil)
		var programs []*device
		for i := range 12 {
			w.after(w.between(0, 100*ms), func() {
				d := w.device("gw", w.between(2*ms, 10*ms))
				d.onFinish = func(Finished) { d.core.Leave() }
				d.write(fmt.Sprint(i))
				programs = append(programs, d)
			})
		}
		w.run(5 * time.Minute)
		for _, d := range programs {
			d.wantOutcomes(Acknowledged)
		}
	}
}

func TestAWriteMadeAfterARestoreOrASalvageIsStored(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		for name, meanwhile := range map[string]func(*device){
			"it keeps running":   func(d *device) { d.run(5 * time.Second) },
			"it is started anew": func(d *device) { d.run(d.rttMax); d.reboot() },
		} {
			t.Run(fmt.Sprint(name, "/salvaged=", salvaged), func(t *testing.T) {
				w := newWorld(t, 1, nil)
				d := w.withTicket("gw")
				d.timed("lost")
				if w.cluster = w.cluster.Successor(w.now); salvaged {
					w.cluster.ID[0]++
					w.edges[0].keyless = true
				}
				meanwhile(d)
				d.timed("new")
				d.wantOutcomes(Acknowledged, Acknowledged)
				w.wantStored("new")
			})
		}
	}
}

func TestAWriteMadeAfterCommitNumbersWentBackIsStoredOnce(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		for _, name := range numbered("earlier", 10) {
			w.oneOff(name, name)
		}
		d := w.withTicket("gw")
		d.timed("lost")
		w.cluster = w.cluster.Rewound(w.now)
		if w.run(5 * time.Second); reboots {
			d.reboot()
		}
		refused := len(d.sent)
		d.timed("new")
		d.wantOutcomes(Acknowledged, Acknowledged)

		// A copy of the refused registration arrives once the log has passed its since.
		later := numbered("later", 20)
		for _, name := range later {
			w.oneOff(name, name)
		}
		w.run(time.Minute)
		w.cluster.Handle(w.now, "gw", d.sent[refused])
		w.wantStored(append([]string{"new"}, later...)...)
	}
}

// The new history begins while a write's only datagram is on its way. The client hears the same whether or not
// the network gave the old cluster a copy too, so it must report the write as unknown.
func TestAWriteMadeWithinARoundTripOfANewHistorysStartIsUnknown(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		d := w.withTicket("gw")
		d.timed("first")
		w.run(time.Minute)
		d.write("doubtful")
		w.cluster.Handle(w.now, "gw", d.sent[len(d.sent)-1])
		w.wantStored("first", "doubtful")
		if w.cluster = w.cluster.Successor(w.now); salvaged {
			w.cluster.ID[0]++
			w.edges[0].keyless = true
		}
		w.run(time.Minute)
		d.wantOutcomes(Acknowledged, Unknown)
		w.wantStored()
	}
}

func TestAWriteIsNotPutInASessionThatARestoreHasSetBack(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.timed("kept")
	d.timed("lost")
	w.cluster = standin.NewCluster(nil)
	w.cluster.Handle(w.now, "gw", d.sent[0])
	w.oneOff("other", "raises the commit number")
	w.run(5 * time.Second)
	d.timed("new")
	d.wantOutcomes(times(3, Acknowledged)...)
}

func TestANewClientThatHasBeenIdleWritesInTwoRoundTrips(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		for _, outdated := range []bool{false, true} {
			w := newWorld(t, 1, nil)
			w.tickets = tickets
			d, trips := w.connected("gw"), 2
			if outdated {
				d.greeting = w.cluster.Greeting() // it is older than all of these sessions
				if !tickets {
					trips++ // a request under that greeting's number is turned back first
				}
			}
			for _, payload := range numbered("w", 5) {
				d.write(payload)
				d.core.Leave()
				w.run(time.Second)
				d.reboot()
			}
			d.saved, d.voucher, d.ticket = nil, nil, Ticket{}
			d.reboot()
			w.run(10 * time.Second)
			d.write("new")
			w.run(time.Duration(trips) * d.rttMax)
			d.wantOutcomes(times(6, Acknowledged)...)
		}
	})
}
