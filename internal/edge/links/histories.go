package links

import (
	"cmp"

	"corvale.example/harrowgate/internal/ops/config"
)

// History returns the one of their group that the links are for.
func (s *Links) History() config.ID { return cmp.Or(s.hub.Core.Group().ID, s.config.Cluster) }
