package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestABriefAdvanceMovesOnlyThePositionThatItsWholeFormNames(t *testing.T) {
	p := filteringPrimary()
	const gateway = "gateway-1234567"
	for _, filter := range []string{"own/+", "own/#"} {
		p.onFilter(t, gateway, filter, wire.Position{Op: wire.PositionOpen})
	}
	position := func(filter string) Consumer {
		return p.positionOf(wire.MQTTSharedPosition(filter))
	}
	record := p.put(t, "own/a")
	advance := func(owner string, change func(*wire.Position)) wire.Result {
		m := wire.Position{
			Op: wire.PositionAdvance, Commit: record, Name: []byte(position("own/+").Name), Prefix: []byte("own/"), Filter: []byte("own/+"), Made: position("own/+").Made,
		}
		change(&m)
		cmd := wire.Command{Kind: wire.KindPosition, Gateway: true, Heard: p.entry.Commit, Name: []byte(owner)}
		if cmd.PackAdvance(&m, nil); cmd.Size() > 40 {
			t.Errorf("it takes %d bytes", cmd.Size())
		}
		return p.positioned(t, &cmd)
	}
	for what, change := range map[string]func(*wire.Position){
		"name":   func(m *wire.Position) { m.Name = []byte("other") },
		"prefix": func(m *wire.Position) { m.Prefix = []byte("other/") },
		"filter": func(m *wire.Position) { m.Filter = nil },
		"making": func(m *wire.Position) { m.Made-- },
		"view":   func(m *wire.Position) { m.View = 77 },
	} {
		if result := advance(gateway, change); result != wire.Gap || position("own/+").Position >= record {
			t.Errorf("with another %s it is answered %v", what, result)
		}
	}
	if result := advance("neighbour", func(*wire.Position) {}); result != wire.Gap {
		t.Errorf("another gateway's is answered %v", result)
	}
	if result := advance(gateway, func(*wire.Position) {}); result != wire.OK || position("own/+").Position != record || position("own/#").Position >= record {
		t.Errorf("it is answered %v, and the positions are %+v", result, p.Consumers()())
	}
}
