package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A kafkaRecipe runs text of the manual's Kafka page in a folder that has the credential.
type kafkaRecipe struct {
	*cluster
	dir string
}

func newKafkaRecipe(t *testing.T) kafkaRecipe {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(8)
	c.kafkaPeer("witness").awaitTopic(0, 8)
	return kafkaRecipe{c, filepath.Dir(c.readerFile("billing"))}
}

func (k kafkaRecipe) program(line ...string) *exec.Cmd {
	cmd := exec.CommandContext(k.t.Context(), line[0], line[1:]...)
	cmd.Dir, cmd.Stderr, cmd.Env = k.dir, k.t.Output(), append(os.Environ(), "KAFKA="+strings.Join(k.Config.KafkaAddresses(), ","))
	return cmd
}

func TestTheManualsKafkaGroupLosesNothingThroughStopsAndKills(t *testing.T) {
	slow.Skip(t)
	pythons := filepath.SplitList(os.Getenv("HARROWGATE_KAFKA_PYTHONS"))
	i := slices.IndexFunc(pythons, func(path string) bool { return strings.Contains(path, "kafka-python-2.3") })
	if i < 0 {
		t.Skip("HARROWGATE_KAFKA_PYTHONS lists no kafka-python-2.3; .ci/run installs it")
	}
	k, program := newKafkaRecipe(t), quoted(t, "docs/manual/kafka.md", "```python\n([^`]*)```")[0]

	meter := k.client(nameInShare(wire.Share{Count: 8}, ""), 2)
	var acknowledged []string
	writing, stop := context.WithCancel(t.Context())
	var writer errgroup.Group
	defer func() { stop(); _ = writer.Wait() }()
	writer.Go(func() error {
		for tick := time.Tick(5 * time.Millisecond); writing.Err() == nil; <-tick {
			reading := fmt.Sprint(len(acknowledged))
			if _, err := meter.Publish(k.ctx(), "meters/7", []byte(reading)); err != nil {
				return err
			}
			acknowledged = append(acknowledged, reading)
		}
		return nil
	})
	// run starts the program, and ends it with a signal once the check passes.
	run := func(end syscall.Signal, check func() error) {
		cmd := k.program(pythons[i], "-E", "-c", program)
		k.must(cmd.Start())
		defer func() { _, _ = cmd.Process.Signal(end), cmd.Wait() }()
		k.eventually("the program has saved the readings", check)
	}
	// passes checks that the group has committed beyond a record that is written now.
	passes := func() func() error {
		mark := k.publish(meter, "meters/mark", "mark").Commit
		return func() error {
			positions, err := k.Admin.ConsumersOf(k.ctx(), "billing@meters", "")
			if err == nil && (len(positions) == 0 || positions[0].Position < mark) {
				return fmt.Errorf("the group has not committed %d", mark)
			}
			return err
		}
	}
	for _, end := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGTERM} {
		run(end, passes())
	}
	stop()
	k.must(writer.Wait())
	run(syscall.SIGTERM, passes())

	const query = `import sqlite3; print(*(r[0].decode() for r in sqlite3.connect("billing.db").execute("SELECT payload FROM readings ORDER BY number") if r[0] != b"mark"))`
	saved, err := k.program(pythons[i], "-E", "-c", query).Output()
	k.must(err)
	if got := strings.Fields(string(saved)); !slices.Equal(got, acknowledged) {
		t.Errorf("of %d readings, the table has %d: %.2000s", len(acknowledged), len(got), saved)
	}
}

func TestTheManualsKcatPrintsEveryRecordAndMovesNoPosition(t *testing.T) {
	if err := exec.Command("kcat", "-V").Run(); err != nil {
		t.Skipf("kcat is not installed: %v", err)
	}
	k := newKafkaRecipe(t)
	k.publish(k.client("gw-7", 1), "meters/7/energy", "43.0 kWh")
	for _, recipe := range quoted(t, "docs/manual/kafka.md", "```sh\n(kcat [^`]*)```") {
		if strings.Contains(recipe, " -G ") {
			t.Fatalf("kcat loses a record when it is stopped in a group: %s", recipe)
		}
		for range 2 {
			if printed, err := k.program("sh", "-c", recipe).Output(); err != nil || string(printed) != "gw-7 topic=meters/7/energy 43.0 kWh\n" {
				t.Errorf("%s printed %q: %v", recipe, printed, err)
			}
		}
	}
}
