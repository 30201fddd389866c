package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/grant"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A proposal is the commands of one entry, and who waits for their answers.
type proposal struct {
	buf      []byte // room for the header, then the commands; nil once proposed
	numbers  int
	begun    time.Duration // when its first command came
	paused   time.Duration // how much of its wait was a pause, which is no sign of a queue
	patience time.Duration // the least of its senders'
	gathered time.Duration // when the edges that send in turns had all added theirs, or 0
	ripened  bool          // it has waited enough, but an empty entry had to go first
	senders  []sender
	parts    []broker.Part // one for each sender
}

// A sender is an edge's batch, an operator's change, or neither.
type sender struct {
	edge     *Edge
	id       uint64
	division *division // if only a part of the batch is logged
	batch    grant.Batch
	change   *change

	size, numbers int
	copiedTo      uint8         // bit i: the edge sent replica i a copy
	deadlines     bool          // some of its writes have one
	patience      time.Duration // see wire.Batch
}

func (p *proposal) commandBytes() int { return len(p.buf) - vsr.HeaderSize }

// ExpectsSuccessor implements vsr.Streamed.
func (p *proposal) ExpectsSuccessor() bool { return p.patience > 0 }

// answerBytes is about what one commit number adds to a batch's answers.
const answerBytes = 64

// answerRoom is about what a batch's answers take. A permit is a sixteenth of its request, and a fleet command's part has one answer for all its numbers.
func (s *sender) answerRoom() int {
	return min((1+s.numbers)*answerBytes+s.size/16, 2*(answerBytes+s.size))
}

// beginAnswers runs on the apply lane.
func (p *proposal) beginAnswers() []broker.Part {
	p.parts = make([]broker.Part, len(p.senders))
	for i, s := range p.senders {
		p.parts[i].Size = s.size
		if s.edge != nil {
			p.parts[i].Answers = wire.BeginAnswers(make([]byte, 0, s.answerRoom()), s.id)
		}
	}
	return p.parts
}

// deliver sends the answers of an applied proposal. They are right even if the
// view has ended since.
func (n *Node) deliver(p *proposal) {
	if t := n.term; t != nil {
		now := n.host.Now()
		t.delivered = now
		if t.unapplied == p {
			t.unapplied = nil
		}
		for _, s := range p.senders {
			s.batch.Leave(now)
		}
		t.grants.Passed(now, now-p.begun-p.paused)
	}
	for i, s := range p.senders {
		n.summon(p.parts[i].Summoned)
		switch {
		case s.edge != nil:
			n.answer(s.edge, s.division.join(true, wire.End(p.parts[i].Answers, 0)))
		case s.change != nil:
			s.change.finish(n.applied.commit, p.parts[i].Err)
		}
		n.budget.unwritten -= int64(s.size)
		n.budget.Unstored += int64(s.size)
	}
}
