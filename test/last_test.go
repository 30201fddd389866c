package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func (c *cluster) expectLast(args string, want ...string) {
	c.t.Helper()
	got := strings.Fields(c.command(argv("consume --last --timeout 1m " + args)))
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		c.t.Fatalf("the last records of %s are %.60q, want %.60q", args, got, want)
	}
}

func TestEachTopicsNewestRecordOnTwoGroupsAndAcrossASplit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	store := func(name, topic, payload string) {
		gateway := c.client(name, 1)
		c.publish(gateway, topic, payload)
		c.must(gateway.Close(c.ctx()))
	}
	c.meterRound("a")
	var want []string
	for i := range 12 {
		want = append(want, fmt.Sprint("meter", i, ":a2"))
	}
	store(inGroup("siren", 0), "alarms/all", "before")
	store(inGroup("siren", 1), "old/all", "discarded")
	c.expectLast("meters/", want...)

	c.splitGroup(0)
	c.expectLast("meters/", want...)
	for i := 0; i < len(want); i += 2 { // more than one answer holds
		want[i] = fmt.Sprint(i, strings.Repeat("x", 250_000))
		store(inGroup("bulk", 2), fmt.Sprint("meters/meter", i, "/kwh"), want[i])
	}
	c.expectLast("meters/", want...)
	store(inGroup("siren", 2), "alarms/all", "after")
	c.expectLast("alarms/", "after")
	c.eventually("the other group's clock has passed that record's time", func() error {
		store(inGroup("siren", 1), "alarms/all", "elsewhere")
		if got, err := c.tryCommand(argv("consume --last alarms/")...); got != "elsewhere\n" {
			return fmt.Errorf("the last is %q: %w", got, err)
		}
		return nil
	})
	c.command(argv("topics old/ --delete --discard"))
	c.expectLast("old/")

	narrow := c.issue("narrow", pki.RoleConsumer, "meters/meter1/")
	c.askEdge(narrow, "/v1/last?prefix=meters/meter1/", "", http.StatusOK, `"topic":"meters/meter1/kwh","offset":2,`)
	c.askEdge(narrow, "/v1/last?prefix=meters/", "", http.StatusForbidden, "may read only")
	c.askEdge(c.issue("meter1", pki.RoleGateway), "/v1/last?prefix=meters/", "", http.StatusForbidden)
	c.commandFails(argv("consume --last --name billing"), "does not go with --name")
}

func TestLastSaysWhenTheNewestRecordIsGone(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.storeTags("old", 1)
	c.command(argv("retention --max-age 1s"))
	office := c.issue("office", pki.RoleConsumer)
	c.eventually("the record is released", func() error {
		return mentions(c.askEdge(office, "/v1/last", "", http.StatusOK), []string{`{"topic":"meters/old","gone":true,`})
	})
	c.command(argv("retention --max-age 30d"))
	c.storeTags("new", 1, 2)
	c.commandFails(argv("consume --last --timeout 1m meters/"), "new:2", `newest record of "meters/old"`, "--skip-released")
	c.expectLast("meters/ --skip-released", "new:2")
}

func TestLastGivesAGatewayNoCommandThatHasEnded(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup)
	valve, file := c.issueByCommand("valve --role gateway --topics reports/ --follow commands/{name}/")
	send := func(id, topic string, expires time.Time) {
		c.order(client.Command{ID: id, Topic: "commands/{name}/" + topic, Recipients: []string{"valve"}, Payload: []byte(id), Expires: expires})
	}
	later := time.Now().Add(time.Hour)
	send("expired", "a", time.Now().Add(-time.Hour))
	send("replaced", "b", later)
	send("live", "b", later)
	send("cancelled", "c", time.Time{})
	_, _, err := c.control.Cancel(c.ctx(), "cancelled")
	c.must(err)

	c.expectLast("commands/valve/ --credential "+file, "live")
	if lines := c.askEdge(valve, "/v1/last?prefix=commands/valve/", "", http.StatusOK, `"cancelled":true`, `"expires_in_ms"`); strings.Count(lines, `"payload"`) != 1 {
		t.Errorf("the gateway is sent %s", lines)
	}
	for id, want := range map[string]int{"replaced": 0, "live": 1} {
		if _, reached, err := c.control.Cancel(c.ctx(), id); err != nil || len(reached["may_have_had"]) != want {
			t.Errorf("cancelling %q names %v: %v", id, reached, err)
		}
	}
	c.expectLast("commands/", "expired", "live", "cancelled")
}

func TestDeletingTopicsDoesNotMakeAnOlderRecordTheNewest(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2, DiskBudget: config.MinDiskBudget})
	read := func() { c.service(argv("consume site/ --name billing --timeout 1m --exec wc")) }
	read()
	busy := c.client(inGroup("busy", 1), 1)
	c.publish(c.client(inGroup("idle", 0), 1), "site/valve", "open")
	c.publish(busy, "site/vacant", "junk")
	c.publish(busy, "site/valve", "closed")
	c.eventually("the busy group can delete its old topics", func() error {
		for range 8 {
			c.publish(busy, "site/meter", strings.Repeat("x", 200_000))
		}
		read()
		c.commandFails(argv("topics site/ --delete --timeout 1m"), "are left")
		if left := c.command(argv("topics site/")); strings.Contains(left, "vacant") {
			return errors.New(left)
		}
		return nil
	})
	c.commandFails(argv("consume site/valve --last --timeout 1m"), "may not be its newest")
}
