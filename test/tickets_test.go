package test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// storedKeys returns each replica's file of locked ticket keys, once all differ from old.
func (c *cluster) storedKeys(old [][]byte) (files [][]byte) {
	c.eventually("every replica has stored the ticket keys", func() error {
		files = nil
		for i := range c.Replicas {
			file, err := os.ReadFile(filepath.Join(c.Config.ReplicaDir(i), "tickets.locked"))
			if err != nil || old != nil && bytes.Equal(file, old[i]) {
				return errors.Join(err, errors.New("one has not"))
			}
			files = append(files, file)
		}
		return nil
	})
	return files
}

func (c *cluster) cutPower(meanwhile func()) {
	c.must(local.Each(c.Edges, (*local.Node).Kill), c.EachReplica((*local.Replica).Kill))
	meanwhile()
	c.must(local.Each(c.Edges, (*local.Node).Start), c.EachReplica((*local.Replica).Start))
}

func TestTicketsOutlastAPowerCutToEveryNode(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	s := c.sealer(c.issue("meter", pki.RoleGateway))
	c.storedKeys(nil)
	for range 2 {
		c.cutPower(func() {})
		for edge := range c.Edges {
			c.eventually("the edge answers the old ticket", func() error {
				switch s.exchange(edge, new(wire.Ping)).Kind {
				case seal.Hint:
					t.Fatal("the gateway was told to get a new ticket")
				case seal.Answered:
					return nil
				default:
				}
				return errors.New("it does not")
			})
		}
	}
}

func TestStoredKeysDoNotUndoTheRevocationOfAnEdge(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	s, old := c.sealer(c.issue("meter", pki.RoleGateway)), c.storedKeys(nil)
	c.command(argv("credential revoke edge-1"))
	c.storedKeys(old)
	c.cutPower(func() {
		for i, file := range old {
			c.must(os.WriteFile(filepath.Join(c.Config.ReplicaDir(i), "tickets.locked"), file, 0o600))
		}
	})
	s.awaitReply(0, seal.Hint, 0)
	c.throughout(time.Second, func() error {
		if s.exchange(0, new(wire.Ping)).Kind == seal.Answered {
			return errors.New("the old ticket works again")
		}
		return nil
	})
}
