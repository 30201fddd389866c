package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A mixedFleet has a meter on each client and way of waking, which all meet the same events. It holds them to the same promises:
// each reading is stored once and in order, as reported; each command is handed out at most once and in order; one
// that is skipped is reported, and nothing else is; every fate is true; and all go on while one edge works.
type mixedFleet struct {
	*cluster
	meters    []*anyMeter
	commander *client.Commander
	commands  []*fleetCommand
	readings  int
	wentBack  bool // the cluster has lost history, so any meter may say that it has missed commands
}

type anyMeter struct {
	*cDevice
	command []string // that runs its program
	wake    string
	running *cmeter.Process
	reports []cmeter.Report // of commands, in all its boots
	stored  []reportedReading
	log     string // of its earlier boots
}

type reportedReading struct {
	cmeter.Report
	line string
	lost bool // with the history that had it
}

type fleetCommand struct {
	id, payload string
	end         commandEnd
	lost        bool // with the history that had it, so its fates are gone

	mayBeWithheld bool // see deletePositions
}

// A commandEnd is what each meter must learn of a command.
type commandEnd int

const (
	handedOut commandEnd = iota
	toldMissed
	toldExpired
)

func (c *cluster) mixedFleet(gometer string) *mixedFleet {
	f, meter := &mixedFleet{cluster: c}, cmeter.BuildSanitized(c.t, cmeter.OpenSSL)
	source, err := filepath.Abs("../clients/python")
	c.must(err)
	python := listOf("env", "PYTHONPATH="+source, "python3", "-B", filepath.Join(source, "tests", "meter.py"))
	for name, command := range map[string][]string{"go-tcp": {gometer}, "go-udp": {gometer}, "c-tcp": {meter}, "c-udp": {meter}, "python-tcp": python} {
		_, wake, _ := strings.Cut(name, "-")
		f.meters = append(f.meters, &anyMeter{cDevice: c.cDevice("", name), command: command, wake: wake})
	}
	f.commander, err = client.NewCommander(client.CommanderConfig{Edges: c.Gateways(), Credential: c.clientCredential("control@group-0", pki.RoleGateway)})
	c.must(err)
	c.t.Cleanup(f.commander.Close)
	return f
}

func (f *mixedFleet) eachRelay(do func(edge int, r *cmeter.Relay)) {
	for _, m := range f.meters {
		for edge, r := range m.relays {
			do(edge, r)
		}
	}
}

func (f *mixedFleet) boot() {
	for _, m := range f.meters {
		args := slices.Concat(m.command, m.args("--follow", "commands/"+m.name+"/", "--wake", m.wake)[1:])
		p, err := cmeter.Start(exec.CommandContext(f.t.Context(), args[0], args[1:]...))
		f.must(err)
		m.running = p
	}
}

// switchOff waits until the cluster has every confirmation.
func (f *mixedFleet) switchOff() {
	f.checkFates()
	for _, m := range f.meters {
		m.running.Kill()
		rest, err := m.running.Wait()
		if m.reports, m.log = append(m.reports, rest...), m.log+m.running.Log(); err == nil || err.Error() != "signal: killed" {
			f.t.Fatalf("%s has ended with %v:\n%s", m.name, err, m.log)
		}
	}
}

func (f *mixedFleet) loseState() {
	for _, m := range f.meters {
		f.must(os.Remove(m.file("state")))
	}
}

// await returns the next report that is wanted, and keeps those of commands.
func (m *anyMeter) await(wanted func(cmeter.Report) bool) cmeter.Report {
	m.t.Helper()
	for {
		r := m.next(m.running)
		if r.Outcome == "" {
			m.reports = append(m.reports, r)
		}
		if wanted(r) {
			return r
		}
	}
}

// write has every meter store a reading. Only the first after a salvage may end as unknown.
func (f *mixedFleet) write(mayBeUnknown bool) {
	f.t.Helper()
	f.readings++
	line := fmt.Sprint("reading-", f.readings)
	for _, m := range f.meters {
		_, err := fmt.Fprintln(m.running.Input, line)
		f.must(err)
	}
	for _, m := range f.meters {
		r := m.await(func(r cmeter.Report) bool { return r.Outcome != "" })
		if m.stored = append(m.stored, reportedReading{Report: r, line: line}); r.Outcome != "stored" && (r.Outcome != "unknown" || !mayBeUnknown) {
			f.t.Fatalf("%s reports %+v:\n%s", m.name, r, m.running.Log())
		}
	}
}

func (f *mixedFleet) send(end commandEnd, size int, expires time.Time) *fleetCommand {
	f.t.Helper()
	cmd := &fleetCommand{id: fmt.Sprint("command-", len(f.commands)), end: end}
	cmd.payload, f.commands = cmd.id+strings.Repeat(".", size), append(f.commands, cmd)
	var names []string
	for _, m := range f.meters {
		names = append(names, m.name)
	}
	_, err := f.commander.Send(f.ctx(), client.Command{ID: cmd.id, Topic: "commands/{name}/valve", Recipients: names, Payload: []byte(cmd.payload), Expires: expires})
	f.must(err)
	return cmd
}

func (f *mixedFleet) hear(cmd *fleetCommand) {
	f.t.Helper()
	for _, m := range f.meters {
		if isIt := func(r cmeter.Report) bool { return r.Payload == cmd.payload }; !slices.ContainsFunc(m.reports, isIt) {
			m.await(isIt)
		}
	}
}

// exchange passes a command and a reading.
func (f *mixedFleet) exchange() {
	f.t.Helper()
	f.hear(f.send(handedOut, 0, time.Time{}))
	f.write(false)
}

// markHistory returns the way to say that the cluster has lost all that follows.
func (f *mixedFleet) markHistory() (lose func()) {
	commands, readings := len(f.commands), f.readings
	return func() {
		f.wentBack = true
		for _, cmd := range f.commands[commands:] {
			cmd.lost = true
		}
		for _, m := range f.meters {
			for i := readings; i < len(m.stored); i++ {
				m.stored[i].lost = true
			}
		}
	}
}

// checkFates awaits the newest command's confirmations, since a position passes the earlier ones first.
func (f *mixedFleet) checkFates() {
	f.t.Helper()
	for _, cmd := range slices.Backward(f.commands) {
		if cmd.lost {
			continue
		}
		f.eventually(cmd.id+" is delivered to just those that have had it", func() error {
			fates, err := f.commander.Recipients(f.ctx(), cmd.id, client.FateDelivered, client.FateMayHaveHad)
			if err != nil {
				return err
			}
			for _, m := range f.meters {
				withheld := cmd.mayBeWithheld && strings.HasPrefix(m.name, "c-") && slices.Contains(fates[client.FateMayHaveHad], m.name)
				if !withheld && slices.Contains(fates[client.FateDelivered], m.name) != (cmd.end == handedOut) {
					return fmt.Errorf("its fates are %v", fates)
				}
			}
			return nil
		})
	}
}

func (f *mixedFleet) check() {
	f.switchOff()
	var wanted []string
	ends := map[commandEnd]int{}
	for _, cmd := range f.commands {
		if ends[cmd.end]++; cmd.end == handedOut {
			wanted = append(wanted, cmd.payload)
		}
	}
	for _, m := range f.meters {
		var handed []string
		events := map[string]int{}
		for _, r := range m.reports {
			if events[r.Event]++; r.Event == "command" {
				handed = append(handed, r.Payload)
			} else if r.Event != "expired" && (r.Event != "doubtful" || !f.wentBack || !slices.Contains(handed, r.Payload)) {
				f.t.Errorf("%s reports %.200s", m.name, fmt.Sprintf("%+v", r))
			}
		}
		if !slices.Equal(handed, wanted) || events["expired"] != ends[toldExpired] {
			f.t.Errorf("%s has handed out %.20q, and not %.20q, and was told of %d that had ended", m.name, handed, wanted, events["expired"])
		}
		if told := strings.Contains(m.log, "may have been missed"); told != (ends[toldMissed] > 0) && (!told || !f.wentBack) {
			f.t.Errorf("%s has missed %d commands, and says:\n%s", m.name, ends[toldMissed], m.log)
		}
		f.checkReadings(m)
	}
}

func (f *mixedFleet) checkReadings(m *anyMeter) {
	var records []struct {
		Commit  uint64
		Payload []byte
	}
	f.must(json.Unmarshal([]byte("["+strings.ReplaceAll(strings.TrimSpace(f.command(listOf("consume", m.topic(), "--json"))), "\n", ",")+"]"), &records))
	for _, r := range m.stored {
		switch found := len(records) > 0 && string(records[0].Payload) == r.line; {
		case found && !r.lost && (r.Outcome == "unknown" || records[0].Commit == r.Commit):
			records = records[1:]
		case found || !r.lost && r.Outcome == "stored":
			f.t.Fatalf("%s has reported %+v, and the cluster goes on with %+v", m.name, r, records)
		}
	}
	if len(records) > 0 {
		f.t.Errorf("%s has further records: %+v", m.name, records)
	}
}
