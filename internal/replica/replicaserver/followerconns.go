package replicaserver

import (
	"slices"
	"sync"
)

// maxFollowerConns bounds one certificate's connections as a follower. Any spare may make those, and a true follower needs a few.
const maxFollowerConns = 16

// followerConns has the connections of each follower, oldest first. It is safe for concurrent use.
type followerConns struct {
	mu       sync.Mutex
	byHolder map[string][]*conn
}

// add returns the connection that must give way to c, or nil. The oldest does, since it may be of a machine that has died.
func (f *followerConns) add(c *conn) (oldest *conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byHolder == nil {
		f.byHolder = map[string][]*conn{}
	}
	holder := c.peer.Holder()
	if conns := f.byHolder[holder]; len(conns) == maxFollowerConns {
		oldest, f.byHolder[holder] = conns[0], conns[1:]
	}
	f.byHolder[holder] = append(f.byHolder[holder], c)
	return oldest
}

func (f *followerConns) remove(c *conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	holder := c.peer.Holder()
	if f.byHolder[holder] = slices.DeleteFunc(f.byHolder[holder], func(other *conn) bool { return other == c }); len(f.byHolder[holder]) == 0 {
		delete(f.byHolder, holder)
	}
}
