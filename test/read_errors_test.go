package test

import (
	"errors"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAClusterComesBackOnceItsStorageCanBeReadAgain(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	g := c.gateway("meter").register(1)
	payloads := []string{"first", strings.Repeat("long ", 4000), "last"}
	for i, payload := range payloads {
		g.write(uint64(i+1), payload, wire.Applied)
	}
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.must(c.EachReplica(func(r *local.Replica) error { return errors.Join(r.FailReads("log-"), r.Start()) }))
	for _, r := range c.Replicas {
		c.eventually(r.Name+" reports the errors", func() error {
			if s := c.status(r); !strings.Contains(s.Waiting, "read errors") {
				return errors.New(s.Waiting)
			}
			return nil
		})
	}
	c.must(c.EachReplica(func(r *local.Replica) error { return r.FailReads("") }))
	c.expectRecords("", payloads...)
}

// The replica mends what it cannot read, so nothing else would show that its disk is failing.
func TestStatusWarnsOfReadErrorsThatHaveBeenMended(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	c.gateway("meter").register(1).write(1, "first", wire.Applied)
	sick := c.Replicas[1]
	if out, _ := c.tryCommand("status"); strings.Contains(out, "reads") {
		t.Fatalf("it warns before any error:\n%s", out)
	}
	c.must(sick.FailReads("log-"))
	c.eventually("the scrub has met an error", func() error {
		if s := c.status(sick); s.Counters.Repairs == 0 {
			return errors.New("nothing has been mended")
		}
		return nil
	})
	c.must(sick.FailReads(""))
	c.command(argv("status --wait --timeout 60s"))
	c.command(argv("status"), "the disk of replica-1 has failed", "reads")
}

func TestAResizeEndsThoughANewReplicaCannotReadItsMetaFiles(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	c.gateway("meter").register(1).write(1, "first", wire.Applied)
	made := c.planResize("resize 5")
	sick := made[0]
	c.must(sick.Start())
	c.eventually("it has its copy", func() error { return mentions(sick.LogTail(), []string{"replica started"}) })
	c.must(sick.Kill(), sick.FailReads("meta-"), local.Each(made, (*local.Replica).Start))
	c.finishResize()
	c.command(argv("status"), "the disk of replica-0 has failed")
	c.expectRecords("meter", "first")
}
