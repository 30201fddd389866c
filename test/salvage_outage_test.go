package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAWriteThatWasSentInTheOutageBeforeASalvageIsUnknownAndCanBePublishedAgain(t *testing.T) {
	c := start(t, oneSmallGroup)
	valve := c.issue("valve", pki.RoleGateway)
	var since struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(valve, http.MethodGet, "since", "", `"ok"`)), &since))
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill)) // so the write's first copy, from now on, would be lost
	c.goBack(0)
	c.ready()
	c.expectBody(valve, http.MethodPut, fmt.Sprintf("writes/%032x?topic=valves/7&since=%d", 1, since.Commit), "open", `"stale"`, `"applied_through":null`)
	c.must(json.Unmarshal([]byte(c.expectBody(valve, http.MethodGet, "since", "", `"ok"`)), &since))
	c.expectBody(valve, http.MethodPut, fmt.Sprintf("writes/%032x?topic=valves/7&since=%d", 2, since.Commit), "open", `"applied"`)
	c.expectConsumed("valves/", "open")
}
