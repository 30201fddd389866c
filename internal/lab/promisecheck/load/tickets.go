package load

import (
	"context"
	"errors"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// keepTicket gets a ticket now. What it returns records whether each edge still knows that.
func (r *run) keepTicket(ctx context.Context) (try func()) {
	var ticket *raw.Ticket
	config, err := raw.LoadTLS(r.pem("gateway", r.spare(0)))
	if err == nil {
		err = r.insist(ctx, func(context.Context) (err error) {
			ticket, err = raw.GetTicket(r.cluster.Edges[0], config, r.log)
			return err
		})
	}
	r.problem("the first ticket", err)
	if err != nil {
		return func() {}
	}
	return func() {
		for _, edge := range r.cluster.Edges {
			err := r.insist(ctx, func(context.Context) error {
				_, err := ticket.Do(edge, history.Call{Credential: r.spare(0), Session: 1 << 50})
				return err
			})
			if dead := errors.Is(err, raw.ErrDeadTicket); dead || err == nil {
				r.log.Add(history.Event{OldTicket: &history.OldTicket{Edge: edge, Known: !dead}})
			} else {
				r.problem("the first ticket", err)
			}
		}
	}
}
