package admin

import (
	"context"
	"io"
	"os"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// VisitParent shows a successor's statement to the edges of the clusters that it replaces, as an edge and as a gateway would.
// Those credentials are made for the visit, and their keys are never stored. The folder's visitors reach the edges that know only a retired authority.
// It drops every error, since most clusters replace none, and an old edge is usually gone.
func VisitParent(ctx context.Context, c config.Cluster) {
	statement, err := os.ReadFile(folders.StatementPath(c))
	addresses, _ := folders.ParentEdges(c)
	if err != nil || len(addresses) == 0 {
		return
	}
	visitors, _ := folders.Visitors(c)
	if authority, err := c.Authority(); err == nil {
		replaced, _ := pki.Replaced(statement)
		if own, err := authority.For(c.ID).Issue(pki.Identity{Name: pki.VisitorName, Role: pki.RoleEdge, Replaces: replaced, Transient: true}); err == nil {
			visitors = slices.Insert(visitors, 0, own)
		}
		if gateway, err := authority.Issue(pki.Identity{Name: "harrowgate-successor", Role: pki.RoleGateway}); err == nil {
			visitors = append(visitors, gateway)
		}
	}
	var visits sync.WaitGroup
	for _, address := range addresses {
		visits.Go(func() { Visit(ctx, c.ID, visitors, address, statement) })
	}
	visits.Wait()
}

// Visit has each visitor make a handshake with the edge at an address. One whose certificate is no statement then shows the given one.
// Only the first visitor goes if nobody answers, or an edge of the successor does. So that one should be of the successor's present authority.
func Visit(ctx context.Context, successor config.ID, visitors []*pki.Credential, address string, statement []byte) {
	for _, visitor := range visitors {
		if host, answered := visit(ctx, visitor, address, statement); !answered || host == successor {
			return
		}
	}
}

// visit returns the cluster to which the edge claims to belong. It drops every error, since a replaced edge is usually gone.
func visit(ctx context.Context, visitor *pki.Credential, address string, statement []byte) (host config.ID, answered bool) {
	settings := visitor.ClientTLS(pki.RoleEdge)
	settings.VerifyConnection, settings.NextProtos = nil, wire.Protocols() // the statement is public, and nothing else is sent
	ctx, cancel := dial.WithTimeout(ctx, address, DefaultTimeout)
	defer cancel()
	conn, err := dial.TLS(ctx, address, settings)
	if err != nil {
		return host, false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if len(visitor.Replaces) == 0 {
		_, _ = conn.Write(wire.AppendReplaced(nil, statement))
	}
	_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before that is read
	edge, _ := pki.PeerIdentity(conn.ConnectionState())
	return edge.Cluster, true
}
