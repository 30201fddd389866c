// Package groups holds an edge's cores, one for each of the cluster's groups, and says
// which of them serves a connection. They share no lock, queue or link, so a group that
// has stopped delays no other.
package groups

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Group is the part of an edge that serves one group.
type Group struct {
	Hub   *hub.Hub
	Relay *reading.Relay
}

// A Set is all of an edge's groups, by index.
type Set []Group

// Home returns the group whose core greets a client. A gateway's follows from its name.
// Any can serve another client, once the edge has heard from it.
func (s Set) Home(id *edge.Identity) int {
	if id.Role == edge.Gateway {
		return wire.GroupOf(id.Name, len(s))
	}
	return max(0, slices.IndexFunc(s, Group.heard))
}

func (g Group) heard() bool {
	_, known := g.Hub.Date()
	return known
}

// CertificateTime is hub.Hub.CertificateTime, by the first group that has been heard.
func (s Set) CertificateTime() time.Time {
	return s[max(0, slices.IndexFunc(s, Group.heard))].Hub.CertificateTime()
}

// Undated reports that the edge has yet to hear the cluster's date.
func (s Set) Undated() bool { return !slices.ContainsFunc(s, Group.heard) }

// Heard returns the highest commit number that the edge has heard of in each group. No hub may be locked.
func (s Set) Heard() []wire.Commit {
	heard := make([]wire.Commit, len(s))
	for i, g := range s {
		heard[i] = g.lastHeard()
	}
	return heard
}

func (g Group) lastHeard() wire.Commit {
	g.Hub.Lock()
	defer g.Hub.Unlock()
	return g.Hub.Core.Uplink.Heard()
}

// Behind reports that requests are waiting for the edge's processors.
func (s Set) Behind() bool {
	return slices.ContainsFunc(s, func(g Group) bool { return g.Hub.Behind() })
}

// A Guest is a connection's presence in the core of a group that it reads, and that is not
// its home. Its methods must not be called with any hub locked.
type Guest struct {
	hub      *hub.Hub
	identity edge.Identity
	knew     wire.Commit
	closer   edge.Closer

	mu   sync.Mutex
	conn *edge.Conn // nil until Enter
	left bool
}

// Guest returns a guest that has yet to enter. closer is called, with the group's hub
// locked, if that group's core ends the connection.
func (g Group) Guest(identity edge.Identity, closer edge.Closer) *Guest {
	return g.GuestSince(identity, g.lastHeard(), closer)
}

// GuestSince is Guest for a client that may have sent requests since the edge had heard of a commit number.
func (g Group) GuestSince(identity edge.Identity, knew wire.Commit, closer edge.Closer) *Guest {
	return &Guest{hub: g.Hub, identity: identity, knew: knew, closer: closer}
}

// Enter must succeed before a read, so that a revocation in the group that is read
// ends the reading, even if the home group does not have it. It may be repeated.
func (g *Guest) Enter() (refusal *wire.Error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.left:
		return &wire.Error{Code: wire.CodeBusy, Text: "the connection has ended"}
	case g.conn == nil:
		g.conn, refusal = g.hub.Core.OpenGuest(g.hub.Lock(), g.identity, g.knew, g.closer)
		g.hub.Unlock()
	}
	return refusal
}

// Position takes a request for which the home core has set Outcome.Elsewhere. The asker
// gets one answer, with the group's hub locked. It returns Outcome.Pause.
func (g *Guest) Position(r *edge.Request, asker edge.Asker) (time.Duration, *wire.Error) {
	if refusal := g.Enter(); refusal != nil {
		return 0, refusal
	}
	defer g.hub.Unlock()
	return g.hub.Core.Receive(g.hub.Lock(), g.conn, r, asker).Pause, nil
}

// Leave ends the guest's presence. A nil Guest has none.
func (g *Guest) Leave() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn != nil && !g.left {
		g.hub.Core.Closed(g.hub.Lock(), g.conn)
		g.hub.Unlock()
	}
	g.left = true
}
