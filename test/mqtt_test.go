package test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An mqttPeer is a connection whose packets the test makes.
type mqttPeer struct {
	*mqttclient.Conn
	c *cluster
}

// dialMQTT makes only the TLS handshake.
func (c *cluster) dialMQTT(credential *pki.Credential, edge int) mqttPeer {
	c.t.Helper()
	conn, err := mqttclient.Dial(c.ctx(), nil, c.Config.MQTTAddresses()[edge], credential.ClientTLS(pki.RoleEdge), mqtt.V5)
	c.must(err)
	c.t.Cleanup(func() { _ = conn.Close() })
	c.must(conn.SetDeadline(time.Now().Add(localtest.Patience)))
	return mqttPeer{conn, c}
}

// connectMQTT makes or resumes a persistent session. As any client does, it tries again if it is refused.
func (c *cluster) connectMQTT(credential *pki.Credential, edge int) mqttPeer {
	c.t.Helper()
	return c.connectMQTTAs(credential, edge, "device", true)
}

func (c *cluster) connectMQTTAs(credential *pki.Credential, edge int, client string, persistent bool) (p mqttPeer) {
	c.t.Helper()
	c.eventually("an MQTT client is connected", func() error {
		p = c.dialMQTT(credential, edge)
		_, err := p.Ask(p.Connect(client, persistent, 0), mqtt.ConnAck)
		return err
	})
	return p
}

func (p mqttPeer) ask(packet []byte, answer mqtt.Type) mqttclient.Packet {
	p.c.t.Helper()
	got, err := p.Ask(packet, answer)
	p.c.must(err)
	return got
}

func (p mqttPeer) expectRefusal(packet []byte, t mqtt.Type, reason mqtt.Reason) {
	p.c.t.Helper()
	if got, err := p.Ask(packet, t); got.Type != t || len(got.Reasons) == 0 || got.Reasons[0] != byte(reason) {
		p.c.t.Fatalf("got %+v (%v), and not reason %#x", got, err, reason)
	}
}

func (p mqttPeer) expectMessage(payload string) (id uint16) {
	p.c.t.Helper()
	got := p.ask(nil, mqtt.Publish)
	if string(got.Payload) != payload {
		p.c.t.Fatalf("got %q, not %q", got.Payload, payload)
	}
	return got.ID
}

// leave returns once the edge has stored all that the client has said.
func (p mqttPeer) leave() {
	p.c.t.Helper()
	if got, err := p.Ask(mqttclient.Goodbye, 0); err == nil || got.Type != 0 {
		p.c.t.Fatalf("a DISCONNECT was answered %+v", got)
	}
}

func TestMQTTQoS2IsExactlyOnceThroughEveryDeath(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	credential, want := c.issue("gw", pki.RoleGateway), []string{}
	for _, die := range []func(){
		func() { c.must(c.Edges[0].Kill(), c.Edges[0].Start()) },
		func() {
			primary, _ := c.roles()
			c.must(primary.Kill())
			c.awaitSuccessor(primary)
			c.must(primary.Start())
		},
		func() { c.must(c.EachReplica((*local.Replica).PowerLoss), c.EachReplica((*local.Replica).Start)) },
	} {
		c.ready()
		// The client acts as if each answer had been lost. Every message has the same id and payload.
		for i, step := range []mqtt.Type{mqtt.PubRec, mqtt.PubRec, mqtt.PubComp, mqtt.PubComp} {
			p := c.connectMQTT(credential, i%2)
			switch message := p.Publish(nil, 2, 1, "t", []byte("same")); i {
			case 0, 1: // the repeat lacks DUP, as Paho for Python's can
				p.ask(message, step)
			default:
				p.ask(p.Ack(nil, mqtt.PubRel, 1), step)
			}
			if i%2 == 0 {
				die()
				c.ready()
			}
		}
		want = append(want, "same")
	}
	c.expectRecords("t", want...)
}

func TestALaterMQTTConnectionFencesEarlierOnes(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	abandoned, elsewhere := c.dialMQTT(credential, 0), c.connectMQTT(credential, 0)
	beside := c.connectMQTT(credential, 1)
	current := c.connectMQTT(credential, 1)
	beside.expectRefusal(nil, mqtt.Disconnect, mqtt.TakenOver)
	elsewhere.expectRefusal(elsewhere.Publish(nil, 2, 1, "t", []byte("fenced")), mqtt.Disconnect, mqtt.TakenOver)
	if got, err := abandoned.Ask(abandoned.Publish(abandoned.Connect("device", true, 0), 2, 1, "t", []byte("late")), mqtt.ConnAck); got.Type != 0 || os.IsTimeout(err) {
		t.Fatalf("an abandoned connection was not just closed: %+v, %v", got, err)
	}
	current.ask(current.Publish(nil, 2, 1, "t", []byte("current")), mqtt.PubRec)
	c.expectRecords("t", "current")

	c.command(argv("credential revoke gw --allow-unknown"))
	current.expectRefusal(nil, mqtt.Disconnect, mqtt.NotAuthorized)
}

func TestMQTTSubscriberGetsWhatWaited(t *testing.T) {
	for _, groups := range []int{1, 3} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Groups: groups})
			inGroup := func(base string, group int) (name string) {
				for i := 0; name == "" || wire.GroupOf(name, groups) != group; i++ {
					name = fmt.Sprint(base, i)
				}
				return name
			}
			issue := func(id pki.Identity) *pki.Credential {
				credential, err := c.Authority.Issue(id)
				c.must(err)
				return credential
			}
			device := issue(pki.Identity{Name: inGroup("gw", groups-1), Role: pki.RoleGateway, Follow: []string{"commands/gw/"}})
			control := c.connectMQTT(issue(pki.Identity{Name: inGroup("control", 0), Role: pki.RoleGateway}), 0)
			send := func(topic string) {
				control.ask(control.Publish(nil, 1, 1, "commands/gw/"+topic, []byte(topic)), mqtt.PubAck)
			}

			send("1/valve")
			p := c.connectMQTT(device, 0)
			p.ask(p.Publish(nil, 1, 1, "reports/gw", nil), mqtt.PubAck)
			p.expectRefusal(p.Subscribe(1, 1, "commands/#"), mqtt.SubAck, mqtt.NotAuthorized)
			p.ask(p.Subscribe(1, 1, "commands/gw/+/valve"), mqtt.SubAck)
			_, err := p.Write(p.Ack(nil, mqtt.PubAck, p.expectMessage("1/valve")))
			c.must(err)
			send("1/pump")
			send("2/valve")
			p.expectMessage("2/valve") // and it is not acknowledged
			p.leave()

			send("3/valve")
			p = c.connectMQTT(device, 1)
			p.expectMessage("2/valve")
			p.expectMessage("3/valve")
			p.ask(p.Unsubscribe(2, "commands/gw/+/valve"), mqtt.UnsubAck)
			send("4/valve")
			p.ask(mqttclient.Ping, mqtt.PingResp)
		})
	}
}

func TestMQTTConsumerKeepsAPositionOnlyWithAPersistentSession(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	reader, writer := c.issue("billing", pki.RoleConsumer), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	send := func(payload string) { writer.ask(writer.Publish(nil, 1, 1, "meters/1", []byte(payload)), mqtt.PubAck) }
	positions := func(want int) {
		t.Helper()
		if list, err := c.Admin.Consumers(c.ctx()); err != nil || len(list) != want {
			t.Fatalf("the positions are %+v: %v", list, err)
		}
	}
	send("old")
	p := c.connectMQTT(reader, 0)
	p.expectRefusal(p.Publish(nil, 1, 1, "meters/1", nil), mqtt.PubAck, mqtt.NotAuthorized)
	p.ask(p.Subscribe(1, 0, "meters/#"), mqtt.SubAck)
	p.expectMessage("old")
	p.leave()
	positions(1)

	p = c.dialMQTT(reader, 0)
	p.ask(p.Connect("device", false, 0), mqtt.ConnAck)
	p.ask(p.Subscribe(1, 0, "meters/#"), mqtt.SubAck)
	positions(0)
	send("new")
	p.expectMessage("new")
}

// The door must stop reading a client that is ahead of the cluster and go on later, and wait for one that is slow to read.
func TestMQTTCarriesMoreThanItsBuffersHold(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	reader, writer := c.connectMQTT(c.issue("billing", pki.RoleConsumer), 0), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	reader.ask(reader.Subscribe(1, 0, "big"), mqtt.SubAck)
	const count = 200 // which is more than a connection may have waiting
	payload := func(id uint16) string { return strings.Repeat(fmt.Sprintf("%4d", id), 25_000) }
	for id := uint16(1); id <= count; id++ {
		_, err := writer.Write(writer.Publish(nil, 1, id, "big", []byte(payload(id))))
		c.must(err)
	}
	for id := uint16(1); id <= count; id++ {
		if got := writer.ask(nil, mqtt.PubAck); got.ID != id {
			t.Fatalf("PUBACK %d came in place of %d", got.ID, id)
		}
	}
	for id := uint16(1); id <= count; id++ {
		reader.expectMessage(payload(id))
	}
}

func TestAnEdgeStartsThoughItsDefaultMQTTPortIsTaken(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	text, err := os.ReadFile(filepath.Join(c.Config.EdgeDir(0), "node.toml"))
	if c.must(err); strings.Contains(string(text), "mqtt") {
		t.Errorf("MQTT needs a key that earlier versions' files lack:\n%s", text)
	}
	c.must(c.Edges[0].Stop())
	other, err := net.Listen("tcp", c.Config.MQTTAddresses()[0])
	c.must(err, c.Edges[0].Start())
	defer other.Close()
	c.ready()
	if !strings.Contains(c.Edges[0].LogTail(), "serves no MQTT") {
		t.Errorf("its log says only:\n%s", c.Edges[0].LogTail())
	}
}

func TestOnlyTheMQTTDoorTakesTLS12(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	config := c.issue("gw", pki.RoleGateway).ClientTLS(pki.RoleEdge)
	config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for address, want := range map[string]bool{c.Config.MQTTAddresses()[0]: true, c.Gateways()[0]: false} {
		conn, err := mqttclient.Dial(c.ctx(), nil, address, config, mqtt.V311)
		if err == nil {
			_, err = conn.Ask(conn.Connect("", false, 0), mqtt.ConnAck)
			err = errors.Join(err, conn.Close())
		}
		if (err == nil) != want {
			t.Errorf("%s gives %v", address, err)
		}
	}
}

// A stockClient gives the commands by which one of Debian's clients publishes a message, and prints those that it gets.
type stockClient struct {
	publish, subscribe func(host, port, pem, version string) []string
}

func mosquitto(program string, args ...string) func(host, port, pem, version string) []string {
	return func(host, port, pem, version string) []string {
		return append([]string{program, "-h", host, "-p", port, "--cafile", pem, "--cert", pem, "--key", pem, "-V", version}, args...)
	}
}

func pahoC(program string) func(host, port, pem, version string) []string {
	return func(host, port, pem, version string) []string {
		return []string{program, "-c", "ssl://" + net.JoinHostPort(host, port), "--cafile", pem, "--cert", pem, "--key", pem, "-V", version}
	}
}

func pahoPython(python, transport string) func(host, port, pem, version string) []string {
	return func(host, port, pem, version string) []string {
		return []string{python, "-u", "testdata/paho_client.py", host, port, pem, version, transport}
	}
}

// pahoInterpreter returns a Python that has Paho.
func pahoInterpreter() string {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import paho.mqtt").Run() == nil {
			return python
		}
	}
	return "python3-with-paho"
}

func TestAStockClientThatStartsCleanOrGivesATagHasAnEqualMessageStored(t *testing.T) {
	if _, err := exec.LookPath("mosquitto_pub"); err != nil {
		t.Skip("mosquitto_pub is not installed; .ci/run installs it")
	}
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	credential, pem := c.issueByCommand("gw --role gateway --topics t")
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	tagged := "-c -D publish user-property harrowgate-tag 7"
	for _, flags := range []string{"", tagged, tagged} {
		died := c.connectMQTTAs(credential, 0, "device", true)
		died.ask(died.Publish(nil, 2, 1, "t", []byte("pulse")), mqtt.PubRec)
		c.must(died.Close())
		publish := mosquitto("mosquitto_pub", argv("-i device -q 2 -t t -m pulse "+flags)...)(host, port, pem, "5")
		if out, err := exec.CommandContext(c.ctx(), publish[0], publish[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	c.expectRecords("t", slices.Repeat([]string{"pulse"}, 5)...) // the last run repeats a tag
}

func TestStockMQTTClients(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	python, webSocket := pahoPython(pahoInterpreter(), "tcp"), pahoPython(pahoInterpreter(), "websockets")
	for name, client := range map[string]stockClient{
		"mosquitto": {mosquitto("mosquitto_pub"), mosquitto("mosquitto_sub")},
		"paho-c":    {pahoC("paho_c_pub"), pahoC("paho_c_sub")},
		"paho-py":   {python, python},
		"paho-ws":   {webSocket, webSocket},
	} {
		for _, version := range []string{"311", "5"} {
			t.Run(name+" "+version, func(t *testing.T) {
				c, topic := &cluster{c.Cluster, t}, name+version+"/t"
				_, pem := c.issueByCommand(name + version + " --role gateway --topics {name}/ --follow {name}/")
				publish := client.publish(host, port, pem, version)
				if _, err := exec.LookPath(publish[0]); err != nil {
					t.Skip(publish[0], "is not installed; .ci/run installs it")
				}
				for _, qos := range []string{"0", "1", "2"} {
					if out, err := exec.CommandContext(c.ctx(), publish[0], append(publish[1:], "-t", topic, "-q", qos, "-m", "at-"+qos)...).CombinedOutput(); err != nil {
						t.Fatalf("%v: %s", err, out)
					}
					c.eventually("the message is stored", func() error {
						if !strings.Contains(c.command(argv("consume "+topic)), "at-"+qos) {
							return errors.New("it is not")
						}
						return nil
					})
				}
				c.expectRecords(topic, "at-0", "at-1", "at-2")

				subscribe := client.subscribe(host, port, pem, version)
				cmd := exec.CommandContext(c.ctx(), "stdbuf", append(append([]string{"-oL"}, subscribe...), "-t", name+version+"/#", "-q", "1")...)
				out, err := cmd.StdoutPipe()
				c.must(err, cmd.Start())
				var got []string
				for lines := bufio.NewScanner(out); len(got) < 3 && lines.Scan(); {
					if _, qos, found := strings.Cut(lines.Text(), "at-"); found { // Paho's C program prints the topic too
						got = append(got, qos)
					}
				}
				_, _ = cmd.Process.Kill(), cmd.Wait()
				if !slices.Equal(got, []string{"0", "1", "2"}) {
					t.Errorf("the subscriber printed %q", got)
				}
			})
		}
	}
}
