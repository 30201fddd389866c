package broker

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var releasedSeeds = flag.Int("released-seeds", 6, "how many runs of the release's simulator to replay, for each theme")

// A releasedStep is one entry as a release applied it. testdata/record.go.txt writes these.
type releasedStep struct {
	Log    int
	Before []byte // a checkpoint, with a log's first entry
	Entry  []byte
	After  []byte // a checkpoint, now and then
	Digest uint64
}

// Replicas of the last release and of this build apply one log during an upgrade. Here the release's own
// simulator makes the logs, and this build must reach the same digests and write the same checkpoints.
func TestAReleasesLogsGiveItsState(t *testing.T) {
	source := releases.Unpack(t, releases.Format7)
	recorder, err := filepath.Abs("testdata/record.go.txt")
	if err != nil {
		t.Fatal(err)
	}
	source.Shell(t, `cp "$1" internal/lab/sim/record.go
		sed -i.old 's/o.reference.Apply(e, parts)/applyAndRecord(o.reference, e, parts)/' internal/lab/sim/oracle.go`, recorder)
	simulator := source.Build(t, "harrowgate-sim")
	for _, theme := range []string{"mqtt", "commands", "readers", "kafka", "split", "gateways", "growth", "upgrade", "full-disk,mqtt", "salvage", "archive", "healing", "fences", "receipts"} {
		t.Run(theme, func(t *testing.T) {
			t.Parallel()
			steps, sent, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = steps.Close() }()
			run := exec.CommandContext(t.Context(), simulator, "-focus", theme, "-seeds", fmt.Sprint(*releasedSeeds))
			var report strings.Builder
			run.Stdout = &report
			run.ExtraFiles, run.Env = []*os.File{sent}, append(os.Environ(), "GOMAXPROCS=1")
			if err := errors.Join(run.Start(), sent.Close()); err != nil {
				t.Fatal(err)
			}
			if compared := replayReleased(t, gob.NewDecoder(bufio.NewReader(steps))); compared == 0 {
				t.Error("no checkpoint was compared")
			}
			// The release's own oracle fails seed 1 of one theme: see journal/bugs/open-seeds.md. This build must still apply that log alike.
			if err := run.Wait(); err != nil && theme != "gateways" || !strings.Contains(report.String(), fmt.Sprint(*releasedSeeds, " seeds from 1,")) {
				t.Errorf("the release's simulator failed: %v\n%s", err, &report)
			}
		})
	}
}

// replayReleased returns how many checkpoints it has compared. It goes on from every other one, as a restart would.
func replayReleased(t *testing.T, steps *gob.Decoder) (compared int) {
	brokers := map[int]*Broker{}
	load := func(log int, image []byte) {
		b, err := Load(bytes.NewReader(image))
		if err != nil {
			t.Fatalf("log %d: %v", log, err)
		}
		brokers[log] = b
	}
	for {
		var step releasedStep
		if err := steps.Decode(&step); errors.Is(err, io.EOF) {
			return compared
		} else if err != nil {
			t.Fatal(err)
		}
		if step.Before != nil {
			load(step.Log, step.Before)
		}
		e, err := vsr.DecodeEntry(step.Entry)
		if err != nil {
			t.Fatal(err)
		}
		b := brokers[step.Log]
		if b.Apply(e, nil); b.Digest() != step.Digest {
			t.Fatalf("log %d, op %d: the digest is not the release's", step.Log, e.Op)
		}
		if step.After == nil {
			continue
		}
		if !bytes.Equal(checkpointOf(t, b), step.After) {
			t.Fatalf("log %d, op %d: the checkpoint is not the release's", step.Log, e.Op)
		}
		if compared++; compared%2 == 0 {
			load(step.Log, step.After)
		}
	}
}
