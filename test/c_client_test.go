package test

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A cDevice is the C client's meter, with the sanitizers, behind a relay for each edge. Each run is a reboot.
type cDevice struct {
	*cluster
	program, name, dir string
	relays             []*cmeter.Relay
}

func onEachTLSLibrary(t *testing.T, test func(t *testing.T, program string)) {
	t.Parallel()
	for _, library := range []string{cmeter.OpenSSL, cmeter.MbedTLS} {
		t.Run(library, func(t *testing.T) { test(t, cmeter.BuildSanitized(t, library)) })
	}
}

// cDevice issues a credential that writes under meters/NAME/ and follows commands/NAME/.
func (c *cluster) cDevice(program, name string, flags ...string) *cDevice {
	d := &cDevice{cluster: c, program: program, name: name, dir: c.t.TempDir()}
	c.command(append(listOf("credential", "issue", name, "--role", "gateway", "--topics", "meters/{name}/", "--follow", "commands/{name}/", "--out", d.file("pem")), flags...))
	for _, edge := range c.Gateways() {
		d.relays = append(d.relays, cmeter.NewRelay(c.t, edge, time.Hour))
	}
	return d
}

func (d *cDevice) file(kind string) string { return filepath.Join(d.dir, "device."+kind) }
func (d *cDevice) topic() string           { return "meters/" + d.name + "/kwh" }

// args ends with the topic. A later flag overrides an earlier one.
func (d *cDevice) args(flags ...string) []string {
	var edges []string
	for _, r := range d.relays {
		edges = append(edges, r.Address)
	}
	return slices.Concat(listOf(d.program, "--complete", "--credential", d.file("pem"), "--state", d.file("state"), "--edges", strings.Join(edges, ",")), flags, listOf(d.topic()))
}

func (d *cDevice) boot(flags ...string) *cmeter.Process {
	args := d.args(flags...)
	p, err := cmeter.Start(exec.CommandContext(d.t.Context(), args[0], args[1:]...))
	d.must(err)
	d.t.Cleanup(func() { d.cutPower(p) })
	return p
}

func (d *cDevice) listen(wake string, flags ...string) *cmeter.Process {
	return d.boot(append(flags, "--follow", "commands/"+d.name+"/", "--wake", wake)...)
}

// cutPower requires that the meter was running soundly, or had ended well.
func (d *cDevice) cutPower(p *cmeter.Process) {
	d.t.Helper()
	p.Kill()
	if rest, err := p.Wait(); len(rest) > 0 || err != nil && err.Error() != "signal: killed" {
		d.t.Errorf("the meter also reported %+v, and ended with %v:\n%s", rest, err, p.Log())
	}
}

func (d *cDevice) next(p *cmeter.Process) cmeter.Report {
	d.t.Helper()
	select {
	case r, running := <-p.Reports:
		if running {
			return r
		}
	case <-time.After(localtest.Patience):
	}
	d.t.Fatalf("the meter %s reports nothing:\n%s\n%s", d.name, p.Log(), d.describe())
	return cmeter.Report{}
}

func (d *cDevice) store(p *cmeter.Process, line string) cmeter.Report {
	d.t.Helper()
	_, err := fmt.Fprintln(p.Input, line)
	d.must(err)
	r := d.next(p)
	if r.Outcome != "stored" || r.Commit == 0 {
		d.t.Fatalf("the meter reports %+v for %.20q:\n%s", r, line, p.Log())
	}
	return r
}

func (d *cDevice) hear(p *cmeter.Process, event, payload string) cmeter.Report {
	d.t.Helper()
	r := d.next(p)
	if r.Event != event || r.Payload != payload {
		d.t.Fatalf("the meter reports %.200s, and not %s %.20q:\n%s", fmt.Sprint(r), event, payload, p.Log())
	}
	return r
}

// once runs the meter to its end, and returns all that it has printed.
func (d *cDevice) once(input string, args []string) (string, error) {
	cmd := exec.CommandContext(d.ctx(), args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (d *cDevice) stores(input string, flags ...string) string {
	d.t.Helper()
	out, err := d.once(input, d.args(flags...))
	if err != nil {
		d.t.Fatalf("the meter has failed with %v:\n%s", err, out)
	}
	return out
}

func (d *cDevice) fails(input string, args []string, words ...string) {
	d.t.Helper()
	out, err := d.once(input, args)
	if err == nil || strings.Contains(out, "Sanitizer") || strings.Contains(out, "runtime error") {
		d.t.Fatalf("the meter has ended with %v:\n%s", err, out)
	}
	d.must(mentions(out, words))
}

func (d *cDevice) setFate(fate cmeter.Fate) {
	for _, r := range d.relays {
		r.SetFate(fate)
	}
}

func (d *cDevice) blockTCP(blocked bool) {
	for _, r := range d.relays {
		r.BlockTCP.Store(blocked)
	}
}

func (d *cDevice) expectStored(payloads ...string) {
	d.t.Helper()
	if got, want := d.command(listOf("consume", d.topic())), strings.Join(payloads, "\n")+"\n"; got != want {
		d.t.Errorf("the cluster has %.300q, and not %.300q", got, want)
	}
}

func (d *cDevice) awaitPosition(commit uint64) {
	type position struct {
		Owner    string
		Position uint64
	}
	d.eventually("the command is confirmed", func() error {
		if got := commandJSON[struct{ Consumers []position }](d.cluster, "consumers").Consumers; !slices.ContainsFunc(got, func(p position) bool { return p.Owner == d.name && p.Position >= commit }) {
			return fmt.Errorf("the positions are %+v", got)
		}
		return nil
	})
}

func (d *cDevice) certificate() *pki.Credential {
	credential, err := pki.Load(d.file("pem"))
	d.must(err)
	return credential
}

func TestTheCMeterStoresLinesOfAnySizeAndNamesWhatIsWrong(t *testing.T) {
	onEachTLSLibrary(t, func(t *testing.T, program string) {
		c := startCalm(t, local.Options{Replicas: 3})
		d := c.cDevice(program, "m")
		lines := listOf("41.5 kWh", "", strings.Repeat("p", 5000), strings.Repeat("t", 20000), strings.Repeat("l", 262144), "last")
		commits := strings.Fields(d.stores(strings.Join(lines, "\n"), "--json"))
		d.expectStored(lines...)
		for i, line := range strings.Split(strings.TrimSpace(c.command(argv("consume meters/ --json"))), "\n") {
			var stored cmeter.Report
			c.must(json.Unmarshal([]byte(line), &stored))
			want := fmt.Sprintf(`{"line":%d,"outcome":"stored","commit":%d,"offset":%d,"session":%d}`, i+1, stored.Commit, stored.Offset, stored.Session)
			if !slices.Contains(commits, want) {
				t.Errorf("the meter has printed %q, without %s", commits, want)
			}
		}

		withTopic := func(topic string) []string { args := d.args(); return append(args[:len(args)-1], topic) }
		d.fails("x\n", withTopic("other"), "refused", "no right to the topic")
		d.fails("x\n", withTopic("meters/m/\xff"), "UTF-8")
		d.fails(strings.Repeat("x", 262145), d.args(), "line 1", "too large")
		d.fails("x\n", d.args("--edges", "localhost"), "HOST:PORT")
		d.fails("x\n", d.args("--credential", d.file("state")), "not a credential")
		d.fails("x\n", d.args("--state", d.file("pem")), "not a state file")
		d.fails("x\n", d.args("--credential", c.cDevice(program, "other").file("pem")), "another name")
		d.fails("", d.args("--follow", "commands/other/", "--wake", "udp"), "may not follow")
		stranger, err := pki.NewAuthority(false)
		c.must(err)
		foreign, err := stranger.Issue(pki.Identity{Name: "m", Role: pki.RoleGateway})
		c.must(err, os.WriteFile(d.file("foreign"), foreign.PEM(), 0o600))
		d.fails("x\n", d.args("--credential", d.file("foreign")), "do not accept each other's certificates")

		running := d.boot()
		d.store(running, "held")
		d.fails("x\n", d.args(), "another program is using it")
	})
}

func TestTheCMeterResumesOnlyTheInputThatItWasGiven(t *testing.T) {
	d := startCalm(t, local.Options{Replicas: 3, Edges: 1}).cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m")
	withTopic := func(topic string, flags ...string) []string {
		args := d.args(flags...)
		return append(args[:len(args)-1], topic)
	}
	first := strings.Fields(d.stores("a\nb\n"))
	for _, other := range listOf("x\nb\nc\n", "ab\n\nc\n", "x\n") {
		d.fails(other, d.args("--resume"), "without --resume")
	}
	d.fails("a\nb\nc\n", withTopic("meters/m/other", "--resume"), "without --resume")
	if again := strings.Fields(d.stores("a\nb\nc\n", "--resume")); len(again) != 2 || again[0] != first[1] {
		t.Errorf("the meter has printed %q, and then %q", first, again)
	}
	d.expectStored("a", "b", "c")

	// A line that was not stored counts against each later run on that input. Here the credential gains the right.
	d.fails("1\n", withTopic("other"), "no right to the topic")
	wider := d.cDevice(d.program, "m", "--topics", "other")
	resume := withTopic("other", "--resume", "--credential", wider.file("pem"))
	d.fails("1\n2\n", resume, "refused")
	d.fails("1\n2\n3\n", resume, "an earlier line")
	d.awaitPayloads("other", "2\n3\n")
}

func TestTheCMeterTakesFilesAsPeopleSaveThem(t *testing.T) {
	onEachTLSLibrary(t, func(t *testing.T, program string) {
		d := startCalm(t, local.Options{Replicas: 3, Edges: 1}).cDevice(program, "m")
		const mark = "\ufeff"
		d.stores(mark+"65\r\n", "--hex")
		d.stores(mark+"abcd\r\n"+mark+"\r\n", "--max-line", "4")
		d.fails("abcde\n", d.args("--max-line", "4"), "too large")
		d.fails("whole\nhal", slices.DeleteFunc(d.args(), func(arg string) bool { return arg == "--complete" }), "line 2", "--complete")
		d.stores("whole\nhalf and half\n", "--resume")

		shell := func(redirection string) []string {
			return slices.Concat(listOf("sh", "-c", `exec "$@" `+redirection, "sh"), d.args())
		}
		d.fails("unheard\n", shell(">&-"), "standard output")
		d.fails("", shell("<&-"), "standard input")
		d.must(os.WriteFile(d.file("txt"), []byte("saved"), 0o600))
		if out, err := d.once("", slices.DeleteFunc(shell("<'"+d.file("txt")+"'"), func(arg string) bool { return arg == "--complete" })); err != nil {
			t.Fatalf("a file without a last newline is refused with %v:\n%s", err, out)
		}

		unwrapped := mark
		for block, rest := pem.Decode(d.certificate().PEM()); block != nil; block, rest = pem.Decode(rest) {
			unwrapped += fmt.Sprintf("-----BEGIN %s-----\n%s\n-----END %[1]s-----\n", block.Type, base64.StdEncoding.EncodeToString(block.Bytes))
		}
		d.must(os.WriteFile(d.file("pem"), []byte(unwrapped), 0o600))
		d.stores("last\n")
		d.expectStored("e", "abcd", mark, "whole", "half and half", "unheard", "saved", "last")
	})
}

func TestTheCMeterIgnoresTheWallClock(t *testing.T) {
	programs := cmeter.Build(t, cmeter.OpenSSL)
	d := startCalm(t, local.Options{Replicas: 3, Edges: 1}).cDevice(filepath.Join(programs, "meter"), "m", "--lifetime", "3000d")
	years := listOf("0", "6", "0", "-6", "0") // the edges' certificates last five
	for _, off := range years {
		env := listOf("env", "LD_PRELOAD="+filepath.Join(programs, "wrong_clock.so"), "WRONG_CLOCK_YEARS="+off)
		if out, err := d.once(off+"\n", slices.Concat(env, d.args("--timeout", fmt.Sprint(int(localtest.Patience.Seconds()))))); err != nil {
			t.Fatalf("with a clock that is %s years off, the meter has failed with %v:\n%s", off, err, out)
		}
	}
	d.expectStored(years...)
}

func TestTheCMeterWritesByDatagramAfterARebootAndByTLSWhereUDPIsBlocked(t *testing.T) {
	onEachTLSLibrary(t, func(t *testing.T, program string) {
		c := startCalm(t, local.Options{Replicas: 3})
		d := c.cDevice(program, "m")
		var sent atomic.Bool
		d.setFate(func(toEdge bool) []time.Duration {
			sent.Store(true)
			return map[bool][]time.Duration{true: {0}}[toEdge]
		})
		p := d.listen("udp")
		d.store(p, "first")
		c.eventually("it has a ticket", func() error { return mentions(fmt.Sprint(sent.Load()), listOf("true")) })
		d.cutPower(p)

		// After a reboot it needs no word from an edge to send a write. It gets none, and then loses power.
		d.blockTCP(true)
		p = d.boot()
		_, err := fmt.Fprintln(p.Input, "at once")
		c.must(err)
		c.awaitPayloads(d.topic(), "first\nat once\n")
		d.cutPower(p)
		d.blockTCP(false)
		d.setFate(nil)
		c.must(mentions(d.stores(""), listOf("the last run's line 1 is stored")))

		d.setFate(cmeter.Lose)
		p = d.boot()
		d.store(p, "by TLS")
		d.store(p, "by TLS again")
		d.cutPower(p)
		d.setFate(nil)
		d.blockTCP(true)
		d.stores("by datagram\n" + strings.Repeat("in pieces", 900))
		d.blockTCP(false)

		// Another program uses the credential, and so turns the meter's next write back.
		d.stores("rival\n", "--state", d.file("rival"))
		d.stores("after the rival\n")
		d.expectStored("first", "at once", "by TLS", "by TLS again", "by datagram", strings.Repeat("in pieces", 900), "rival", "after the rival")

		c.command(argv("credential revoke m"))
		c.eventually("the meter is refused", func() error {
			out, _ := d.once("x\n", d.args())
			return mentions(out, listOf("the certificate is revoked"))
		})
	})
}

func TestTheCMeterHearsAndConfirmsCommands(t *testing.T) {
	program := cmeter.BuildSanitized(t, cmeter.OpenSSL)
	room := startControlRoom(t, local.Options{Replicas: 3, Edges: 3, FailureTimeout: localtest.Calm})
	for _, wake := range listOf("udp", "tcp") {
		d := room.cDevice(program, wake)
		order := func(id, payload string, life time.Duration) {
			command := lasting(life, shed(wake+id, wake))
			command.Payload = []byte(payload)
			room.order(command)
		}
		order("cancelled", "never", time.Hour)
		_, _, err := room.control.Cancel(room.ctx(), wake+"cancelled")
		room.must(err)
		order("waiting", "open", time.Hour)
		p := d.listen(wake, "--max-line", "4000")
		d.hear(p, "expired", "")
		d.hear(p, "command", "open")
		room.awaitFates(wake+"cancelled", 0, 0, 0, 1, 0)
		room.awaitFates(wake+"waiting", 0, 1, 0, 0, 0)

		large := strings.Repeat("L", 3000) // for a datagram
		order("large", large, time.Hour)
		d.hear(p, "command", large)
		room.awaitFates(wake+"large", 0, 1, 0, 0, 0)
		order("oversized", strings.Repeat("O", 9000), time.Hour)
		d.hear(p, "oversized", "")
		room.awaitFates(wake+"oversized", 0, 0, 0, 0, 1)

		// On a slow machine a command may come before the lead.
		brought, sent := room.atEdges("commands_brought_total"), 0
		room.eventually("a wake-up brings its command", func() error {
			sent++
			order(fmt.Sprint("brought", sent), "open", time.Hour)
			d.hear(p, "command", "open")
			room.awaitFates(fmt.Sprint(wake, "brought", sent), 0, 1, 0, 0, 0)
			return mentions(fmt.Sprint(room.atEdges("commands_brought_total") > brought), listOf("true"))
		})

		// Any one edge wakes it, and a reboot repeats nothing.
		d.cutPower(p)
		p = d.listen(wake, "--max-line", "4000")
		for i, edge := range room.Edges {
			room.must(edge.Kill())
			order(fmt.Sprint(i), "close", time.Hour)
			d.hear(p, "command", "close")
			room.awaitFates(fmt.Sprint(wake, i), 0, 1, 0, 0, 0)
			room.must(edge.Start())
			room.ready()
		}
		d.cutPower(p)
	}
}

func TestASleepingCMeterGetsItsCommandsWithAWriteAlsoWithoutUDP(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	d, control := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m"), c.client("control", 1)
	p := d.listen("writes")
	for _, fate := range []cmeter.Fate{nil, cmeter.Lose} {
		d.setFate(fate)
		d.store(p, "reading")
		_, err := control.PublishWrite(c.ctx(), client.Write{Topic: "commands/m/valve", Payload: []byte("open\n\xff"), Headers: []client.Header{{Name: "by", Value: []byte("ann")}}})
		c.must(err)
		r := cmeter.Report{}
		for pending := 0; r.Event == "" || pending > 0; {
			if pending == 0 {
				_, err = fmt.Fprintln(p.Input, "reading")
				c.must(err)
				pending++
			}
			if next := d.next(p); next.Outcome == "stored" {
				pending--
			} else {
				r = next
			}
		}
		if got := fmt.Sprint(r.Event, r.Topic, r.Payload, r.Headers); got != "commandcommands/m/valveopen\nÿ[{by ann}]" {
			t.Errorf("the meter reports %q", got)
		}
	}
}

func TestTheCMeterGoesOnWhenItsCommandsAreDiscardedOrItsPositionDeleted(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	d, control := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m"), c.client("control", 1)
	hearAndConfirm := func(payload string) string {
		sent := c.publish(control, "commands/m/valve", payload)
		p := d.listen("tcp")
		d.hear(p, "command", payload)
		d.awaitPosition(sent.Commit)
		d.cutPower(p)
		return p.Log()
	}
	hearAndConfirm("first")
	c.publish(control, "commands/m/valve", "discarded")
	c.command(argv("topics commands/ --delete --discard"))
	c.must(mentions(hearAndConfirm("second"), listOf("may have been missed")))
	c.command(argv("consumers delete commands --owner m"))
	hearAndConfirm("third")

	// With new flash it goes on from its position.
	c.must(os.Remove(d.file("state")))
	hearAndConfirm("fourth")
}

func TestTheCMeterDoesWithoutATicketForWhatDoesNotFitOne(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	program, control := cmeter.BuildSanitized(t, cmeter.OpenSSL), c.client("control", 1)
	for _, rights := range listOf("follow", "topics") {
		long := "commands/" + strings.Repeat("x", 240)
		d := c.cDevice(program, rights, "--"+rights, long+"1/", "--"+rights, long+"2/")
		d.stores("first")
		c.publish(control, "commands/"+rights+"/valve", "open")
		p := d.listen("udp")
		d.awaitPosition(d.hear(p, "command", "open").Commit)
		d.store(p, "second")
		d.cutPower(p)
	}
}

func TestTheCMeterGoesOnThroughASplit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	d := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), movedName("m"))
	control := c.client("control@group-0", 1)
	p := d.listen("udp")
	var lines []string
	write := func() {
		lines = append(lines, fmt.Sprint(len(lines)))
		d.store(p, lines[len(lines)-1])
	}
	write()
	c.must(local.Each(c.planResize("split 0"), (*local.Replica).Start))
	c.eventually("the cluster has two groups", func() error {
		write()
		out, _ := c.tryCommand("status", "--json")
		return mentions(out, listOf(`"groups"`))
	})
	c.finishResize()
	write()
	c.publish(control, "commands/"+d.name+"/valve", "open")
	d.hear(p, "command", "open")
	d.expectStored(lines...)
}

func TestTheCMeterRunsNoCommandTwiceAfterASalvage(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	d := c.cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m")
	command := func(payload string) { c.publish(c.client("control-"+payload, 1), "commands/m/valve", payload) }
	p := d.listen("udp")
	d.store(p, "kept")
	command("kept")
	kept := d.hear(p, "command", "kept")
	restore := c.backUp()
	d.store(p, "lost")
	command("lost")
	lost := d.hear(p, "command", "lost")
	d.awaitPosition(lost.Commit)
	d.cutPower(p)
	restore()

	p = d.listen("udp")
	command("new")
	r := d.next(p)
	if r.Event == "doubtful" && r.Commit == kept.Commit {
		r = d.next(p)
	}
	if r.Event != "command" || r.Payload != "new" {
		t.Fatalf("the meter reports %+v", r)
	}
	c.must(mentions(p.Log(), listOf("may have been missed")))

	// The first write is unknown if the meter has had to repeat it in a silence. It has then not been sent again.
	_, err := fmt.Fprintln(p.Input, "doubted")
	c.must(err)
	want := map[string][]string{"stored": {"kept", "doubted", "new"}, "unknown": {"kept", "new"}}
	outcome := d.next(p).Outcome
	t.Logf("the first write after the salvage is %s", outcome)
	d.store(p, "new")
	d.expectStored(want[outcome]...)
}

func TestTheCMeterRenewsItsCertificateThroughARotation(t *testing.T) {
	onEachTLSLibrary(t, func(t *testing.T, program string) {
		c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Signer: true})
		d := c.cDevice(program, "m")
		first := d.certificate()
		var lines []string
		writeUntil := func(what string, check func() error) {
			c.eventually(what, func() error {
				lines = append(lines, fmt.Sprint(len(lines)))
				d.stores(lines[len(lines)-1])
				return check()
			})
		}
		writeUntil("it has a ticket", func() error { return nil })
		c.command(argv("authority rotate --within 1s"))
		writeUntil("it has left the old authority", func() error { return mentions(c.command(argv("authority status")), listOf("in use: 0\n")) })
		c.command(argv("authority retire"))
		c.command(argv("credential revoke edge-9 --allow-unknown")) // which ends the tickets
		writeUntil("it trusts only the new authority", func() error {
			if now := d.certificate(); len(now.Trust) > 0 || now.Issuer() == first.Issuer() || !now.SameGrant(first.Identity) {
				return fmt.Errorf("it has %+v", now.Identity)
			}
			return nil
		})
		d.stores("last")
		d.expectStored(append(lines, "last")...)
	})
}

// expectDistrust requires the meter to refuse the edge at an address. Its write is too large for datagrams, so it dials.
func (d *cDevice) expectDistrust(edge string) {
	d.t.Helper()
	p := d.boot("--edges", edge)
	_, err := fmt.Fprintln(p.Input, strings.Repeat("astray", 2000))
	d.must(err)
	d.eventually("the meter refuses the edge", func() error { return mentions(p.Log(), listOf("is revoked, or its cluster has been replaced")) })
	d.cutPower(p)
}

func TestTheCMeterRemembersThatAClusterIsReplaced(t *testing.T) {
	program := cmeter.BuildSanitized(t, cmeter.OpenSSL)
	parent := startParent(t)
	d := parent.cDevice(program, "m")
	d.stores(strings.Repeat("before", 2000))
	next := parent.standby("--replace-parent")
	d.stores(strings.Repeat("after", 2000), "--edges", next.Gateways()[0])
	d.expectDistrust(parent.Gateways()[0])
}

func TestTheCMeterRemembersThatAnEdgeIsRevoked(t *testing.T) {
	program := cmeter.BuildSanitized(t, cmeter.OpenSSL)
	w := start(t, local.Options{Replicas: 3, Edges: 2}).workbench()
	older := w.cDevice(program, "older")
	stolen, err := pki.Load(w.Config.CredentialPath(pki.EdgeName(1)))
	w.must(err, w.Edges[1].Kill())
	thief, err := tls.Listen("tcp", "127.0.0.1:0", stolen.ServerTLS(pki.RoleGateway))
	w.must(err)
	t.Cleanup(func() { _ = thief.Close() })
	go func() {
		for conn, err := thief.Accept(); err == nil; conn, err = thief.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn); _ = conn.Close() }()
		}
	}()
	w.command(argv("remove-edge 1 --stolen"))
	w.cDevice(program, "newer").expectDistrust(thief.Addr().String())
	older.stores("it meets an edge that lists the thief", "--edges", w.Gateways()[0])
	older.expectDistrust(thief.Addr().String())
}

func TestTheCMetersMonthFitsFiveMegabytes(t *testing.T) {
	t.Parallel()
	month := filepath.Join(cmeter.Build(t, cmeter.OpenSSL), "month")
	for _, wake := range listOf("writes", "udp", "tcp") {
		t.Run(wake, func(t *testing.T) {
			c, dir := startCalm(t, local.Options{Replicas: 3, Edges: 3}), t.TempDir()
			c.command(append(argv("credential issue meter-1234567 --role gateway --topics meters/{name}/ --follow commands/{name}/ --out"), filepath.Join(dir, "meter.pem")))
			c.command(append(argv("credential issue control --role gateway --topics commands/ --out"), filepath.Join(dir, "control.pem")))
			out, err := exec.CommandContext(t.Context(), month, dir, strings.Join(c.Gateways(), ","), wake).CombinedOutput()
			var cost struct{ Readings, Commands, Bytes int }
			if err != nil || json.Unmarshal(out, &cost) != nil || cost.Readings != 2880 || cost.Commands != 30 || cost.Bytes > 5_000_000 {
				t.Errorf("the month has ended with %v", err)
			}
			t.Logf("%s", out)
		})
	}
}

// A file that is cut short stands for a bad block, or for a hole on a full tmpfs. Mapped into memory, each ends the program with SIGBUS.
func TestTheCMeterOutlivesBlocksOfItsStateThatCannotBeRead(t *testing.T) {
	d := startCalm(t, local.Options{Replicas: 3, Edges: 1}).cDevice(cmeter.BuildSanitized(t, cmeter.OpenSSL), "m")
	p, large := d.boot(), strings.Repeat("x", 200_000)
	d.store(p, large)
	d.must(os.Truncate(d.file("state"), 64))
	d.store(p, large)
}
