package admin

import (
	"context"
	"crypto/tls"
	"io"
	"os"
	"sync"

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
	dialer := tls.Dialer{Config: visitor.ClientTLS(pki.RoleEdge)}
	dialer.Config.VerifyConnection, dialer.Config.NextProtos = nil, wire.Protocols() // the statement is public, and nothing else is sent
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	var visits sync.WaitGroup
	for _, address := range addresses {
		visits.Go(func() {
			if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, _ = conn.Write(wire.AppendReplaced(nil, statement))
				_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before the frame is read
			}
		})
	}
	visits.Wait()
}
