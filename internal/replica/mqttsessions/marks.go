package mqttsessions

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Every MQTT session of a gateway moves the gateway's shared positions. A client that has none of its own
// would thus miss what another has acknowledged. So its seat has marks, which its edge raises before it moves a position.

// raiseMarks takes those of the running command. Any other session that has such a subscription and no
// mark has not been heard from since format 3. It gets the same mark, before the shared position leaves that behind.
func (r *run) raiseMarks(ref flat.Ref) {
	for _, mark := range r.command.Marks {
		for seat := range wire.MaxMQTTSeats {
			if other := r.table.Find(seatKey(&r.Command.Key, seat)); other == ref || other != 0 && r.table.At(other).lacksMark(mark.Filter) && !r.isOtherRoles(r.table.At(other)) {
				s := r.table.Edit(other)
				s.Marks = wire.RaiseMQTTMark(s.Marks, mark)
			}
		}
	}
}

func (s *session) lacksMark(filter uint64) bool {
	_, found := wire.FindMQTTMark(s.Marks, filter)
	return !found && slices.ContainsFunc(s.Subscriptions, func(sub wire.MQTTSubscription) bool { return wire.MQTTFilterHash(sub.Filter) == filter })
}
