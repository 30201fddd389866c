package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *cluster) scrape(address, path string) (code int, body string) {
	c.t.Helper()
	response, err := http.Get("http://" + address + path)
	c.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.must(err)
	return response.StatusCode, string(text)
}

func TestAlertsDashboardAndDocsNameRealMetrics(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.gateway("meter").register(1).write(1, "x", wire.Applied)
	c.agree()
	_, fromReplica := c.scrape(c.Config.Replicas[0].Metrics, "/metrics")
	_, fromEdge := c.scrape(c.Config.Edges[0].Metrics, "/metrics")
	several := localtest.Start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	_, fromSecondGroup := c.scrape(several.Config.Replicas[3].Metrics, "/metrics")
	_, fromTheirEdge := c.scrape(several.Config.Edges[0].Metrics, "/metrics")
	store := t.TempDir()
	c.command([]string{"backup", "--to", store})
	west, fromStandby := c.warmStandby(store), ""
	c.eventually("the standby serves its metrics", func() error {
		conn, err := net.Dial("tcp", west.Config.Replicas[0].Metrics)
		if err != nil {
			return err
		}
		conn.Close()
		_, fromStandby = c.scrape(west.Config.Replicas[0].Metrics, "/metrics")
		return mentions(fromStandby, []string{"harrowgate_standby_ready 1"})
	})
	served := fromStandby + fromReplica + fromEdge + fromSecondGroup + fromTheirEdge
	for _, reading := range []string{"sessions 1", "writes_total 1", "edge_writes_applied_total 1", "replica_normal 1", "replica_edges 1",
		`replica_normal{group="1"} 1`, `edge_group_ready{group="1"} 1`} {
		if !strings.Contains(served, "\nharrowgate_"+reading+"\n") {
			t.Errorf("no reading is %q", reading)
		}
	}
	metricName := regexp.MustCompile(`\b(harrowgate|process)_[a-z_]+`)
	for _, file := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/dashboard.json", "docs/manual/operate.md", "docs/reference/settings.md"} {
		text, err := os.ReadFile("../" + file)
		c.must(err)
		names := metricName.FindAllString(string(text), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, name := range names {
			if !strings.Contains(served, "# TYPE "+name+" ") && !strings.Contains(served, "\n"+name+"{le=") {
				t.Errorf("%s names %s, which no node serves", file, name)
			}
		}
	}
}

func TestNodesWithoutAMajorityAreHealthyButNotReady(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	expect := func(path string, want int) {
		t.Helper()
		for _, address := range []string{c.Config.Replicas[0].Metrics, c.Config.Edges[0].Metrics} {
			c.eventually(address+path+" changes", func() error {
				if code, body := c.scrape(address, path); code != want {
					return fmt.Errorf("it is %d: %s", code, body)
				}
				return nil
			})
		}
	}
	expect("/readyz", http.StatusOK)
	c.must(c.Replicas[1].Kill(), c.Replicas[2].Kill())
	expect("/readyz", http.StatusServiceUnavailable)
	expect("/healthz", http.StatusOK)

	for _, n := range []*local.Node{c.Replicas[0].Node, c.Edges[0]} {
		for line := range strings.Lines(n.LogTail()) {
			var entry struct{ Level, Msg, Node string }
			if err := json.Unmarshal([]byte(line), &entry); err != nil || entry.Node != n.Name || entry.Msg == "" {
				t.Errorf("%s logged %q: %v", n.Name, line, err)
			}
		}
	}
}
