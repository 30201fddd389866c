package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A storer stores one payload exactly once, through one of an edge's doors.
type storer func(ctx context.Context, payload string) error

func (c *cluster) storerByGo(name string, onlyTLS bool) storer {
	config := client.Config{Edges: c.Gateways(), Credential: c.clientCredential(name, pki.RoleGateway)}
	if onlyTLS {
		config.Transport = &client.TLSTransport{Config: config.Credential.TLSConfig()}
	}
	gateway, err := client.New(config)
	c.must(err)
	c.t.Cleanup(gateway.Kill)
	return func(ctx context.Context, payload string) error {
		_, err := gateway.Publish(ctx, "meters/"+name, []byte(payload))
		return err
	}
}

func (c *cluster) storerByHTTPS(name string) storer {
	transport := &http.Transport{TLSClientConfig: c.issue(name, pki.RoleGateway).ClientTLS(pki.RoleEdge)}
	c.t.Cleanup(transport.CloseIdleConnections)
	url, number := fmt.Sprintf("%s/v1/sessions/%d/requests/", c.HTTP()[0], c.gateway(name).register(1).session), 0
	return func(ctx context.Context, payload string) error {
		for number++; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprint(url, number, "?topic=meters/", name), strings.NewReader(payload))
			if response, err := transport.RoundTrip(request); err == nil {
				var answer map[string]any
				err = errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close())
				if response.StatusCode == http.StatusOK {
					return err
				} else if response.StatusCode != http.StatusServiceUnavailable {
					return fmt.Errorf("%s was answered %v", payload, answer)
				}
			}
		}
		return ctx.Err()
	}
}

func (c *cluster) storerByMQTT(name string) storer {
	credential := c.issue(name, pki.RoleGateway)
	p := c.connectMQTT(credential, 0)
	insist := func(ctx context.Context, packet []byte, answer mqtt.Type) error {
		for ctx.Err() == nil {
			limited := p.SetDeadline(time.Now().Add(localtest.Patience))
			if _, err := p.Ask(packet, answer); err == nil {
				return limited
			}
			if answer == mqtt.PubRec {
				packet[0] |= 8 // DUP
			}
			if ctx.Err() == nil { // an edge ends its connections if an election takes long
				p = c.connectMQTT(credential, 0)
			}
		}
		return ctx.Err()
	}
	return func(ctx context.Context, payload string) error {
		if err := insist(ctx, p.Publish(nil, 2, 1, "meters/"+name, []byte(payload)), mqtt.PubRec); err != nil {
			return err
		}
		return insist(ctx, p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	}
}

// keepStoring has gateways write by every door until finish, which returns what they have stored. progress waits until each has stored one more.
func (c *cluster) keepStoring() (progress func(), finish func() fleetLedger) {
	var names []string
	var storers []storer
	for i := range 16 { // at each door, two will move and two will stay
		name := []string{movedName(fmt.Sprint("meter", i)), fmt.Sprint("meter", i, "@group-0")}[i/4%2]
		names, storers = append(names, name), append(storers, []func(string) storer{
			func(name string) storer { return c.storerByGo(name, false) }, func(name string) storer { return c.storerByGo(name, true) }, c.storerByHTTPS, c.storerByMQTT,
		}[i%4](name))
	}
	var stopped atomic.Bool
	counts := make([]atomic.Int64, len(names))
	writing, ctx := errgroup.WithContext(c.t.Context())
	for i, store := range storers {
		writing.Go(func() error {
			for ; !stopped.Load() && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if err := store(ctx, fmt.Sprint(names[i], ":", counts[i].Load())); err != nil {
					return fmt.Errorf("%s: %w", names[i], err)
				}
				counts[i].Add(1)
			}
			return nil
		})
	}
	progress = func() {
		for i := range counts {
			had := counts[i].Load()
			c.eventually(names[i]+" stores", func() error {
				if c.must(context.Cause(ctx)); counts[i].Load() == had {
					return errors.New("it has not")
				}
				return nil
			})
		}
	}
	return progress, func() fleetLedger {
		stopped.Store(true)
		c.must(writing.Wait())
		stored := fleetLedger{}
		for i, name := range names {
			for n := range counts[i].Load() {
				stored.add(fmt.Sprint(name, ":", n))
			}
		}
		return stored
	}
}

func TestEveryDoorWritesAndReadsThroughASplitWhosePrimariesDie(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Lease: localtest.Patience})
	dashboard := c.issue("dashboard", pki.RoleConsumer)
	subscriber := c.connectMQTT(dashboard, 0)
	subscriber.ask(subscriber.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
	progress, finish := c.keepStoring()
	byMQTT, byHTTPS, cursor := fleetLedger{}, fleetLedger{}, "0"
	readMQTT := func() {
		var payload string
		c.eventually("the subscriber gets a message", func() error {
			subscriber.renewPatience()
			m, err := subscriber.Receive()
			if payload = string(m.Payload); err != nil || m.Type != mqtt.Publish {
				subscriber = c.connectMQTT(dashboard, 0)
				return errors.Join(err, fmt.Errorf("it got %+v", m))
			}
			_, _ = subscriber.Write(subscriber.Ack(nil, mqtt.PubAck, m.ID)) // the next Receive meets any error
			return nil
		})
		if gateway, _, _ := strings.Cut(payload, ":"); !slices.Contains(byMQTT[gateway], payload) { // QoS 1 may repeat
			byMQTT.add(payload)
		}
	}
	readHTTPS := func() { cursor = new(c.webOK("GET", "records?prefix=meters/&wait=30&cursor="+cursor)).next(byHTTPS) }
	bouncePrimary := func(group int) {
		progress()
		readMQTT()
		readHTTPS()
		primary := c.Group(group)[c.primaryOf(group).Index]
		c.must(primary.Kill(), primary.Start())
	}

	made := c.planResize("split 0")
	c.must(local.Each(made[1:], (*local.Replica).Start))
	bouncePrimary(0)
	c.must(made[0].Start())
	c.finishResize()
	bouncePrimary(1)
	progress()
	want := finish()
	for byMQTT.count() < want.count()/2 {
		readMQTT()
	}

	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
	c.expectGroups(2)
	for byMQTT.count() < want.count() {
		readMQTT()
	}
	for byHTTPS.count() < want.count() {
		readHTTPS()
	}
	c.expectLedger("the subscriber", byMQTT, want)
	c.expectLedger("the reader over HTTPS", byHTTPS, want)
}
