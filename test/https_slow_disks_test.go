package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAnHTTPSRepeatGetsItsReplyThoughEveryCommitIsSlow(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	meter := c.issue("meter", pki.RoleGateway)
	path := fmt.Sprintf("/v1/writes/%032x?topic=meter&since=%d", 1, c.firstSince(meter))
	stall := func(on bool) error { return c.EachReplica(func(r *local.Replica) error { return r.StallDisk(on) }) }
	putSlowly := func() httpAnswer {
		ended := make(chan error, 1)
		c.must(stall(true))
		time.AfterFunc(4*time.Second, func() { ended <- stall(false) })
		answer, err := c.caller(meter).call(http.MethodPut, c.HTTP()[0]+path, "reading")
		c.must(err, <-ended)
		return answer
	}
	putSlowly()
	c.publish(c.client("other", 1), "other", "this is answered after the first call's command")
	if answer := putSlowly(); answer.Result != "replayed" {
		t.Errorf("the repeat was answered %+v", answer)
	}
	c.expectRecords("meter", "reading")
}

func TestFleetCommandsArriveThoughEveryCommitIsSlow(t *testing.T) {
	slow.Skip(t)
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1, Faults: true}, "web", "stream")
	delay := func(d time.Duration) { c.must(c.EachReplica(func(r *local.Replica) error { return r.SlowSyncs(d) })) }
	web := c.webDevice("web")
	c.order(shed("first", "web", "stream"))
	c.order(shed("second", "web", "stream")) // a second line needs a report to the log
	delay(2200 * time.Millisecond)
	lines := web.call(http.MethodGet, "records?", "first", "second")
	stream := c.listen("stream")
	_, batch := c.readUntil(stream, "second")
	delay(0)
	web.raise("commit", lines[1].Commit)
	c.must(stream.Commit(c.ctx(), batch.Through))
	c.awaitFates("first", 0, 2, 0, 0, 0)
	c.awaitFates("second", 0, 2, 0, 0, 0)
}
