package admin

import (
	"context"
	"io"
	"os"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// VisitParent shows a successor's statement to the edges of the clusters that it replaces, as a gateway would. An edge of
// version 0.5.0 takes it from nobody else. The gateway's credential is made for the visit, and its key is never stored.
// It drops every error, since most clusters replace none, and an old edge is usually gone.
func VisitParent(ctx context.Context, c config.Cluster) {
	statement, err := os.ReadFile(c.StatementPath())
	addresses, _ := c.ParentEdges()
	if err != nil || len(addresses) == 0 {
		return
	}
	authority, err := c.Authority()
	if err != nil {
		return
	}
	visitor, err := authority.Issue(pki.Identity{Name: "harrowgate-successor", Role: pki.RoleGateway})
	if err != nil {
		return
	}
	settings := visitor.ClientTLS(pki.RoleEdge)
	settings.VerifyConnection, settings.NextProtos = nil, wire.Protocols() // the statement is public, and nothing else is sent
	var visits sync.WaitGroup
	for _, address := range addresses {
		visits.Go(func() {
			ctx, cancel := dial.WithTimeout(ctx, address, DefaultTimeout)
			defer cancel()
			if conn, err := dial.TLS(ctx, address, settings); err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, _ = conn.Write(wire.AppendReplaced(nil, statement))
				_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before the frame is read
			}
		})
	}
	visits.Wait()
}
