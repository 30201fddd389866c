package examples_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// startValves follows the README as far as the credentials.
func startValves(t *testing.T, options local.Options) *bench {
	b := &bench{Cluster: localtest.Start(t, options), t: t, dir: t.TempDir()}
	b.build("./valve/gateway", "./valve/control")
	for name, rights := range map[string]string{
		"gw-7":    "--topics reports/{name}/ --follow commands/{name}/",
		"control": "--priority --topics commands/ --follow reports/",
	} {
		issue := "credential issue " + name + " --role gateway " + rights
		check(t, b.harrowgate(append(strings.Fields(issue), "--out", filepath.Join(b.dir, name+".pem"))...).Run())
	}
	return b
}

// send starts the control program, and returns once its command is stored. wait gives all that it says afterwards.
func (b *bench) send(command string, flags ...string) (commit uint64, wait func() (string, error)) {
	control, said := b.command("control", append(flags, "-command", command)...), &strings.Builder{}
	control.Stderr = said
	pipe, err := control.StdoutPipe()
	check(b.t, errors.Join(err, control.Start()))
	out := bufio.NewReader(pipe)
	_, err = fmt.Fscanf(out, "command %d is stored\n", &commit)
	check(b.t, err)
	return commit, func() (string, error) {
		rest, _ := io.ReadAll(out)
		err := control.Wait()
		return string(rest) + said.String(), err
	}
}

// runGateway runs the gateway until it has confirmed a new command, and returns what it printed.
func (b *bench) runGateway(meanwhile func()) string {
	gateway, out := b.command("gateway"), &strings.Builder{}
	gateway.Stdout = out
	check(b.t, gateway.Start())
	meanwhile()
	_, wait := b.send("open valve 99")
	if said, err := wait(); err != nil {
		b.t.Errorf("a new command ended with %v: %s", err, said)
	}
	check(b.t, errors.Join(gateway.Process.Signal(os.Interrupt), gateway.Wait()))
	return out.String()
}

// outlive writes and reads other records until every replica's log has moved past a commit number.
func (b *bench) outlive(commit uint64) {
	ctx := localtest.Context(b.t)
	for passed := false; !passed; {
		publish, filler := b.harrowgate("publish", "meters/1"), make([]byte, 24<<10)
		var lines strings.Builder
		for range 64 {
			rand.Read(filler)
			fmt.Fprintln(&lines, base64.StdEncoding.EncodeToString(filler))
		}
		publish.Stdin = strings.NewReader(lines.String())
		check(b.t, publish.Run())
		_, err := b.harrowgate("consume", "meters/", "--name", "billing", "--skip-released", "--discard").Output()
		check(b.t, err)
		passed = !slices.ContainsFunc(b.Admin.Status(ctx).Replicas, func(r admin.Replica) bool { return r.Log.Floor <= commit })
	}
}

func TestACommandWaitsForItsGatewayWhoeverElseReadsIt(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	commit, wait := b.send("open valve 7")
	if out, err := b.harrowgate("consume", "commands/", "--name", "audit", "--exec", "cat >&2").CombinedOutput(); err != nil || string(out) != "open valve 7\n" {
		t.Fatalf("the auditor read %q: %v", out, err)
	}
	b.outlive(commit)
	printed := b.runGateway(func() { b.wantConfirmed(wait, "valve 7 is open") })
	if strings.Contains(printed, "expired") {
		t.Errorf("the gateway printed %q", printed)
	}
}

func TestAnExpiredCommandIsReportedAndLaterOnesRun(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	b.runGateway(func() {})
	commit, wait := b.send("open valve 7")
	check(t, b.harrowgate("retention", "--max-age", "1s").Run())
	for ctx := localtest.Context(t); slices.ContainsFunc(b.Admin.Status(ctx).Replicas, func(r admin.Replica) bool { return r.Log.Floor <= commit }); {
		publish := b.harrowgate("publish", "meters/1")
		publish.Stdin = strings.NewReader("1\n")
		check(t, publish.Run())
	}
	check(t, b.harrowgate("retention", "--max-age", "1h").Run())

	printed := b.runGateway(func() {
		if said, err := wait(); err == nil || !strings.Contains(said, fmt.Sprintf("command %d has expired", commit)) {
			t.Errorf("the control room printed %q: %v", said, err)
		}
	})
	if !strings.Contains(printed, "expired") || strings.Contains(printed, "valve 7") {
		t.Errorf("the gateway printed %q", printed)
	}
	if printed = b.runGateway(func() {}); strings.Contains(printed, "expired") {
		t.Errorf("at its next start the gateway printed %q", printed)
	}
}

func TestAGatewayThatComesBackTooLateLeavesTheValveAlone(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	_, before := b.send("open valve 6")
	commit, wait := b.send("open valve 7", "-expires", "1ms")
	printed := b.runGateway(func() {
		b.wantConfirmed(before, "valve 6 is open")
		if said, err := wait(); err == nil || !strings.Contains(said, fmt.Sprintf("command %d has expired", commit)) {
			t.Errorf("the control room printed %q: %v", said, err)
		}
	})
	if !strings.Contains(printed, fmt.Sprintf("command %d: it has expired", commit)) || strings.Contains(printed, "valve 7") {
		t.Errorf("the gateway printed %q", printed)
	}
}

// watchGateway starts the gateway. await returns once it has printed a line that contains some text.
func (b *bench) watchGateway() (gateway *exec.Cmd, await func(text string)) {
	gateway = b.command("gateway")
	pipe, err := gateway.StdoutPipe()
	check(b.t, errors.Join(err, gateway.Start()))
	lines := bufio.NewScanner(pipe)
	return gateway, func(text string) {
		b.t.Helper()
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return
			}
		}
		b.t.Fatalf("the gateway never printed %q", text)
	}
}

func (b *bench) wantConfirmed(wait func() (string, error), outcome string) {
	b.t.Helper()
	if said, err := wait(); err != nil || !strings.Contains(said, outcome) {
		b.t.Errorf("the control room printed %q, not %q: %v", said, outcome, err)
	}
}

func TestCommandsRunWhileAFullDiskHoldsUpTheirConfirmations(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget})
	var lines strings.Builder
	for filler := make([]byte, 6<<10); lines.Len() < 2*int(config.MinDiskBudget); {
		rand.Read(filler)
		fmt.Fprintln(&lines, base64.StdEncoding.EncodeToString(filler))
	}
	// A busy machine makes publish time out too, so only the status shows that the disk has filled.
	for tries, status := 0, []byte{}; !strings.Contains(string(status), `"full":true`); tries++ {
		publish := b.harrowgate("publish", "meters/1", "--parallel", "256", "--timeout", "3s")
		publish.Stdin = strings.NewReader(lines.String())
		if out, err := publish.CombinedOutput(); err == nil || tries == 20 {
			t.Fatalf("the disk did not fill: %v: %s", err, out)
		}
		status, _ = b.harrowgate("status", "--json").Output() // it may fail for the full disk
	}
	_, opened := b.send("open valve 7")
	_, closed := b.send("close valve 7")
	gateway, await := b.watchGateway()
	await("valve 7 is closed")
	if out, err := b.harrowgate("consume", "reports/").Output(); err != nil || len(out) > 0 {
		t.Fatalf("the full disk took the confirmations %q: %v", out, err)
	}

	// The confirmations outlast a reboot, and the loss of their commands.
	check(t, gateway.Process.Kill())
	_ = gateway.Wait()
	check(t, b.harrowgate("topics", "--delete", "commands/", "--discard").Run())
	check(t, b.harrowgate("topics", "--delete", "meters/", "--discard").Run())
	b.runGateway(func() {
		b.wantConfirmed(opened, "valve 7 is open")
		b.wantConfirmed(closed, "valve 7 is closed")
	})
}

func TestACommandIsConfirmedOnceAfterEveryDiskIsRestored(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	survivor := b.Replicas[0]
	check(t, b.harrowgate("status", "--wait").Run())
	disk, err := survivor.CopyDisk()
	check(t, err)
	b.runGateway(func() {}) // its outbox now has a session that the copy lacks
	check(t, errors.Join(b.EachReplica((*local.Replica).Kill), survivor.RestoreDisk(disk)))
	_, err = b.Salvage(localtest.Context(t), survivor)
	check(t, err)
	check(t, b.harrowgate("restore", "finish", "--deliver-commands", "--reports", "reports/").Run())
	check(t, b.WaitReady(localtest.Context(t)))

	_, wait := b.send("open valve 7")
	b.runGateway(func() { b.wantConfirmed(wait, "valve 7 is open") })
	if out, err := b.harrowgate("consume", "reports/").Output(); err != nil || strings.Count(string(out), "valve 7") != 1 {
		t.Errorf("the reports are %q: %v", out, err)
	}
}

// The copy is taken under load, so its replica does not know that its last commands were committed.
func TestNoCommandRunsAgainAfterASalvage(t *testing.T) {
	const commands = 300
	b := startValves(t, local.Options{Replicas: 3})
	ctx := localtest.Context(t)
	credential, err := client.LoadCredential(filepath.Join(b.dir, "control.pem"))
	check(t, err)
	control, err := client.Dial(ctx, client.Config{Edges: b.Gateways(), Credential: credential, Window: 2})
	check(t, err)
	defer control.Kill()
	primary, err := b.Admin.Primary(ctx)
	check(t, err)
	survivor := b.Replicas[(primary.Index+1)%3]
	b.runGateway(func() {
		for n := range commands {
			_, err := control.Publish(ctx, "commands/gw-7/main", fmt.Append(nil, "open valve ", n))
			check(t, err)
			if n == commands/2 {
				check(t, survivor.Kill())
			}
		}
		check(t, control.Close(ctx))
	})
	_, err = b.Salvage(ctx, survivor)
	check(t, err)
	check(t, b.harrowgate("restore", "finish", "--deliver-commands", "--reports", "reports/").Run())
	b.runGateway(func() {})

	var plant struct{ Operations int }
	saved, err := os.ReadFile(filepath.Join(b.dir, "gw-7.json"))
	check(t, errors.Join(err, json.Unmarshal(saved, &plant)))
	if plant.Operations != commands+2 { // each run of the gateway ends with a command
		t.Errorf("%d commands made %d operations", commands+2, plant.Operations)
	}
}

func TestCommandsAreConfirmedThoughTheCredentialOnceHadAHigherTag(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	publish := b.harrowgate("publish", "reports/gw-7/energy", "--tag", "4000000000", "--credential", filepath.Join(b.dir, "gw-7.pem"))
	publish.Stdin = strings.NewReader("43.0 kWh\n")
	check(t, publish.Run())
	// A run has carried out one command, and was cut off before it could confirm it.
	commit, wait := b.send("open valve 7")
	plant := fmt.Sprintf(`{"open":{"7":true},"operations":1,"command":%d,"reports":[{"commit":%[1]d,"topic":"done","text":"valve 7 is open"}]}`, commit)
	check(t, os.WriteFile(filepath.Join(b.dir, "gw-7.json"), []byte(plant), 0o600))

	b.runGateway(func() { b.wantConfirmed(wait, "valve 7 is open") })
	b.runGateway(func() {})
	want := "43.0 kWh\nvalve 7 is open\nvalve 99 is open\nvalve 99 is open\n"
	if out, err := b.harrowgate("consume", "reports/").Output(); err != nil || string(out) != want {
		t.Errorf("the reports are %q: %v", out, err)
	}
}

func TestAnOldTagIsNotTakenForTheFirstConfirmation(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	commit, wait := b.send("open valve 7")
	// The credential's earlier program has left that very number as its tag, and keeps its session busy.
	// So the gateway moves the valve, and is killed before it can confirm that.
	earlier := b.harrowgate("publish", "reports/gw-7/energy", "--tag", fmt.Sprint(commit), "--credential", filepath.Join(b.dir, "gw-7.pem"))
	earlier.Stdin = strings.NewReader("43.0 kWh\n")
	check(t, earlier.Run())
	credential, err := client.LoadCredential(filepath.Join(b.dir, "gw-7.pem"))
	check(t, err)
	holder, err := client.New(client.Config{Edges: b.Gateways(), Credential: credential})
	check(t, err)
	busy, stop := context.WithCancel(t.Context())
	var holding sync.WaitGroup
	_, err = holder.Publish(busy, "reports/gw-7/energy", nil)
	check(t, err)
	holding.Go(func() {
		for ; busy.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = holder.Publish(busy, "reports/gw-7/energy", nil)
		}
	})
	gateway, await := b.watchGateway()
	await("valve 7 is open")
	check(t, gateway.Process.Kill())
	_ = gateway.Wait()
	stop()
	holding.Wait()
	check(t, errors.Join(holder.Close(localtest.Context(t)), os.Remove(filepath.Join(b.dir, "gw-7.outbox"))))

	b.runGateway(func() { b.wantConfirmed(wait, "valve 7 is open") })
}

func TestACommandTooLongToQuoteIsConfirmed(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	_, wait := b.send(strings.Repeat("\x01", 70_000))
	b.runGateway(func() { b.wantConfirmed(wait, "not understood") })
}

func TestEachCommandMovesItsValveOnceThroughReboots(t *testing.T) {
	b := startValves(t, local.Options{})

	// The gateway is off when these are sent, and is killed soon after each start.
	const backlog = 300
	publish := b.harrowgate("publish", "commands/gw-7/valves")
	publish.Stdin = strings.NewReader(strings.Repeat("open valve 1\nclose valve 1\n", backlog/2))
	check(t, publish.Run())
	for range 10 {
		b.killAtWork(b.command("gateway"))
	}

	gateway := b.command("gateway")
	check(t, gateway.Start())
	out, err := b.command("control").Output()
	if err != nil || !strings.Contains(string(out), `gw-7 confirmed at `) || !strings.Contains(string(out), "valve 7 is open") {
		t.Errorf("the control room printed %q: %v", out, err)
	}
	check(t, errors.Join(gateway.Process.Signal(os.Interrupt), gateway.Wait()))

	var plant struct {
		Open       map[string]bool
		Operations int
	}
	text, err := os.ReadFile(filepath.Join(b.dir, "gw-7.json"))
	check(t, errors.Join(err, json.Unmarshal(text, &plant)))
	if plant.Operations != backlog+1 || fmt.Sprint(plant.Open) != "map[1:false 7:true]" {
		t.Errorf("the plant is %+v", plant)
	}
	reports, err := b.harrowgate("consume", "reports/").Output()
	if want := strings.Repeat("valve 1 is open\nvalve 1 is closed\n", backlog/2) + "valve 7 is open\n"; err != nil || string(reports) != want {
		t.Errorf("%d confirmations of %d: %v", strings.Count(string(reports), "\n"), backlog+1, err)
	}
}

func TestAGatewayPassesACancelledCommandAndConfirmsTheNext(t *testing.T) {
	b := startValves(t, local.Options{Replicas: 3})
	list := filepath.Join(b.dir, "feeder.csv")
	check(t, os.WriteFile(list, []byte("gw-7\n"), 0o600))
	for _, valve := range []string{"7", "8"} {
		send := b.harrowgate("command", "send", "commands/{name}/valves", "--list", list, "--expires", "10m", "--id", "open-"+valve)
		send.Stdin = strings.NewReader("open valve " + valve + "\n")
		check(t, send.Run())
	}
	check(t, b.harrowgate("command", "cancel", "open-7").Run())
	printed := b.runGateway(func() {
		if out, err := b.harrowgate("command", "status", "open-8", "--follow", "--json").Output(); err != nil || !strings.Contains(string(out), `"delivered":1`) {
			t.Errorf("the status is %s: %v", out, err)
		}
	})
	if !strings.Contains(printed, "it was cancelled") || strings.Contains(printed, "valve 7") || !strings.Contains(printed, "valve 8 is open") {
		t.Errorf("the gateway printed %q", printed)
	}
}
