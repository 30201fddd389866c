package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestDatagramsWorkWithOnlyApprovedCryptography(t *testing.T) {
	only := "GODEBUG=fips140=only"
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Env: []string{only}})
	_, credential := c.issueByCommand("gw --role gateway --topics valves/")
	line := c.folderArgs("publish", "valves/7", "--credential", credential, "--outbox", filepath.Join(t.TempDir(), "outbox"))
	c.eventually("a run with a saved ticket has written by datagram", func() error {
		cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
		cmd.Env, cmd.Stdin = append(os.Environ(), only), strings.NewReader("open\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		_, metrics := c.scrape(c.Config.Edges[0].Metrics, "/metrics")
		if !regexp.MustCompile(`edge_datagrams_total [1-9]`).MatchString(metrics) || !strings.Contains(metrics, "edge_datagrams_forged_total 0") {
			return errors.New("the edge has taken no datagram")
		}
		return nil
	})
}
