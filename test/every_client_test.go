package test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
)

var noExpiry time.Time

// Each scenario is given a fleet that is switched off, and leaves it running. A bug in one client gets a row here.
var clientScenarios = map[string]func(f *mixedFleet){
	"commands wait for a reboot": func(f *mixedFleet) {
		for range 20 {
			f.send(handedOut, 0, noExpiry)
		}
		f.boot()
	},
	"links lose, double and reorder datagrams": func(f *mixedFleet) {
		f.eachRelay(func(_ int, r *cmeter.Relay) {
			r.SetFate(func(bool) (delays []time.Duration) {
				for range []int{0, 1, 1, 1, 2}[rand.IntN(5)] {
					delays = append(delays, rand.N(300*time.Millisecond))
				}
				return delays
			})
		})
		f.boot()
		for i := range 4 {
			f.hear(f.send(handedOut, i%2*1500, noExpiry))
			f.write(false)
		}
	},
	"a large command comes over a slow link": func(f *mixedFleet) {
		f.eachRelay(func(_ int, r *cmeter.Relay) { r.BytesPerSecond.Store(10_000) })
		f.boot()
		f.hear(f.send(handedOut, 100_000, noExpiry))
	},
	"commands expire or are cancelled": func(f *mixedFleet) {
		f.send(toldExpired, 0, time.Now().Add(time.Second))
		_, _, err := f.commander.Cancel(f.ctx(), f.send(toldExpired, 0, noExpiry).id)
		f.must(err)
		f.eventually("the first has expired", func() error {
			status, err := f.commander.Status(f.ctx(), f.commands[len(f.commands)-2].id)
			f.must(err)
			return mentions(status.State, listOf("expired"))
		})
		f.boot()
	},
	"the state is lost": func(f *mixedFleet) {
		f.loseState()
		f.send(handedOut, 0, noExpiry)
		f.boot()
	},
	"commands are discarded": func(f *mixedFleet) {
		f.send(toldMissed, 0, noExpiry)
		f.command(argv("topics commands/ --delete --discard"))
		f.boot()
	},
	"the position is deleted": func(f *mixedFleet) {
		f.deletePositions()
		waiting := f.send(handedOut, 0, noExpiry)
		waiting.mayBeWithheld = true
		f.boot()
		f.hear(waiting)
		f.checkFates()
	},
	"the position is made anew after a loss": func(f *mixedFleet) {
		f.send(toldMissed, 0, noExpiry)
		f.deletePositions()
		f.command(argv("topics commands/ --delete --discard"))
		for _, m := range f.meters {
			f.command(listOf("consume", "commands/"+m.name+"/", "--name", "commands", "--credential", m.file("pem"), "--discard", "--skip-released"))
		}
		waiting := f.send(handedOut, 0, noExpiry)
		waiting.mayBeWithheld = true
		f.boot()
		f.hear(waiting)
		f.checkFates()
	},
	"a salvage cancels a command": func(f *mixedFleet) {
		f.send(toldMissed, 0, noExpiry)
		f.store("other", 3)
		f.copyGroup(0)()
		f.goBack(0)
		f.markHistory()()
		f.command(argv("restore finish --cancel-commands"))
		f.boot()
		f.write(true)
	},
	"a salvage loses commands and readings": func(f *mixedFleet) {
		restore, lose := f.backUp(), f.markHistory()
		f.boot()
		f.exchange()
		f.switchOff()
		restore()
		lose()
		f.boot()
		f.write(true)
	},
	"a salvage comes under running meters": func(f *mixedFleet) {
		restore, lose := f.backUp(), f.markHistory()
		f.boot()
		f.exchange()
		f.checkFates()
		carryListeners := f.copyListeners()
		restore()
		carryListeners()
		lose()
		f.write(true)
	},
	"the edge is cut off, and UDP is blocked": func(f *mixedFleet) {
		f.eachRelay(func(edge int, r *cmeter.Relay) {
			r.SetFate(cmeter.Lose)
			r.BlockTCP.Store(edge != 0)
		})
		f.boot()
		f.exchange()
		f.eachRelay(func(_ int, r *cmeter.Relay) { r.BlockTCP.Store(false) })
		f.must(f.Edges[0].CutOffFrom(f.Replicas...))
		f.exchange()
		f.must(f.Edges[0].CutOffFrom())
	},
	"two edges freeze": func(f *mixedFleet) {
		f.boot()
		f.exchange()
		f.must(local.Each(f.Edges[1:], (*local.Node).Pause))
		f.exchange()
		f.must(local.Each(f.Edges[1:], (*local.Node).Resume))
	},
	"every node crashes": func(f *mixedFleet) {
		f.boot()
		f.exchange()
		f.cutPower(func() {})
		f.ready()
		f.write(false)
	},
	"the group is split": func(f *mixedFleet) {
		f.boot()
		f.exchange()
		f.splitGroup(0)
	},
}

// copyListeners returns the manual's step that lets a salvaged cluster's edges recall the old one's listeners.
func (f *mixedFleet) copyListeners() (carry func()) {
	f.must(local.Each(f.Edges, (*local.Node).Kill))
	books := map[int][]byte{}
	for i := range f.Edges {
		book, err := os.ReadFile(filepath.Join(f.Config.EdgeDir(i), "listeners.bin"))
		f.must(err)
		books[i] = book
	}
	return func() {
		for i, edge := range f.Edges {
			f.must(edge.Kill(), os.WriteFile(filepath.Join(f.Config.EdgeDir(i), "listeners.bin"), books[i], 0o600), edge.Start())
		}
		f.ready()
	}
}

// deletePositions leaves the C meters to learn of that from their next advance. What they have run by then
// lies between the new position and their place, which the firmware page has them list as withheld.
func (f *mixedFleet) deletePositions() {
	for _, m := range f.meters {
		f.command(listOf("consumers", "delete", "commands", "--owner", m.name))
	}
}

func TestEveryClientKeepsItsPromisesInEveryScenario(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	gometer := filepath.Join(t.TempDir(), "gometer")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", gometer, "../internal/lab/gometer").CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	for name, scenario := range clientScenarios {
		t.Run(name, func(t *testing.T) {
			f := start(t, local.Options{Replicas: 3, Edges: 3, Faults: true}).mixedFleet(gometer)
			f.boot()
			f.exchange()
			f.switchOff()
			scenario(f)
			f.exchange()
			f.check()
		})
	}
}
