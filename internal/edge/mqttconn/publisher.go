package mqttconn

import (
	"slices"
)

// A publisher is the half of a connection that takes the client's messages and PUBRELs. The Conn puts
// those into commands, and the publisher acknowledges them once they are committed.
type publisher struct {
	*env
	conn       *connState
	owner      owner
	deliveries interface{ awaitsAcknowledgement() bool } // the subscriber

	inbox
	inherited
}

// takePubRel queues the release of a packet id.
func (pub *publisher) takePubRel(id uint16) {
	pub.noteRelease(id)
	pub.named(id)
	pub.releases = append(pub.releases, id)
}

// dropReleases is for a connection that has lost its session, and with that the packet ids.
func (pub *publisher) dropReleases() { pub.releases = nil }

// takeBack has the messages of a command that lost its session wait for another, as far as the client will not send them again.
func (pub *publisher) takeBack(messages []message) {
	pub.waiting = slices.Concat(messages, pub.waiting)
	for i := range messages {
		pub.waitingBytes += messages[i].size()
	}
	pub.dropUnacknowledged()
	pub.held, pub.unnamed = nil, nil
}

// dropAll frees its memory, once the connection is done.
func (pub *publisher) dropAll() { pub.inbox = inbox{} }

func (pub *publisher) hasWaiting() bool { return len(pub.waiting) > 0 }

// bytesWaiting returns about how much memory the waiting messages take.
func (pub *publisher) bytesWaiting() int { return pub.waitingBytes }

// unconfirmed counts the messages at QoS 0 that wait or are under way. Nobody will send those again.
func (pub *publisher) unconfirmed() (count int) {
	lists := [2][]message{pub.waiting}
	if cmd := pub.owner.commandUnderWay(); cmd != nil {
		lists[1] = cmd.messages
	}
	for _, list := range lists {
		for i := range list {
			if list[i].qos == 0 {
				count++
			}
		}
	}
	return count
}

// isIdle reports whether no message waits, and no packet id is held.
func (pub *publisher) isIdle() bool { return len(pub.held)+len(pub.waiting)+len(pub.releases) == 0 }
