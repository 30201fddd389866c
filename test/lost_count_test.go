package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The clock jumps twice. Neither the date nor a gateway that keeps running may notice.
func TestDeadlinesWorkAfterPowerCutsToEveryNode(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	control, web := c.client("control", 4), c.issue("web", pki.RoleGateway)
	for _, payload := range []string{"first", "second"} {
		outcome := make(chan error, 1)
		c.cutPower(func() {
			w := client.Write{Topic: "valves/7", Payload: []byte(payload), Deadline: time.Now().Add(time.Minute)}
			c.must(control.PublishAsync(c.ctx(), w, func(_ client.Result, err error) { outcome <- err }))
		})
		c.must(<-outcome)
	}

	var now struct {
		Time   int64 `json:"time_ms"`
		Commit uint64
	}
	for _, path := range argv("since time") {
		c.must(json.Unmarshal([]byte(c.expectBody(web, http.MethodGet, path, "")), &now))
	}
	if off := time.Since(time.UnixMilli(now.Time)); off.Abs() > time.Minute {
		t.Errorf("the cluster's date is off by %v", off)
	}
	put := fmt.Sprintf("writes/%032x?topic=valves/7&since=%d&timeout=", 1, now.Commit)
	c.expectBody(web, http.MethodPut, put+"169h", "too far", "7 days")
	c.expectBody(web, http.MethodPut, put+"168h", "furthest", `"applied"`)
	c.commandFails(argv("publish valves/7 --deadline 169h"), "168h")
	c.expectRecords("valves/", "first", "second", "furthest")
}
