package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAWriteThatWasSentInTheOutageBeforeASalvageIsStored(t *testing.T) {
	c := start(t, oneSmallGroup)
	valve := c.issue("valve", pki.RoleGateway)
	var since struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(valve, http.MethodGet, "since", "", `"ok"`)), &since))
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill)) // so the write's first copy, from now on, would be lost
	c.goBack(0)
	c.ready()
	answer := c.expectBody(valve, http.MethodPut, fmt.Sprintf("writes/%032x?topic=valves/7&since=%d", 1, since.Commit), "open", `"result"`)
	knownbug.Expect(t, mentions(answer, listOf(`"applied"`)))
}
