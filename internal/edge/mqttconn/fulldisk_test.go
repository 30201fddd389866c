package mqttconn

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// backloggedRig is a subscriber that has been sent a record, and whose own messages a full disk puts off.
func backloggedRig(t *testing.T) *rig {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.expect("publish own/a")
	r.send(r.message(1, 1))
	r.send(r.Publish(nil, 1, 2, "own/t", make([]byte, readAhead)))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	return r
}

func TestASubscriberWhoseMessagesArePutOffStaysConnected(t *testing.T) {
	r := backloggedRig(t)
	for r.now < 4*answerPatience {
		r.now += time.Second
		if r.poll(); r.ending {
			t.Fatalf("at %v it is sent away: %v", r.now, r.farewell)
		}
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	}
	r.now += time.Second
	r.poll()
	r.commit()
	r.commit()
	r.expect("puback 1, puback 2")
}

func TestAcknowledgementsAreReadBehindMessagesThatArePutOff(t *testing.T) {
	var shown error
	if !backloggedRig(t).WantsBytes() {
		shown = errors.New("the subscriber's PUBACK is not read, so it is sent no more than its Receive Maximum")
	}
	knownbug.Expect(t, shown)
}

// An edge learns that a client has gone by reading from it or writing to it, or else gives it up in time.
func TestASubscriberThatLeavesWhileItsMessagesArePutOffIsLetGo(t *testing.T) {
	r := backloggedRig(t)
	r.keepAlive = 2 * time.Second
	for r.now < 10*time.Minute {
		r.now += time.Second
		if r.poll(); r.ending || r.WantsBytes() {
			knownbug.Expect(t, nil)
			return
		}
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	}
	r.expect("")
	knownbug.Expect(t, errors.New("for 10 minutes the connection is not read, written to or ended, so its close goes unnoticed"))
}
