package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/healing"
)

// No name server has the replicas' names. Each replica keeps its peers' addresses from an earlier run, and the spare has never dialled any.
func TestAReplicaIsRebuiltWhileNoNameCanBeLookedUp(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.EachReplica((*local.Replica).Stop))
	for _, r := range c.Replicas {
		file, kept := filepath.Join(r.Dir, config.NodeFile), map[string][]string{}
		text, listen, _ := strings.Cut(fileText(file), "[listen]")
		for _, peer := range c.Replicas {
			name := fmt.Sprint("r", peer.Index, "..invalid") // a resolver refuses it without asking anybody
			if text = strings.Replace(text, peer.Peer, strings.Replace(peer.Peer, "127.0.0.1", name, 1), 1); peer != r {
				kept[name] = []string{"127.0.0.1"}
			}
		}
		addresses, err := json.Marshal(kept)
		c.must(err, os.WriteFile(file, []byte(text+"[listen]"+listen), 0o600), os.WriteFile(filepath.Join(r.Dir, dial.File), addresses, 0o600))
	}
	c.must(c.EachReplica((*local.Replica).Start))
	c.ready()
	c.must(c.EnrolSpares(c.ctx(), 1, time.Second), c.Replicas[0].Kill())
	c.awaitSeats(1)
}

func TestASpareThatWasCopyingAtASalvageIsFreeAgainAndKeepsItsCopy(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.must(c.EnrolSpares(c.ctx(), 1, time.Hour))
	node, group := c.Spares()[0], c.Group(1)
	c.awaitHealing(1, "the group has the spare", func(s *healing.Status) bool { return len(s.Spares) == 1 })
	c.must(node.Stop(), local.Each(group, (*local.Replica).Kill))
	spare := c.giveSeat(node, group[0])

	c.command(argv("salvage 1-0 --timeout 1s"))
	c.must(local.Each(group, (*local.Replica).Start), c.Edges[0].Stop(), c.Edges[0].Start(), node.Start())
	c.eventually("the spare has set its copy aside", func() error {
		kept, _ := filepath.Glob(filepath.Join(node.Dir, "replaced-*", config.DataFolder))
		if _, err := os.Stat(spare.SeatDir()); err == nil || len(kept) != 1 {
			return errors.New("it has not")
		}
		return nil
	})
	c.eventually("the spare is free", func() error {
		out, err := c.tryCommand("heal")
		return errors.Join(err, mentions(out, listOf(healing.Free)))
	})
}

// A stolen spare can offer a free one a seat that no log has.
func TestASpareWithAFalseSeatIsFreeAgain(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.EnrolSpares(c.ctx(), 1, time.Hour))
	node := c.Spares()[0]
	c.must(node.Stop())
	spare := c.giveSeat(node, c.Replicas[0])
	c.must(node.Start())
	c.awaitHealing(0, "it is free again", func(s *healing.Status) bool {
		_, err := os.Stat(spare.SeatDir())
		return err != nil && len(s.Spares) == 1 && s.Spares[0].State == healing.Free
	})
}

// giveSeat puts in a stopped spare's folder the seat that a replica would offer for the last of its group.
func (c *cluster) giveSeat(node *local.Node, from *local.Replica) config.Spare {
	spare, err := config.LoadSpare(node.Dir)
	offering, loading := config.LoadReplica(from.Dir)
	c.must(err, loading)
	book, err := offering.OpenBook()
	c.must(err)
	c.must(spare.Take(offering.OfferSeat(book.Len()-1, 0, uint64(time.Now().UnixNano()), book)))
	return spare
}
