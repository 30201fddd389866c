package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/past"
)

// promtool runs Prometheus's checker.
func (c *cluster) promtool(input string, args ...string) error {
	if _, err := exec.LookPath("promtool"); err != nil {
		c.t.Skip("it needs Prometheus's promtool")
	}
	run := exec.CommandContext(c.ctx(), "promtool", args...)
	run.Stdin = strings.NewReader(input)
	if out, err := run.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// expectNoPage evaluates the shipped alerts as if the nodes' present metrics had stood for five minutes.
func (c *cluster) expectNoPage(addresses []string) error {
	rules, err := filepath.Abs("../deploy/prometheus/alerts.yml")
	c.must(err)
	var test strings.Builder
	fmt.Fprintf(&test, "rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rules)
	for _, address := range addresses {
		_, metrics := c.scrape(address, "/metrics")
		c.must(c.promtool(metrics, "check", "metrics"))
		for line := range strings.Lines(metrics) {
			if at := strings.LastIndex(line, " "); strings.HasPrefix(line, "harrowgate_") {
				name, labels, _ := strings.Cut(strings.TrimSuffix(line[:at], "}"), "{")
				series := fmt.Sprintf("%s{instance=%q,%s}", name, address, labels)
				fmt.Fprintf(&test, "  - {series: %q, values: %q}\n", series, strings.TrimSpace(line[at:])+"+0x6")
			}
		}
	}
	test.WriteString("  promql_expr_test:\n  - expr: count by (alertname) (ALERTS{severity=\"page\"})\n    eval_time: 5m\n    exp_samples: []\n")
	file := filepath.Join(c.t.TempDir(), "test.yml")
	c.must(os.WriteFile(file, []byte(test.String()), 0o600))
	return c.promtool("", "test", "rules", file)
}

func TestNoAlertPagesAfterASplit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.resize("split 0")
	c.command(argv("status --wait --timeout 50s"))
	split, err := config.LoadCluster(c.Dir)
	c.must(err)
	addresses := []string{split.Edges[0].Metrics}
	for _, r := range split.AfterSplitting().Replicas {
		addresses = append(addresses, r.Metrics)
	}
	c.eventually("nothing pages", func() error { return c.expectNoPage(addresses) })
}

func TestABudgetThatTheFileSystemCannotHoldIsReported(t *testing.T) {
	const budget = 1 << 50
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: budget})
	c.awaitStatus("the file system of replica-0", "disk_budget")
	if capacity := c.status(c.Replicas[0]).Log.Capacity; capacity <= 0 || capacity > budget/2 {
		t.Errorf("writes are said to stop at %d bytes", capacity)
	}
}

func TestTheMetricsNameTheReaderThatHoldsTheLog(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.expectConsumed("t --name billing")
	gateway := c.client("meter", 1)
	c.eventually("billing is named", func() error {
		if primary, _ := c.roles(); c.status(primary).Log.Bytes < int64(config.MinDiskBudget/2) {
			c.publish(gateway, "t", strings.Repeat("x", 200_000))
		}
		_, metrics := c.scrape(c.Config.Replicas[0].Metrics, "/metrics")
		return mentions(metrics, listOf(`harrowgate_log_pinned{consumer="billing"} 1`))
	})
}

func TestStatusWarnsOfAFileThatAReplicaCannotSave(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	file := filepath.Join(c.Replicas[0].Dir, past.NamesFile)
	c.eventually("a folder is in the file's way", func() error { return errors.Join(os.RemoveAll(file), os.MkdirAll(filepath.Join(file, "x"), 0o700)) })
	c.expectConsumed("t --name billing")
	c.awaitStatus("replica-0 cannot save", past.NamesFile)
	c.must(os.RemoveAll(file))
	c.eventually("the warning ends", func() error {
		if said := c.command(argv("status")); strings.Contains(said, "cannot save") {
			return errors.New(said)
		}
		return nil
	})
}

// Checks of the date fail long before renewal is due, and must not use up the one warning.
func TestAProgramIsWarnedThatItsCredentialCannotBeRenewed(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	_, file := c.issueByCommand("reader --role consumer --lifetime 30s")
	_, other := c.issueByCommand("other --role consumer")
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	c.must(err)
	c.store("first", 1)
	reader := exec.CommandContext(t.Context(), localtest.Binary(t), "consume", "t", "--follow", "--credential", file, "--edges", c.Gateways()[0])
	reader.Stdout, reader.Stderr = said, said
	c.must(reader.Start(), said.Close())
	t.Cleanup(func() { _ = reader.Wait() })
	c.awaitText(said.Name(), "first0")
	c.must(os.Rename(other, file)) // root can write to any folder, but a renewal leaves another credential alone
	c.awaitText(said.Name(), "due for renewal")
}

// Containers are often given one file, and a mount point cannot be renamed over.
func TestACredentialThatIsMountedAsOneFileIsRenewed(t *testing.T) {
	if exec.CommandContext(t.Context(), "unshare", "-rm", "true").Run() != nil {
		t.Skip("it needs unshare, and the right to make a mount namespace")
	}
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.background("signer")
	_, outside := c.issueByCommand("gw --role gateway --topics t")
	inside := filepath.Join(t.TempDir(), "gw.pem")
	before, err := os.ReadFile(outside)
	c.must(err, os.WriteFile(inside, nil, 0o600))
	c.command(argv("authority rotate --within 0s --timeout 50s"))
	c.eventually("the file is renewed", func() error {
		said, err := exec.CommandContext(c.ctx(), "unshare", "-rm", "sh", "-ec", `mount --bind "$1" "$2"; echo x | "$3" publish t --credential "$2" --edges "$4"`,
			"sh", outside, inside, localtest.Binary(t), c.Gateways()[0]).CombinedOutput()
		if after, _ := os.ReadFile(outside); err == nil && bytes.Equal(before, after) {
			err = fmt.Errorf("it is not: %s", said)
		}
		return err
	})
	c.command(argv("authority retire --timeout 50s"))

	renewed, err := os.ReadFile(outside)
	c.must(err, os.WriteFile(outside+".renewal", renewed, 0o600), os.WriteFile(outside, append(renewed[:512:512], before[512:]...), 0o600))
	if _, err := client.LoadCredential(outside); err != nil {
		t.Errorf("after a power cut in the middle of such a renewal: %v", err)
	}
}
