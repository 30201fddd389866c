package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

var oneSmallGroup = local.Options{Replicas: 3, Edges: 1}

// splitGroup returns once the new group serves.
func (c *cluster) splitGroup(group int, flags ...string) {
	c.command(append([]string{"split", fmt.Sprint(group)}, flags...))
	made, err := c.Successors()
	c.must(err, local.Each(made, (*local.Replica).Start))
	c.finishResize()
}

// meterRound has twelve gateways, which splits divide, write three records each. It returns the payloads.
func (c *cluster) meterRound(round string) (payloads []string) {
	for i := range 12 {
		name := fmt.Sprint("meter", i)
		gateway := c.client(name, 16)
		for n := range 3 {
			payloads = append(payloads, fmt.Sprint(name, ":", round, n))
			c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "meters/" + name + "/kwh", Payload: []byte(payloads[len(payloads)-1])}, nil))
		}
		c.must(gateway.Close(c.ctx()))
	}
	return payloads
}

// identities returns what consume --json says of each payload's record.
func (c *cluster) identities() map[string]string {
	found := map[string]string{}
	for text := range strings.Lines(c.command(argv("consume meters/ --json"))) {
		var line struct {
			Group, Commit uint64
			View          string
			Payload       []byte
		}
		c.must(json.Unmarshal([]byte(text), &line))
		found[string(line.Payload)] = fmt.Sprint(line.Group, line.Commit, " ", line.View)
	}
	return found
}

func (p mqttPeer) renewPatience() { p.c.must(p.SetDeadline(time.Now().Add(localtest.Patience))) }

// takeMessages reads so many, and acknowledges them if that is wanted.
func (p mqttPeer) takeMessages(count int, acknowledge bool) (got fleetLedger, messages []mqttclient.Packet) {
	p.c.t.Helper()
	p.renewPatience()
	for got = (fleetLedger{}); len(messages) < count; {
		m, err := p.Receive()
		if p.c.must(err); m.Type != mqtt.Publish {
			p.c.t.Fatalf("after %v the subscriber got %+v", got, m)
		}
		if got.add(string(m.Payload)); acknowledge {
			p.send(p.Ack(nil, mqtt.PubAck, m.ID))
		}
		messages = append(messages, m)
	}
	return got, messages
}

// awaitPositions waits until every group has so many positions, and none has a record ahead of it.
func (c *cluster) awaitPositions(count int) {
	c.t.Helper()
	c.eventually("no position holds a record", func() error {
		for group, replicas := range c.Groups {
			list, err := replicas.Consumers(c.ctx())
			if err != nil || len(list) != count {
				return errors.Join(err, fmt.Errorf("group %d has %+v", group, list))
			}
			for _, position := range list {
				if position.Lag > 0 {
					return fmt.Errorf("group %d has %+v", group, position)
				}
			}
		}
		return nil
	})
}

// awaitRecord begins one HTTPS call that waits for a record, and later gives its body or its error.
func (c *cluster) awaitRecord(prefix string, after client.Cursor, answer chan<- string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, fmt.Sprintf("%s/v1/records?wait=300&prefix=%s&cursor=%s", c.HTTP()[0], prefix, after), http.NoBody)
	c.must(err)
	transport := &http.Transport{TLSClientConfig: c.issue("waiter", pki.RoleConsumer).ClientTLS(pki.RoleEdge), DisableKeepAlives: true}
	go func() {
		response, err := transport.RoundTrip(request)
		for err == nil && response.StatusCode == http.StatusServiceUnavailable { // the machine has stalled
			_ = response.Body.Close()
			response, err = transport.RoundTrip(request)
		}
		var body []byte
		if err == nil {
			body, err = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		answer <- fmt.Sprint(string(body), err)
	}()
}

func TestEveryKindOfReaderGoesOnThroughTwoSplits(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	office := c.backOffice()
	office.follow("meters/")
	worker := c.consumer(client.ConsumerConfig{Prefix: "meters/", Name: "worker", Share: client.Share{Count: 1}, AllGroups: true})
	lasting := c.connectMQTTAs(c.issue("dashboard", pki.RoleConsumer), 0, "lasting", true)
	passing := c.connectMQTTAs(c.issue("monitor", pki.RoleConsumer), 0, "passing", false)
	for _, p := range []mqttPeer{lasting, passing} {
		p.ask(p.Subscribe(1, 1, "meters/+/kwh"), mqtt.SubAck)
	}

	var all []string
	var first client.Cursor
	var before map[string]string
	webCursor := "0"
	for round, name := range []string{"a", "b", "c"} {
		written := c.meterRound(name)
		want := fleetLedger{}.addAll(written...)
		all = append(all, written...)
		got, batch := c.drain(worker, len(written))
		c.expectLedger("the worker", got, want)
		got, unacknowledged := lasting.takeMessages(len(written), false)
		c.expectLedger("the persistent subscriber", got, want)
		got, _ = passing.takeMessages(len(written), true)
		c.expectLedger("the other subscriber", got, want)
		if round == 0 {
			first, before = batch.Cursor, c.identities()
		}
		if round < 2 {
			c.splitGroup(round)
		}
		// These cross the split.
		c.must(worker.CommitCursor(c.ctx(), batch.Cursor), worker.Flush(c.ctx()))
		lasting.renewPatience()
		for _, m := range unacknowledged {
			lasting.send(lasting.Ack(nil, mqtt.PubAck, m.ID))
		}
		for got = (fleetLedger{}); got.count() < len(written); {
			webCursor = new(c.webOK("GET", "records?prefix=meters/&wait=30&cursor="+webCursor)).next(got)
		}
		c.expectLedger("the reader over HTTPS", got, want)
	}

	office.awaitRows(len(all))
	office.expectPayloads(all)
	c.awaitPositions(3)
	got, _ := c.drain(c.consumer(client.ConsumerConfig{Prefix: "meters/", Cursor: &first}), 0)
	c.expectLedger("a reader that slept through both splits", got, fleetLedger{}.addAll(all[len(all)/3:]...))
	after := c.identities()
	for group := range 3 {
		if !slices.ContainsFunc(all, func(payload string) bool { return strings.HasPrefix(after[payload], fmt.Sprint(group, " ")) }) {
			t.Errorf("no gateway wrote in group %d", group)
		}
	}
	for payload, identity := range before {
		if after[payload] != identity {
			t.Errorf("record %s was %s, and is now %s", payload, identity, after[payload])
		}
	}
	lasting.renewPatience()
	lasting.ask(lasting.Unsubscribe(2, "meters/+/kwh"), mqtt.UnsubAck)
	c.awaitPositions(2)
}

func TestAReaderThatCannotFollowIsNamedAndMissesNothing(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	written := c.meterRound("a")
	numbered := c.consumer(client.ConsumerConfig{Prefix: "meters/", Name: "old"})
	_, batch := c.drain(numbered, len(written))
	c.must(numbered.Commit(c.ctx(), batch.Through))
	c.webOK("GET", "records?after=1")
	if said, err := c.tryCommand("split", "0"); err == nil || !strings.Contains(said+err.Error(), "reader") || !strings.Contains(said+err.Error(), "web") {
		t.Fatalf("split said %s, and %v", said, err)
	}

	waiting := make(chan string, 12)
	for i := range cap(waiting) {
		c.awaitRecord(fmt.Sprint("meters/meter", i, "/"), batch.Cursor, waiting)
	}
	c.splitGroup(0, "--force")
	want := fleetLedger{}.addAll(c.meterRound("b")...)
	for range cap(waiting) {
		if answer := <-waiting; !strings.Contains(answer, `"payload"`) {
			t.Errorf("a call that waited through the split got %q", answer)
		}
	}
	for {
		if late, err := numbered.Next(c.ctx()); errors.Is(err, client.ErrGroups) {
			break
		} else if c.must(err); len(late.Records) > 0 {
			t.Fatalf("it got %+v from one side of the split", late.Records)
		}
	}
	got, _ := c.drain(c.consumer(client.ConsumerConfig{Prefix: "meters/", Name: "old", AllGroups: true}), 0)
	c.expectLedger("its successor", got, want)

	if refusal := c.web("GET", fmt.Sprint("records?after=", batch.Through)); refusal.status != http.StatusBadRequest || !strings.Contains(refusal.body, "cursor="+batch.Cluster+".N") {
		t.Fatalf("a commit number was answered %s", refusal.body)
	}
	got = fleetLedger{}
	for at := fmt.Sprint(batch.Cluster, ".", batch.Through); got.count() < want.count(); {
		at = new(c.webOK("GET", "records?prefix=meters/&wait=30&cursor="+at)).next(got)
	}
	c.expectLedger("the reader over HTTPS", got, want)
}

func TestReadersSkipNothingAfterARestoreToBeforeASplit(t *testing.T) {
	c, to := startCalm(t, oneSmallGroup), t.TempDir()
	office := c.backOffice()
	early := c.meterRound("a")
	c.command([]string{"backup", "--to", to})
	c.splitGroup(0)
	c.command(office.sink("meters/"))
	config := client.ConsumerConfig{Prefix: "meters/", AllGroups: true, Edges: c.Gateways(), Credential: c.clientCredential("reader", pki.RoleConsumer)}
	half, batch := c.drain(c.consumer(config), 1) // the records of one group

	restored := c.restoreFrom(to)
	config.Edges = slices.Concat(config.Edges, restored.Gateways())
	config.Name = "named"
	c.must(restored.Edges[0].Stop())
	named, err := client.NewConsumer(config)
	c.must(err)
	defer func() { _ = named.Close() }()
	_, lost := c.drain(named, 0)
	c.must(c.Edges[0].Stop(), restored.Edges[0].Start())
	got, _ := c.drain(named, len(early))
	c.expectLedger("the reader that goes by its name", got, fleetLedger{}.addAll(early...))
	c.must(named.CommitCursor(c.ctx(), lost.Cursor))

	config.Name, config.Cursor = "", &batch.Cursor
	for refusals := 0; ; refusals++ {
		_, err := restored.consumer(config).Next(c.ctx())
		resume, ok := client.ResumeAt(err)
		if !ok || refusals == 2 {
			c.must(err)
			break
		}
		config.Cursor = &resume
	}
	got, _ = c.drain(restored.consumer(config), 0)
	for gateway, had := range half { // records may repeat
		got[gateway] = slices.Compact(slices.Sorted(slices.Values(append(got[gateway], had...))))
	}
	c.expectLedger("the reader with a cursor", got, fleetLedger{}.addAll(early...))
	restored.command(office.sink("meters/", "--other-cluster"))
	office.expectPayloads(early)
}

func TestAnMQTTConsumerReadsEveryGroup(t *testing.T) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	dashboard := c.issue("dashboard", pki.RoleConsumer)
	subscribe := func() mqttPeer {
		p := c.connectMQTTAs(dashboard, 0, "c", true)
		p.ask(p.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
		return p
	}
	expect := func(p mqttPeer, payloads []string) {
		t.Helper()
		got, _ := p.takeMessages(len(payloads), true)
		c.expectLedger("the subscriber", got, fleetLedger{}.addAll(payloads...))
	}
	first := c.report("a", 0, 1)
	p := subscribe()
	expect(p, first)
	c.awaitPositions(1)
	p.leave()

	second := c.report("b", 0, 1)
	p = c.connectMQTTAs(dashboard, 0, "c", true)
	expect(p, second)
	c.awaitPositions(1)

	// A new subscription must not go on from what the old one has left in the second group.
	p.ask(p.Unsubscribe(2, "meters/#"), mqtt.UnsubAck)
	p.leave()
	p = subscribe()
	expect(p, slices.Concat(first, second))
	c.awaitPositions(1)

	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	expect(p, c.report("c", 0))
	p.leave()
	c.connectMQTTAs(dashboard, 0, "c", false).leave()
	c.must(local.Each(c.Group(1), (*local.Replica).Start))
	c.awaitPositions(0)
}

func TestAGatewayThatFollowsMoreThanCommandsHoldsUpASplitOrIsStoppedAtOnce(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	unaware := c.copyWithAuthority()
	first, _ := c.issueByCommand("siren --role gateway --topics meters/siren/ --follow alarms/")
	listener := c.connectMQTT(first, 0)
	listener.ask(listener.Subscribe(1, 1, "alarms/#"), mqtt.SubAck)
	c.publish(c.client("sensor", 1), "alarms/a", "before")
	listener.take("before")
	resting := &actuator{c: c}
	resting.Config = first.ClientTLS(pki.RoleEdge)
	alarms, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Transport: resting, Prefix: "alarms/"})
	c.must(err)
	t.Cleanup(func() { _ = alarms.Close() })
	_, err = alarms.Next(c.ctx())
	c.must(err)
	resting.awaitSleep()
	_, second := c.issueByCommand("siren --role gateway --topics meters/siren/ --follow commands/siren/")
	c.commandFails(argv("split 0"), `"siren"`, "credential revoke --keep")
	unaware.commandFails(argv("split 0"), "another copy of this folder")

	for _, folder := range commandJSON[struct{ New []struct{ Dir string } }](unaware, "split", "0", "--force").New {
		(&removal{cluster: c, arrivals: map[*local.Replica]*exec.Cmd{}}).startArrival(nil, folder.Dir)
	}
	unaware.command(argv("status --wait --timeout 50s"))
	listener.renewPatience()
	if m, err := listener.Receive(); errors.Is(err, os.ErrDeadlineExceeded) || err == nil && m.Type != mqtt.Disconnect {
		t.Errorf("the listener, which would miss the new group's alarms, got %+v and %v", m, err)
	}
	for ctx := c.ctx(); err == nil; {
		_, err = alarms.Next(ctx)
	}
	c.must(mentions(err.Error(), []string{"forbidden"}))

	c.command([]string{"credential", "revoke", "siren", "--keep", second})
	c.command(argv("split 0"))
}
