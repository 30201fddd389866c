package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// keptLineups is what an edge has heard of a group's lineups. So it needs no new node.toml after a resize.
type keptLineups struct {
	History ID          `json:"history"`
	Current wire.Lineup `json:"current"`
	Next    wire.Lineup `json:"next"`
}

func (e Edge) lineupsFile(group int) string {
	return filepath.Join(e.Dir, fmt.Sprintf("lineup-%d.json", group))
}

func (e Edge) history(group int) ID {
	g, _ := e.Group(group)
	return cmp.Or(g.ID, e.Cluster)
}

// Lineups returns the latest lineup that the edge's folder knows to have served a group, and any later one that may serve it now.
func (e Edge) Lineups(group int) (current, next wire.Lineup) {
	r := e.Resized.Of(group)
	_, links := e.Group(group)
	known := []wire.Lineup{{Number: uint16(r.Lineup), Size: uint8(len(links)), Begun: r.Other == nil || r.Other.Number > r.Lineup}}
	if o := r.Other; o != nil {
		known = append(known, wire.Lineup{Number: uint16(o.Number), Size: uint8(len(o.Replicas)), Begun: o.Number < r.Lineup, Addresses: o.Text()})
	}
	var kept keptLineups
	// Without this file the edge learns the same from any replica that it reaches.
	if _, err := ReadSummed(e.lineupsFile(group), &kept); err == nil && kept.History == e.history(group) {
		known = append(known, slices.DeleteFunc([]wire.Lineup{kept.Current, kept.Next}, func(l wire.Lineup) bool {
			_, err := e.linksOf(l)
			return err != nil
		})...)
	}
	for _, l := range known {
		if l.Begun && (current.Size == 0 || l.Number > current.Number) {
			current = l
		}
	}
	for _, l := range known {
		if l.Number > max(current.Number, next.Number) {
			next = l
		}
	}
	return current, next
}

// KeepLineups saves what Lineups is to return.
func (e Edge) KeepLineups(group int, current, next wire.Lineup) error {
	return WriteSummed(e.lineupsFile(group), keptLineups{e.history(group), current, next})
}

func (Edge) linksOf(m wire.Lineup) ([]string, error) {
	l, err := ParseLineup(m.Addresses)
	if err == nil && (l.Number != int(m.Number) || len(l.Replicas) != int(m.Size)) {
		err = fmt.Errorf("the addresses of lineup %d are not those of %d replicas", m.Number, m.Size)
	}
	return collect(l.Replicas, func(r ReplicaAddresses) string { return r.Link }), err
}

// OpenBookOf is OpenBook for any lineup.
func (e Edge) OpenBookOf(group int, m wire.Lineup) (*Book, error) {
	r := e.Resized.Of(group)
	if l, err := ParseLineup(m.Addresses); int(m.Number) == r.Lineup && (err != nil || l.Since == r.Since) {
		return e.OpenBook(group)
	}
	links, err := e.linksOf(m)
	if err != nil {
		return nil, err
	}
	return e.openBook(group, int(m.Number), links, nil)
}
