package test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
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
