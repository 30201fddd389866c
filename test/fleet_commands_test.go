package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A controlRoom is a cluster with a control room's credential, and gateways that follow their commands.
type controlRoom struct {
	waitingCommands
	control *client.Commander
}

func startControlRoom(t *testing.T, options local.Options, gateways ...string) controlRoom {
	c := controlRoom{waitingCommands: waitingCommands{start(t, options), map[string]*pki.Credential{}}}
	for _, name := range gateways {
		c.credentials[name], _ = c.issueByCommand(name + " --role gateway --topics reports/ --follow commands/{name}/")
	}
	c.control = c.commander("control@group-0", "--role gateway --topics commands/")
	return c
}

func (c controlRoom) commander(name, rights string) *client.Commander {
	c.credentials[name], _ = c.issueByCommand(name + " " + rights)
	credential, err := client.ParseCredential(c.credentials[name].PEM())
	c.must(err)
	commander, err := client.NewCommander(client.CommanderConfig{Edges: c.Gateways(), Credential: credential})
	c.must(err)
	c.t.Cleanup(commander.Close)
	return commander
}

// shed returns a command whose payload is its id.
func shed(id string, recipients ...string) client.Command {
	return client.Command{ID: id, Topic: "commands/{name}/shed", Recipients: recipients, Payload: []byte(id)}
}

func (c controlRoom) order(command client.Command) {
	c.t.Helper()
	_, err := c.control.Send(c.ctx(), command)
	c.must(err)
}

// awaitFates takes the counts of pending, delivered, expired, cancelled and may_have_had.
func (c controlRoom) awaitFates(id string, want ...int) {
	c.t.Helper()
	c.eventually("the fates are counted", func() error {
		s, err := c.control.Status(c.ctx(), id)
		if got := []int{s.Pending, s.Delivered, s.Expired, s.Cancelled, s.MayHaveHad}; !slices.Equal(got, want) {
			return errors.Join(err, fmt.Errorf("the fates are %+v, want %v", s, want))
		}
		return nil
	})
}

func TestACancelledCommandReachesOnlyTheGatewaysThatWereNamed(t *testing.T) {
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			names := []string{"confirms", "hesitates", "acks", "stream", "web", "mqtt"}
			c := startControlRoom(t, local.Options{Replicas: 3, Edges: 2, Groups: groups}, names...)
			acks, p := c.connectMQTT(c.credentials["acks"], 1), c.connectMQTT(c.credentials["mqtt"], 0)
			acks.ask(acks.Subscribe(1, 1, "commands/acks/#"), mqtt.SubAck)
			p.ask(p.Subscribe(1, 1, "commands/mqtt/#"), mqtt.SubAck)
			c.must(p.Close())

			c.order(shed("first", names...))
			confirms := c.listen("confirms")
			_, batch := c.readUntil(confirms, "first")
			if id, _ := batch.Records[0].Header(client.CommandHeader); string(id) != "first" {
				t.Errorf("the record has the id %q", id)
			}
			c.must(confirms.Commit(c.ctx(), batch.Through))
			c.readUntil(c.listen("hesitates"), "first")
			packet, err := acks.Receive()
			c.must(err)
			acks.send(acks.Ack(nil, mqtt.PubAck, packet.ID))
			c.awaitFates("first", 4, 2, 0, 0, 0)

			_, reached, err := c.control.Cancel(c.ctx(), "first")
			if want := (map[string][]string{"delivered": {"confirms", "acks"}, "may_have_had": {"hesitates"}}); err != nil || !reflect.DeepEqual(reached, want) {
				t.Fatalf("the cancellation named %v: %v", reached, err)
			}
			primary, err := c.Primary(c.ctx())
			c.must(errors.Join(err, c.Replicas[primary].Kill()))
			c.order(shed("first", names...))
			c.order(shed("second", names...))

			stream := c.listen("stream")
			if batch, err = stream.Next(c.ctx()); err != nil || len(batch.Expired) != 1 || !batch.Expired[0].Cancelled || len(batch.Expired[0].Payload) > 0 {
				t.Errorf("a Go gateway got %+v: %v", batch, err)
			}
			if packet, err := c.connectMQTT(c.credentials["mqtt"], 0).Receive(); err != nil || string(packet.Payload) != "second" {
				t.Errorf("over MQTT: %+v: %v", packet, err)
			}
			if body := c.expectBody(c.credentials["web"], http.MethodGet, "records?prefix=commands/web/", "", "c2Vjb25k"); strings.Contains(body, "first") {
				t.Errorf("over HTTPS: %s", body)
			}
			c.awaitFates("first", 0, 2, 0, 3, 1)
		})
	}
}

func TestOnlyThoseWithTheRightsDealWithACommand(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "north-1")
	north, auditor := c.commander("north", "--role gateway --topics commands/north-"), c.commander("auditor", "--role consumer --topics commands/")
	device := c.commander("device", "--role gateway --topics reports/ --follow commands/")
	c.order(shed("all", "north-1", "south-1"))
	_, err := north.Send(c.ctx(), shed("own", "north-1"))
	c.must(err)
	if _, err := north.Send(c.ctx(), shed("wide", "north-1", "south-1")); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a list beyond the sender's rights: %v", err)
	}
	if _, err := auditor.Send(c.ctx(), shed("wide", "north-1")); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a consumer's command: %v", err)
	}
	if _, err := c.control.Status(c.ctx(), "wide"); !errors.Is(err, client.ErrNoCommand) {
		t.Errorf("a command that was refused: %v", err)
	}
	for name, commander := range map[string]*client.Commander{"north": north, "auditor": auditor, "device": device} {
		if _, _, err := commander.Cancel(c.ctx(), "all"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s cancels: %v", name, err)
		}
		if _, err := commander.Recipients(c.ctx(), "all", client.FatePending); errors.Is(err, client.ErrRefused) != (name != "auditor") {
			t.Errorf("%s lists: %v", name, err)
		}
	}
	if body := c.expectBody(c.credentials["device"], http.MethodGet, "records?prefix=commands/", ""); body != "" {
		t.Errorf("a gateway that is no recipient got %s", body)
	}
	_, _, err = north.Cancel(c.ctx(), "own")
	c.must(err)
	c.awaitFates("all", 2, 0, 0, 0, 0)
}

func TestACommandIsSentWatchedAndCancelledOverHTTPS(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "a")
	control, body := c.credentials["control@group-0"], `{"topic":"commands/{name}/shed","recipients":["a","b"],"payload":"c2hlZA=="}`
	for range 2 {
		c.expectBody(control, http.MethodPut, "commands/one?expires_in=7d", body, `"pending":2`, `"expires_in_ms":`)
	}
	c.expectBody(control, http.MethodPut, "commands/one", strings.Replace(body, `"b"`, `"c"`, 1), `"conflict"`)
	c.expectBody(control, http.MethodPut, "commands/two", strings.Replace(body, `"b"`, `""`, 1), `"invalid"`, "recipient 2")
	c.expectBody(c.credentials["a"], http.MethodGet, "records?prefix=commands/a/", "", "c2hlZA==")
	c.expectBody(control, http.MethodDelete, "commands/one", "", `"may_have_had":["a"]`, `"cancelled":1`)
	c.expectBody(control, http.MethodGet, "commands/one?list=cancelled", "", `"cancelled":["b"]`)
	c.expectBody(control, http.MethodDelete, "commands/early", "", `"not_found"`)
	c.expectBody(control, http.MethodPut, "commands/early", body, `"closed"`)
	c.expectConsumed("commands/", "shed", "shed")
	const limit = 8 << 20
	c.expectBody(control, http.MethodPut, "commands/long", body+strings.Repeat(" ", limit-len(body)), `"pending":2`)
}

func TestAnExpiredCommandIsPassedWithANotice(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "late")
	command := shed("brief", "late")
	command.Expires = time.Now().Add(200 * time.Millisecond)
	c.order(command)
	c.awaitFates("brief", 0, 0, 1, 0, 0)
	late := c.listen("late")
	batch, err := late.Next(c.ctx())
	if err != nil || len(batch.Records) > 0 || len(batch.Expired) != 1 || batch.Expired[0].Cancelled {
		t.Fatalf("the gateway got %+v: %v", batch, err)
	}
	c.must(late.Commit(c.ctx(), batch.Through))
	c.awaitFates("brief", 0, 0, 1, 0, 0)
}

func TestASendThatIsRepeatedStoresOnlyWhatWasMissing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	list, sheet := filepath.Join(t.TempDir(), "feeder.csv"), "name,street\n"
	for n := range 2500 {
		sheet += fmt.Sprintf("gw-%d,High Street\n", n)
	}
	send := append(argv("command send commands/{name}/shed --id peak --list"), list)
	c.must(os.WriteFile(list, []byte(sheet+"gw\x01,Low Street\n"), 0o600))
	c.commandFails(send, "2502")
	c.commandFails(argv("command status peak"), "no command has this id")

	c.must(os.WriteFile(list, []byte(sheet), 0o600))
	c.command(argv("limits --topics 6000"))
	c.commandFails(send, "as many topics as it may")
	if s := commandJSON[client.CommandStatus](c, argv("command status peak")...); s.Unsent == 0 || s.Unsent == 2500 || s.Pending != 2500 {
		t.Errorf("after a part was refused: %+v", s)
	}
	c.command(argv("limits --topics 60000"))
	c.command(send, "peak\n")
	seen := map[string]int{}
	for line := range strings.Lines(c.command(argv("consume commands/ --json"))) {
		var r struct{ Topic string }
		c.must(json.Unmarshal([]byte(line), &r))
		if seen[r.Topic]++; seen[r.Topic] > 1 {
			t.Fatalf("%s has the command twice", r.Topic)
		}
	}
	if len(seen) != 2500 {
		t.Errorf("%d gateways have the command", len(seen))
	}
	c.command(argv("command cancel peak"), "cancelled    2500")
	c.command(argv("command status peak --follow --list cancelled"), "  gw-0\n", "  gw-2499\n")
}

func TestAClusterOfOneGroupMayHaveItsOwnPrefixForCommands(t *testing.T) {
	c := controlRoom{waitingCommands: waitingCommands{start(t, local.Options{Replicas: 3, Edges: 1, Commands: []string{"down/"}}), map[string]*pki.Credential{}}}
	c.control = c.commander("control", "--role gateway --all-topics")
	command := shed("one", "a")
	if _, err := c.control.Send(c.ctx(), command); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "down/") {
		t.Errorf("under another prefix: %v", err)
	}
	command.Topic = "down/{name}/shed"
	c.order(command)
}

func TestAfterASalvageNoRecipientIsSaidNeverToHaveHadACommand(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "a")
	c.order(shed("live", "a", "b"))
	c.order(shed("ended", "a", "b"))
	c.command(argv("command cancel ended"))
	c.awaitFates("ended", 0, 0, 0, 2, 0)
	putBack := c.copyGroup(0)
	c.readUntil(c.listen("a"), "live")
	c.order(shed("lost", "a"))
	putBack()
	c.goBack(0)
	c.command(argv("restore finish --cancel-commands"))
	c.command(argv("command status live"), "is cancelled", "may_have_had 2")
	c.command(argv("command status ended"), "cancelled    2")
	c.commandFails(argv("command cancel lost"), "gateways may have had it")
}

func TestANoticeThatASalvageHasForgottenProvesNoDelivery(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, "a")
	first := c.listen("a")
	c.order(shed("brief", "a"))
	c.readUntil(first, "brief") // which stands for a payload that the link has lost
	c.must(first.Close())
	putBack := c.copyGroup(0)
	c.command(argv("command cancel brief"))
	a := c.listen("a")
	batch, err := a.Next(c.ctx())
	if err != nil || len(batch.Records) > 0 || len(batch.Expired) != 1 {
		t.Fatalf("the gateway got %+v: %v", batch, err)
	}
	putBack()
	c.goBack(0)
	c.command(argv("restore finish --deliver-commands"))
	c.must(a.Commit(c.ctx(), batch.Expired[0].Commit))
	c.command(argv("command status brief"), "may_have_had 1")
}

func TestACommandIsDeliveredAndCancelledOnAFullDisk(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}, "a")
	c.order(shed("one", "a", "b"))
	c.fillDisk()
	c.readUntil(c.listen("a"), "one")
	if s, reached, err := c.control.Cancel(c.ctx(), "one"); err != nil || s.Cancelled != 1 || !slices.Equal(reached[client.FateMayHaveHad], []string{"a"}) {
		t.Errorf("the cancellation gave %+v and %v: %v", s, reached, err)
	}
}

func TestNoRecipientStaysPendingThatWillNeverConfirm(t *testing.T) {
	names := []string{"revoked", "discarded", "skips", "hesitates", "offline"}
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1}, names...)
	c.order(shed("one", names...))
	expect := func(want map[string][]string) {
		t.Helper()
		if got, err := c.control.Recipients(c.ctx(), "one", client.FateMissed, client.FateMayHaveHad, client.FatePending); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("the fates are %v, want %v: %v", got, want, err)
		}
	}
	_, batch := c.readUntil(c.listen("hesitates"), "one")
	c.must(c.listen("skips").Commit(c.ctx(), batch.Through))
	c.command(argv("credential revoke revoked"))
	c.command(argv("credential revoke hesitates"))
	c.command(argv("topics --delete commands/discarded/ --discard"))
	expect(map[string][]string{"missed": names[:3], "may_have_had": {"hesitates"}, "pending": {"offline"}})

	c.credentials["revoked"], _ = c.issueByCommand("revoked --role gateway --topics reports/ --follow commands/{name}/")
	expect(map[string][]string{"missed": names[1:3], "may_have_had": {"hesitates"}, "pending": {"revoked", "offline"}})
	c.readUntil(c.listen("revoked"), "one")
}
