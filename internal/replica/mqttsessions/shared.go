package mqttsessions

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// This file deals the shares of shared subscriptions to their connected members: see wire.MQTTDeal. A share
// moves only after its member has given it up or has gone, so one gateway's records are with one member at a time.

func (s *session) subscription(filter string) *wire.MQTTSubscription {
	if i := slices.IndexFunc(s.Subscriptions, func(sub wire.MQTTSubscription) bool { return sub.Filter == filter }); i >= 0 {
		return &s.Subscriptions[i]
	}
	return nil
}

func (s *session) shares() bool {
	return slices.ContainsFunc(s.Subscriptions, func(sub wire.MQTTSubscription) bool { return sub.IsShared() })
}

// dealt returns a session's subscriptions with the shares that it should now have. It changes nothing.
func (r *run) dealt(s *session) []wire.MQTTSubscription {
	if !s.shares() {
		return s.Subscriptions
	}
	list := slices.Clone(s.Subscriptions)
	for i := range list {
		if list[i].IsShared() {
			list[i].Deal = r.deal(s, &list[i])
		}
	}
	return list
}

func (r *run) deal(s *session, sub *wire.MQTTSubscription) (deal wire.MQTTDeal) {
	rank, members, taken := 0, 1, uint8(0)
	for _, other := range r.seatsOf(&r.Command.Key) {
		if theirs := other.subscription(sub.Filter); theirs != nil && other.client != s.client && r.isConnected(other) {
			members, taken = members+1, taken|theirs.Deal.Held
			if other.client < s.client {
				rank++
			}
		}
	}
	for share := rank; share < wire.MQTTShares; share += members {
		deal.Due |= 1 << share
	}
	deal.Held = (sub.Deal.Held | deal.Due) &^ taken
	return deal
}

// keeping returns a list in which a session holds only those shares that it holds both now and in that list.
func (s *session) keeping(list []wire.MQTTSubscription) []wire.MQTTSubscription {
	list = slices.Clone(list)
	for i := range list {
		if old := s.subscription(list[i].Filter); old != nil {
			list[i].Deal.Held &= old.Deal.Held
		} else {
			list[i].Deal.Held = 0
		}
	}
	return list
}

// summonMembers has the credential's other sessions ask for their shares, if a session that changes has a shared subscription.
func (r *run) summonMembers(s *session) {
	if !s.shares() {
		return
	}
	for _, other := range r.seatsOf(&r.Command.Key) {
		if other.client != s.client && other.shares() {
			r.summon(other)
		}
	}
}

// Members returns a consumer's connected clients that have a shared subscription.
func (t *Table) Members(host Host, consumer string) (clients []presence.Client) {
	r := t.begin(host, Request{})
	for _, s := range t.seatsOf(new(wire.KeyOf(consumer))) {
		if s.shares() && r.isConnected(s) {
			clients = append(clients, presence.Client{Name: consumer, ID: s.client})
		}
	}
	return clients
}

// hasOtherMember reports whether a shared subscription outlasts its end in one session.
func (r *run) hasOtherMember(s *session, filter string) bool {
	for _, other := range r.seatsOf(&r.Command.Key) {
		if other.client != s.client && other.subscription(filter) != nil {
			return true
		}
	}
	return false
}
