package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestInspectShowsWhatEachDoorHasRefused(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	c.giveEdge("--mqtt-skip-refused") // so that the meter meets a second refusal
	c.addKafkaTopic(1)
	issue := func(name, role string) (*pki.Credential, string) {
		return c.issueByCommand(name + " --role " + role + " --topics own/")
	}
	for name, try := range map[string]struct {
		door, topic, reason string
		refuse              func(name string)
	}{
		"writer": {"tls", "wrong/1", "no right to this topic", func(name string) {
			_, file := issue(name, "gateway")
			c.pipe("publish", "wrong/1", "--credential", file).send("reading\n").end().exits(1)
		}},
		"sleeper": {"datagram", `on "sleeper"`, "no right to this topic", func(name string) {
			credential, _ := issue(name, "gateway")
			s := c.sealer(credential)
			s.session = s.submit(0, s.registration(1)).Session
			s.submit(0, s.writes(1, "reading"))
		}},
		"reader": {"tls", "wrong/3", "no right to read", func(name string) {
			_, file := issue(name, "consumer")
			c.commandFails(listOf("consume", "wrong/3", "--credential", file), "forbidden")
		}},
		"web": {"https", "wrong/4", "no right to read", func(name string) {
			credential, _ := issue(name, "consumer")
			c.expectBody(credential, http.MethodPost, "positions/p?cursor=0&prefix=wrong/4", "", "forbidden")
		}},
		"typist": {"https", "", "unknown parameter", func(name string) {
			credential, _ := issue(name, "consumer")
			c.expectBody(credential, http.MethodGet, "records?prefx=own/", "", "invalid")
		}},
		"thief": {"https", "", "is revoked", func(name string) {
			credential, _ := issue(name, "gateway")
			c.command(argv("credential revoke " + name))
			c.eventually("the edge refuses it", func() error { return mentions(c.expectBody(credential, http.MethodGet, "time", ""), listOf("revoked")) })
		}},
		"meter": {"mqtt", "wrong/5", "may not write", func(name string) {
			credential, _ := issue(name, "gateway")
			p := c.dialMQTT(credential, 0)
			p.Version = mqtt.V311 // in which nothing tells the client of its second refusal
			p.ask(p.Connect("meter", false, 0), mqtt.ConnAck)
			p.ask(p.Publish(p.Publish(p.Publish(nil, 1, 1, "wrong/0", nil), 1, 2, "wrong/5", nil), 1, 3, "own/1", nil), mqtt.PubAck)
		}},
		"panel": {"mqtt", "wrong/6", "may not read", func(name string) {
			credential, _ := issue(name, "consumer")
			p := c.connectMQTT(credential, 0)
			p.expectRefusal(p.Subscribe(1, 1, "wrong/6"), mqtt.SubAck, mqtt.NotAuthorized)
		}},
		"stream": {"kafka", "meters", "no right to read", func(name string) {
			p := c.kafkaPeer(name, "own/")
			p.expect("the code of a fetch", p.read(0, 2).code, kafka.TopicAuthorizationFailed)
		}},
	} {
		try.refuse(name)
		words := listOf("edge 0 refused it", "by "+try.door, "from 127.0.0.1", try.topic, try.reason)
		c.eventually(name+"'s refusal is shown", func() error { return mentions(c.command(argv("credential inspect "+name)), words) })
		_, metrics := c.scrape(c.Config.Edges[0].Metrics, "/metrics")
		if counter := fmt.Sprintf("harrowgate_edge_refusals_total{door=%q} ", try.door); mentions(metrics, listOf(counter)) != nil || mentions(metrics, listOf(counter+"0\n")) == nil {
			t.Errorf("%s is missing or 0", counter)
		}
		c.must(mentions(fileText(c.Edges[0].Log), listOf("refused a client of the "+try.door+" door")))
	}

	credential, file := issue("sound", "gateway")
	c.pipe("publish", "own/1", "--credential", file).send("reading\n").end().exits(0)
	c.command(argv("credential inspect sound"), "show nothing against")
	c.expectBody(credential, http.MethodGet, "admin/refusals?name=writer", "", "only an admin")
	c.must(c.Edges[0].Kill())
	c.command(argv("credential inspect writer"), "These edges did not say what they have refused: 0")
}

func TestGatewaysAreRankedByTheirRefusalsAndTheirEndedConnections(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	flapper, _ := c.issueByCommand("flapper --role gateway --topics own/")
	for i := range 12 {
		c.must(c.gatewayWith(flapper, i%2).conn.Close())
	}
	twin, _ := c.issueByCommand("twin --role gateway --topics own/")
	for range 2 {
		p := c.dialMQTT(twin, 0)
		p.ask(p.Connect("same", false, 0), mqtt.ConnAck)
	}
	for name, topics := range map[string][]string{"typist": argv("wrong/1 wrong/2"), "novice": argv("wrong/3")} {
		credential, _ := c.issueByCommand(name + " --role consumer --topics own/")
		for _, topic := range topics {
			c.expectBody(credential, http.MethodPost, "positions/p?cursor=0&prefix="+topic, "", "forbidden")
		}
	}
	ranks := func(flag, want string) {
		c.eventually("the ranking of "+flag+" is "+want, func() error {
			var ranking refusals.Ranking
			c.must(json.Unmarshal([]byte(c.command(argv("gateways --json "+flag))), &ranking))
			var got string
			for _, r := range ranking.Credentials {
				if !strings.HasPrefix(r.Name, "readiness-probe") {
					got += fmt.Sprint(r.Name, " ", r.Count, ", ")
				}
			}
			return mentions("^"+got+"$", listOf("^"+want+"$"))
		})
	}
	ranks("--flapping", "flapper 12, twin 1, ")
	ranks("--refused", "typist 2, novice 1, ")
	c.command(argv("gateways --refused"), "wrong/2", "127.0.0.1", "Edge 1 remembers only what has happened since")
	c.command(argv("credential inspect flapper"), "edge 1 saw one end 6 times by tls since", "from 127.0.0.1: the client or the network", "may have gaps before")
	c.command(argv("credential inspect twin"), "edge 0 saw one end 1 time by mqtt", "another connection")
	c.expectBody(twin, http.MethodGet, "admin/flapping", "", "only an admin")
	c.must(c.Edges[1].Kill())
	c.commandFails(argv("gateways --flapping"), "the list is not complete: edge 1")
}

func TestReplaceSaysThatItNeedsTheAuthority(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.anotherOperator("night").commandFails(argv("replace 2"), "needs the cluster's authority")
}
