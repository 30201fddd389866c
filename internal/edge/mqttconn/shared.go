package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A shared subscription is in subscriber.list once for each of its shares: see wire.MQTTDeal. Every member opens all their
// positions before its SUBACK, so that none is missing while another moves. It reads only the shares that it has been dealt.

// dealEvery is how often a member asks for its shares, in case it has missed a summons.
const dealEvery = 10 * time.Second

// sharing is a subscription's part in that. It is zero in one that is not shared.
type sharing struct {
	share wire.Share
	deal  *wire.MQTTDeal // common to all its shares
	// A position that a clean session makes begins at the end of the log, which is 0 until it is known.
	fromEnd bool
	end     wire.Commit
}

func (s *subscription) isShare() bool { return s.deal != nil }

// isDealt reports whether the connection may send the subscription's records.
func (s *subscription) isDealt() bool {
	return !s.isShare() || (s.deal.Held&s.deal.Due)>>s.share.Index&1 == 1
}

func (sub *subscriber) mayShare() bool { return !sub.config.Gateway && sub.conn.watched }

func (sub *subscriber) checkShared(wanted *wire.MQTTSubscription) *mqtt.Error {
	switch {
	case !wanted.IsShared():
	case !sub.mayShare():
		return mqtt.Errorf(mqtt.NoShared, "a shared subscription needs a consumer's credential")
	case wanted.Options&mqtt.OptionNoLocal != 0 && !sub.conn.bridge:
		return mqtt.Errorf(mqtt.BadFilter, "a shared subscription cannot have No Local")
	}
	return nil
}

// addShares adds a copy of a new subscription for each share, and returns the first.
func (sub *subscriber) addShares(model *subscription) *subscription {
	deal := new(model.Deal)
	for index, name := range model.Positions(new(wire.KeyOf(sub.config.Name)), sub.conn.client) {
		s := new(*model)
		sub.lastReader++
		s.sharing = sharing{share: wire.Share{Index: uint16(index), Count: wire.MQTTShares}, deal: deal, fromEnd: !model.stored}
		s.reader, s.positions, s.unlisted = sub.lastReader, []position{{name: name, own: true}}, true
		sub.add(s)
	}
	sub.resumed = true // so even a clean session stores its list
	return sub.list.find(model.Filter)
}

// parts returns all that stands in subscriber.list for one of the client's subscriptions.
func (l subscriptionList) parts(s *subscription) []*subscription {
	if !s.isShare() {
		return l.family(s)
	}
	return slices.DeleteFunc(slices.Clone(l), func(other *subscription) bool { return other.deal != s.deal })
}

// takeDeals follows an answer that lists the session's subscriptions.
func (sub *subscriber) takeDeals(list []wire.MQTTSubscription) {
	for _, told := range list {
		first := sub.list.find(told.Filter)
		if first == nil || !first.isShare() {
			continue
		}
		changed := first.deal.Held ^ told.Deal.Held
		*first.deal = told.Deal
		for _, s := range sub.list.parts(first) {
			if changed>>s.share.Index&1 == 1 {
				s.restart()
			}
		}
	}
}

// restart has a share open its position again, since another member may have moved that.
func (s *subscription) restart() {
	p := s.positions[0]
	*s = subscription{
		MQTTSubscription: s.MQTTSubscription, branch: s.branch, sharing: s.sharing, reader: s.reader, match: s.match, prefix: s.prefix, began: s.began,
		granted: s.granted, inherited: s.inherited, stored: s.stored, unlisted: s.unlisted, mark: noMark, repeatsThrough: noMark,
		positions: []position{{name: p.name, own: true, notInherited: p.notInherited}},
	}
}

// givesUpShares lets go of the shares that are due to other members, once their positions have passed all that
// the client was sent. It reports whether there were any, and the list must then be stored.
func (sub *subscriber) givesUpShares() (some bool) {
	busy := func(s *subscription) bool { return len(s.unacknowledged) > 0 || sub.positionLags(s) }
	for _, s := range sub.list {
		if s.isShare() && (s.deal.Held&^s.deal.Due)>>s.share.Index&1 == 1 && !sub.conn.ending && !slices.ContainsFunc(sub.list.family(s), busy) {
			s.deal.Held &^= 1 << s.share.Index
			some = true
		}
	}
	return some
}

// keepShare stops the reading of a share that is not the connection's, and asks for the deal now and then.
func (sub *subscriber) keepShare(s *subscription) {
	if !s.isDealt() {
		s.forgetUnsent()
		if s.reading = false; !s.seeksEnd() {
			s.fetching = request{}
		}
	}
	if !sub.conn.ending && !sub.checks.awaitsCheck() && sub.wakeAt(sub.checks.passedAt+dealEvery) {
		sub.checks.askCheck()
	}
}
