package test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
)

// deviceArgs returns the arguments with which a gateway consumes its commands under a name.
func (c controlRoom) deviceArgs(name string, flags ...string) []string {
	file := filepath.Join(c.t.TempDir(), "device.pem")
	c.must(os.WriteFile(file, c.credentials[name].PEM(), 0o600))
	return append([]string{"consume", "commands/" + name + "/", "--credential", file, "--name", "commands", "--timeout", "1m"}, flags...)
}

func lasting(life time.Duration, command client.Command) client.Command {
	command.Expires = time.Now().Add(life)
	return command
}

// expectUndelivered takes a command for one gateway. On a slow machine it may have expired before the gateway asked.
func (c controlRoom) expectUndelivered(id string) {
	c.t.Helper()
	if s, err := c.control.Status(c.ctx(), id); err != nil || s.MayHaveHad+s.Expired != 1 {
		c.t.Errorf("the device's program has not had the command, whose status is %+v: %v", s, err)
	}
}

func TestACommandThatExpiresInsideConsumeIsNotDelivered(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	c.order(lasting(time.Hour, shed("open", "valve")))
	c.order(lasting(2*time.Second, shed("close", "valve")))
	if got := c.service(c.deviceArgs("valve", "--exec", "cat; sleep 2.1")); got != "open\n" {
		t.Fatalf("the program got %q", got)
	}
	c.awaitFates("open", 0, 1, 0, 0, 0)
	c.expectUndelivered("close")
}

func TestACommandThatAProgramFindsStaleIsNotDelivered(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	brief := lasting(2*time.Second, shed("close", "valve"))
	c.order(brief)
	c.order(lasting(time.Hour, shed("open", "valve")))
	valve := c.listen("valve")
	_, batch := c.readUntil(valve, "open")
	time.Sleep(time.Until(brief.Expires) + 5*time.Millisecond)
	for _, r := range batch.Records {
		if r.Stale() != (string(r.Payload) == "close") {
			t.Errorf("%s is stale: %v", r.Payload, r.Stale())
		}
	}
	c.must(valve.Commit(c.ctx(), batch.Through))
	c.awaitFates("open", 0, 1, 0, 0, 0)
	c.expectUndelivered("close")
}

func TestACommandThatIsFetchedAndThenSkippedIsNotDelivered(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "since", "web")
	c.order(shed("first", "since", "web"))
	skipped := []client.Command{shed("plain", "since", "web"), lasting(time.Hour, shed("expiring", "since", "web"))}
	for _, command := range skipped {
		c.order(command)
	}
	_, batch := c.readUntil(c.consumer(client.ConsumerConfig{Prefix: "commands/web/"}), "expiring")
	first, last := batch.Records[0], batch.Records[len(skipped)]

	if got := c.command(c.deviceArgs("since", "--limit", "1", "--discard")); got != "first\n" {
		t.Fatalf("with a limit the device got %q", got)
	}
	if got := c.command(c.deviceArgs("since", "--discard", "--since", last.Time.Add(time.Millisecond).Format(time.RFC3339Nano))); got != "" {
		t.Fatalf("from a later time the device got %q", got)
	}

	web, position := c.credentials["web"], "positions/commands?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/", "", "expiring")
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", last.Commit, "&skipped=9-8"), "", `"invalid"`)
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", last.Commit, "&skipped=", first.Commit+1, "-", last.Commit), "", `"ok"`)

	c.awaitFates("first", 0, 2, 0, 0, 0)
	for _, command := range skipped {
		if s, err := c.control.Status(c.ctx(), command.ID); err != nil || s.MayHaveHad != 2 {
			t.Errorf("the status is %+v: %v", s, err)
		}
	}
}

func TestConsumeWithALimitTellsOfEachExpiredCommandOnce(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	c.order(shed("first", "valve"))
	c.order(lasting(-time.Hour, shed("late", "valve")))
	var notes strings.Builder
	for range 2 {
		line := c.folderArgs(c.deviceArgs("valve", "--limit", "1", "--discard")...)
		cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
		cmd.Stderr = &notes
		c.must(cmd.Run())
	}
	if strings.Count(notes.String(), "is left out") != 1 {
		t.Errorf("two runs said %q", notes.String())
	}
}

func TestADeviceCannotCancelTheControlRoomsCommandInAdvance(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	meter := c.commander("meter", "--role gateway --topics commands/{name}/ack/")
	if _, _, err := meter.Cancel(c.ctx(), "peak"); !errors.Is(err, client.ErrNoCommand) {
		t.Errorf("the meter was told: %v", err)
	}
	c.order(shed("peak", "valve"))
}

func TestCommandSendSaysWhatItTookFromItsListAndWhichNamesNobodyHas(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve-1", "valve-2")
	list := filepath.Join(t.TempDir(), "feeder.csv")
	say := func(sheet, args string) string {
		c.must(os.WriteFile(list, []byte(sheet), 0o600))
		line := c.folderArgs(append(argv(args+" --timeout 1m --list"), list)...)
		said, err := exec.CommandContext(c.ctx(), line[0], line[1:]...).CombinedOutput()
		c.must(err)
		return string(said)
	}
	const send = "command send commands/{name}/shed"
	for _, args := range []string{send, "gateways --silent 1h"} {
		said := say("Boilerhouse\nname,street\nvalve-1,A\nvalve-2,B\n", args)
		if c.must(mentions(said, []string{"Boilerhouse", "street", "from valve-1 to valve-2"})); strings.Contains(said, "knows no gateway") {
			t.Errorf("of names that gateways have, it said: %s", said)
		}
	}
	c.must(mentions(say("valve-1\nValve-2\n", send), []string{`for 1 of the names, such as ["Valve-2"]`}))
}

func TestAnHTTPSReadWaitsOnPastAnExpiredCommand(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	var sending sync.WaitGroup
	defer sending.Wait()
	began := time.Now()
	sending.Go(func() {
		time.Sleep(500 * time.Millisecond) // so that the read is waiting
		if _, err := c.control.Send(t.Context(), lasting(-time.Hour, shed("late", "valve"))); err != nil {
			t.Error(err)
		}
	})
	if body := c.expectBody(c.credentials["valve"], http.MethodGet, "records?prefix=commands/valve/&wait=3", ""); body != "" || time.Since(began) < 2900*time.Millisecond {
		t.Errorf("after %v the answer was %q", time.Since(began), body)
	}
}

func TestADeviceCannotTakeTheControlRoomsNextID(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	meter := c.commander("meter", "--role gateway --topics commands/{name}/ack/")
	_, err := meter.Send(c.ctx(), client.Command{ID: "peak", Topic: "commands/{name}/ack/", Recipients: []string{"meter"}})
	c.must(err)
	_, err = c.control.Send(c.ctx(), shed("peak", "valve"))
	c.must(err)

	// Another control room finds the first one's command under that id, and not the device's.
	second := c.commander("second", "--role gateway --topics commands/")
	if _, err := second.Send(c.ctx(), shed("peak", "pump")); err == nil {
		t.Error("another control room has sent another command under the same id")
	}
	_, _, err = second.Cancel(c.ctx(), "peak")
	c.must(err)
	for sender, cancelled := range map[*client.Commander]int{c.control: 1, meter: 0} {
		if status, err := sender.Status(c.ctx(), "peak"); err != nil || status.Cancelled != cancelled {
			t.Errorf("want cancelled %v, and got %+v: %v", cancelled, status, err)
		}
	}
}

func TestACommandWhoseHTTPSResponseWasLostIsNotDeliveredByALaterReadFromATime(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "web")
	web, position, records := c.credentials["web"], "positions/commands?prefix=commands/web/", "records?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.order(shed("lost", "web"))
	c.expectBody(web, http.MethodGet, records, "", "lost")
	records += "&since=" + instant()
	c.order(shed("read", "web"))
	var line struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(web, http.MethodGet, records, "", "read")), &line))
	c.order(shed("unrelated", "other"))
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/config&since=1h", "")
	c.expectBody(web, http.MethodGet, fmt.Sprint(records, "&after=", line.Commit), "")
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", line.Commit), "", `"ok"`)
	c.awaitFates("read", 0, 1, 0, 0, 0)
	c.expectUndelivered("lost")
}

func TestAnIdleDeviceConfirmsItsCommandOnceItsLogHasBeenRead(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	line := c.folderArgs(c.deviceArgs("valve", "--follow", "--exec", "cat")...)
	cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
	out := c.startAsService(cmd)
	for _, id := range []string{"one", "two"} {
		c.order(shed(id, "valve"))
		_, err := out.Read(make([]byte, 1))
		c.must(err)
		time.Sleep(time.Second) // longer than consume waits for the socket before it goes on
		_, err = io.ReadFull(out, make([]byte, len(id)))
		c.must(err)
		c.awaitFates(id, 0, 1, 0, 0, 0)
	}
	c.must(cmd.Process.Signal(os.Interrupt), cmd.Wait())
}

func TestADeviceRunsItsCommandsThoughNobodyReadsItsLog(t *testing.T) {
	c, ran := startControlRoom(t, oneSmallGroup, "valve"), filepath.Join(t.TempDir(), "ran")
	line := c.folderArgs(c.deviceArgs("valve", "--follow", "--timeout", "5s", "--exec", `tee -a "$RAN"`)...)
	cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
	cmd.Env = append(os.Environ(), "RAN="+ran)
	out := c.startAsService(cmd)
	runs := func(id string) {
		c.order(shed(id, "valve"))
		c.eventually("the device has run command "+id, func() error {
			text, _ := os.ReadFile(ran)
			return mentions(string(text), []string{id})
		})
	}
	runs("one")
	time.Sleep(6 * time.Second) // longer than its timeout
	runs("two")
	_, err := io.ReadFull(out, make([]byte, len("one\ntwo\n")))
	c.must(err)
	c.awaitFates("two", 0, 1, 0, 0, 0)
	c.must(cmd.Process.Signal(os.Interrupt), cmd.Wait())
}

func TestFollowingACommandOutlastsAnOutage(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	c.order(shed("peak", "valve"))
	line := c.folderArgs(argv("command status peak --follow --timeout 5s")...)
	var follow *exec.Cmd
	var notes *bufio.Scanner
	says := func(words string) bool {
		for notes.Scan() {
			if strings.Contains(notes.Text(), words) {
				return true
			}
		}
		return false
	}
	c.eventually("it has a first answer within its timeout", func() error {
		follow = exec.CommandContext(c.ctx(), line[0], line[1:]...)
		stderr, err := follow.StderrPipe()
		c.must(err, follow.Start())
		if notes = bufio.NewScanner(stderr); says("1 pending") {
			return nil
		}
		return errors.Join(errors.New("it has ended"), follow.Wait())
	})
	c.must(c.Edges[0].Pause())
	goesOn := says("still trying")
	c.must(c.Edges[0].Resume())
	c.command(c.deviceArgs("valve", "--limit", "1", "--discard"))
	delivered := says("1 of 1 delivered")
	if err := follow.Wait(); err != nil || !goesOn || !delivered {
		t.Errorf("it ended with %v; it went on: %v; it saw the delivery: %v", err, goesOn, delivered)
	}
}

func TestACommandOwesNothingToAnotherSendersOfTheSameID(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	send := func(sender *client.Commander, id, region string, life time.Duration) {
		t.Helper()
		command := client.Command{ID: id, Topic: "commands/" + region + "/{name}/", Recipients: []string{"valve"}}
		if life != 0 {
			command.Expires = time.Now().Add(life)
		}
		status, err := sender.Send(c.ctx(), command)
		if left := time.Duration(status.ExpiresInMillis) * time.Millisecond; err != nil || left.Round(time.Hour) != life {
			t.Errorf("%s for the %s should expire in %v, and does in %v: %v", id, region, life, left, err)
		}
	}
	north := c.commander("north", "--role gateway --topics commands/north/")
	send(north, "lasting", "north", 0)
	send(c.control, "lasting", "south", time.Hour)
	send(north, "brief", "north", time.Hour)
	send(c.commander("south", "--role gateway --topics commands/south/"), "brief", "south", 2*time.Hour)
	send(c.control, "brief", "east", 0)
}

// Each command takes two requests, and an edge allows a burst of 1,000 useless ones.
func TestASenderOfManySmallCommandsIsNotThrottled(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "valve")
	var senders errgroup.Group
	senders.SetLimit(64)
	for n := range 2000 {
		senders.Go(func() error {
			_, err := c.control.Send(c.ctx(), shed(fmt.Sprint("shed-", n), "valve"))
			return err
		})
	}
	c.must(senders.Wait())
	if listed := c.command(argv("credential throttled")); strings.Contains(listed, "babbling") {
		t.Error(listed)
	}
}

// The cluster cannot tell this sender from a supervisor, since none of its parts has arrived.
func TestACancellationAfterAFailedSendSparesAnotherSendersCommand(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	north, twin := c.commander("north", "--role gateway --topics commands/north/"), c.commander("twin", "--role gateway --topics commands/")
	_, err := north.Send(c.ctx(), client.Command{ID: "peak", Topic: "commands/north/{name}/", Recipients: []string{"valve"}})
	c.must(err)
	_, err = twin.Send(c.ctx(), shed("same", "pump"))
	c.must(err)
	ended, end := context.WithCancel(c.ctx())
	end()
	c.must(c.Edges[0].Pause())
	for _, id := range []string{"peak", "same"} {
		if _, err := c.control.Send(ended, shed(id, "pump")); err == nil {
			t.Fatal("a send succeeded without an edge")
		}
	}
	c.must(c.Edges[0].Resume())
	if status, _, err := c.control.Cancel(c.ctx(), "same"); err != nil || status.Cancelled != 1 {
		t.Errorf("cancelling the same command from another sender gave %+v: %v", status, err)
	}
	if _, _, err := c.control.Cancel(c.ctx(), "peak"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the cancellation gave %v", err)
	}
	if _, err := c.control.Send(c.ctx(), shed("peak", "pump")); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the late part gave %v", err)
	}
	isLive := func() error {
		status, err := north.Status(c.ctx(), "peak")
		c.must(err)
		return mentions(status.State, listOf("live"))
	}
	c.must(isLive())

	credential, err := client.ParseCredential(c.credentials["control@group-0"].PEM())
	c.must(err)
	restarted, err := client.NewCommander(client.CommanderConfig{Edges: c.Gateways(), Credential: credential})
	c.must(err)
	defer restarted.Close()
	if _, _, err = restarted.SentBy("control@group-0").Cancel(c.ctx(), "peak"); !errors.Is(err, client.ErrNoCommand) || !strings.Contains(err.Error(), "north") {
		t.Errorf("from another process, the cancellation of its own command gave %v", err)
	}
	c.must(isLive())
}

func TestASupervisorNamesTheSenderWhoseCommandItStops(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	senders := map[string]*client.Commander{}
	send := func(region string) error {
		_, err := senders[region].Send(c.ctx(), client.Command{ID: "peak", Topic: "commands/" + region + "/{name}/", Recipients: []string{"valve"}})
		return err
	}
	for _, region := range []string{"north", "south", "east", "west"} {
		senders[region] = c.commander(region, "--role gateway --topics commands/"+region+"/")
	}
	expectState := func(region, want string) {
		t.Helper()
		if s, err := senders[region].Status(c.ctx(), "peak"); err != nil || s.State != want || s.Sender != region {
			t.Errorf("the command of the %s should be %s, and is %+v: %v", region, want, s, err)
		}
	}
	c.must(send("north"), send("south"))
	c.commandFails(argv("command cancel peak"), "name the sender", "north", "south")
	c.command(argv("command cancel peak --sender south"), "is cancelled", "sent by south")
	expectState("north", "live")
	expectState("south", "cancelled")
	c.command(argv("command status peak --sender north --list pending"), "is live", "valve")
	if _, _, err := senders["south"].SentBy("north").Cancel(c.ctx(), "peak"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a sender without the right cancelled another's command with %v", err)
	}

	// A part that is on its way is stopped only if it is that sender's.
	c.commandFails(argv("command cancel peak --sender east"), "has sent no command")
	if err := send("east"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the late part gave %v", err)
	}
	c.must(send("west"))
	c.expectBody(c.credentials["control@group-0"], http.MethodDelete, "commands/peak?sender=west", "", `"sender":"west"`)
	expectState("west", "cancelled")
	expectState("north", "live")
	c.expectBody(c.credentials["control@group-0"], http.MethodDelete, "commands/peak?sender=", "", "name is empty")
}

func TestACancellationWithoutACommandOfItsOwnStopsAnothersAndALatePart(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	north := c.commander("north", "--role gateway --topics commands/north/")
	_, err := north.Send(c.ctx(), client.Command{ID: "peak", Topic: "commands/north/{name}/", Recipients: []string{"valve"}})
	c.must(err)
	if status, _, err := c.control.Cancel(c.ctx(), "peak"); err != nil || status.Cancelled != 1 || status.Sender != "north" {
		t.Errorf("the cancellation gave %+v: %v", status, err)
	}
	if _, err := c.control.Send(c.ctx(), shed("peak", "pump")); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the late part gave %v", err)
	}
}
