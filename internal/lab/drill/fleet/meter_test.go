package fleet

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/scenarios"
)

func builtIn(t *testing.T, name string) (record.Run, *scenario.Scenario) {
	t.Helper()
	text, err := scenarios.Files.ReadFile(name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	run := record.Run{Text: string(text)}
	s, err := run.Scenario()
	if err != nil {
		t.Fatal(err)
	}
	return run, s
}

// The storm is the longest scenario, and has the widest spread of latencies.
func TestRecordOf300GatewaysIsSmall(t *testing.T) {
	run, s := builtIn(t, "storm")
	m := newMeter(s, 0, 1000)
	for d := range s.Devices(0, 1000) {
		tally := audit.Tally{Device: record.Device{ID: d.ID}}
		for at, count := d.NextTick(); count > 0; at, count = d.NextTick() {
			n, ready := tally.Writes, at
			for _, o := range d.Occurrences {
				if at >= o.Begin {
					ready = max(ready, o.End)
				}
			}
			took := s.RoundTrip(d.ID, n) * (1 + 100/float64(1+scenario.Mix(n^uint64(d.ID))%1000))
			m.write(d.ID.Group(), scenario.Seconds(at), scenario.Seconds(ready+took), scenario.Seconds(ready), scenario.Seconds(ready))
			m.behind(scenario.Seconds(took / 50))
			tally.Replied(n, audit.Reply{Commit: uint64(450_000 * (ready + took))})
		}
		m.result.Devices = append(m.result.Devices, tally.Device)
	}
	file, err := (&record.Record{Run: run, Shard: &m.result}).Encode()
	if t.Logf("%d bytes", len(file)); err != nil || len(m.result.Devices) != 300 || len(file) >= 50<<10 {
		t.Errorf("%d gateways take %d bytes: %v", len(m.result.Devices), len(file), err)
	}
}

func TestWarmUpHidesNoWaitThatOutlastsIt(t *testing.T) {
	_, s := builtIn(t, "steady")
	m := newMeter(s, 0, 1)
	m.write(0, 29*time.Second, 38*time.Second, 29*time.Second, 29*time.Second)
	if g := m.result.Groups[0]; g.LongestWait != 8*time.Second || len(g.Windows) != 0 {
		t.Errorf("got %+v", g)
	}
}

func TestSocketsCountDeadConnections(t *testing.T) {
	_, s := builtIn(t, "storm")
	if got := Sockets(s, 0, 1); got < 405_000 || got > 411_000 {
		t.Errorf("300,000 gateways, 90,000 outages and about 18,000 throwaways need %d sockets", got)
	}
}

func TestWritesAreDoneFromTheStartOfTheirWindow(t *testing.T) {
	_, s := builtIn(t, "ten-million")
	m := newMeter(s, 0, 1)
	m.write(0, 48*time.Second, 51*time.Second, 48*time.Second, 48*time.Second)
	m.failed(0, 49*time.Second, true)
	if done := &m.result.Groups[0].Windows[4].Done; done.Quantile(0.5) != 11*time.Second || done.Quantile(1) != record.Forever {
		t.Errorf("half were done after %v, and all after %v", done.Quantile(0.5), done.Quantile(1))
	}
}
