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
	c.must(c.EachReplica(func(r *local.Replica) error { return errors.Join(r.FailLogReads(true), r.Start()) }))
	for _, r := range c.Replicas {
		c.eventually(r.Name+" reports the errors", func() error {
			if s := c.status(r); !strings.Contains(s.Waiting, "read errors") {
				return errors.New(s.Waiting)
			}
			return nil
		})
	}
	c.must(c.EachReplica(func(r *local.Replica) error { return r.FailLogReads(false) }))
	c.expectRecords("", payloads...)
}
