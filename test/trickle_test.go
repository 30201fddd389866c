package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The edge's links carry less than the replicas' announcements need, so they fall ever further behind.
func TestClientsOfEveryDoorLeaveAnEdgeWhoseLinksTrickle(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 3, Edges: 2, Faults: true})
	c.addKafkaTopic(1)
	kafka := c.kafkaPeer("billing").awaitTopic(0, 1)
	leader, _ := kafka.servers(0, 0)
	bad := int(leader)
	subscriber := c.connectMQTT(c.issue("audit", pki.RoleConsumer), bad)
	subscriber.ask(subscriber.Subscribe(1, 1, "quiet/#"), mqtt.SubAck)
	fleets := []*fleet{c.startFleet("streams", 20, false), c.startFleet("datagrams", 20, true)}
	for _, f := range fleets {
		f.awaitWrites(2)
	}
	awaitReadiness := func(want int) {
		t.Helper()
		c.eventually("the edge tells load balancers", func() error {
			if code, body := c.scrape(c.Config.Edges[bad].Metrics, "/readyz"); code != want {
				return fmt.Errorf("its /readyz is %d: %s", code, body)
			}
			return nil
		})
	}

	c.must(c.Edges[bad].Cap(0, 2000))
	awaitReadiness(http.StatusServiceUnavailable)
	if got, err := subscriber.Ask(nil, mqtt.Disconnect); err != nil && !errors.Is(err, io.EOF) {
		t.Errorf("the MQTT subscriber got %+v: %v", got, err)
	}
	if _, metrics := c.scrape(c.Config.Edges[bad].Metrics, "/metrics"); strings.Contains(metrics, "edge_connections_dismissed_total 0\n") {
		t.Error("the edge has dismissed nobody")
	}
	c.eventually("the other edge leads for Kafka", func() error {
		if now, _ := kafka.servers(1-bad, 0); now == leader {
			return fmt.Errorf("edge %d does", now)
		}
		return nil
	})
	for _, f := range fleets {
		f.awaitWrites(6)
	}
	c.must(c.Edges[bad].Cap(0, 0))
	awaitReadiness(http.StatusOK)
}
