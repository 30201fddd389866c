package admin

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/pki"
)

// edgesGrace is how much longer than the replicas the edges may take to tell of salvages. A frozen edge costs a command no more than that.
const edgesGrace = 100 * time.Millisecond

// askEdgesOfSalvages begins to add to a book what the edges of a cluster with several groups know. The replicas of the other groups know the same,
// unless they are down or replaced too. The function that it returns ends the asking.
func askEdgesOfSalvages(ctx context.Context, c config.Cluster, credential *pki.Credential, patience time.Duration, stated *salvaged.Book) (await func()) {
	if c.GroupCount() == 1 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		edges := newNodes(credential.ClientTLS(pki.RoleEdge), c.HTTPSAddresses())
		defer edges.http.CloseIdleConnections()
		for _, a := range askWhereabouts(ctx, edges, patience) {
			_ = stated.Learn(a.Value.Salvaged) // what proves nothing is left out
		}
	}()
	return func() {
		defer cancel()
		defer time.AfterFunc(edgesGrace, cancel).Stop()
		<-done
	}
}

// withStatedHistories returns a cluster's file with each history that a book shows to be replaced changed to the later one.
func withStatedHistories(c config.Cluster, stated *salvaged.Book) config.Cluster {
	for group := range c.Groups {
		if latest, _ := stated.Latest(group); latest.Follows(c.History(group)) {
			c = c.WithHistory(group, latest)
		}
	}
	return c
}
