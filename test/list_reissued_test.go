package test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/issuing"
)

func TestTheListAgreesWithTheEdgesOnACertificateThatAReleaseIssuedAgain(t *testing.T) {
	release, c := buildRelease(t, releases.Format6), startCalm(t, oneSmallGroup)
	expectStates := func(want string) {
		t.Helper()
		var list issuing.Listing
		c.must(json.Unmarshal([]byte(c.command(argv("credential list meter --json"))), &list))
		var states []string
		for _, certificate := range list.Certificates {
			states = append(states, certificate.State)
		}
		if got := strings.Join(states, " "); got != want {
			t.Fatalf("the certificates are %q, and not %q", got, want)
		}
	}
	c.issueByCommand("meter --role gateway --topics m/")
	c.command(argv("credential revoke meter"))
	old := filepath.Join(t.TempDir(), "old.pem")
	release.run(c, "credential", "issue", "meter", "--role", "gateway", "--topics", "m/", "--out", old)
	c.command(argv("credential inspect meter --file "+old), "an earlier version issued it")
	expectStates("revoked revoked")

	_, current := c.issueByCommand("meter --role gateway --topics m/")
	c.pipe("publish", "m/1", "--credential", current).send("reading\n").end().exits(0)
	expectStates("revoked revoked valid")
}
