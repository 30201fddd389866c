package admin

import (
	"context"
	"io"
	"os"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// VisitParent shows a successor's statement to the edges of the clusters that it replaces, as a gateway would.
// The gateway's credential is made for the visit, and its key is never stored. The folder's visitors reach those that know only a retired authority.
// It drops every error, since most clusters replace none, and an old edge is usually gone.
func VisitParent(ctx context.Context, c config.Cluster) {
	statement, err := os.ReadFile(folders.StatementPath(c))
	addresses, _ := folders.ParentEdges(c)
	if err != nil || len(addresses) == 0 {
		return
	}
	visitors, _ := folders.Visitors(c)
	if authority, err := c.Authority(); err == nil {
		if gateway, err := authority.Issue(pki.Identity{Name: "harrowgate-successor", Role: pki.RoleGateway}); err == nil {
			visitors = append(visitors, gateway)
		}
	}
	var visits sync.WaitGroup
	for _, address := range addresses {
		for _, visitor := range visitors {
			visits.Go(func() { Visit(ctx, visitor, address, statement) })
		}
	}
	visits.Wait()
}

// Visit makes a handshake with an edge of a replaced cluster, and shows it a statement, unless the visitor's
// certificate is one. It drops every error, since such an edge is usually gone.
func Visit(ctx context.Context, visitor *pki.Credential, address string, statement []byte) {
	settings := visitor.ClientTLS(pki.RoleEdge)
	settings.VerifyConnection, settings.NextProtos = nil, wire.Protocols() // the statement is public, and nothing else is sent
	ctx, cancel := dial.WithTimeout(ctx, address, DefaultTimeout)
	defer cancel()
	conn, err := dial.TLS(ctx, address, settings)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if len(visitor.Replaces) == 0 {
		_, _ = conn.Write(wire.AppendReplaced(nil, statement))
	}
	_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before that is read
}
