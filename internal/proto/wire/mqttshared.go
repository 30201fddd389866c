package wire

import "corvale.example/harrowgate/internal/proto/mqtt"

// From format 5 on, the sessions of one consumer that have the same $share filter are the members of a shared
// subscription. Its records are divided by gateway into MQTTShares shares, each with an ordinary position of its own.

// MQTTShares is as many as a credential has sessions, so that each member has one.
const MQTTShares = MaxMQTTClients

// An MQTTDeal is what the cluster has given a member. Each field has a bit for each share.
type MQTTDeal struct {
	Held uint8 // no other connected member has these. A command can only give some up.
	Due  uint8 // these are the member's in the long run. It should give up any other.
}

// IsShared reports whether it is a shared subscription.
func (s *MQTTSubscription) IsShared() bool { return mqtt.IsShared(s.Filter) }

// Positions names those of a consumer's subscription.
func (s *MQTTSubscription) Positions(credential *Key, client uint64) (names []string) {
	if !s.IsShared() {
		return []string{MQTTPosition(credential, client, s.Filter)}
	}
	for share := range uint64(MQTTShares) {
		names = append(names, MQTTPosition(credential, share, s.Filter))
	}
	return names
}
