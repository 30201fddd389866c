package topiclog

import "corvale.example/harrowgate/internal/proto/wire"

// A Register is what the log has been told of the operator's register of gateways.
type Register struct{ follows *follows }

// Register returns the state's.
func (st *State) Register() Register { return Register{&st.follows} }

// Await runs when the log passes from format 2 or 3 to format 6.
func (r Register) Await() {
	if r.follows.told != Unsure {
		r.follows.told = Awaited
	}
}

// Note records that State.Follow has been told of the register from one size up to a mark.
func (r Register) Note(from uint64, to RegisterMark) {
	if from <= r.follows.told.Size {
		r.follows.told = to
	}
}

// Unknown returns the recipients of a part that have no hold on their topics. It is given the keys of all the names.
func (r Register) Unknown(p *wire.FleetPart, keys []wire.Key) *wire.UnknownRecipients {
	var unknown wire.UnknownRecipients
	var space [wire.MaxTopic]byte
	for i, name := range p.Names.All() {
		if i%updateBatch == 0 {
			r.follows.fetch(keys[i:min(i+updateBatch, len(keys))])
		}
		if !r.follows.covers(r.follows.findKeyed(asString(name), &keys[i]), p.Topic.AppendTopic(space[:0], name)) {
			unknown.Add(1, string(name))
		}
	}
	return &unknown
}

// NameOf returns the name of the gateway with a key, if State.Follow has been told of it.
func (r Register) NameOf(key wire.Key) (name string, found bool) {
	if ref := r.follows.findKey(key); ref != 0 {
		return r.follows.text(ref).name(), true
	}
	return "", false
}
