package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/wire"
)

// upProcess is a running "harrowgate up --json" and the line that it printed.
type upProcess struct {
	cmd      *exec.Cmd
	HTTP     []string
	Replicas []struct {
		Index, PID int
		Data       string
		Command    []string
	}
	Edges []struct{ PID int }
}

// up also returns a view of its cluster, which owns no process.
func up(t *testing.T, dir string, flags ...string) (*upProcess, *cluster) {
	t.Helper()
	u := &upProcess{cmd: exec.CommandContext(t.Context(), localtest.Binary(t), append([]string{"up", "--json", "--dir", dir}, flags...)...)}
	u.cmd.Stderr = t.Output()
	stdout, err := u.cmd.StdoutPipe()
	if err = errors.Join(err, u.cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = u.cmd.Wait() })
	defer u.limit().Stop()
	line, err := bufio.NewReader(stdout).ReadBytes('\n')
	if err = errors.Join(err, json.Unmarshal(line, u)); err != nil {
		t.Fatalf("up printed %q: %v", line, err)
	}
	c := new(local.Cluster)
	if c.Config, err = config.LoadCluster(dir); err == nil {
		c.Authority, err = c.Config.Authority()
	}
	if err == nil {
		c.Admin, err = admin.Open(c.Config)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Admin.Close)
	return u, &cluster{c, t}
}

// limit bounds one wait for the process, which may live for as long as its test.
func (u *upProcess) limit() *time.Timer {
	return time.AfterFunc(localtest.Patience, func() { _ = u.cmd.Process.Kill() })
}

func (u *upProcess) stop(t *testing.T, sig syscall.Signal) {
	t.Helper()
	defer u.limit().Stop()
	if err := errors.Join(u.cmd.Process.Signal(sig), u.cmd.Wait()); err != nil {
		t.Fatalf("up did not stop cleanly on %v: %v", sig, err)
	}
	pids := []int{u.Edges[0].PID, u.Edges[1].PID}
	for _, r := range u.Replicas {
		pids = append(pids, r.PID)
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("process %d outlived up", pid)
		}
	}
}

func TestUp(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a cluster")
	u, c := up(t, dir, "--sessions", "7", "--lease", "45s")
	localtest.SetAside(t, c.Config)
	if limits := c.agree().Limits; len(u.Replicas) != 5 || limits.Sessions != 7 || limits.LeaseMS != 45_000 {
		t.Fatalf("%d replicas with limits %+v", len(u.Replicas), limits)
	}
	g := c.gateway("meter").register(1)
	original := g.write(1, "reading", wire.Applied)
	expectRefusal(t, u.cmd.Args, dir, "in use")

	// The printed command restarts a replica, even on an empty disk, and up itself does not.
	primary, err := c.Primary(c.ctx())
	c.must(err)
	r := u.Replicas[primary]
	c.must(syscall.Kill(r.PID, syscall.SIGKILL))
	g.expectSameReply(g.write(1, "reading", wire.Replayed), original)
	if _, err := c.Admin.ReplicaStatus(c.ctx(), primary); err == nil {
		t.Fatal("the killed replica answers")
	}
	again := exec.CommandContext(t.Context(), r.Command[0], r.Command[1:]...)
	c.must(os.RemoveAll(r.Data), again.Start())
	c.agree()
	c.must(again.Process.Signal(syscall.SIGTERM), again.Wait())
	u.stop(t, syscall.SIGINT)

	second, c := up(t, dir, "--sessions", "9")
	if limits := c.agree().Limits; second.HTTP[0] != u.HTTP[0] || limits.Sessions != 9 || limits.LeaseMS != 45_000 {
		t.Fatalf("the second run is at %v with limits %+v", second.HTTP, limits)
	}
	g.cluster = c
	g.connect(0)
	g.expectSameReply(g.write(1, "reading", wire.Replayed), original)
	second.stop(t, syscall.SIGTERM)

	expectRefusal(t, append(u.cmd.Args, "--replicas", "3"), "already holds a cluster of 5 replicas")
	busy, err := net.Listen("tcp", strings.TrimPrefix(u.HTTP[0], "https://"))
	c.must(err)
	defer busy.Close()
	expectRefusal(t, u.cmd.Args, busy.Addr().String(), "address already in use")
}

func TestUpRefusesBadFlagsAndMakesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	for flag, value := range map[string]string{"sessions": "0", "lease": "soon", "replicas": "4", "edges": "-1", "disk-budget": "1KiB"} {
		expectRefusal(t, []string{localtest.Binary(t), "up", "--dir", dir, "--" + flag, value}, flag)
	}
	expectRefusal(t, []string{localtest.Binary(t), "up"}, "--dir")
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a refused command left %s behind", dir)
	}
}

func TestNodesRefuseBadSurroundingsAndHarmNobody(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	_, backups := c.roles()
	r, neighbour, edge := backups[0], backups[1], c.Edges[1]

	expectRefusal(t, r.Command, "in use")
	expectRefusal(t, []string{r.Command[0], local.InjectedPrefix + "replica", "--dir", r.Dir}, "not made for drills")
	expectRefusal(t, []string{r.Command[0], local.InjectedPrefix + "edge", "--dir", c.Edges[0].Dir}, "not made for drills")
	c.must(r.Stop(), edge.Stop())
	for addr, command := range map[string][]string{r.Peer: r.Command, c.Gateways()[1]: edge.Command} {
		busy, err := net.Listen("tcp", addr)
		c.must(err)
		expectRefusal(t, command, addr, "address already in use")
		c.must(busy.Close())
	}

	foreign, err := folders.Create(t.TempDir(), config.Spec{Replicas: c.Config.Replicas, Edges: c.Config.Edges}, datadir.FormatAll)
	c.must(err)
	own := c.copyDisk(r)
	c.must(os.RemoveAll(r.Data), os.Rename(foreign.DataDir(r.Index), r.Data))
	expectRefusal(t, r.Command, r.Data, "cluster")
	c.must(r.RestoreDisk(c.copyDisk(neighbour)))
	expectRefusal(t, r.Command, r.Data, "replica")

	c.must(r.RestoreDisk(own), r.Start(), edge.Start())
	g.write(2, "after", wire.Applied)
	c.expectRecords("meter", "before", "after")
}

func TestBadFramesEndOnlyTheirOwnConnection(t *testing.T) {
	c := startCalm(t, local.Options{Edges: 1})
	bystander := c.gateway("bystander").register(1)
	forged := bystander.writes(1, "forged")
	forged.Writes[0].Checksum++
	for name, bad := range map[string]struct {
		bytes []byte
		want  wire.ErrorCode
	}{
		"unknown version": {[]byte{2, 0, 0, 0, 99, byte(wire.TypeSubmit)}, wire.CodeVersion},
		"oversized":       {[]byte{0, 0, 0, 0x7f, wire.Version, byte(wire.TypeSubmit)}, wire.CodeTooLarge},
		"cut short":       {[]byte{3, 0, 0, 0, wire.Version, byte(wire.TypeSubmit), 1}, wire.CodeMalformed},
		"wrong checksum":  {forged.Append(nil), wire.CodeMalformed},
		"wrong role":      {(&wire.Fetch{ID: 1}).Append(nil), wire.CodeForbidden},
	} {
		g := c.gateway(strings.ReplaceAll(name, " ", "-"))
		_, err := g.conn.Write(bad.bytes)
		var refusal wire.Error
		c.must(err, g.receive(localtest.Patience, wire.TypeError, refusal.Decode))
		if refusal.Code != bad.want || refusal.Text == "" {
			t.Errorf("%s: got %+v, want code %d and a reason", name, refusal, bad.want)
		}
	}
	bystander.write(1, "unharmed", wire.Applied)
	c.expectRecords("", "unharmed")
}
