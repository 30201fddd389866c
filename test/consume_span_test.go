package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// instant returns the present time as a flag takes it, well apart from any record's.
func instant() string {
	const apart = 300 * time.Millisecond
	time.Sleep(apart)
	defer time.Sleep(apart)
	return time.Now().UTC().Format(time.RFC3339Nano)
}

func TestAStretchIsNotReadWhileItsRecordsWaitForTheDisks(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	since, gateway := instant(), c.client("gw", 1)
	c.publish(gateway, "t", "before")
	stall := func(on bool) {
		for _, r := range c.Replicas {
			c.must(r.StallDisk(on))
		}
	}
	stall(true)
	c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: []byte("during")}, nil))
	read := fmt.Sprint("consume t --since ", since, " --until ", instant())
	early, err := c.tryCommand(argv(read + " --timeout 3s")...)
	stall(false)
	c.must(gateway.Close(c.ctx()))
	if late := c.command(argv(read + " --timeout 50s")); err == nil && early != late {
		t.Errorf("the stretch had %q during the stall, and has %q now", early, late)
	}
}

func TestADiscardFailsOnlyTheStretchThatItIsOf(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	gateway, first := c.client("gw", 1), instant()
	c.publish(gateway, "test", "before")
	since := instant()
	var want []string
	for i := range 12 { // more than one answer holds
		want = append(want, fmt.Sprint(i, strings.Repeat("x", 200_000)))
		c.publish(gateway, "t", want[i])
	}
	until := instant()
	c.publish(gateway, "test", "after")
	last := instant()
	c.command(argv("topics test --delete --discard"))
	c.expectConsumed(fmt.Sprint("t --timeout 50s --since ", since, " --until ", until), want...)
	for _, span := range [][2]string{{first, until}, {since, last}, {until, last}} {
		if _, err := c.tryCommand("consume", "t", "--timeout", "50s", "--since", span[0], "--until", span[1]); err == nil || !strings.Contains(err.Error(), "has deleted records") {
			t.Errorf("the stretch %v, which lacks a record, ended with %.200v", span, err)
		}
	}
}

func TestTheFirstCursorOfAReadFromATimeIsAtThatTimeInEveryGroup(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	gateways := []*client.Client{c.client(inGroup("gw", 0), 1), c.client(inGroup("gw", 1), 1)}
	write := func(payload string) {
		for _, gateway := range gateways {
			c.publish(gateway, "t", payload)
		}
	}
	write("old")
	since := instant()
	write("new")
	line := commandJSON[struct{ Cursor string }](c, "consume", "--limit", "1", "--since", since)
	c.expectConsumed("--after "+line.Cursor, "new")
}

func TestACursorFromATimeIsAtThatTimeInAGroupThatWasStopped(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	c.publish(c.client(inGroup("gw", 1), 1), "t", "old")
	since := instant()
	c.publish(c.client(inGroup("gw", 0), 1), "t", "new")
	c.publish(c.client(inGroup("other", 1), 1), "t", "unread")
	reader := c.issue("web", pki.RoleConsumer)
	for _, r := range c.Replicas[3:] {
		c.must(r.Pause())
	}
	line := commandJSON[struct{ Cursor string }](c, "consume", "--limit", "1", "--timeout", "50s", "--since", since)
	var overHTTPS struct{ Cursor string }
	c.must(json.Unmarshal([]byte(c.expectBody(reader, http.MethodGet, "records?cursor=0&since="+since, "", "cursor")), &overHTTPS))
	for _, r := range c.Replicas[3:] {
		c.must(r.Resume())
	}
	for _, cursor := range []string{line.Cursor, overHTTPS.Cursor} {
		c.expectConsumed("--timeout 50s --after "+cursor, "unread")
		c.eventually("the group that was stopped answers over HTTPS", func() error {
			rest := c.expectBody(reader, http.MethodGet, "records?cursor="+cursor, "")
			if strings.Count(rest, "\n") > 1 || strings.Contains(rest, ".t1") {
				t.Fatalf("going on from %s gave %s", cursor, rest)
			}
			return mentions(rest, []string{"other"})
		})
	}
}

func TestAFrozenEdgeDoesNotDelayAReadFromSoLongAgo(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	c.publish(c.client("gw", 1), "t", "new")
	c.must(c.Edges[0].Pause())
	c.expectConsumed("--since 1h --timeout 1h", "new") // the frozen edge has 20 minutes for its handshake
	c.must(c.Edges[0].Resume())
}
