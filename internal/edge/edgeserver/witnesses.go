package edgeserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/edge/links"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/question"
)

// witnessPatience is how long one group has to state the date.
const witnessPatience = 3 * time.Second

// witnessDate returns the statements of most of a group's replicas, or nil. It prefers
// pki.DateWitnesses of them, which a client needs if their certificates do not state the group's size.
func (s *server) witnessDate(ctx context.Context, nonce []byte) (best [][]byte) {
	for _, group := range s.links() {
		statements := askWitnesses(ctx, group, nonce)
		if len(statements) == pki.DateWitnesses {
			return statements
		}
		if best == nil && len(statements) > group.Count()/2 {
			best = statements
		}
	}
	return best
}

func askWitnesses(ctx context.Context, group *links.Links, nonce []byte) (statements [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	answers := make(chan []byte, group.Count())
	for replica := range cap(answers) {
		go func() {
			a, _ := group.Ask(ctx, replica, &question.Question{DateNonce: nonce}) // it then has no statement
			answers <- a.Witness
		}()
	}
	for i := 0; i < cap(answers) && len(statements) < pki.DateWitnesses; i++ {
		if statement := <-answers; statement != nil {
			statements = append(statements, statement)
		}
	}
	return statements
}
