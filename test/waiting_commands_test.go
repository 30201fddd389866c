package test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A waitingCommands is a cluster that has gone back in time to when three gateways had a command waiting, and a fourth had none.
type waitingCommands struct {
	*cluster
	credentials map[string]*pki.Credential
}

func startWithWaitingCommands(t *testing.T) waitingCommands {
	c := waitingCommands{start(t, local.Options{Replicas: 3, Edges: 1}), map[string]*pki.Credential{}}
	for _, name := range []string{"stream", "web", "mqtt", "idle"} {
		c.credentials[name], _ = c.issueByCommand(name + " --role gateway --topics reports/ --follow commands/{name}/")
	}
	p := c.connectMQTT(c.credentials["mqtt"], 0)
	p.ask(p.Subscribe(1, 1, "commands/mqtt/#"), mqtt.SubAck)
	c.must(p.Close())
	c.send("old", "stream", "web", "mqtt")
	c.copyGroup(0)()
	c.goBack(0)
	c.send("new", "stream", "web", "mqtt", "idle")
	return c
}

func (c waitingCommands) send(payload string, gateways ...string) {
	control := c.client("control-"+payload, 1)
	for _, name := range gateways {
		c.publish(control, "commands/"+name+"/main", payload)
	}
}

func (c waitingCommands) listen(name string) *client.Consumer {
	credential, err := client.ParseCredential(c.credentials[name].PEM())
	c.must(err)
	listener, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Credential: credential, Prefix: "commands/" + name + "/", Name: "commands"})
	c.must(err)
	c.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestConsumeNamesARestoreAmongTheReasonsForAMissingCommand(t *testing.T) {
	c := startWithWaitingCommands(t)
	c.command(argv("restore finish --cancel-commands"))
	file := filepath.Join(t.TempDir(), "stream.pem")
	c.must(os.WriteFile(file, c.credentials["stream"].PEM(), 0o600))
	consume := c.folderArgs("consume", "commands/stream/", "--credential", file)
	said, err := exec.CommandContext(c.ctx(), consume[0], consume[1:]...).CombinedOutput()
	c.must(mentions(string(said), []string{"a restore has cancelled or withheld", "new"}), err)
}

func TestWaitingCommandsAreNeitherDeliveredNorOvertakenUntilTheOperatorDecides(t *testing.T) {
	for decision, want := range map[string][]string{"deliver": {"old", "new"}, "cancel": {"new"}} {
		t.Run(decision, func(t *testing.T) {
			c := startWithWaitingCommands(t)
			stream, p := c.listen("stream"), c.connectMQTT(c.credentials["mqtt"], 0)
			if _, batch := c.readUntil(c.listen("idle"), "new"); batch.Released {
				t.Error("a gateway that had no command waiting is told of a loss")
			}
			c.expectCode(c.credentials["web"], http.MethodGet, "/v1/records?prefix=commands/web/", http.StatusServiceUnavailable)
			brief, cancel := context.WithTimeout(c.ctx(), 500*time.Millisecond)
			defer cancel()
			if err := failure(brief, stream); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("before the decision: %v", err)
			}
			c.commandFails(argv("restore finish"), "waiting for gateways: 3", `"commands/stream/main"`, "--cancel-commands")
			c.must(c.checkUnfinished(0, true))

			c.command(argv("restore finish --"+decision+"-commands"), "is finished")
			c.command(argv("restore finish --"+decision+"-commands"), "No restore is unfinished")
			c.commandFails(argv("restore finish --"+map[string]string{"deliver": "cancel", "cancel": "deliver"}[decision]+"-commands"), "the other decision")
			var got []string
			var told bool
			for !slices.Contains(got, "new") {
				batch, err := stream.Next(c.ctx())
				c.must(err)
				for _, r := range batch.Records {
					got = append(got, string(r.Payload))
				}
				told = told || batch.Released
			}
			if !slices.Equal(got, want) || told != (decision == "cancel") {
				t.Errorf("the gateway got %q, and that it was told of a loss is %t", got, told)
			}
			for _, payload := range want {
				if packet, err := p.Receive(); err != nil || string(packet.Payload) != payload {
					t.Errorf("over MQTT, for %q: %+v: %v", payload, packet, err)
				}
			}
			body := c.expectBody(c.credentials["web"], http.MethodGet, "records?prefix=commands/web/", "", "bmV3") // "new"
			if strings.Contains(body, "b2xk") != (decision == "deliver") {                                         // "old"
				t.Errorf("over HTTPS: %s", body)
			}
			c.expectConsumed("commands/stream/", "old", "new")
		})
	}
}

func TestCancellingCommandsWithholdsNoReportFromAControlRoom(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	control, _ := c.issueByCommand("control --role gateway --topics commands/ --follow reports/")
	valve, _ := c.issueByCommand("valve --role gateway --topics reports/ --follow commands/{name}/")
	writer := c.client("writer", 1)
	c.publish(writer, "commands/valve/main", "old")
	c.publish(writer, "reports/valve/main", "old")
	c.copyGroup(0)()
	c.goBack(0)
	c.commandFails(argv("restore finish --cancel-commands"), `"reports/valve/main"`, "--reports PREFIX")
	c.commandFails(argv("restore finish --cancel-commands --reports c"), `takes in the commands under "commands/"`)
	c.command(argv("restore finish --cancel-commands --reports reports/"), "waiting for gateways: 1", "is finished")
	c.expectBody(control, http.MethodGet, "records?prefix=reports/", "", "b2xk") // "old"
	c.publish(c.client("later", 1), "commands/valve/main", "new")
	if body := c.expectBody(valve, http.MethodGet, "records?prefix=commands/valve/", "", "bmV3"); strings.Contains(body, "b2xk") {
		t.Errorf("the valve got %s", body)
	}
}

// The new group has copies of the commands from before its split. Gateways read only those of group 0.
func TestTheSalvageOfAGroupThatASplitMadeHasNoCommandsWaiting(t *testing.T) {
	c := waitingCommands{start(t, local.Options{Replicas: 3, Edges: 1}), map[string]*pki.Credential{}}
	c.credentials["away"], _ = c.issueByCommand("away --role gateway --topics reports/ --follow commands/{name}/")
	c.send("old", "away")
	c.resize("split 0")
	c.expectGroups(2)
	_, err := c.Salvage(c.ctx(), c.Group(1)[0])
	c.must(err)
	c.command(argv("restore finish"))
}
