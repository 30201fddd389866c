package mqttsessions

import (
	"cmp"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 6 on, no other client ends one of a gateway's first wire.MaxMQTTClients persistent sessions, until that is Abandoned.
// Refusing further ones would shut out a device that makes up an identifier at each start. So those are
// granted as extra sessions, which give way to one another. One stops being extra if there is room when its client returns.
// From format 8 on, a CONNECT that Keeps ends only an extra session that has nothing to lose.

// maxPersistent bounds a credential's persistent sessions, with a gateway's extra ones.
const maxPersistent = 2 * wire.MaxMQTTClients

// A census describes the seats of the running command's credential.
type census struct {
	free                  *wire.Key
	persistent, connected int
	// Each of these is the session of its kind that can best give way, or 0.
	clean, departed, present, yielding, abandoned flat.Ref
}

func (r *run) takeCensus() (c census) {
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&r.Command.Key, seat)
		ref := r.table.Find(key)
		if ref == 0 {
			c.free = cmp.Or(c.free, key)
			continue
		}
		s := r.table.At(ref)
		if r.isOffLimits(s) {
			continue
		}
		consider := func(best *flat.Ref, is bool) {
			if is && (*best == 0 || r.givesWayBefore(s, r.table.At(*best))) {
				*best = ref
			}
		}
		c.persistent += int(wire.Flag(s.persistent, 1))
		c.connected += int(wire.Flag(r.isConnected(s), 1))
		consider(&c.clean, !s.persistent)
		consider(&c.departed, !s.persistent && !r.isConnected(s))
		consider(&c.present, r.isConnected(s))
		consider(&c.yielding, r.isAwaited(s) && !r.isNeeded(s) && (s.extra || !r.Command.Gateway) && !r.keeps(s))
		consider(&c.abandoned, r.isAwaited(s) && r.isAbandoned(s))
	}
	return c
}

// keeps reports whether the running CONNECT would rather be refused than end a session.
func (r *run) keeps(s *session) bool {
	return r.command.Keeps && len(s.Subscriptions) > 0 && !r.isAbandoned(s)
}

// isAwaited reports whether a session is persistent, and its client is away.
func (r *run) isAwaited(s *session) bool { return s.persistent && !r.isConnected(s) }

func (r *run) isAbandoned(s *session) bool { return r.Time-s.used >= Abandoned }

// sparePersistent corrects the seat that earlier formats would give to a new client.
func (r *run) sparePersistent(free *wire.Key, victim flat.Ref) (*wire.Key, flat.Ref) {
	c, most := r.takeCensus(), wire.MaxMQTTClients
	if r.Command.Gateway {
		most = maxPersistent
	}
	endsAwaited := free == nil && r.isAwaited(r.table.At(victim))
	endsConsumer := free == nil && !r.Command.Gateway && r.isConnected(r.table.At(victim))
	switch {
	case r.Command.Gateway && c.connected >= wire.MaxMQTTClients:
		return nil, c.present // the seats are contested
	case c.abandoned != 0 && c.persistent >= wire.MaxMQTTClients && r.command.Persistent:
		return nil, c.abandoned
	case c.persistent >= most && r.command.Persistent && (free == nil || r.Command.Gateway):
		return nil, c.yielding
	case endsConsumer && c.departed != 0:
		return nil, c.departed
	case endsConsumer && c.free != nil: // a dead edge's connections look like live ones for a while
		return c.free, 0
	case !endsAwaited && (free != nil || !r.Command.Gateway || !r.isConnected(r.table.At(victim))):
		return free, victim
	case c.clean != 0 && !r.isConnected(r.table.At(c.clean)), c.free == nil, c.connected >= wire.MaxMQTTClients:
		return nil, cmp.Or(c.clean, c.abandoned, c.yielding)
	}
	return c.free, 0
}

// furtherSeat returns a free seat for a new client to which no session can give way, or nil if it is beyond a limit.
func (r *run) furtherSeat() *wire.Key {
	c := r.takeCensus()
	if r.Command.Gateway && c.connected >= wire.MaxMQTTClients || r.command.Persistent && c.persistent >= maxPersistent {
		return nil
	}
	return c.free
}

// takeForAway ends the connection of a persistent session that has been silent in a contest, so that the session can stay. It reports whether it has.
func (r *run) takeForAway(silent flat.Ref) bool {
	if !r.Format.Has(rule.MQTTPersistentStay) || silent == 0 || !r.table.At(silent).persistent {
		return false
	}
	s := r.table.At(silent)
	r.Cut(r.clientOf(s.client), s.connection)
	return true
}

// isExtra reports whether the session that a CONNECT has just made in place of an old one is extra.
func (r *run) isExtra(s, old *session) bool {
	if !r.Format.Has(rule.MQTTPersistentStay) || !r.Command.Gateway || !s.persistent || old.persistent && !old.extra && !r.isAbandoned(old) {
		return false
	}
	kept := 0
	for _, other := range r.seatsOf(&r.Command.Key) {
		kept += int(wire.Flag(other.persistent && !other.extra && !r.isAbandoned(other) && other.client != s.client && !r.isOtherRoles(other), 1))
	}
	return kept >= wire.MaxMQTTClients
}
