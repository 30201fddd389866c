package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxUnsplittable bounds the readers that are listed. One is enough to stop a split.
	maxUnsplittable = 256
	// callerMemory is how long a reader over HTTPS stays listed, since it need not be connected between its calls.
	callerMemory = time.Minute
)

// An Obstacle is why a reader could not go on after a split. It is zero if the reader could.
type Obstacle uint8

// The obstacles.
const (
	NoCursor Obstacle = iota + 1
	oldClient
)

var obstacleTexts = [...]string{
	NoCursor:  "it goes by one commit number, and not by a cursor",
	oldClient: "its client is of version 0.4.0 or earlier",
}

// Unsplittable names a reader that a split would stop.
type Unsplittable struct {
	Name   string `json:"name"` // of its credential
	Reason string `json:"reason"`
}

// unsplittable keeps track of those readers.
type unsplittable struct {
	connected map[*Conn]Unsplittable
	left      map[Unsplittable]time.Duration // when each caller's connection ended
}

func (u *unsplittable) noteRead(conn *Conn) {
	obstacle := conn.merges.obstacle
	if conn.merges.groups != 0 && conn.terms == StreamTerms && conn.identity.Speaks < wire.Format5 {
		obstacle = oldClient
	}
	if obstacle == 0 {
		return
	}
	if u.connected == nil {
		u.connected, u.left = map[*Conn]Unsplittable{}, map[Unsplittable]time.Duration{}
	}
	u.connected[conn] = Unsplittable{conn.identity.Name, obstacleTexts[obstacle]}
}

func (u *unsplittable) closed(now time.Duration, conn *Conn) {
	reader, listed := u.connected[conn]
	delete(u.connected, conn)
	if listed && !conn.terms.Pipelined {
		if u.forget(now); len(u.left) < maxUnsplittable {
			u.left[reader] = now
		}
	}
}

func (u *unsplittable) forget(now time.Duration) {
	maps.DeleteFunc(u.left, func(_ Unsplittable, at time.Duration) bool { return now-at > callerMemory })
}

func (u *unsplittable) list(now time.Duration) []Unsplittable {
	u.forget(now)
	readers := slices.AppendSeq(slices.Collect(maps.Keys(u.left)), maps.Values(u.connected))
	slices.SortFunc(readers, func(a, b Unsplittable) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Reason, b.Reason))
	})
	readers = slices.Compact(readers)
	return readers[:min(len(readers), maxUnsplittable)]
}
