package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

var threeGroups = local.Options{Groups: 3, Replicas: 3, Edges: 1}

func inGroup(name string, group int) string { return fmt.Sprint(name, wire.GroupSuffix, group) }

func (c *cluster) primaryOf(group int) admin.Status {
	c.t.Helper()
	status, err := c.Groups[group].Primary(c.ctx())
	if !errors.Is(err, admin.ErrTooOld) {
		c.must(err)
	}
	return status
}

func (c *cluster) publish(gateway *client.Client, topic, payload string) client.Result {
	c.t.Helper()
	result, err := gateway.Publish(c.ctx(), topic, []byte(payload))
	c.must(err)
	return result
}

func (c *cluster) caller(credential *pki.Credential) *raceSession {
	transport := &http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge)}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &raceSession{http: &http.Client{Transport: transport}}
}

// expectCall requires an HTTPS call at the first edge to have a result.
func (c *cluster) expectCall(caller *raceSession, method, path, want string) (a httpAnswer) {
	c.t.Helper()
	c.eventually(path+" gets a final answer", func() (err error) {
		a, err = caller.call(method, c.HTTP()[0]+path, "payload")
		if a.Result == "retry_later" {
			return errors.New(a.Result)
		}
		return err
	})
	if a.Result != want {
		c.t.Fatalf("%s %s was answered %+v, want %s", method, path, a, want)
	}
	return a
}

func TestEveryDoorTakesAGatewayToItsOwnGroup(t *testing.T) {
	c := startCalm(t, threeGroups)
	var written [3]uint64
	for n := range 12 {
		name := fmt.Sprint("meter-", n)
		group := wire.GroupOf(name, 3)
		written[group] += 3

		library := c.client(name, 1)
		c.publish(library, "t", "library")
		c.must(library.Close(c.ctx()))

		raw := c.gateway(name).register(1)
		raw.expectSameReply(raw.write(1, "stream", wire.Applied), raw.write(1, "stream", wire.Replayed))
		raw.expectResult(raw.ask(&wire.Close{Session: raw.session}), wire.Closed)

		caller := c.caller(raw.credential)
		since := c.expectCall(caller, http.MethodGet, "/v1/since", "ok").Commit
		c.expectCall(caller, http.MethodPut, fmt.Sprintf("/v1/writes/%032x?topic=t&since=%d", n+1, since), "applied")

		for other, client := range c.Groups {
			if _, err := client.InspectPrimary(c.ctx(), name); (err == nil) != (other == group) {
				t.Errorf("%s is of group %d, and group %d says %v", name, group, other, err)
			}
		}
	}
	for group, want := range written {
		if got := c.primaryOf(group).Counters.Writes; got != want || want == 0 {
			t.Errorf("group %d has %d writes, want %d", group, got, want)
		}
	}

	for group := range c.Groups {
		received := func() uint64 {
			return admin.AskEdges[edgeserver.Status](c.ctx(), c.Admin, "/v1/admin/status")[0].Value.Datagrams.Received
		}
		gateway, before := c.client(inGroup("radio", group), 1), received()
		c.eventually("a gateway of each group writes by datagram", func() error {
			c.publish(gateway, "t", "datagram")
			if got := received(); got < before+5 {
				return fmt.Errorf("the edge has had %d datagrams", got-before)
			}
			return nil
		})
		if stats := gateway.Stats(); stats.Connects != 1 {
			t.Errorf("the gateway of group %d: %+v", group, stats)
		}
		c.must(gateway.Close(c.ctx()))
	}
}

func TestAGroupNeverAnswersForAnothersGateway(t *testing.T) {
	c := startCalm(t, threeGroups)
	stranger := c.gateway(inGroup("meter", 0)).register(1)
	primary := c.primaryOf(1)
	for _, probe := range []bool{false, true} {
		link, err := tls.Dial("tcp", c.Config.Replicas[c.Config.Place(1, primary.Index)].Link, c.issue("edge-9", pki.RoleEdge).GroupTLS(c.Config.Group(1)))
		c.must(err)
		name := stranger.credential.Name
		command := wire.Command{Kind: wire.KindSubmit, Key: wire.KeyOf(name), Name: []byte(name), Body: stranger.writes(1, "astray").AppendBody(nil)}
		_, err = link.Write((&wire.Batch{ID: 1, View: primary.View, Probe: probe, Commands: command.Append(nil)}).Append(nil))
		for err == nil {
			var frame wire.Frame
			frame, err = wire.ReadFrame(link, nil, wire.MaxFrame)
			if err == nil && frame.Type() == wire.TypeAnswers {
				t.Fatalf("group 1 answered for %s", name)
			}
		}
		_ = link.Close()
	}
	stranger.write(1, "at home", wire.Applied)

	_, err := tls.Dial("tcp", c.Config.Replicas[0].Link, c.issue("edge-9", pki.RoleEdge).GroupTLS(c.Config.Group(1)))
	if err == nil || !strings.Contains(err.Error(), "is of group 0 of 3") {
		t.Errorf("a replica of group 0 was taken for one of group 1: %v", err)
	}
}

func TestAStoppedGroupHoldsUpOnlyItsOwnGateways(t *testing.T) {
	c := start(t, threeGroups)
	stranded := c.client(inGroup("meter", 0), 16)
	c.publish(stranded, "t", "before")
	c.must(local.Each(c.Group(0), (*local.Replica).Pause))
	outcomes := make(chan error, 16)
	for range cap(outcomes) {
		c.must(stranded.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: make([]byte, wire.MaxPayload)}, func(_ client.Result, err error) { outcomes <- err }))
	}
	c.publish(c.client(inGroup("meter", 1), 1), "t", "beside")

	// An edge that has never heard the first group serves the others too.
	c.must(c.Edges[0].Stop(), c.Edges[0].Start())
	c.publish(c.client(inGroup("meter", 2), 1), "t", "at a new edge")
	if len(outcomes) > 0 {
		t.Fatal("a frozen group answered:", <-outcomes)
	}

	c.must(local.Each(c.Group(0), (*local.Replica).Resume), stranded.Flush(c.ctx()))
	for range cap(outcomes) {
		c.must(<-outcomes)
	}
	for group, want := range []uint64{17, 1, 1} {
		if got := c.primaryOf(group).Counters.Writes; got != want {
			t.Errorf("group %d has %d writes, want %d", group, got, want)
		}
	}
}

func TestAGatewayOfAnyGroupGetsItsCommandsInOneOrder(t *testing.T) {
	c := startCalm(t, threeGroups)
	issued, err := c.Authority.Issue(pki.Identity{Name: inGroup("valve", 2), Role: pki.RoleGateway, Follow: []string{"commands/valve/", "meters/"}})
	c.must(err)
	credential, err := client.ParseCredential(issued.PEM())
	c.must(err)
	listen := func(prefix string) *client.Consumer {
		consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Credential: credential, Prefix: prefix, Name: prefix})
		c.must(err)
		t.Cleanup(func() { c.must(consumer.Close()) })
		return consumer
	}
	expect := func(consumer *client.Consumer, want string) {
		t.Helper()
		for {
			batch, err := consumer.Next(c.ctx())
			c.must(err)
			if len(batch.Records) > 0 {
				if len(batch.Records) != 1 || string(batch.Records[0].Payload) != want {
					t.Fatalf("the valve got %+v, want %q", batch.Records, want)
				}
				c.must(consumer.Commit(c.ctx(), batch.Through))
				return
			}
		}
	}

	control := c.client(inGroup("control", 0), 1)
	c.publish(control, "commands/valve/1", "open")
	expect(listen("commands/valve/"), "open")

	// A command in another group would never reach the valve, so it is not acknowledged.
	if _, err := c.client(inGroup("control", 1), 1).Publish(c.ctx(), "commands/valve/1", []byte("lost")); !errors.Is(err, client.ErrRefused) {
		t.Errorf("group 1 answered a command with %v", err)
	}
	last := c.publish(control, "commands/valve/1", "close")
	expect(listen("commands/valve/"), "close")

	caller := c.caller(issued)
	if a := c.expectCall(caller, http.MethodPost, "/v1/positions/commands/valve/?prefix=commands/valve/", "ok"); a.Commit < last.Commit {
		t.Errorf("over HTTPS the position is at %d, and the last command is %d", a.Commit, last.Commit)
	}
	// Other groups may hold records of this prefix, and a part must not pass for the whole.
	c.expectCall(caller, http.MethodGet, "/v1/records?prefix=meters/", "forbidden")

	// The group that is read ends the reading, though the valve's own has not been told.
	listener := listen("commands/valve/")
	_, err = listener.Next(c.ctx())
	c.must(err)
	_, err = c.Admin.Commit(c.ctx(), admin.Change{Revoke: []admin.Revocation{{Name: issued.Name, IssuedBefore: issued.Issued + 1}}})
	c.must(err)
	for err == nil {
		_, err = listener.Next(c.ctx())
	}
	if !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the revoked listener got %v", err)
	}
}
