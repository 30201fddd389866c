package test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

var (
	mqttClients = flag.Int("mqtt-clients", 12, "how many Paho clients publish through the kills")
	mqttKills   = flag.Int("mqtt-kills", 6, "how often an edge or the primary is killed under them")
	mqttRecord  = flag.String("mqtt-record", "", "a folder in which to keep the logs of the Paho clients, the kills and the records")
)

// A pahoFleet is one program of Paho clients. In Python, select takes fewer than 1,024 files, and each client has three.
type pahoFleet struct {
	cmd *exec.Cmd
	in  io.Closer
	out *bufio.Scanner
}

const pahoFleetSize = 250

func TestPahoClientsStoreEachMessageOnceThroughKills(t *testing.T) {
	t.Run("C", func(t *testing.T) {
		if exec.Command("cc", "-E", "-include", "MQTTClient.h", "-x", "c", os.DevNull).Run() != nil {
			t.Skip("Paho for C is not installed; .ci/run installs it")
		}
		program := filepath.Join(t.TempDir(), "paho_fleet")
		if out, err := exec.Command("cc", "-o", program, "testdata/paho_fleet.c", "-lpaho-mqtt3cs").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		publishThroughKills(t, program)
	})
	t.Run("Python", func(t *testing.T) {
		python := pahoInterpreter()
		if _, err := exec.LookPath(python); err != nil {
			t.Skip("Paho for Python is not installed; .ci/run installs it")
		}
		publishThroughKills(t, python, "testdata/paho_fleet.py")
	})
}

// publishThroughKills leaves the kills and all the records in a folder, beside the clients' files.
func publishThroughKills(t *testing.T, program string, args ...string) {
	dir := filepath.Join(cmp.Or(*mqttRecord, t.TempDir()), path.Base(t.Name()))
	c := start(t, local.Options{Edges: 3})
	c.must(os.MkdirAll(dir, 0o700))
	var kills, records bytes.Buffer
	defer func() {
		c.must(os.WriteFile(filepath.Join(dir, "kills.txt"), kills.Bytes(), 0o600), os.WriteFile(filepath.Join(dir, "records.txt"), records.Bytes(), 0o600))
	}()
	var files []string
	for i := range *mqttClients {
		files = append(files, filepath.Join(dir, fmt.Sprint("gw-", i, ".pem")))
		c.must(os.WriteFile(files[i], c.issue(fmt.Sprint("gw-", i), pki.RoleGateway).PEM(), 0o600))
	}
	var fleets []pahoFleet
	for some := range slices.Chunk(files, pahoFleetSize) {
		cmd := exec.CommandContext(t.Context(), program, slices.Concat(args, []string{strings.Join(c.Config.MQTTAddresses(), ",")}, some)...)
		cmd.Stderr = t.Output()
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		c.must(inErr, outErr, cmd.Start())
		fleets = append(fleets, pahoFleet{cmd, in, bufio.NewScanner(out)})
	}
	for _, f := range fleets {
		f.out.Scan()
	}

	for i := range *mqttKills {
		primary, _ := c.roles()
		victim := primary.Node
		if i%2 == 0 {
			victim = c.Edges[rand.IntN(len(c.Edges))]
		}
		c.must(victim.Kill())
		fmt.Fprintln(&kills, time.Now().Format(time.RFC3339Nano), victim.Name)
		time.Sleep(rand.N(400 * time.Millisecond))
		c.must(victim.Start())
		c.ready()
		time.Sleep(rand.N(600 * time.Millisecond))
	}

	published, total, connections := map[string]int{}, 0, 0
	for _, f := range fleets {
		c.must(f.in.Close())
		stuck := context.AfterFunc(c.ctx(), func() { _ = f.cmd.Process.Kill() })
		for f.out.Scan() {
			var name string
			var count, connected int
			_, err := fmt.Sscan(f.out.Text(), &name, &count, &connected)
			c.must(err)
			published[name], total, connections = count, total+count, connections+connected
		}
		stuck()
		c.must(f.cmd.Wait())
	}
	stored, wrong, consumer := map[string]int{}, map[string]bool{}, c.consumer(client.ConsumerConfig{Prefix: "fleet/"})
	for batch := (client.Batch{}); !batch.CaughtUp; {
		var err error
		batch, err = consumer.Next(c.ctx())
		c.must(err)
		for _, r := range batch.Records {
			fmt.Fprintln(&records, r.Commit, r.Credential, r.Topic, string(r.Payload))
			if want := strconv.Itoa(stored[r.Credential] / 4); string(r.Payload) != want && !wrong[r.Credential] {
				wrong[r.Credential] = true
				t.Errorf("message %d of %s is %q, not %q", stored[r.Credential], r.Credential, r.Payload, want)
			}
			stored[r.Credential]++
		}
	}
	if len(published) != *mqttClients || !maps.Equal(stored, published) {
		t.Errorf("the clients published %v, and the cluster has %v", published, stored)
	}
	t.Logf("%d messages of %d clients, on %d connections, through %d kills", total, len(published), connections, *mqttKills)
}
