package streamdoor

import (
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/proto/wire"
)

// readFirstGroup prepares a new stream for the first group, which is all that a gateway reads.
func (st *stream) readFirstGroup() {
	first := st.door.groups.First.Set[0]
	st.relay = first.Relay
	if len(st.identity.Follow) > 0 { // a split can move it at any time
		st.guest = first.Guest(st.identity, visitor{st})
	}
}

// invite makes a consumer a guest of every other group before it is greeted. A guest
// notes how far its group's log has come, and the choice may lie unread for long.
func (st *stream) invite() {
	all := st.door.groups.Now().Set
	if st.identity.Role == edge.Gateway || len(all) == 1 {
		return
	}
	st.invited = make([]*groups.Guest, len(all))
	for index, group := range all {
		if index != st.door.home {
			st.invited[index] = group.Guest(st.identity, visitor{st})
		}
	}
}

// choose prepares a consumer's stream for the group that it has chosen. A connection chooses once.
func (st *stream) choose(index int) {
	if index >= len(st.invited) {
		st.turnAway(&wire.Error{Code: wire.CodeBusy, Text: "a group has been split since this connection began"})
		return
	}
	group, guest := st.door.groups.Now().Set[index], st.invited[index]
	st.invited = nil
	h, _ := st.seat.Lock()
	st.relay, st.guest = group.Relay, guest
	h.Unlock()
	if st.ended.Load() {
		guest.Leave()
	}
}

// enterGroup reports whether the group that the stream reads admits it, and otherwise closes it.
func (st *stream) enterGroup() bool {
	if st.guest == nil {
		return true
	}
	refusal := st.guest.Enter()
	if refusal != nil {
		st.turnAway(refusal)
	}
	return refusal == nil
}

// positionElsewhere takes a position to the group that the stream reads.
func (st *stream) positionElsewhere(r *edge.Request) {
	pause, refusal := st.guest.Position(r, visitor{st})
	st.pause += pause
	if refusal != nil {
		st.turnAway(refusal)
	}
}

// A visitor is a stream as another group's core sees it. That core's lock is held when it
// is called, and the stream's own must not be taken under it.
type visitor struct{ stream *stream }

// Answer implements edge.Asker.
func (v visitor) Answer(m wire.Message) {
	positioned := *m.(*wire.Positioned)
	v.stream.door.hub.Workers.Go(func() {
		h, _ := v.stream.seat.Lock()
		defer h.Unlock()
		if !v.stream.refused.Load() {
			v.stream.Answer(&positioned)
		}
	})
}

// Close implements edge.Closer.
func (v visitor) Close(reason *wire.Error) {
	v.stream.door.hub.Workers.Go(func() { v.stream.turnAway(reason) })
}
