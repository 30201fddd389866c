package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

const (
	pathDirectory = "/v1/directory"
	// maxAdopt bounds the facts in one change.
	maxAdopt = 64
	// maxSites bounds the hosts in one.
	maxSites = directory.MaxChanges
	// peekTimeout is how long a command that only reads waits for the directory.
	peekTimeout = 500 * time.Millisecond
)

// A Directory is one replica's copy of the cluster's facts.
type Directory struct {
	Facts []directory.Fact `json:"facts"`
	// Linked has the ids of the edges that are connected to the replica.
	Linked []int `json:"linked_edges"`
}

// A DirectoryChange does one thing. Only the first group takes any but Adopt.
type DirectoryChange struct {
	AddEdge    *Edge `json:"add_edge,omitempty"`
	RemoveEdge *int  `json:"remove_edge,omitempty"`
	// KafkaTopic defines one, or removes it if it has no shares.
	KafkaTopic *wire.KafkaTopic `json:"kafka_topic,omitempty"`
	Sites      []HostSite       `json:"sites,omitempty"`
	// Adopt gives a group facts that another has logged. It would get them by itself, but only while an edge runs.
	Adopt []directory.Fact `json:"adopt,omitempty"`
}

// An Edge is what the directory knows of one.
type Edge struct {
	ID int `json:"id"`
	// Addresses is nil if only the id is known to have been given out.
	Addresses *config.EdgeAddresses `json:"addresses,omitempty"`
	// Request tells a repeat of one operator's request from another's for the same id and addresses.
	Request string `json:"request,omitempty"`
	Removed bool   `json:"-"`
}

// Decision returns what the first group is to decide, or nil if the change is for any group to adopt.
func (c DirectoryChange) Decision() []directory.Change {
	switch {
	case c.AddEdge != nil:
		value, _ := json.Marshal(c.AddEdge)
		return []directory.Change{{Verb: directory.Create, Key: directory.EdgeKey(c.AddEdge.ID), Value: string(value)}}
	case c.KafkaTopic != nil:
		return []directory.Change{directory.SetKafkaTopic(*c.KafkaTopic)}
	case len(c.Sites) > 0:
		return siteChanges(c.Sites)
	case c.RemoveEdge != nil:
		return []directory.Change{{Verb: directory.Retire, Key: directory.EdgeKey(*c.RemoveEdge)}}
	}
	return nil
}

func (c DirectoryChange) validate() (err error) {
	kinds := wire.Flag(c.AddEdge != nil, 1) + wire.Flag(c.RemoveEdge != nil, 1) + wire.Flag(c.KafkaTopic != nil, 1) + wire.Flag(len(c.Adopt) > 0, 1)
	if kinds+wire.Flag(len(c.Sites) > 0, 1) != 1 || len(c.Adopt) > maxAdopt || len(c.Sites) > maxSites {
		return fmt.Errorf("a change to the directory adds an edge, removes one, sets a Kafka topic or up to %d sites, or brings up to %d facts", maxSites, maxAdopt)
	}
	if c.KafkaTopic != nil {
		return directory.CheckKafkaTopic(*c.KafkaTopic)
	}
	for _, change := range c.Decision() {
		if len(c.Sites) > 0 {
			err = errors.Join(err, directory.Fact{Key: change.Key, Value: change.Value, Stamp: 1}.Validate())
		} else if _, valid := directory.EdgeID(change.Key); !valid || len(change.Value) > directory.MaxValue {
			return fmt.Errorf("%s is no edge, or its addresses are too long", change.Key)
		}
	}
	for _, f := range c.Adopt {
		err = errors.Join(err, f.Validate())
	}
	return err
}

// Edges returns every edge that has ever been given an id, by that id.
func (d Directory) Edges() map[int]Edge {
	edges := map[int]Edge{}
	for _, f := range d.Facts {
		if id, isEdge := directory.EdgeID(f.Key); isEdge {
			var e Edge
			_ = json.Unmarshal([]byte(f.Value), &e) // one that is removed has no value
			e.ID, e.Removed = id, f.Retired()
			edges[id] = e
		}
	}
	return edges
}

func (s *server) directory(ctx context.Context, _ call[struct{}]) (Directory, error) {
	return s.backend.Directory(ctx)
}

// Directory asks the primary.
func (c *Client) Directory(ctx context.Context) (Directory, error) {
	return askPrimary[Directory](ctx, c, pathDirectory, nil)
}

// PeekDirectory returns the copy of whichever replica of the cluster answers first, which may be a
// moment old. It waits for no primary, and returns an empty one if no replica answers soon.
func (gs Groups) PeekDirectory(ctx context.Context) Directory {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, asked := make(chan Answer[Directory]), 0
	for _, c := range gs {
		for index := range c.replicas.homes {
			asked++
			go func() {
				d, err := ask[Directory](ctx, c.replicas, index, peekTimeout, pathDirectory, nil)
				select {
				case answers <- Answer[Directory]{d, err}:
				case <-ctx.Done():
				}
			}()
		}
	}
	for range asked {
		select {
		case a := <-answers:
			if a.Err == nil {
				return a.Value
			}
		case <-ctx.Done():
		}
	}
	return Directory{}
}

// Adopt gives the group those of some facts that it lacks, and returns a commit number at or after them, or 0 if it lacked none.
func (c *Client) Adopt(ctx context.Context, facts []directory.Fact) (commit uint64, _ error) {
	has, err := c.Directory(ctx)
	if err != nil {
		return 0, err
	}
	own, err := directory.Directory{}.With(has.Facts...)
	if err != nil {
		return 0, err
	}
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(facts), func(f directory.Fact) bool { return !own.Lacks(f) }), maxAdopt) {
		changed, err := c.Commit(ctx, Change{Directory: &DirectoryChange{Adopt: chunk}})
		if err != nil {
			return 0, err
		}
		commit = changed.Commit
	}
	return commit, nil
}

// Configure changes the limits of every group. The first group decides, and a
// group that does not answer gets the change from the others once it is back.
func (gs Groups) Configure(ctx context.Context, limits Configure) error {
	change := Change{Configure: &limits}
	if err := change.Validate(); err != nil {
		return err
	}
	primary, err := gs[0].Primary(ctx)
	if err != nil && len(gs) > 1 {
		return fmt.Errorf("nothing was changed, because group 0 decides the limits: %w", err)
	} else if err != nil {
		return err
	}
	change.Since = primary.Commit
	if _, err := gs[0].Commit(ctx, change); err != nil || len(gs) == 1 {
		return err
	}
	decided, err := gs[0].Directory(ctx)
	if err == nil {
		_, err = AskGroups(gs, func(c *Client) (uint64, error) { return c.Adopt(ctx, decided.Facts) })
	}
	if err != nil {
		return fmt.Errorf("%w; the change is made, and a group that lacks it gets it from the others when it is back", err)
	}
	return nil
}

// UseEdges has the clients ask the edges of another version of the cluster's file. No call may be under way.
func (gs Groups) UseEdges(cluster config.Cluster) {
	for _, c := range gs {
		c.edges.homes = nil
		for _, address := range cluster.HTTPSAddresses() {
			c.edges.homes = append(c.edges.homes, &home{address: address})
		}
	}
}

// Primaries returns the status of each group's primary. If their limits differ because a change is on its way
// from one to another, it waits for that to arrive, for as long as ctx lets it.
func (gs Groups) Primaries(ctx context.Context) (primaries []Status, _ error) {
	var before [][]directory.Fact
	for {
		latest, err := AskGroups(gs, func(c *Client) (Status, error) { return c.Primary(ctx) })
		if err != nil && (primaries == nil || ctx.Err() == nil) {
			return nil, err
		} else if err != nil {
			return primaries, nil
		}
		primaries = latest
		differs := func(s Status) bool {
			return s.FixedLimits() != latest[0].FixedLimits() || s.Retention != latest[0].Retention
		}
		if !slices.ContainsFunc(latest, differs) {
			return latest, nil
		}
		after, err := AskGroups(gs, func(c *Client) ([]directory.Fact, error) {
			d, err := c.Directory(ctx)
			return d.Facts, err
		})
		// If all had the same facts both before and after they were asked, the difference is there to stay.
		moving := func(facts []directory.Fact) bool { return !slices.Equal(facts, after[0]) }
		if err == nil && before != nil && !slices.ContainsFunc(slices.Concat(before, after), moving) || !pause(ctx) {
			return latest, nil
		}
		before = after
	}
}
