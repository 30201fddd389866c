package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
)

// These tests are of commands that a gateway passes over without reading them.

// The gateway has learnt, from outside the cluster, a number that the lost response gave too.
func TestAnHTTPSGatewayThatNamesACommandAsSkippedIsNotTakenToHaveIt(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "web")
	c.order(shed("open", "web"))
	_, batch := c.readUntil(c.consumer(client.ConsumerConfig{Prefix: "commands/web/"}), "open")
	web, position := c.credentials["web"], "positions/commands?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/", "", "open") // this response is lost
	commit := batch.Records[0].Commit
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", commit, "&skipped=", commit), "", `"ok"`)
	c.awaitFates("open", 0, 0, 0, 0, 1)
}

func TestACommandThatTheNewestRecordsPassOverIsNotDelivered(t *testing.T) {
	c := startControlRoom(t, oneSmallGroup, "web")
	web, position := c.credentials["web"], "positions/commands?prefix=commands/web/"
	c.expectBody(web, http.MethodPost, position, "", `"ok"`)
	c.order(shed("older", "web"))
	c.order(client.Command{ID: "aside", Topic: "commands/{name}/aside", Recipients: []string{"web"}})
	c.expectBody(web, http.MethodGet, "records?prefix=commands/web/", "", "older", "aside") // this response is lost
	c.order(shed("newer", "web"))
	var highest uint64
	for line := range strings.Lines(c.expectBody(web, http.MethodGet, "last?prefix=commands/web/", "", "aside", "newer")) {
		var record struct{ Commit uint64 }
		c.must(json.Unmarshal([]byte(line), &record))
		highest = max(highest, record.Commit)
	}
	c.expectBody(web, http.MethodPut, fmt.Sprint(position, "&commit=", highest), "", `"ok"`)
	c.awaitFates("newer", 0, 1, 0, 0, 0)
	c.awaitFates("aside", 0, 1, 0, 0, 0)
	if s, err := c.control.Status(c.ctx(), "older"); err != nil || s.MayHaveHad != 1 {
		t.Errorf("the status is %+v: %v", s, err)
	}
}
