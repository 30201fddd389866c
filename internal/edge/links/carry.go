package links

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// carryQueue bounds the Carry frames that wait for one link. One more is dropped, and its sender asks again.
const carryQueue = 2 * wire.MaxGroups

func newCarryQueues(replicas int) []chan []byte {
	queues := make([]chan []byte, replicas)
	for i := range queues {
		queues[i] = make(chan []byte, carryQueue)
	}
	return queues
}

// carry passes a frame from this group to the primary of the group that it is for, if the edge knows of one.
func (s *Links) carry(frame wire.Frame) error {
	var m wire.Carry
	if err := m.Decode(frame.Body()); err != nil || int(m.To) >= len(s.Groups()) {
		return err
	}
	to := s.Groups()[m.To]
	now := to.hub.Lock()
	defer to.hub.Unlock()
	for index, queue := range to.carried {
		if state, serving := to.hub.Core.Uplink.Serving(now, index); serving && state.Primary {
			select {
			case queue <- slices.Clone(frame):
			default:
			}
		}
	}
	return nil
}
