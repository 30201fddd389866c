package uplink

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// longestTrip is the most that one batch counts for in the usual trip. A longer one has waited
// out a stall, which says nothing of how fast the queue will move afterwards.
const longestTrip = time.Second

// An answer is room for any answer to one command.
type answer struct {
	frameType  wire.Type // 0 if the command has no answer
	session    wire.Answer
	positioned wire.Positioned
	fleet      *wire.FleetAnswer
	kafka      *wire.KafkaAnswer // its receiver may keep it
}

func (a *answer) decode(frame wire.Frame) error {
	a.frameType = 0
	if frame == nil {
		return nil
	}
	a.frameType = frame.Type()
	switch a.frameType {
	case wire.TypeAnswer:
		return a.session.Decode(frame.Body())
	case wire.TypePositioned:
		return a.positioned.Decode(frame.Body())
	case wire.TypeFleetAnswer:
		a.fleet = new(wire.FleetAnswer)
		return a.fleet.Decode(frame.Body())
	case wire.TypeKafkaAnswer:
		a.kafka = new(wire.KafkaAnswer)
		return a.kafka.Decode(frame.Body())
	default:
		return fmt.Errorf("%w: frame type %d is not the answer to a command", wire.ErrMalformed, a.frameType)
	}
}

// answered hands back a batch's answers. They may come from a deposed primary:
// it answers only from what was committed.
func (u *Uplink) answered(now time.Duration, m *wire.Answers) error {
	i := u.batches.find(m.ID)
	if i < 0 {
		return nil // answered by an earlier primary
	}
	b := u.batches.numbered[i]
	if err := u.decodeAnswers(m.Frames, len(b.items)); err != nil {
		return err
	}
	for _, it := range b.items {
		u.waiters = append(u.waiters, it.waiter)
	}
	u.clients.Expect(u.waiters)
	clear(u.waiters)
	u.waiters = u.waiters[:0]
	for j, it := range b.items {
		var message wire.Message
		switch a := &u.answers[j]; a.frameType {
		case wire.TypeAnswer:
			message = &a.session
			if b.class != ProbeClass {
				u.cluster.commit = max(u.cluster.commit, a.session.Commit)
			}
		case wire.TypePositioned:
			message = &a.positioned
		case wire.TypeFleetAnswer:
			message = a.fleet
		case wire.TypeKafkaAnswer:
			message = a.kafka
		default:
		}
		u.clients.Answered(now, it.waiter, b.frame[it.body:it.end], message, b.sends > 1)
	}
	u.stats.AnswerTimes.add(now-b.oldest, len(b.items))
	u.slowest.note(now, now-b.oldest)
	if i < u.batches.sent && b.class == WriteClass {
		u.trip += (min(now-b.sent, longestTrip) - u.trip) / 8
	}
	u.paths.completed(b)
	u.batches.retire(i)
	u.clients.BatchAnswered(now)
	return nil
}

// decodeAnswers fills u.answers, so that nothing is handed back unless all of
// them are sound.
func (u *Uplink) decodeAnswers(frames []byte, want int) (err error) {
	if len(u.answers) < want {
		u.answers = append(u.answers, make([]answer, want-len(u.answers))...)
	}
	count := 0
	for ; len(frames) > 0 && err == nil; count++ {
		var frame wire.Frame
		if frame, frames, err = wire.NextAnswer(frames); err == nil && count < want {
			err = u.answers[count].decode(frame)
		}
	}
	if err == nil && count != want {
		err = fmt.Errorf("%w: %d answers to a batch of %d commands", wire.ErrMalformed, count, want)
	}
	return err
}
