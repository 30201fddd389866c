package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A listening is a gateway that holds a connection. It returns once the command "shed" has come.
type listening func(context.Context) error

// BenchmarkBroadcastByConnections sends a fleet command to gateways that wait in a read at one edge, while another gateway writes.
func BenchmarkBroadcastByConnections(b *testing.B) {
	ways := map[string]func(*cluster, *pki.Credential, string) (listening, error){"tls": listenByTLS, "https": listenByHTTPS, "mqtt": listenByMQTT}
	for _, way := range argv("tls https mqtt") {
		b.Run(way, func(b *testing.B) {
			c := &cluster{t: b, Cluster: localtest.Start(b, local.Options{Replicas: 3, Edges: 1})}
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Minute)
			defer cancel()
			names, heard := make([]string, *listenerCount), make([]time.Time, *listenerCount)
			var dialling, hearing errgroup.Group
			dialling.SetLimit(64)
			for i := range names {
				names[i] = fmt.Sprint("gateway-", i)
				dialling.Go(func() error {
					prefix := "commands/" + names[i] + "/"
					credential, err := c.Authority.Issue(pki.Identity{Name: names[i], Role: pki.RoleGateway, Topics: []string{"reports/"}, Follow: []string{prefix}})
					c.must(err)
					listen, err := ways[way](c, credential, prefix)
					if err == nil {
						hearing.Go(func() error { defer func() { heard[i] = time.Now() }(); return listen(ctx) })
					}
					return err
				})
			}
			c.must(dialling.Wait())
			c.awaitAtEdges("readers", func(n int) bool { return n >= len(names) })
			control, err := client.NewCommander(client.CommanderConfig{Edges: c.Gateways(), Credential: c.clientCredential("control", pki.RoleGateway)})
			c.must(err)
			defer control.Close()

			stopWriting := c.timeWrites()
			began := time.Now()
			_, err = control.Send(ctx, shed("shed", names...))
			c.must(err, hearing.Wait())
			writes := stopWriting()
			slices.SortFunc(heard, time.Time.Compare)
			b.ReportMetric(heard[len(heard)*99/100].Sub(began).Seconds(), "s-until-99%-have-it")
			b.ReportMetric(writes[len(writes)*99/100].Seconds()*1000, "ms-p99-of-writes")
		})
	}
}

// timeWrites makes a write every 5 ms. stop returns how long each took from when it was due, in ascending order.
func (c *cluster) timeWrites() (stop func() []time.Duration) {
	writer, stopped := c.client("meter", 16), make(chan struct{})
	_, err := writer.Publish(c.ctx(), "meters/1", nil)
	c.must(err)
	var took []time.Duration
	var mu sync.Mutex
	var writing sync.WaitGroup
	writing.Go(func() {
		for due := time.Now(); ; due = due.Add(5 * time.Millisecond) {
			select {
			case <-stopped:
				return
			case <-time.After(time.Until(due)):
			}
			writing.Go(func() {
				_, err := writer.Publish(context.Background(), "meters/1", nil)
				mu.Lock()
				defer mu.Unlock()
				if took = append(took, time.Since(due)); err != nil {
					c.t.Error(err)
				}
			})
		}
	})
	return func() []time.Duration {
		close(stopped)
		writing.Wait()
		return slices.Sorted(slices.Values(took))
	}
}

func listenByTLS(c *cluster, credential *pki.Credential, prefix string) (listening, error) {
	transport := struct{ client.Transport }{&client.UDPTransport{TLSTransport: client.TLSTransport{Config: credential.ClientTLS(pki.RoleEdge)}}}
	commands, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Transport: transport, Prefix: prefix, Name: "commands", KeepAlive: client.DefaultGatewayKeepAlive})
	if err != nil {
		return nil, err
	}
	c.t.Cleanup(func() { _ = commands.Close() })
	_, err = commands.Next(c.t.Context())
	return func(ctx context.Context) error {
		for {
			if batch, err := commands.Next(ctx); err != nil {
				return err
			} else if len(batch.Records) > 0 {
				go func() { _ = commands.Commit(ctx, batch.Through) }() // it only adds the load of a real gateway
				return nil
			}
		}
	}, err
}

func listenByHTTPS(c *cluster, credential *pki.Credential, prefix string) (listening, error) {
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge)}}
	caller.Transport.(*http.Transport).TLSClientConfig.NextProtos = nil
	c.t.Cleanup(caller.CloseIdleConnections)
	read := func(ctx context.Context, wait int) ([]byte, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/records?prefix=%s&wait=%d", c.HTTP()[0], prefix, wait), nil)
		response, err := caller.Do(request)
		if err != nil {
			return nil, err
		}
		defer func() { _ = response.Body.Close() }()
		return io.ReadAll(response.Body)
	}
	_, err := read(c.t.Context(), 0)
	return func(ctx context.Context) error {
		body, err := read(ctx, 300)
		if err == nil && !bytes.Contains(body, []byte(prefix+"shed")) {
			return fmt.Errorf("a listener by HTTPS got %q", body)
		}
		return err
	}, err
}

func listenByMQTT(c *cluster, credential *pki.Credential, prefix string) (listening, error) {
	p := c.connectMQTTAs(credential, 0, "valve", true)
	_, err := p.Ask(p.Subscribe(1, 1, prefix+"#"), mqtt.SubAck)
	return func(ctx context.Context) (err error) {
		var got mqttclient.Packet
		deadline, _ := ctx.Deadline()
		if err = p.SetDeadline(deadline); err == nil {
			got, err = p.Ask(nil, mqtt.Publish)
		}
		if err == nil {
			_, err = p.Write(p.Ack(nil, mqtt.PubAck, got.ID))
		}
		return err
	}, err
}
