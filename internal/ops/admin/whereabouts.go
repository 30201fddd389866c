package admin

import (
	"context"
	"errors"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

// pathWhereabouts is where an edge gives its Whereabouts, even while no replica serves.
const pathWhereabouts = "/v1/admin/groups"

// Whereabouts is what an edge knows of where the groups are, for operators whose folders are older.
type Whereabouts struct {
	Lineups   map[int]string             `json:"lineups,omitempty"`   // the config.Lineup.Text of each group that has been resized
	Splits    config.GroupMap            `json:"splits,omitzero"`     // if there has been one
	Moves     map[int][]config.Residence `json:"moves,omitempty"`     // of each group whose replicas have moved
	Histories []config.ID                `json:"histories,omitempty"` // the one that the edge is set up for, of each group
	Salvaged  []byte                     `json:"salvaged,omitempty"`  // its salvaged.Book
}

// EdgeWhereabouts asks the edge at a place.
func (c *Client) EdgeWhereabouts(ctx context.Context, place int) (Whereabouts, error) {
	return ask[Whereabouts](ctx, c.edges, place, c.Timeout, pathWhereabouts, nil)
}

func askWhereabouts(ctx context.Context, edges nodes, patience time.Duration) []Answer[Whereabouts] {
	answers := make([]Answer[Whereabouts], len(edges.homes))
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() {
			a := &answers[i]
			a.Value, a.Err = ask[Whereabouts](ctx, edges, i, patience, pathWhereabouts, nil)
			if _, answered := errors.AsType[*remoteError](a.Err); answered { // an edge of 0.7.0 has them only in its status
				a.Value, a.Err = ask[Whereabouts](ctx, edges, i, patience, EdgeStatusPath, nil)
			}
		})
	}
	asking.Wait()
	return answers
}
