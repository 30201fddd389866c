package groups

import "corvale.example/harrowgate/internal/proto/wire"

// A Child is an edge's part for a group that a split makes: a core, and links to that group's first replicas.
type Child interface {
	// Serve has it take its gateways, as the child of a map's last split.
	Serve(*wire.Map)
	// Discard ends it, since its split has been called off.
	Discard()
}

// Growth decides what an edge does about splits. It links to a planned child ahead of time, so that moved gateways wait
// only for an election. It does no I/O, and is not safe for concurrent use.
type Growth struct {
	Map *wire.Map // with every split whose child serves
	// Open links to the child of a map's last split.
	Open func(*wire.Map) (Child, error)

	parents [wire.MaxGroups]parent
}

type parent struct {
	given   uint16 // see wire.Splits
	planned Child
	lineup  wire.Lineup // of that
}

func (p *parent) discard() {
	if p.planned != nil {
		p.planned.Discard()
		p.planned = nil
	}
}

// Learn takes a frame from a replica of a group, which may lag. The host passes on that replica's next frame only when this has returned.
func (g *Growth) Learn(from int, m wire.Splits) (err error) {
	done := m.Done()
	for had := g.Map.Version(); had < done.Version(); had++ {
		if err := g.adopt(&wire.Map{Roots: done.Roots, Splits: done.Splits[: had+1 : had+1], Commands: done.Commands}); err != nil {
			return err
		}
	}
	p := &g.parents[from]
	if from >= g.Map.Count() || m.Given < p.given { // a planned child has its parent's state
		return nil
	}
	news := m.Given > p.given
	if p.given = m.Given; news || !m.Planned {
		p.discard()
	}
	if next := m.Map.SplitOf(g.Map.Count()); news && next != nil && next.Parent == from {
		p.planned, err = g.Open(m.Map)
		p.lineup = next.Lineup
	}
	return err
}

func (g *Growth) adopt(m *wire.Map) (err error) {
	made := m.SplitOf(m.Count() - 1)
	p := &g.parents[made.Parent]
	if p.lineup != made.Lineup {
		p.discard()
	}
	child := p.planned
	if child == nil {
		if child, err = g.Open(m); err != nil {
			return err
		}
	}
	g.Map, p.planned = m, nil
	child.Serve(m)
	return nil
}
