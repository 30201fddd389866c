package topiclog

import (
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// dropGatewaysPositions copies the other positions to a new store. They are few, and the gateways' may be ten million.
func (st *State) dropGatewaysPositions() {
	old, l := &st.consumers, st.release.ledger
	if old.len() == len(old.others) {
		return
	}
	var kept consumers
	renumbered, shown := map[flat.Ref]flat.Ref{}, map[readerKey][]listedPosition{}
	for _, name := range slices.SortedFunc(maps.Keys(old.others), consumerName.compare) {
		was := old.others[name]
		c := old.at(was)
		renumbered[was] = kept.add(*c)
		key := readerKey{c.reader(), c.prefix}
		for _, p := range l.positions[key] {
			if p.consumer == was {
				p.consumer = renumbered[was]
				shown[key] = append(shown[key], p)
			}
		}
	}
	kept.holders = map[wire.Claim][]holding{}
	for claim, held := range old.holders { // a gateway has no shares
		for _, h := range held {
			h.position = renumbered[h.position]
			kept.holders[claim] = append(kept.holders[claim], h)
		}
	}
	l.mu.Lock()
	l.positions = shown
	l.mu.Unlock()
	st.mu.Lock()
	defer st.mu.Unlock()
	st.consumers = kept
}

// DropGateways drops all holds and gateways' positions, which a split leaves in the first group.
func (st *State) DropGateways() {
	st.follows = follows{}
	st.dropGatewaysPositions()
}
