package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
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

// A client that asks first stores these writes. One that relies on its voucher cannot prove that they are newer than the new history.
func TestAWriteMadeAfterARestoreOrASalvageIsStoredWithoutProofOfItsAge(t *testing.T) {
	for name, goBack := range map[string]func(*device){
		"at the moment of a restore": func(d *device) { d.cluster = d.cluster.Successor(d.now); d.reboot() },
		"at the moment of a salvage": func(d *device) {
			d.cluster, d.edges[0].keyless = d.cluster.Successor(d.now), true
			d.cluster.ID[0]++
			d.reboot()
		},
		"under lower commit numbers":                func(d *device) { d.cluster = standin.NewCluster(nil); d.run(5 * time.Second) },
		"under lower commit numbers, after a start": func(d *device) { d.cluster = standin.NewCluster(nil); d.reboot() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil)
			d := w.withTicket("gw")
			d.timed("lost")
			goBack(d)
			var shown error
			d.onFinish = func(f Finished) {
				if f.Status == Unknown {
					shown = errors.New("the write is given up as unknown")
				}
			}
			d.write("new")
			w.run(time.Minute)
			knownbug.Expect(t, shown)
		})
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
