package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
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
