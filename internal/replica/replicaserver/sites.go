package replicaserver

import (
	"context"
	"strings"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// recordSites has the primary log the site that a replica has brought to its host, if the directory has none for that.
// The command that sent it there may have reached no primary.
func (s *server) recordSites(ctx context.Context) {
	var facts []directory.Fact
	s.enter(func() {
		known, leads := s.node.PrimaryDirectory()
		for _, at := range s.book.Moves() {
			fact := admin.HostSite{Host: strings.ToLower(config.Host(at.Peer)), Site: at.Site}.Provisional()
			if leads && at.Site != "" && fact.Validate() == nil && known.Get(fact.Key).Stamp == 0 {
				facts = append(facts, fact)
			}
		}
	})
	if len(facts) > 0 {
		_, _ = s.commit(ctx, func() error { return backend{s}.check(admin.Change{}) }, broker.AppendAdopt(nil, facts, nil), len(facts)) // it tries again
	}
}
