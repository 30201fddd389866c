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

// Follows reports whether a gateway has a hold on a topic.
func (r Register) Follows(gateway string, topic []byte) bool {
	return r.follows.followed(gateway, asString(topic)) != nil
}

// NameOf returns the name of the gateway with a key, if State.Follow has been told of it.
func (r Register) NameOf(key wire.Key) (name string, found bool) {
	if ref := r.follows.findKey(key); ref != 0 {
		return r.follows.text(ref).name(), true
	}
	return "", false
}
