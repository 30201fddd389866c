package credentials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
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
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		op.LearnEdges(ctx)
		list, unanswered := throttled(ctx, op)
		return errors.Join(unanswered, op.Print(map[string]any{"throttled": cli.OrEmpty(list)}, func(w io.Writer) {
			cli.TableRow(w, "CREDENTIAL", "EDGE", "CAUSE", "REFUSALS", "CONNECTIONS", "LAST OFFENCE")
			for _, t := range list {
				cli.TableRow(w, cli.Quote(t.Name), t.Edge, t.Cause, t.Refusals, t.Connections, cli.FromMillis(t.AgoMillis).String()+" ago")
			}
		}))
	})
}

// throttled gathers the lists of the edges that answer, and the errors of the rest.
func throttled(ctx context.Context, op *cli.Operator) (list []throttledOnAnEdge, err error) {
	for i, answer := range admin.AskEdges[[]edge.Throttled](ctx, op.Client, edgeThrottledPath) {
		if answer.Err != nil {
			err = errors.Join(err, fmt.Errorf("edge %d: %w", op.Cluster.EdgeID(i), answer.Err))
		}
		for _, t := range answer.Value {
			list = append(list, throttledOnAnEdge{op.Cluster.EdgeID(i), t})
		}
	}
	slices.SortStableFunc(list, func(a, b throttledOnAnEdge) int { return cmp.Compare(b.Refusals, a.Refusals) })
	return list, err
}
