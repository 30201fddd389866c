package fates

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A credential may have earlyEach early cancellations. Once half of maxEarly are taken, it may have only earlyAtLeast.
const maxEarly, earlyEach, earlyAtLeast = 1 << 14, 64, 2

// An early cancellation is that of an id which no command has, though its first part may be on its way.
// It stops only a command that its maker could have cancelled. It never changes.
type early struct {
	id, maker string
	rights    wire.Prefixes
	at        uint64
	sentBy    string // the only sender whose command it stops, or empty
}

// earlyCancellations are kept apart from the commands from format 6 on, so they take no command's room.
type earlyCancellations struct {
	all     []*early // oldest first, as each list below
	byID    map[string][]*early
	byMaker map[string][]*early
}

// stop reports whether one of them is of the command that a call sends.
func (s *earlyCancellations) stop(call Call) bool {
	return slices.ContainsFunc(s.byID[string(call.ID)], func(e *early) bool {
		return (e.sentBy == "" || e.sentBy == string(call.Sender)) && (e.maker == string(call.Sender) || e.rights.Cover(call.Part.Topic.Before))
	})
}

// own returns the caller's own cancellation of the call's id and sender, or nil.
func (s *earlyCancellations) own(call Call) *early {
	for _, e := range s.byMaker[string(call.Sender)] {
		if e.id == string(call.ID) && e.sentBy == string(call.SentBy) {
			return e
		}
	}
	return nil
}

// remember adds one. To make room it forgets one that has been kept for leastKept.
func (s *earlyCancellations) remember(call Call, now uint64) (_ wire.Result, reason string) {
	own, most := s.byMaker[string(call.Sender)], earlyEach
	if len(s.all) >= maxEarly/2 {
		most = earlyAtLeast
	}
	switch repeated := s.own(call); {
	case repeated != nil:
		s.forget(repeated)
	case len(own) < most && len(s.all) < maxEarly:
	case len(own) > 0 && now >= own[0].at+leastKept:
		s.forget(own[0])
	case len(own) < earlyEach && now >= s.all[0].at+leastKept:
		s.forget(s.all[0])
	default:
		return wire.Refused, fmt.Sprintf("no command has this id, and there is no room to remember its cancellation: "+
			"in the last 10 minutes this credential has cancelled %d such ids", len(own))
	}
	s.add(&early{string(call.ID), string(call.Sender), call.Rights, now, string(call.SentBy)})
	return wire.OK, ""
}

func (s *earlyCancellations) add(e *early) {
	if s.byID == nil {
		s.byID, s.byMaker = map[string][]*early{}, map[string][]*early{}
	}
	s.all, s.byID[e.id], s.byMaker[e.maker] = append(s.all, e), append(s.byID[e.id], e), append(s.byMaker[e.maker], e)
}

func (s *earlyCancellations) forget(e *early) {
	unlist := func(lists map[string][]*early, key string) {
		if lists[key] = without(lists[key], slices.Index(lists[key], e)); len(lists[key]) == 0 {
			delete(lists, key)
		}
	}
	unlist(s.byID, e.id)
	unlist(s.byMaker, e.maker)
	s.all = without(s.all, slices.Index(s.all, e))
}

// | (id | maker | rights | time | sender, from format 7 on)... |
func encodeEarly(e *flat.Encoder, format wire.Format, list []*early) {
	e.Uint(uint64(len(list)))
	for _, each := range list {
		e.Bytes([]byte(each.id))
		e.Bytes([]byte(each.maker))
		e.Bytes([]byte(each.rights))
		e.Uint(each.at)
		if format.Has(rule.FleetNamedSender) {
			e.Bytes([]byte(each.sentBy))
		}
	}
}

func (s *earlyCancellations) decode(d *flat.Decoder, format wire.Format) {
	for range d.List("early cancellations", maxEarly) {
		e := &early{
			id: string(d.Bytes("a command's id", wire.MaxTopic)), maker: string(d.Bytes("a credential's name", wire.MaxTopic)),
			rights: wire.Prefixes(d.Bytes("a credential's rights", wire.MaxClientFrame)), at: d.Uint(),
		}
		if format.Has(rule.FleetNamedSender) {
			e.sentBy = string(d.Bytes("a sender's name", wire.MaxTopic))
		}
		s.add(e)
	}
}
