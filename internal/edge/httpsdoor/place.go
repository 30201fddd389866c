package httpsdoor

import (
	"encoding/hex"
	"fmt"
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
	return len(c.layout.Set)
}

// isStopped reports whether the edge knows that a group cannot answer now.
func (c *caller) isStopped(group int) bool {
	h := c.layout.Set[group].Hub
	defer h.Unlock()
	return h.Core.Uplink.Ready(h.Lock()) != nil
}

// An otherClusterError refuses a cursor, and has one that skips nothing in this cluster.
type otherClusterError struct{ given, resume cursor.Cursor }

func (e *otherClusterError) Error() string {
	return fmt.Sprintf("this is cluster %x, where a cursor of cluster %x has no meaning", *e.resume.Cluster, *e.given.Cluster)
}

// place returns the call's cursor, with a place for each group that it reads. A cluster
// of one group also takes a commit number, in the parameter of this name.
func (c *call) place(number string) cursor.Merge {
	id, _ := hex.DecodeString(c.door.Cluster)
	cluster := (*[16]byte)(id)
	given, err := cursor.ParseMarked(c.query.Get("cursor"))
	switch c.regroup(); {
	case !c.query.Has("cursor") && c.groupsRead() > 1:
		c.complain("%w", c.needsCursor(number))
	case !c.query.Has("cursor"):
		given.Groups = []wire.Place{{After: wire.Commit(c.queryNumber(number, 0, math.MaxUint64))}}
	case c.query.Has(number):
		c.complain("give cursor or %s, but not both", number)
	case err != nil:
		c.complain("%w", err)
	case given.Cluster != nil && *given.Cluster != *cluster:
		c.complain("%w", &otherClusterError{given, given.In(*cluster, c.knownGroups())})
	case len(given.Groups) > c.groupsRead() && c.identity.Role != edge.Gateway && !c.awaitSplits() && len(given.Groups) > c.groupsRead():
		c.complain("%w", &wire.Error{Code: wire.CodeBusy, Text: "the cursor is of more groups than this edge knows of, and it cannot reach them all; try again, or try another edge"})
	}
	place := cursor.NewMerge(given)
	if err := c.widen(&place); err != nil {
		c.complain("%w", err)
	}
	place.Cluster = cluster
	return place
}

// placeIn returns the place after a commit number of an answer. A refusal in format 4 has no place that skips its loss.
func placeIn(answer *wire.Delivery, after wire.Commit) wire.Place {
	if answer.View == 0 && answer.Result == wire.Truncated {
		return wire.Place{Accepted: wire.BeforeFormat5}.At(after)
	}
	return answer.PlaceAt(after)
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
