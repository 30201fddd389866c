package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/ops/admin"
)

const edgeThrottledPath = "/v1/admin/throttled"

type throttledOnAnEdge struct {
	Edge int `json:"edge"`
	edge.Throttled
}

func newThrottledCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "throttled",
		Short:   "List credentials that crash-loop, are cloned, or babble",
		Long:    "List the credentials that the edges are throttling, worst first. It exits non-zero\nif an edge does not answer, since the list may then be incomplete.",
		Example: "  harrowgate credential throttled --dir grid",
		Args:    cobra.NoArgs,
	}
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		op.learnEdges(ctx)
		list, unanswered := op.throttled(ctx)
		return errors.Join(unanswered, op.print(map[string]any{"throttled": orEmpty(list)}, func(w io.Writer) {
			tableRow(w, "CREDENTIAL", "EDGE", "CAUSE", "REFUSALS", "CONNECTIONS", "LAST OFFENCE")
			for _, t := range list {
				tableRow(w, quote(t.Name), t.Edge, t.Cause, t.Refusals, t.Connections, fromMillis(t.AgoMillis).String()+" ago")
			}
		}))
	})
}

// throttled gathers the lists of the edges that answer, and the errors of the rest.
func (op *operator) throttled(ctx context.Context) (list []throttledOnAnEdge, err error) {
	for i, answer := range admin.AskEdges[[]edge.Throttled](ctx, op.client, edgeThrottledPath) {
		if answer.Err != nil {
			err = errors.Join(err, fmt.Errorf("edge %d: %w", op.cluster.EdgeID(i), answer.Err))
		}
		for _, t := range answer.Value {
			list = append(list, throttledOnAnEdge{op.cluster.EdgeID(i), t})
		}
	}
	slices.SortStableFunc(list, func(a, b throttledOnAnEdge) int { return cmp.Compare(b.Refusals, a.Refusals) })
	return list, err
}
