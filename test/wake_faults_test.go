package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/recall"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The time includes that which the meter's write takes to find the one edge that works.
func TestAMeterThatSleepsHearsACommandThoughAnyTwoOfItsEdgesAreFrozen(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	for sound, payload := range []string{"shed", "restore", strings.Repeat("firmware", 1000)} { // the last needs TLS
		v := c.newActuator(fmt.Sprint("meter-", sound))
		meter, err := client.New(client.Config{Edges: c.Gateways(), Transport: v})
		c.must(err)
		t.Cleanup(meter.Kill)
		write := func(ctx context.Context) error {
			_, err := meter.Publish(ctx, "reports/"+v.name+"/energy", []byte("7"))
			return err
		}
		c.must(write(c.ctx()))
		v.awaitSleep()
		v.follow(client.ConsumerConfig{Wake: client.WakeByWrites, Publisher: meter})
		control, err := client.New(client.Config{Edges: c.Gateways()[sound : sound+1], Credential: c.clientCredential(fmt.Sprint("control-", sound), pki.RoleGateway)})
		c.must(err)
		t.Cleanup(control.Kill)

		others := slices.Delete(slices.Clone(c.Edges), sound, sound+1)
		c.must(others[0].Pause(), others[1].Pause())
		v.order(control, payload)
		sent := time.Now()
		ctx, stop := context.WithCancel(c.ctx())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_ = write(ctx)
			}
		}()
		if v.expect(payload); time.Since(sent) > 5*time.Second {
			t.Errorf("the command took %v", time.Since(sent))
		}
		stop()
		c.must(others[0].Resume(), others[1].Resume())
		c.ready()
	}
}

// Nothing but the edges' word can make the listener register again within the test's patience.
func TestAListenerByUDPHearsACommandAfterEveryEdgeWasRestartedInTurn(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	v, control := c.newActuator("valve"), c.client("control", 1)
	v.follow(client.ConsumerConfig{Wake: client.WakeByUDP})
	for _, payload := range argv("open close") {
		for _, e := range c.Edges {
			c.must(e.Stop(), e.Start())
			c.ready()
		}
		v.order(control, payload)
		v.expect(payload)
		v.awaitSleep()
	}
}

// A killed edge tells nobody, and the listener's next check is minutes away.
func TestAListenerByUDPHearsACommandAfterEveryEdgeHasCrashed(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	v, control := c.newActuator("valve"), c.client("control", 1)
	v.follow(client.ConsumerConfig{Wake: client.WakeByUDP})
	v.awaitSleep()
	c.eventually("every edge has stored the listener's address", func() error {
		for i := range c.Edges {
			if former, err := recall.NewBook(c.Config.EdgeDir(i)).Former(0); !slices.ContainsFunc(former, func(l recall.Listener) bool { return len(l.Dismissal) > 0 }) {
				return errors.Join(err, errors.New("one has not"))
			}
		}
		return nil
	})
	c.must(local.Each(c.Edges, (*local.Node).Kill), local.Each(c.Edges, (*local.Node).Start))
	v.order(control, "open")
	v.expect("open")
}

// The edges have lost their listeners' addresses. The listener learns of the restarts when it confirms its last command.
func TestAListenerByUDPThatMeetsARestartedEdgeRegistersAgain(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 3})
	v, control := c.newActuator("valve"), c.client("control", 1)
	v.order(control, "open")
	var err error
	v.commands, err = client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Transport: v, Prefix: "commands/valve/", Name: "commands", Wake: client.WakeByUDP})
	c.must(err)
	t.Cleanup(func() { _ = v.commands.Close() })
	batch, err := v.commands.Next(c.ctx())
	c.must(err)
	v.awaitSleep()
	for i, e := range c.Edges {
		c.must(e.Kill(), os.RemoveAll(filepath.Join(c.Config.EdgeDir(i), recall.File)), e.Start())
	}
	c.ready()
	c.must(v.commands.Commit(c.ctx(), batch.Through))
	v.order(control, "close")
	v.expect("close")
}
