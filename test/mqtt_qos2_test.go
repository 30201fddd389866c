package test

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// An mqttValve is a control room whose gateway "valve" is a stock client behind a link.
type mqttValve struct {
	controlRoom
	link *mqttLink
}

func startMQTTValve(t *testing.T, options local.Options) mqttValve {
	options.Replicas, options.Edges = 3, 1
	c := startControlRoom(t, options, "valve")
	return mqttValve{c, c.newMQTTLink(c.credentials["valve"])}
}

// tell sends the valve a command for each id, which is also its payload.
func (c mqttValve) tell(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.order(shed(id, "valve"))
	}
}

// greet has a delivery finished on the link's present connection.
func (c mqttValve) greet(program *stockProgram, number int) {
	c.t.Helper()
	id := fmt.Sprint("hello", number)
	c.tell(id)
	program.expect(id)
	c.awaitFates(id, 0, 1, 0, 0, 0)
}

// cancelOnItsWay sends a command, and cancels it while its PUBREC is held back. It returns what passes that on.
func (c mqttValve) cancelOnItsWay(id string) (pass func()) {
	c.t.Helper()
	pass = c.link.hold(mqtt.PubRec, 1, func() { c.tell(id) })
	_, _, err := c.control.Cancel(c.ctx(), id)
	c.must(err)
	return pass
}

// bridge starts a Mosquitto broker that takes the valve's commands through a bridge, and returns its subscriber.
func (c mqttValve) bridge(version string, overrides ...string) (program *stockProgram) {
	dir, err := os.MkdirTemp("", "bridge") // a socket's path must be short
	c.must(err)
	c.t.Cleanup(func() { _ = os.RemoveAll(dir) })
	settings, socket := filepath.Join(dir, "conf"), filepath.Join(dir, "socket")
	c.must(os.WriteFile(settings, fmt.Appendf(nil, "user root\nlog_dest stdout\nlog_type subscribe\nlog_type information\nlistener 0 %s\nallow_anonymous true\n"+
		"connection up\naddress 127.0.0.1:%s\nnotifications false\ncleansession false\nrestart_timeout 1\ntopic commands/valve/# in 2\nbridge_protocol_version %s\n%s\n",
		socket, c.link.port, version, strings.Join(overrides, "\n")), 0o600))
	broker := c.startStock("/usr/sbin/mosquitto", "-c", settings)
	for !strings.HasSuffix(broker.next(), "running") {
		continue
	}
	program = c.startStock("mosquitto_sub", "--unix", socket, "-q", "2", "-t", "#")
	for !strings.HasSuffix(broker.next(), " 2 #") {
		continue
	}
	return program
}

func TestAStockClientGetsCommandsOnceAndInOrderAsItsFiltersChange(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	waiting := numerals(1, 10)
	for i, id := range waiting {
		command := shed(id, "valve")
		command.Topic = "commands/{name}/" + []string{"open", "shed"}[i%2]
		c.order(command)
	}
	for i, filters := range []string{"-t commands/valve/open -t commands/valve/shed", "-t commands/valve/+", "-t commands/valve/# -U commands/valve/+ -U commands/valve/open -U commands/valve/shed"} {
		last := fmt.Sprint("last", i)
		program := c.link.subscriber("-c " + filters)
		program.expect(waiting...)
		c.eventually("the new filter has a position", func() error {
			if list := c.command(argv("consumers")); !strings.Contains(list, "mqtt "+argv(filters)[1]) {
				return fmt.Errorf("the positions are\n%s", list)
			}
			return nil
		})
		c.tell(last)
		program.expect(last)
		c.awaitFates(last, 0, 1, 0, 0, 0)
		program.kill()
		waiting = nil
	}
}

func TestAStockClientThatIsKilledBeforeAPubRelHasATrueFate(t *testing.T) {
	for name, persistent := range map[string]bool{"clean": false, "persistent": true} {
		t.Run(name, func(t *testing.T) {
			c, flags := startMQTTValve(t, local.Options{}), "-t commands/valve/#"
			if persistent {
				flags += " -c"
			}
			program := c.link.subscriber(flags)
			c.link.hold(mqtt.PubRel, 1, func() { c.tell("open") })
			program.kill()
			program = c.link.subscriber(flags)
			if c.tell("later"); persistent {
				program.expect("later")
				c.awaitFates("open", 0, 0, 0, 0, 1)
			} else {
				program.expect("open", "later")
				c.awaitFates("open", 0, 1, 0, 0, 0)
			}
		})
	}
}

func TestAStockClientDoesNotRunACommandThatExpiredBeforeItsPubRel(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	program := c.link.subscriber("-c -t commands/valve/#")
	c.tell("first")
	program.expect("first")
	c.link.hold(mqtt.PubRel, 1, func() { c.order(lasting(10*time.Second, shed("open", "valve"))) })
	c.awaitFates("open", 0, 0, 0, 0, 1)
	c.link.cut()
	c.tell("later")
	program.expect("later")
}

// mosquittos start each kind of Mosquitto client with a persistent session.
var mosquittos = map[string]func(mqttValve) *stockProgram{
	"3.1.1":  func(c mqttValve) *stockProgram { return c.link.subscriber("-c -t commands/valve/#") },
	"5":      func(c mqttValve) *stockProgram { return c.link.subscriber("-c -V 5 -t commands/valve/#") },
	"bridge": func(c mqttValve) *stockProgram { return c.bridge("mqttv311") },
}

// audit puts a consumer of the valve's commands behind the link. Unlike a gateway, it is sent many at once at QoS 2.
func (c mqttValve) audit() mqttValve {
	credential, _ := c.issueByCommand("audit --role consumer --topics commands/")
	return mqttValve{c.controlRoom, c.newMQTTLink(credential)}
}

func TestStockClientsGetEachCommandOnceThoughTheirLinkFailsWithAFullWindow(t *testing.T) {
	for name, begin := range mosquittos {
		for role, window := range map[string]int{"gateway": 1, "consumer": 20} {
			t.Run(name+" "+role, func(t *testing.T) {
				c := startMQTTValve(t, local.Options{})
				if role == "consumer" {
					c = c.audit()
				}
				program := begin(c)
				for i, lost := range []mqtt.Type{mqtt.PubRec, mqtt.PubRel, mqtt.PubComp, mqtt.PubRec} {
					ids := numerals(50*i, 50)
					c.link.hold(lost, window, func() { c.tell(ids...) })
					c.link.cut()
					if program.expect(ids...); role == "gateway" {
						c.awaitFates(ids[49], 0, 1, 0, 0, 0)
					}
				}
			})
		}
	}
}

// Mosquitto counts each message that has had no PUBREL against a window of 20.
func TestStockClientsGoOnAfterTwoHundredWithheldPubRels(t *testing.T) {
	clients := maps.Clone(mosquittos)
	clients["bridge 5"] = func(c mqttValve) *stockProgram { return c.bridge("mqttv50") } // its session ends with each connection
	for name, begin := range clients {
		t.Run(name, func(t *testing.T) {
			c := startMQTTValve(t, local.Options{})
			program := begin(c)
			for round := range 20 {
				c.greet(program, round)
				for i, id := range numerals(10*round, 10) {
					if pass := c.cancelOnItsWay(id); round%8 == 1 && i == 9 {
						c.link.cut()
					} else {
						pass()
					}
				}
			}
			backlog := numerals(200, 50)
			pass := c.link.hold(mqtt.Connect, 1, c.link.cut)
			c.tell(backlog...)
			pass()
			program.expect(backlog...)
			c.awaitFates("199", 0, 0, 0, 0, 1)
			c.awaitFates("249", 0, 1, 0, 0, 0)
		})
	}
}

func TestAStockClientAtQoS2GetsItsCommandsFromAFullDisk(t *testing.T) {
	c := startMQTTValve(t, local.Options{DiskBudget: config.MinDiskBudget})
	backlog := numerals(1, 100)
	c.tell(backlog...)
	c.fillDisk()
	var program *stockProgram
	c.link.hold(mqtt.PubRel, 1, func() { program = c.link.subscriber("-c -t commands/valve/#") })()
	program.expect(backlog...)
}

func TestEachNodeOfANodeREDFlowFiresOnce(t *testing.T) {
	c, home := startMQTTValve(t, local.Options{}), t.TempDir()
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	flow, err := os.ReadFile("testdata/node_red_flow.json")
	pem, settings := filepath.Join(home, "valve.pem"), filepath.Join(home, "settings.js")
	c.must(err, os.WriteFile(pem, c.credentials["valve"].PEM(), 0o600),
		os.WriteFile(filepath.Join(home, "flows.json"), []byte(strings.NewReplacer("$HOST", host, "$PORT", port, "$PEM", pem).Replace(string(flow))), 0o600),
		os.WriteFile(settings, []byte(`module.exports = {httpAdminRoot: false, httpNodeRoot: false, flowFile: "flows.json", credentialSecret: false, telemetry: {enabled: false}}`), 0o600))
	program, fired := c.startStock("node-red", "--userDir", home, "--settings", settings), map[string]string{}
	for _, id := range []string{"a", "b", "c"} {
		c.tell(id)
		for !strings.HasSuffix(fired["act"], id) || !strings.HasSuffix(fired["note"], id) {
			if _, line, found := strings.Cut(program.next(), "[debug:"); found {
				node, payload, _ := strings.Cut(line, "] ")
				fired[node] += payload
			}
		}
	}
	if fired["act"] != "abc" || fired["note"] != "abc" {
		t.Errorf("the nodes got %q", fired)
	}
}

func TestAStockMQTT5ClientComesBackAfterItsEdgeRestarts(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	program := c.link.subscriber("-c -V 5 -t commands/valve/#")
	c.tell("before")
	program.expect("before")
	c.link.hold(mqtt.Connect, 1, func() { c.must(c.Edges[0].Stop(), c.Edges[0].Start()); c.ready() })()
	c.tell("after")
	program.expect("after")
}

// poll runs Paho's subscribe.simple, which prints one command.
func (c mqttValve) poll(client string) *stockProgram {
	c.t.Helper()
	pem := filepath.Join(c.t.TempDir(), "valve.pem")
	c.must(os.WriteFile(pem, c.credentials["valve"].PEM(), 0o600))
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	const poll = `import sys, paho.mqtt.subscribe as subscribe
host, port, pem, client = sys.argv[1:]
print(subscribe.simple("commands/valve/#", qos=2, hostname=host, port=int(port), client_id=client, tls=dict(ca_certs=pem, certfile=pem)).payload.decode())`
	return c.startStock(pahoInterpreter(), "-c", poll, host, port, pem, client)
}

func TestPahoGetsEachCommandOnceIfItLeavesAtEveryMessage(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	c.tell("open", "close", "open2", "close2")
	c.poll("").expect("open") // a client's first goodbye only shows its habit
	for _, id := range []string{"open", "close"} {
		c.poll("").expect(id)
		c.awaitFates(id, 0, 0, 0, 0, 1)
	}
	// A later poll may also overtake the last one's end.
	c.poll("named").expect("open2")
	for polls := 1; c.poll("named").next() != "close2"; polls++ {
		if polls == 5 {
			t.Fatal("a client with an identifier never gets past its first command")
		}
	}
}

func TestAStockClientGetsACommandWhosePubRelWasInAProxyAtItsGoodbye(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	c.tell("open")
	for _, flags := range []string{" -i device", ""} {
		link := c.newMQTTLink(c.credentials["valve"])
		link.hold(mqtt.PubRel, 0, func() {
			program := c.startStock(argv("mosquitto_sub -h 127.0.0.1 -q 2 -t commands/valve/# -p " + link.port + flags)...)
			select {
			case <-link.held:
			case <-c.ctx().Done():
				t.Fatal("the client is not sent the command")
			}
			c.must(program.process.Signal(os.Interrupt))
			<-program.lines // it has exited
		})
	}
	c.tell("close")
	c.link.subscriber("-t commands/valve/#").expect("open", "close")
}

func TestAStockMQTT5ClientTakesABurstAfterManyRepeats(t *testing.T) {
	c, few, burst := startMQTTValve(t, local.Options{}).audit(), numerals(0, 5), numerals(5, 40)
	program := c.link.subscriber("-c -V 5 -t commands/valve/#")
	c.link.hold(mqtt.PubRec, len(few), func() { c.tell(few...) })
	for range few {
		c.link.hold(mqtt.PubRec, len(few), c.link.cut)
	}
	c.link.cut()
	program.expect(few...)
	c.eventually("the deliveries are finished", func() error {
		if positions := c.positionsIn(0, ""); len(positions) != 1 || positions[0].Lag != 0 {
			return fmt.Errorf("the positions are %+v", positions)
		}
		return nil
	})
	pass := c.link.hold(mqtt.Connect, 1, c.link.cut)
	c.tell(burst...)
	c.link.hold(mqtt.PubRec, 20, pass)()
	program.expect(burst...)
}

// Its library keeps each unreleased message through a clean start, and counts it against its Receive Maximum.
func TestAStockMQTT5ClientWithoutASessionGoesOnAfterItsLinkHasFilledItsWindow(t *testing.T) {
	c, burst := startMQTTValve(t, local.Options{}), numerals(0, 40)
	program := c.link.subscriber("-V 5 -D connect receive-maximum 2 -t commands/valve/#")
	c.link.hold(mqtt.PubRec, 1, func() { c.tell(burst...) })
	c.link.hold(mqtt.PubRec, 1, c.link.cut)
	c.link.cut()
	program.expect(burst...)
}

func TestAStockClientWithoutASessionNeverRunsACancelledCommandThatItHolds(t *testing.T) {
	c := startMQTTValve(t, local.Options{})
	program := c.startStock(argv("mosquitto_sub -h 127.0.0.1 -q 2 -t commands/valve/# -p " + c.link.port)...)
	c.cancelOnItsWay("open")
	c.link.cut()
	later := numerals(1, 30)
	c.tell(later...)
	program.expect(later...)
}

func TestAStockClientThatExitsAtEachCommandGetsThemAll(t *testing.T) {
	c, ids := startMQTTValve(t, local.Options{}), numerals(1, 4)
	c.tell(ids...)
	for _, id := range ids {
		program := c.link.subscriber("-c -C 1 -t commands/valve/#")
		program.expect(id)
		<-program.lines // it has exited
	}
}

func TestPahoGetsACommandWhosePubRelItLeftUnreadAtItsGoodbye(t *testing.T) {
	c, pem := startMQTTValve(t, local.Options{}), filepath.Join(t.TempDir(), "valve.pem")
	c.must(os.WriteFile(pem, c.credentials["valve"].PEM(), 0o600))
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	const visit = `import select, sys, paho.mqtt.client as mqtt
host, port, pem = sys.argv[1:]
client, log = mqtt.Client(), []
client.on_log = lambda _, __, level, text: log.append(text)
client.tls_set(pem, pem)
client.connect(host, int(port))
client.subscribe("commands/valve/#", 2)
while str(log).count("Sending PUBCOMP") < 2:  # for the tracers
    client.loop()
client.loop_write()
select.select([client.socket()], [], [])
client.disconnect()
print("left")`
	c.tell("open")
	c.poll("").expect("open") // so that the next client is sent tracers
	c.startStock(pahoInterpreter(), "-c", visit, host, port, pem).expect("left")
	c.tell("close")
	c.link.subscriber("-t commands/valve/#").expect("open", "close")
}

func TestAStockClientThatExitsAfterThreeCommandsGetsTheOthersLater(t *testing.T) {
	c, ids := startMQTTValve(t, local.Options{}), numerals(1, 12)
	c.tell(ids...)
	for taken := range slices.Chunk(ids, 3) {
		program := c.link.subscriber("-c -C 3 -t commands/valve/#")
		program.expect(taken...)
		<-program.lines // it has exited
	}
}
