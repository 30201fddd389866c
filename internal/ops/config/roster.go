package config

// A Roster is what an edge's node.toml says of the groups.
type Roster struct {
	Groups                     []ID
	Resized                    Resizes
	Splits                     []Split
	Replicas, Former, Commands []string
}

// Roster returns that of the cluster's edges.
func (c Cluster) Roster() Roster {
	return Roster{c.Groups, c.Resized, c.Splits, c.linkAddresses(), c.formerLinks(), c.Commands}
}

// SetRoster replaces what e says of the groups.
func (e *Edge) SetRoster(r Roster) {
	e.Groups, e.Resized, e.Replicas, e.Former = r.Groups, r.Resized, r.Replicas, r.Former
	if e.Splits = r.Splits; len(r.Splits) > 0 {
		e.Commands = r.Commands
	}
}

// Extend puts the roster in an edge's folder, if that lists fewer groups.
func (r Roster) Extend(edgeDir string) error {
	e := Edge{Dir: edgeDir}
	return rewrite(edgeDir, &e, func() {
		if len(e.Splits) < len(r.Splits) {
			e.SetRoster(r)
		}
	})
}
