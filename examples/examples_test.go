// Package examples_test kills the example programs at random against a real cluster.
package examples_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type bench struct {
	*local.Cluster
	t   *testing.T
	dir string
}

// build compiles the examples as a module of their own, so that they can use
// nothing internal.
func (b *bench) build(programs ...string) {
	root, err := filepath.Abs("..")
	check(b.t, err)
	module := filepath.Join(b.dir, "module")
	check(b.t, os.CopyFS(module, os.DirFS(".")))
	mod, modErr := os.ReadFile("../go.mod")
	sum, sumErr := os.ReadFile("../go.sum")
	text := strings.Replace(string(mod), "module corvale.example/harrowgate", "module vendor.example/firmware", 1) +
		fmt.Sprintf("\nrequire corvale.example/harrowgate v0.0.0\nreplace corvale.example/harrowgate => %q\n", root)
	check(b.t, errors.Join(modErr, sumErr,
		os.WriteFile(filepath.Join(module, "go.mod"), []byte(text), 0o600), os.WriteFile(filepath.Join(module, "go.sum"), sum, 0o600)))
	cmd := exec.CommandContext(b.t.Context(), "go", append([]string{"build", "-o", b.dir}, programs...)...)
	cmd.Dir = module
	if out, err := cmd.CombinedOutput(); err != nil {
		b.t.Fatalf("%v\n%s", err, out)
	}
}

func (b *bench) credential(name string, role pki.Role) (file string) {
	cred, err := b.Authority.Issue(pki.Identity{Name: name, Role: role})
	check(b.t, err)
	file = filepath.Join(b.dir, name+".pem")
	check(b.t, os.WriteFile(file, cred.PEM(), 0o600))
	return file
}

func (b *bench) command(program string, args ...string) *exec.Cmd {
	args = append(args, "-edges", strings.Join(b.Gateways(), ","))
	cmd := exec.CommandContext(localtest.Context(b.t), filepath.Join(b.dir, program), args...)
	cmd.Dir, cmd.Stderr = b.dir, b.t.Output()
	return cmd
}

// killAtWork sends SIGKILL a few milliseconds after the program's first line,
// and returns what it printed.
func (b *bench) killAtWork(cmd *exec.Cmd) string {
	stdout, err := cmd.StdoutPipe()
	check(b.t, err)
	check(b.t, cmd.Start())
	var out strings.Builder
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if out.Len() == 0 {
			time.AfterFunc(rand.N(15*time.Millisecond), func() { _ = cmd.Process.Kill() })
		}
		fmt.Fprintln(&out, lines.Text())
	}
	if err := cmd.Wait(); out.Len() == 0 || cmd.ProcessState.Exited() {
		b.t.Fatalf("%s was not killed at work: %v", cmd.Path, err)
	}
	return out.String()
}

func TestEachReadingIsStoredAndCountedOnceThroughKills(t *testing.T) {
	// One slot, so that the gateway also keeps closing and registering.
	b := &bench{Cluster: localtest.Start(t, local.Options{Sessions: 1}), t: t, dir: t.TempDir()}
	b.build("./gateway", "./consumer")
	gatewayFile, readerFile := b.credential("gw", pki.RoleGateway), b.credential("reader", pki.RoleConsumer)
	gateway := func(count uint64) *exec.Cmd {
		return b.command("gateway", "-credential", gatewayFile, "-interval", "100us", "-count", fmt.Sprint(count))
	}

	var printed, seen string
	var readings uint64
	inherited := 0
	for kill := range 30 {
		printed += b.killAtWork(gateway(1e9))
		if kill%2 == 0 {
			b.endSession("gw")
		}
		outbox, err := client.OpenOutbox(filepath.Join(b.dir, "gateway.outbox"))
		check(t, err)
		saved, err := outbox.Load()
		check(t, errors.Join(err, outbox.Close()))
		readings, inherited = saved.LastTag, inherited+len(saved.Writes)
		if kill%3 == 2 {
			if b.stored() == seen {
				// Those runs died while settling old writes. The consumer needs work to be killed at.
				readings++
				out, err := gateway(readings).Output()
				check(t, err)
				printed += string(out)
			}
			b.killAtWork(b.command("consumer", "-credential", readerFile, "-follow"))
			seen = b.stored()
		}
	}
	readings += 10
	out, err := gateway(readings).Output()
	check(t, err)
	printed += string(out)
	t.Logf("%d readings, %d found in the outbox after a kill, %d settled by receipt", readings, inherited, strings.Count(printed, "no longer held"))
	if inherited == 0 {
		t.Error("no kill left a write in the outbox")
	}
	for line := range strings.Lines(printed) {
		var n, offset int
		_, err := fmt.Sscanf(line, "reading %d: stored at offset %d", &n, &offset)
		if (err != nil || offset != n-1) && !strings.Contains(line, "no longer held") {
			t.Fatalf("the gateway printed %q", line)
		}
	}

	var want strings.Builder
	for n := range readings {
		fmt.Fprintf(&want, "reading %d\n", n+1)
	}
	if stored := b.stored(); stored != want.String() {
		t.Errorf("the cluster holds %d records, which are not readings 1 to %d in order", strings.Count(stored, "\n"), readings)
	}

	check(t, b.command("consumer", "-credential", readerFile).Run())
	var ledger struct {
		Topics map[string]struct{ Records, Bytes uint64 }
	}
	text, err := os.ReadFile(filepath.Join(b.dir, "ledger.json"))
	check(t, errors.Join(err, json.Unmarshal(text, &ledger)))
	if got := ledger.Topics["meters/1"]; got.Records != readings || got.Bytes != uint64(want.Len())-readings {
		t.Errorf("the ledger has %+v, want %d records", got, readings)
	}
}

func (b *bench) harrowgate(args ...string) *exec.Cmd {
	return exec.CommandContext(localtest.Context(b.t), localtest.Binary(b.t), append(args, "--dir", b.Dir)...)
}

// stored returns every record's payload, one to a line.
func (b *bench) stored() string {
	out, err := b.harrowgate("consume").Output()
	check(b.t, err)
	return string(out)
}

// endSession stands in for an eviction. A kill may have left no session.
func (b *bench) endSession(name string) {
	if out, err := b.harrowgate("session", "end", name).CombinedOutput(); err != nil && !strings.Contains(string(out), "has no session") {
		b.t.Fatalf("%v: %s", err, out)
	}
}
