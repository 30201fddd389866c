package edgeserver

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// The old replicas of a salvaged group may come back at any time, and an operator's older folder would lead commands and backups to them.
// Nobody else knows where they are, so an edge of several groups notes where it has had replicas, and keeps visiting those of replaced histories.

// replicasSeenFile, in an edge's folder, has a sighting in each line.
const replicasSeenFile = "replicas-seen.txt"

// A sighting is an address at which the edge has looked for a replica of one history of a group.
type sighting struct {
	group   int
	history config.ID
	address string
}

func (s sighting) String() string { return fmt.Sprint(s.group, " ", s.history, " ", s.address) }

func parseSighting(line string) (s sighting, err error) {
	var history string
	if _, err = fmt.Sscan(line, &s.group, &history, &s.address); err == nil {
		err = s.history.UnmarshalText([]byte(history))
	}
	return s, err
}

// keepSalvaged saves the edge's salvaged.Book and its sightings, and shows the book to replaced replicas, until ctx ends.
func (s *server) keepSalvaged(ctx context.Context) {
	notes := config.Notes(filepath.Join(s.config.Dir, replicasSeenFile))
	var seen []sighting
	lines, _ := notes.Read() // the first Add reports the same error
	for _, line := range lines {
		if one, err := parseSighting(line); err == nil {
			seen = append(seen, one)
		}
	}
	for {
		next := time.After(visitPeriod)
		present, linked := s.sightings()
		var news []string
		for _, one := range present {
			if !slices.Contains(seen, one) {
				seen, news = append(seen, one), append(news, one.String())
			}
		}
		err := s.salvaged.Save()
		if len(news) > 0 {
			err = errors.Join(err, notes.Add(news...))
		}
		if err != nil {
			s.hub.Sparse.Warn("after a restart, this edge may not stop the old replicas of a salvaged group", "error", err)
		}
		s.visitReplaced(ctx, seen, linked)
		select {
		case <-ctx.Done():
			_ = s.salvaged.Save() // the replicas tell it again
			return
		case <-next:
		}
	}
}

// sightings returns where the edge now looks for replicas, and the addresses at which it has links.
// A cluster that has always had one group is salvaged only as a whole, and so needs none.
func (s *server) sightings() (present []sighting, linked map[string]bool) {
	groups, linked := s.links(), map[string]bool{}
	if _, split := s.salvaged.Latest(0); len(groups) == 1 && !split {
		return nil, nil
	}
	for index, group := range groups {
		for address, up := range group.Addresses() {
			present, linked[address] = append(present, sighting{index, group.History(), address}), linked[address] || up
		}
	}
	return present, linked
}

// visitReplaced visits each address of a replaced history once, unless a replica that serves this edge has taken it over.
func (s *server) visitReplaced(ctx context.Context, seen []sighting, linked map[string]bool) {
	var visits sync.WaitGroup
	visited := map[string]bool{}
	for _, one := range seen {
		if !linked[one.address] && !visited[one.address] && s.salvaged.Check(one.group, one.history) != nil {
			visited[one.address] = true
			visits.Go(func() { s.links()[0].ShowSalvages(ctx, one.address) })
		}
	}
	visits.Wait()
}
