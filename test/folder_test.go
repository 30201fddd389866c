package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// copyFolder makes an operator's folder, apart from the hosts', of the files that match.
func (c *cluster) copyFolder(patterns ...string) *cluster {
	dir := c.t.TempDir()
	for _, pattern := range patterns {
		files, err := filepath.Glob(filepath.Join(c.Dir, pattern))
		c.must(err)
		for _, file := range files {
			data, err := os.ReadFile(file)
			copied := filepath.Join(dir, file[len(c.Dir):])
			c.must(err, os.MkdirAll(filepath.Dir(copied), 0o700), os.WriteFile(copied, data, 0o600))
		}
	}
	return &cluster{&local.Cluster{Dir: dir, Admin: c.Admin}, c.t}
}

func TestReplaceKeepsSettingsChangedOnTheHosts(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB})
	inPlace, moved := c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key"), c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key")
	c.must(c.EachReplica((*local.Replica).Kill))
	for _, r := range c.Replicas {
		host, err := config.LoadReplica(r.Dir)
		host.DiskBudget, host.Listen.Metrics = config.GiB, ""
		c.must(err, host.Save(), r.Start())
	}
	edge, err := config.LoadEdge(c.Edges[0].Dir)
	edge.Listen.Metrics = ""
	c.must(err, edge.Save(), c.Edges[0].Kill(), c.Edges[0].Start())
	c.ready()
	c.must(c.Replicas[2].Kill())
	folder := func(operator *cluster, name string) config.Replica {
		r, err := config.LoadReplica(filepath.Join(operator.Dir, name))
		c.must(err)
		return r
	}

	inPlace.command(argv("replace 2"))
	if got := folder(inPlace, "replica-2").DiskBudget; got != config.GiB {
		t.Errorf("the replacement has a budget of %v", got)
	}
	moved.command(argv("replace 2 --host 127.0.0.2"))
	if copied, err := config.LoadEdge(filepath.Join(moved.Dir, "edge-0")); err != nil || copied.Listen != edge.Listen {
		t.Errorf("copying edge-0 to its host would give it %+v, %v", copied.Listen, err)
	}
	for _, name := range argv("replica-0 replica-1 replica-2") {
		if r := folder(moved, name); r.DiskBudget != config.GiB || config.Host(r.Peers[2]) != "127.0.0.2" || name != "replica-2" && r.Listen.Metrics != "" {
			t.Errorf("copying %s to its host would give it %+v", name, r)
		}
	}
}

func TestTheDocumentedBackupIsEnough(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB})
	c.gateway("meter").register(1).write(1, "kept", wire.Applied)
	c.agree()
	backup := c.copyFolder("authority/*", "cluster.toml")
	c.must(c.Replicas[2].Kill())
	backup.command(argv("replace 2"), "certificate is revoked")

	c.must(c.Replicas[0].Kill(), c.Replicas[1].Kill())
	host, err := config.LoadReplica(c.Replicas[0].Dir)
	host.DiskBudget = config.GiB
	c.must(err, host.Save())
	dir := filepath.Join(t.TempDir(), "successor")
	backup.command([]string{"salvage", "0", "--data", c.Replicas[0].Data, "--out", dir}, "budget is 1GiB")
	c.must(c.Close())
	c.launchSuccessor(dir).expectRecords("meter", "kept")
}

func TestWhatIsReportedAsWrittenIsSynced(t *testing.T) {
	if exec.Command("strace", "true").Run() != nil {
		t.Skip("it needs strace")
	}
	t.Parallel()
	root := t.TempDir()
	if err := os.WriteFile(filepath.Join(root, "list"), []byte("gw-1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct{ command, synced string }{
		{"init --replicas a,b,c --edges e", ". grid grid/authority grid/edge-0"},
		{"credential issue gw --role gateway --all-topics --out gw.pem", ". grid/authority/issued.txt"},
		{"credential issue --list list --role gateway --all-topics --out fleet", ". fleet fleet/.unfinished-list/parts/0/0/gw-1.pem"},
	} {
		cmd := exec.Command("strace", append([]string{"-f", "-y", "-e", "trace=fsync,/^rename", localtest.Binary(t)}, argv(step.command+" --dir grid")...)...)
		cmd.Dir = root
		calls, err := cmd.CombinedOutput()
		for _, path := range argv(step.synced) {
			if err != nil || !strings.Contains(string(calls), filepath.Join(root, path)+">") {
				t.Errorf("%s did not sync %s (%v)", step.command, path, err)
			}
		}
		if _, later, moved := strings.Cut(string(calls), `fleet/gw-1.pem"`); moved && !strings.Contains(later, filepath.Join(root, "fleet")+">") {
			t.Errorf("%s did not sync the folder after it had moved a file there", step.command)
		}
	}
}

func TestARefusedOperatorDoesNotTakeReplicasForDead(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	stale := c.copyFolder("*.*", "authority/*")
	c.command(argv("renew admin"))
	c.command([]string{"credential", "revoke", "admin", "--keep", filepath.Join(c.Dir, config.AdminFile)})
	stale.commandFails(argv("replace 2"), "admin certificate is revoked")
}

func TestRewrittenFoldersBringBackNoKeyOrPort(t *testing.T) {
	for _, command := range []string{"salvage 1-0", "move 1-0 --host 127.0.0.2"} {
		t.Run(command, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Groups: 2, Edges: 1})
			operator := c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key")
			key := strings.Repeat("ab", 32)
			c.must(os.WriteFile(filepath.Join(operator.Dir, "authority", "ticket.key"), []byte(key+"\n"), 0o600))
			host, err := config.LoadEdge(c.Edges[0].Dir)
			host.Listen.Metrics = ""
			c.must(err, host.Save(), c.Edges[0].Kill(), c.Edges[0].Start())
			c.ready()
			args := argv(command)
			if args[0] == "salvage" {
				c.eventually("the survivor has a log", func() error {
					if s, err := c.Groups[1].ReplicaStatus(c.ctx(), 0); err != nil || s.Commit == 0 {
						return errors.Join(err, errors.New("it has none"))
					}
					return nil
				})
				c.must(local.Each(c.Group(1), (*local.Replica).Kill))
				args = append(args, "--data", c.Group(1)[0].Data)
			}
			operator.command(args)
			copied, err := config.LoadEdge(filepath.Join(operator.Dir, "edge-0"))
			if err != nil || copied.Listen != host.Listen || copied.TicketKey == host.TicketKey {
				t.Errorf("copying edge-0 to its host would give it %+v, or the old key: %v", copied.Listen, err)
			}
		})
	}
}

func TestAnExpiredAdminTakesNoRunningReplicaForDead(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	operator := c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key")
	expired, err := c.Authority.IssueFor(time.Second, pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	c.must(err, config.WritePrivate(filepath.Join(operator.Dir, config.AdminFile), expired.PEM()))
	stale := admin.NewClient(c.Config, expired)
	c.eventually("every replica refuses it", func() error {
		defer stale.Close()
		if slices.ContainsFunc(stale.Status(c.ctx()).Replicas, func(r admin.Replica) bool { return r.Error == "" }) {
			return errors.New("one does not")
		}
		return nil
	})
	operator.commandFails(argv("replace 1"), "expired")
	operator.commandFails(append(argv("salvage 0 --out"), filepath.Join(t.TempDir(), "new")), "expired")
}
