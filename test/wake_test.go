package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An actuator is a gateway that follows its commands, on a transport that counts its TLS connections.
type actuator struct {
	client.UDPTransport
	c                *cluster
	name             string
	commands         *client.Consumer
	handshakes, open atomic.Int32
}

type countedReceiver struct {
	client.Receiver
	closed func()
}

func (r countedReceiver) Closed(err error) {
	r.closed()
	r.Receiver.Closed(err)
}

func (v *actuator) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	conn, err := v.UDPTransport.Dial(ctx, addr, countedReceiver{r, sync.OnceFunc(func() { v.open.Add(-1) })})
	if err == nil {
		v.open.Add(1)
		v.handshakes.Add(1)
	}
	return conn, err
}

func (c *cluster) newActuator(name string) *actuator {
	credential, err := c.Authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Topics: []string{"reports/" + name + "/"}, Follow: []string{"commands/" + name + "/"}})
	c.must(err)
	v := &actuator{c: c, name: name}
	v.Config = credential.ClientTLS(pki.RoleEdge)
	return v
}

// follow starts its consumer, which catches up and falls asleep.
func (v *actuator) follow(config client.ConsumerConfig) {
	config.Edges, config.Transport, config.Prefix, config.Name = v.c.Gateways(), v, "commands/"+v.name+"/", "commands"
	var err error
	v.commands, err = client.NewConsumer(config)
	v.c.must(err)
	v.c.t.Cleanup(func() { _ = v.commands.Close() })
	_, err = v.commands.Next(v.c.ctx())
	v.c.must(err)
	v.awaitSleep()
}

func (v *actuator) awaitSleep() {
	v.c.t.Helper()
	v.c.eventually("the gateway has no TLS connection", func() error {
		if open := v.open.Load(); open > 0 {
			return fmt.Errorf("it has %d", open)
		}
		return nil
	})
}

// expect requires that its next commands are these, and commits them.
func (v *actuator) expect(payloads ...string) {
	v.c.t.Helper()
	var got []string
	for len(got) < len(payloads) {
		batch, err := v.commands.Next(v.c.ctx())
		v.c.must(err)
		for _, r := range batch.Records {
			got = append(got, string(r.Payload))
		}
		v.c.must(v.commands.Commit(v.c.ctx(), batch.Through))
	}
	if !slices.Equal(got, payloads) {
		v.c.t.Fatalf("the gateway got %.20q, not %.20q", got, payloads)
	}
}

func (v *actuator) order(control *client.Client, payloads ...string) {
	for _, payload := range payloads {
		_, err := control.Publish(v.c.ctx(), "commands/"+v.name+"/main", []byte(payload))
		v.c.must(err)
	}
}

func TestAListenerHearsACommandThoughAnyTwoOfItsEdgesAreFrozen(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]client.Wake{"tcp": client.WakeByTCP, "udp": client.WakeByUDP} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 3})
			for sound := range c.Edges {
				v := c.newActuator(fmt.Sprint("valve-", sound))
				v.follow(client.ConsumerConfig{Wake: wake})
				control, err := client.New(client.Config{Edges: c.Gateways()[sound : sound+1], Credential: c.clientCredential(fmt.Sprint("control-", sound), pki.RoleGateway)})
				c.must(err)
				t.Cleanup(control.Kill)
				others := slices.Delete(slices.Clone(c.Edges), sound, sound+1)
				c.must(others[0].Pause(), others[1].Pause())
				for _, payload := range argv("open close") {
					v.order(control, payload)
					sent := time.Now()
					if v.expect(payload); time.Since(sent) > 5*time.Second {
						t.Errorf("the command took %v", time.Since(sent))
					}
				}
				c.must(others[0].Resume(), others[1].Resume())
				if handshakes := v.handshakes.Load(); handshakes != 1 {
					t.Errorf("the gateway made %d handshakes", handshakes)
				}
				c.ready()
			}
		})
	}
}

func TestAListenerThatStartsGetsPastTwoFrozenEdges(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	control := c.client("control", 1)
	var fleet []*actuator
	for i := range 12 { // each has its own order of the edges
		fleet = append(fleet, c.newActuator(fmt.Sprint("valve-", i)))
		fleet[i].order(control, "open")
	}
	c.must(c.Edges[0].Pause(), c.Edges[1].Pause())
	ctx, cancel := context.WithTimeout(c.ctx(), 9*time.Second) // two timeouts in a row would take ten
	defer cancel()
	c.must(local.Each(fleet, func(v *actuator) error {
		commands, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Transport: v, Prefix: "commands/" + v.name + "/"})
		if err == nil {
			defer func() { _ = commands.Close() }()
			_, err = commands.Next(ctx)
		}
		return err
	}))
}

func TestAMeterThatSleepsGetsItsCommandsAfterItsNextWriteWithoutAConnection(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Groups: 2})
	inGroup := func(group int, stem string) string {
		for i := 0; ; i++ {
			if name := fmt.Sprint(stem, i); wire.GroupOf(name, 2) == group {
				return name
			}
		}
	}
	v, control := c.newActuator(inGroup(1, "meter-")), c.client(inGroup(0, "control-"), 1)
	var dials atomic.Int32
	v.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	meter, err := client.New(client.Config{Edges: c.Gateways(), Transport: v})
	c.must(err)
	t.Cleanup(meter.Kill)
	write := func(ctx context.Context) error {
		_, err := meter.Publish(ctx, "reports/"+v.name+"/energy", []byte("7"))
		return err
	}
	c.must(write(c.ctx()))
	v.awaitSleep()
	before := dials.Load()
	v.follow(client.ConsumerConfig{Wake: client.WakeByWrites, Publisher: meter})
	for _, payloads := range [][]string{{"shed"}, {"restore", strings.Repeat("t", 900), "read"}} {
		v.order(control, payloads...)
		// An edge hears of a command a moment after its sender does, so one write may be too early.
		ctx, stop := context.WithCancel(c.ctx())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_ = write(ctx)
			}
		}()
		v.expect(payloads...)
		stop()
	}
	if dials.Load() > before {
		t.Errorf("the meter made %d TCP connections for its commands", dials.Load()-before)
	}
}

func TestASleepingListenerUsesTLSForALargeCommandOrMany(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	v, control := c.newActuator("valve"), c.client("control", 1)
	v.follow(client.ConsumerConfig{})
	payloads := []string{"before", strings.Repeat("firmware", 1000), "after"}
	v.order(control, payloads...)
	v.expect(payloads...)
	v.awaitSleep()

	payloads = strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	v.order(control, payloads...)
	if v.expect(payloads...); v.handshakes.Load() != 3 {
		t.Errorf("the gateway made %d handshakes", v.handshakes.Load())
	}
	c.must(v.commands.DeletePosition(c.ctx()))
}

func TestASleepingListenerOutlastsEveryEdgeAndThePrimary(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	v, control := c.newActuator("valve"), c.client("control", 1)
	v.follow(client.ConsumerConfig{})
	primary, _ := c.roles()
	c.must(primary.Kill())
	for _, e := range c.Edges {
		c.must(e.Kill(), e.Start())
	}
	v.order(control, "open")
	v.expect("open")
	v.awaitSleep()
	v.order(control, "close")
	v.expect("close")
}

func TestASleepingListenerHasOnlyItsOwnRightsAndLearnsOfItsRevocation(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	v := c.newActuator("valve")
	writer, err := client.New(client.Config{Edges: c.Gateways(), Transport: v})
	c.must(err)
	t.Cleanup(writer.Kill)
	_, err = writer.Publish(c.ctx(), "reports/valve/state", nil)
	c.must(err)
	v.awaitSleep()
	for _, name := range []string{"", "named"} {
		nosy, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Transport: v, Prefix: "commands/", Name: name, Wake: client.WakeByWrites, Publisher: writer})
		c.must(err)
		if _, err := nosy.Next(c.ctx()); !errors.Is(err, client.ErrRejected) {
			t.Errorf("reading others' commands by datagram gave %v", err)
		}
		c.must(nosy.Close())
	}
	if _, err := writer.Publish(c.ctx(), "commands/valve/main", nil); err == nil {
		t.Error("its ticket lets it write to the prefix that it follows")
	}

	v.follow(client.ConsumerConfig{})
	c.command(argv("credential revoke valve --allow-unknown"))
	for err = nil; err == nil; {
		_, err = v.commands.Next(c.ctx())
	}
	if !errors.Is(err, client.ErrRejected) {
		t.Errorf("after its revocation it is told %v", err)
	}
}

// BenchmarkIdleListeners reports the heap that three edges use for each idle listener. Their kernel's sockets come on top.
func BenchmarkIdleListeners(b *testing.B) {
	const count = 2000
	for _, way := range argv("tls tcp udp") {
		b.Run(way, func(b *testing.B) {
			c := &cluster{t: b, Cluster: localtest.Start(b, local.Options{Replicas: 3, Edges: 3})}
			before := c.edgesHeap()
			fleet := make([]*actuator, count)
			for i := range fleet {
				v := c.newActuator(fmt.Sprint("gateway-", 1_000_000+i))
				config := client.ConsumerConfig{Edges: c.Gateways(), Transport: v, Prefix: "commands/" + v.name + "/", Name: "commands"}
				if fleet[i] = v; way == "udp" {
					config.Wake = client.WakeByUDP
				} else if way == "tls" {
					config.Transport, config.KeepAlive = struct{ client.Transport }{v}, client.DefaultGatewayKeepAlive
				}
				commands, err := client.NewConsumer(config)
				c.must(err)
				defer func() { _ = commands.Close() }()
				_, err = commands.Next(b.Context())
				c.must(err)
			}
			time.Sleep(75 * time.Second) // an edge remembers a closed connection's credential for a minute
			sockets := 0
			for _, e := range c.Edges {
				files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", e.PID()))
				sockets += len(files)
			}
			b.ReportMetric(float64(c.edgesHeap()-before)/count, "heap-B/listener")
			b.ReportMetric(float64(sockets)/count, "sockets/listener")
		})
	}
}

func (c *cluster) edgesHeap() (bytes int) {
	for i := range c.Edges {
		response, err := http.Get("http://" + c.Config.Edges[i].Metrics + "/debug/pprof/heap?gc=1&debug=1")
		c.must(err)
		text, err := io.ReadAll(response.Body)
		_, after, _ := strings.Cut(string(text), "# HeapAlloc = ")
		var heap int
		_, unread := fmt.Sscan(after, &heap)
		c.must(err, unread, response.Body.Close())
		bytes += heap
	}
	return bytes
}

// BenchmarkMQTTBroadcast reports the log that one command to many MQTT gateways takes.
func BenchmarkMQTTBroadcast(b *testing.B) {
	c := &cluster{t: b, Cluster: localtest.Start(b, local.Options{Replicas: 3})}
	fleet := make([]mqttPeer, 400)
	for i := range fleet {
		credential, err := c.Authority.Issue(pki.Identity{Name: fmt.Sprint("gateway-", 1_000_000+i), Role: pki.RoleGateway, Follow: []string{"commands/all/"}})
		c.must(err)
		fleet[i] = c.connectMQTTAs(credential, i%len(c.Edges), "valve", true)
		fleet[i].ask(fleet[i].Subscribe(1, 1, "commands/all/#"), mqtt.SubAck)
	}
	before := c.agree().Log.Bytes
	_, err := c.client("control", 1).Publish(b.Context(), "commands/all/shed", []byte("shed"))
	c.must(err)
	var acks [][]byte
	for _, p := range fleet {
		acks = append(acks, p.Ack(nil, mqtt.PubAck, p.expectMessage("shed")))
	}
	for i, p := range fleet {
		_, err := p.Write(acks[i])
		c.must(err)
	}
	time.Sleep(2 * time.Second)
	b.ReportMetric(float64(c.agree().Log.Bytes-before)/float64(len(fleet)), "log-B/gateway")
}
