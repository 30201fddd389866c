package httpsdoor

import (
	"fmt"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
)

// regroup makes a consumer a guest of any groups that splits have added, and reports whether there were some.
func (c *caller) regroup() bool {
	layout := c.door.Groups.Now()
	if layout == c.layout || c.identity.Role == edge.Gateway {
		return false
	}
	c.layout, c.heard = layout, layout.Extend(c.heard)
	for group := len(c.guests); group < len(layout.Set); group++ {
		c.guests = append(c.guests, layout.Set[group].GuestSince(c.identity, c.heard[group], c))
	}
	return true
}

// grown is closed when regroup has something to do.
func (c *caller) grown() <-chan struct{} {
	if c.identity.Role == edge.Gateway {
		return nil
	}
	return c.layout.Grown
}

func (c *caller) knownGroups() wire.Groups {
	if c.identity.Role == edge.Gateway {
		return wire.Groups{Count: 1}
	}
	return c.layout.Map.ForReaders()
}

// widen gives a cursor a place in every group that the caller reads.
func (c *caller) widen(place *cursor.Merge) error {
	groups := c.knownGroups()
	err := place.Learn(groups)
	if err == nil {
		place.Widen(int(groups.Count))
	}
	return err
}

// awaitSplits is for a cursor with more groups than the caller knows of, which another edge may have given it. It
// returns once the edge knows of every split so far, or reports false if it cannot reach a group that may have had one.
func (c *call) awaitSplits() bool {
	for {
		reached := c.layout.Confirm(c.r.Context(), callTimeout)
		if !c.regroup() {
			return reached
		}
	}
}

func (c *call) obstacle() edge.Obstacle {
	if c.query.Has("cursor") || c.r.URL.Path == question.LastPath {
		return 0
	}
	return edge.NoCursor
}

// needsCursor refuses a commit number, in the parameter of this name, on a cluster of several groups.
func (c *call) needsCursor(number string) error {
	advice := "begin with cursor=0"
	if c.layout.Map.Roots == 1 {
		advice += fmt.Sprintf(", or go on after a commit number N from before the first split with cursor=%s.N", c.door.Cluster)
	}
	return fmt.Errorf("this cluster has %d groups, so this call needs a cursor in place of %s: %s", c.groupsRead(), number, advice)
}
