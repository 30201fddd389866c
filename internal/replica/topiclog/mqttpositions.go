package topiclog

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// ListMQTTPositions answers a wire.KindMQTTPositions.
func (st *State) ListMQTTPositions(out *[]byte) {
	if out == nil {
		return
	}
	if st.lineage.Frozen() { // an edge would take a position that the restore has lost for one that has ended, and delete its branches
		*out = (&wire.Answer{Result: wire.RetryLater, Commit: st.entry.Commit}).Append(*out)
		return
	}
	after := string(st.entry.Command.Body)
	names := func(yield func(string) bool) {
		for name := range st.consumers.shared.first {
			if _, _, isBranch := wire.ParseMQTTBranch(name); name > after && (isBranch || wire.IsMQTTPosition(name)) && !yield(name) {
				return
			}
		}
	}
	a := wire.Answer{Result: wire.OK, Commit: st.entry.Commit}
	for _, name := range least.Of(names, wire.MaxMQTTPositions, strings.Compare) {
		c := st.consumers.at(st.consumers.shared.first[name])
		a.MQTT = (&wire.MQTTListed{Made: c.created, Name: name, Owner: c.owner}).Append(a.MQTT)
	}
	*out = a.Append(*out)
}

// MQTTConsumers returns the consumers that have the position of an MQTT subscription, in no fixed order. They are few, and gateways' sessions are many.
func (st *State) MQTTConsumers() (owners []string) {
	for name, position := range st.consumers.shared.first {
		if owner := st.consumers.at(position).owner; wire.IsMQTTPosition(name) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// lacksSessionPosition reports whether an operation would make the position of a gateway's MQTT session
// on a full disk. Its edge is told so, and reads from the gateway's shared position meanwhile.
func (st *State) lacksSessionPosition(p *wire.Position) bool {
	name := positionName(&st.entry.Command, p)
	return st.entry.Format.Has(rule.MQTTSessionPositions) && st.host.DiskFull() && p.Op == wire.PositionOpen && name.ofSession() && st.consumers.find(name) == 0
}

// DropOwnPosition deletes a credential's position, and reports whether it had one of that name.
func (st *State) DropOwnPosition(owner string, gateway bool, name string) bool {
	key := consumerName{name: name}
	if gateway {
		key.gateway = owner
	}
	ref := st.consumers.find(key)
	found := ref != 0 && st.consumers.at(ref).owner == owner
	if found {
		st.dropConsumer(ref)
	}
	return found
}

// HasConsumer reports whether some consumer has a position of this name.
func (st *State) HasConsumer(name string) bool {
	return st.consumers.find(consumerName{name: name}) != 0
}

// HasUnread reports whether a consumer's position has yet to pass a record that the sweep has seen.
func (st *State) HasUnread(name string) bool {
	ref := st.consumers.find(consumerName{name: name})
	return ref != 0 && st.release.ledger.hasRecordAhead(st.consumers.at(ref))
}
