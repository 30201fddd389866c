package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// leadInTurn makes each replica the primary, and has it commit a write.
func (c *cluster) leadInTurn() {
	c.t.Helper()
	for _, r := range c.Replicas {
		c.ready()
		if primary, _ := c.roles(); primary != r {
			c.command([]string{"handover", "--to", r.Name})
		}
		c.store("under-"+r.Name, 1)
		c.expectUnsure(false)
	}
}

func TestOneCopyAmongOriginalsIsNoRestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("first", 1)
	c.agree()
	moved := c.Replicas[1]
	c.must(c.EachReplica((*local.Replica).Kill), moved.RestoreDisk(c.copyDisk(moved)), c.EachReplica((*local.Replica).Start))
	c.leadInTurn()
}

func TestCopiesBesideAnEmptyDiskAreARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("first", 1)
	c.backUpWith(func(r *local.Replica) {
		if r.Index == 1 {
			c.must(r.EmptyDisk())
		}
	})()
	c.store("second", 1)
	c.expectUnsure(true)
}

// The connection is older than the copies, and its unfinished message is newer than the restore.
func TestARestoreIsDeclaredOnce(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	credential := c.issue("gw", pki.RoleGateway)
	p := c.connectMQTT(credential, 0)
	c.backUp()()
	c.command(argv("status --wait --timeout 1m"))
	message := p.Publish(nil, 2, 1, "t", []byte("pulse"))
	p.ask(message, mqtt.PubRec)
	c.leadInTurn()

	p = c.connectMQTT(credential, 0)
	message[0] |= 8 // DUP
	p.ask(message, mqtt.PubRec)
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("last", 1)[0]); slices.Contains(got[1:], "pulse") {
		t.Errorf("one message was sent, and the log holds %q", got)
	}
}

func TestAPowerCutAfterChownIsNoRestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("first", 1)
	c.must(c.EachReplica((*local.Replica).Kill))
	for _, r := range c.Replicas {
		marker := filepath.Join(r.Data, "original")
		c.must(os.Chown(marker, os.Getuid(), os.Getgid()), os.Chmod(marker, 0o640), os.Chtimes(marker, time.Unix(1, 0), time.Unix(1, 0)))
	}
	c.must(c.EachReplica((*local.Replica).Start))
	c.store("second", 1)
	c.expectUnsure(false)
}
