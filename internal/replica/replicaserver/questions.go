package replicaserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
)

// listPatience is how long an edge's question waits for others to go over the topics.
const listPatience = 5 * time.Second

// topicPass holds a token while a question goes over all topics, so that such questions take one core of the process at most.
var topicPass = make(chan struct{}, 1)

// Answer implements admin.QuestionBackend.
func (b backend) Answer(ctx context.Context, q *question.Question) (_ question.Answer, err error) {
	if q.Bind != nil {
		taken, err := b.bind(ctx, q.Bind)
		return question.Answer{Taken: taken}, err
	}
	if q.DateNonce != nil {
		statement, err := b.config.Credential.WitnessDate(q.DateNonce, b.Date())
		return question.Answer{Witness: statement}, err
	}
	if q.Newest {
		return b.newestRecords(ctx, q)
	}
	if q.Before != 0 {
		return b.settled(ctx, q)
	}
	var a question.Answer
	for complete := false; err == nil && !complete; {
		err = errors.Join(served(b, func(state *broker.Broker) (err error) {
			complete, err = state.Answer(b.config.Group().Index, q, &a)
			return err
		}))
	}
	if err != nil {
		return question.Answer{}, err
	}
	if now := b.Date().UTC(); now.After(a.Date) {
		a.Date = now
	}
	return a, nil
}

func (b backend) newestRecords(ctx context.Context, q *question.Question) (a question.Answer, _ error) {
	select {
	case topicPass <- struct{}{}:
		defer func() { <-topicPass }()
	case <-ctx.Done():
		return a, fmt.Errorf("%w: it is busy with other lists", admin.ErrNotServing)
	}
	var list func(*question.Answer)
	err := errors.Join(served(b, func(state *broker.Broker) (err error) {
		list, err = state.NewestRecords(b.config.Group().Index, q)
		return err
	}))
	if err == nil {
		list(&a)
	}
	return a, err
}

// settlePause is how often a question looks whether the primary's entries have been committed.
const settlePause = 10 * time.Millisecond

func (b backend) settled(ctx context.Context, q *question.Question) (a question.Answer, err error) {
	findFall := func() error {
		return errors.Join(served(b, func(state *broker.Broker) (err error) {
			a.Fell, err = state.LastFall(b.config.Group().Index, q)
			return err
		}))
	}
	var settling replica.Settling
	if err = findFall(); err == nil {
		b.enter(func() { settling, err = b.node.Settle(time.Unix(0, q.Before)) })
	}
	for done := false; err == nil; {
		b.enter(func() { done, err = b.node.Settled(settling) })
		if done {
			a.Settled, err = settling.Date.UTC(), findFall() // the entries since may have another
			break
		}
		select {
		case <-ctx.Done():
			err = errors.New("the primary has logged records that it has yet to commit")
		case <-time.After(settlePause):
		}
	}
	return a, err
}

// answerQuestion answers an edge.
func (s *server) answerQuestion(out *sendQueue, frame wire.Frame) error {
	q, err := question.Parse(frame.Body())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), listPatience)
	defer cancel()
	a, err := backend{s}.Answer(ctx, &q)
	if err != nil {
		a.Refusal = err.Error()
	}
	text, err := json.Marshal(a)
	if err != nil {
		return err
	}
	var frames []byte
	for part := range slices.Chunk(text, wire.MaxFrame/4) {
		frames = wire.End(append(wire.Begin(frames, wire.TypeAnswerPart), part...), len(frames))
	}
	frames = wire.AppendEmpty(frames, wire.TypeAnswerPart)
	s.enter(func() { s.post(out, frames) })
	return nil
}
