package edge

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// answers hands a batch's answers to their clients. They may come from a
// deposed primary: it answers only from what was committed.
func (c *Core) answers(now time.Duration, m *wire.Answers) error {
	i := c.outbox.find(m.ID)
	if i < 0 {
		return nil // answered by an earlier primary
	}
	b := c.outbox.batches[i]
	if err := checkAnswers(m.Frames, len(b.tickets)); err != nil {
		return err
	}
	frames, commands := m.Frames, b.frame[wire.BatchHeadSize:]
	for _, t := range b.tickets {
		var frame wire.Frame
		var cmd wire.Command
		frame, frames, _ = wire.NextAnswer(frames)
		commands, _ = cmd.Next(commands)
		if b.lane == probeLane {
			c.probeAnswered(now, t.conn.credential, &cmd, frame)
		} else {
			c.commandAnswered(now, t, &cmd, frame)
		}
	}
	c.stats.AnswerTimes.add(now-b.began, len(b.tickets))
	c.outbox.retire(i)
	c.grant(now)
	return nil
}

func checkAnswers(frames []byte, want int) (err error) {
	count := 0
	for ; len(frames) > 0 && err == nil; count++ {
		_, frames, err = wire.NextAnswer(frames)
	}
	if err == nil && count != want {
		err = fmt.Errorf("%w: %d answers to a batch of %d commands", wire.ErrMalformed, count, want)
	}
	return err
}

// decodeAnswer returns nil unless the frame is an Answer.
func (c *Core) decodeAnswer(frame wire.Frame) *wire.Answer {
	if frame == nil || frame.Type() != wire.TypeAnswer || c.answer.Decode(frame.Body()) != nil {
		return nil
	}
	return &c.answer
}

func (c *Core) probeAnswered(now time.Duration, cred *credential, cmd *wire.Command, frame wire.Frame) {
	refusal := c.decodeAnswer(frame)
	if refusal != nil && refusal.Result != wire.RetryLater {
		refusal = nil
	}
	if c.submit.Decode(cmd.Body) == nil {
		c.probed(now, cred, c.submit.Nonce, refusal)
	}
}

func (c *Core) commandAnswered(now time.Duration, t ticket, cmd *wire.Command, frame wire.Frame) {
	cred := t.conn.credential
	if t.credit {
		c.admission.inFlight--
	}
	if cmd.Kind == wire.KindClose {
		cred.applicant.closing--
		c.probeApplication(now, cred)
	}
	if answer := c.decodeAnswer(frame); answer != nil {
		c.cluster.commit = max(c.cluster.commit, answer.Commit)
		if answer.Nonce != (wire.Nonce{}) && c.registrationAnswered(now, t, cmd, answer) {
			return
		}
		c.settle(cred, answer)
		c.noteRefusal(now, t.conn, answer)
		if t.conn.identity.Role != Gateway {
			cred.account.requests.refund(commandCost) // a barrier, which its read pays for
		}
		c.learnOrder(now, cred, answer)
	} else if frame != nil {
		var m wire.Positioned
		if m.Decode(frame.Body()) == nil && m.Result == wire.OK {
			cred.account.requests.refund(commandCost)
		}
	}
	c.finish(t)
	if frame != nil {
		t.conn.send(frame)
	}
}
