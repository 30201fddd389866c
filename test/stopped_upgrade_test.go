package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Every file here is the release's own: the cluster's folder with its keys and
// node files, the replicas' data, the credentials, and an outbox that holds a write.
func TestAReleasesFilesWorkAfterAStop(t *testing.T) {
	for _, commit := range []string{releases.Format1, releases.Format2, releases.Format3, releases.Format4, releases.Format5, releases.Format6, releases.Format7} {
		t.Run(commit, func(t *testing.T) {
			release := buildRelease(t, commit)
			c, folder := release.start(t), t.TempDir()
			meter, reader, outbox := filepath.Join(folder, "meter.pem"), filepath.Join(folder, "reader.pem"), filepath.Join(folder, "outbox")
			release.run(c, "credential", "issue", "meter", "--role", "gateway", "--topics", "meters/", "--out", meter)
			release.run(c, "credential", "issue", "reader", "--role", "consumer", "--out", reader)
			lines := filepath.Join(folder, "lines")
			publish := []string{"publish", "meters/1", lines, "--credential", meter, "--outbox", outbox}
			consume := []string{"consume", "meters/", "--credential", reader, "--name", "billing"}
			c.must(os.WriteFile(lines, []byte("read\nunread\n"), 0o600))
			release.run(c, publish...)
			release.run(c, append(consume, "--limit", "1")...)

			nodes := append([]*local.Node(nil), c.Edges...)
			for _, r := range c.Replicas {
				nodes = append(nodes, r.Node)
			}
			c.must(local.Each(nodes, (*local.Node).Kill), os.WriteFile(lines, []byte("queued\n"), 0o600))
			stranded := exec.CommandContext(c.ctx(), release.binary, append(publish, "--dir", c.Dir)...)
			c.must(stranded.Start())
			c.eventually("the write is in the outbox", func() error {
				if saved, err := os.ReadFile(outbox); err != nil || !strings.Contains(string(saved), "queued") {
					return fmt.Errorf("it is not (%v)", err) //nolint:errorlint // it may be nil
				}
				return nil
			})
			c.must(stranded.Process.Signal(os.Interrupt))
			_ = stranded.Wait() // it reports the write that it could not send

			for _, n := range nodes {
				n.Command[0] = localtest.Binary(t)
			}
			c.must(local.Each(nodes, (*local.Node).Start), os.WriteFile(lines, []byte("today\n"), 0o600))
			c.ready()
			c.command(publish)
			if got := c.command(consume); got != "unread\nqueued\ntoday\n" {
				t.Errorf("the release's position goes on with %q", got)
			}
			c.eventually("the cluster is in the latest format", func() error {
				if s := c.agree(); s.Format != int(wire.LatestFormat) {
					return fmt.Errorf("it is in format %d", s.Format)
				}
				return nil
			})
			c.expectRecords("meters/", "read", "unread", "queued", "today")
			for _, r := range c.Replicas {
				if s := c.status(r); !s.Whole || s.Counters.Transfers > 0 {
					t.Errorf("%s did not open its own folder whole: %+v", r.Name, s)
				}
			}
		})
	}
}

func TestAfterAStopTheFirstGroupAwaitsTheOperatorsRegister(t *testing.T) {
	c := buildRelease(t, releases.Format3).startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	nodes := append([]*local.Node(nil), c.Edges...)
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	c.must(local.Each(nodes, (*local.Node).Kill))
	c.recordFollower(c.Config, "asleep")
	operator := c.documentedBackup()
	c.must(os.Remove(filepath.Join(c.Dir, "authority", "issued.txt"))) // so that no replica can read it
	for _, n := range nodes {
		n.Command[0] = localtest.Binary(t)
	}
	c.must(local.Each(nodes, (*local.Node).Start))
	c.ready()

	awaits := func(group int, want bool) {
		t.Helper()
		c.eventually(fmt.Sprintf("whether group %d awaits the register is %t", group, want), func() error {
			s := c.Groups[group].Glance(c.ctx())
			if s.Primary == nil {
				return errors.New("it has no primary")
			}
			if p := s.Replicas[*s.Primary]; p.Format != int(wire.LatestFormat) || (p.Register == admin.AwaitedRegister) != want {
				return fmt.Errorf("it is in format %d, with the mark %v", p.Format, p.Register)
			}
			return nil
		})
	}
	awaits(1, false)
	awaits(0, true)
	operator.commandFails(argv("status --wait --timeout 50s"), "keeps read records", "harrowgate restore finish")
	operator.anotherOperator("night").commandFails(argv("restore finish --timeout 50s"), "from the folder that issued")
	operator.command(argv("restore finish --timeout 50s"), "holds commands for every gateway")
	awaits(0, false)
	operator.command(argv("status --wait --timeout 50s"))
}
