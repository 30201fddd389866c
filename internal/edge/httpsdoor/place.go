package httpsdoor

import (
	"encoding/hex"
	"math"
	"strconv"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// groupsRead returns how many groups the caller reads. A gateway reads only the first, which has its commands.
func (c *caller) groupsRead() int {
	if c.identity.Role == edge.Gateway {
		return 1
	}
	return len(c.door.Groups)
}

// isStopped reports whether the edge knows that a group cannot answer now.
func (c *caller) isStopped(group int) bool {
	h := c.door.Groups[group].Hub
	defer h.Unlock()
	return h.Core.Uplink.Ready(h.Lock()) != nil
}

// place returns the call's cursor, with a number for each group that it reads. A cluster
// of one group also takes a commit number, in the parameter of this name.
func (c *call) place(number string) cursor.Cursor {
	id, _ := hex.DecodeString(c.door.Cluster)
	place := cursor.Cursor{Cluster: (*[16]byte)(id), After: make([]wire.Commit, c.groupsRead()), Marked: make([]bool, c.groupsRead())}
	given, err := cursor.Parse(c.query.Get("cursor"))
	switch oldest := len(given.After) == 0 || len(given.After) == 1 && given.After[0] == 0; {
	case !c.query.Has("cursor") && len(place.After) > 1:
		c.complain("this cluster has %d groups, so this call needs a cursor in place of %s: begin with cursor=0", len(place.After), number)
	case !c.query.Has("cursor"):
		place.After[0] = wire.Commit(c.queryNumber(number, 0, math.MaxUint64))
		place.Marked[0] = place.After[0] != 0 // a bare number cannot say
	case c.query.Has(number):
		c.complain("give cursor or %s, but not both", number)
	case err != nil:
		c.complain("%w", err)
	case given.Cluster != nil && *given.Cluster != *place.Cluster:
		c.complain("this is cluster %s, where a cursor of cluster %x has no meaning", c.door.Cluster, *given.Cluster)
	case !oldest && len(given.After) != len(place.After):
		c.complain("the cursor is of %d groups, and this reader has %d", len(given.After), len(place.After))
	default:
		copy(place.After, given.After)
		copy(place.Marked, given.Marked)
	}
	return place
}

// claim returns the share that the call names, and its holder. Either may be zero.
func (c *call) claim() (claim wire.Claim) {
	var err error
	if c.query.Has("share") {
		if claim.Share, err = wire.ParseShare(c.query.Get("share")); err != nil {
			c.complain("%w", err)
		}
	}
	if c.query.Has("holder") {
		claim.Holder, err = strconv.ParseUint(c.query.Get("holder"), 16, 64)
		if err != nil || claim.Holder == 0 || !c.query.Has("share") {
			c.complain("holder goes with share, and is the 16 hex digits that opening the share gave")
		}
	}
	return claim
}
