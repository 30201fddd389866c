package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
)

const pathQuestion = "/v1/question"

// A QuestionBackend is a Backend that answers questions about the fleet.
type QuestionBackend interface {
	// Answer takes a valid question.
	Answer(ctx context.Context, q *question.Question) (question.Answer, error)
}

func (s *server) routeQuestions(mux *http.ServeMux) {
	backend, ok := s.backend.(QuestionBackend)
	if !ok {
		return
	}
	mux.Handle("POST "+pathQuestion, handle(s, func(ctx context.Context, c call[question.Question]) (question.Answer, error) {
		if err := c.body.Validate(); err != nil {
			return question.Answer{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		return backend.Answer(ctx, &c.body)
	}))
}

// Questions returns the means to ask about the fleet, until ctx ends. Its answers
// count every write that was acknowledged before this call. It waits so long for each group's primary.
func (gs Groups) Questions(ctx context.Context, patience time.Duration) *question.Cluster {
	cluster := &question.Cluster{Map: gs[0].owners}
	for _, c := range gs {
		cluster.Groups = append(cluster.Groups, sync.OnceValues(func() (*question.Group, error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return c.questions(ctx)
		}))
	}
	return cluster
}

// questions finds the primary, for the reason that InspectCurrent gives.
func (c *Client) questions(ctx context.Context) (*question.Group, error) {
	primary, err := c.Primary(ctx)
	if err != nil {
		return nil, err
	}
	return &question.Group{
		AtLeast: wire.Commit(primary.Commit), Replicas: len(c.replicas.homes), Primary: primary.Index,
		Ask: func(ctx context.Context, replica int, q *question.Question) (question.Answer, error) {
			return ask[question.Answer](ctx, c.replicas, replica, handlerTimeout, pathQuestion, q)
		},
	}, nil
}
