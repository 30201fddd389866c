package recovery

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
)

// traceTimeout is how long going back in time waits for each store, which may be lost too.
const traceTimeout = 5 * time.Second

// witnesses are salvage.Witnesses whose failures are warnings.
type witnesses struct {
	salvage.Witnesses
	old config.Cluster
	out *cli.Output
}

func witnessesOf(op *cli.Operator, old config.Cluster, survivor salvage.Survivor, stores ...string) witnesses {
	w := witnesses{salvage.WitnessesOf(old, survivor, stores...), old, op.Output}
	w.Reach = func(ctx context.Context, url, authority string, leave salvage.Trace) (salvage.Trace, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, traceTimeout, errSilentStore)
		defer cancel()
		printed, err := runApart(ctx, append([]string{"backup", "exchange-traces", "--", url, authority}, leave.Words()...)...)
		return salvage.ParseTrace(strings.Fields(printed)), err
	}
	return w
}

// read also asks any edges of earlier successors that still run at the old cluster's addresses.
func (w witnesses) read(ctx context.Context) salvage.Trace {
	edges := make(chan []edgeserver.Status)
	go func() { edges <- admin.AskSuccessors[edgeserver.Status](ctx, w.old) }()
	found, err := w.Exchange(ctx, nil)
	if err != nil {
		w.out.Warn(fmt.Errorf("a backup cannot be asked about earlier salvages, so be sure that this is the newest copy of the old folder: %w", err))
	}
	for _, status := range <-edges {
		for group := range w.old.GroupCount() {
			found.Join(salvage.Trace{group: status.Of(group).Commit})
		}
	}
	return found
}

func (w witnesses) leaver(ctx context.Context) func(salvage.Trace) {
	return func(trace salvage.Trace) {
		if _, err := w.Exchange(ctx, trace); err != nil {
			w.out.Warn(fmt.Errorf("a backup cannot be told of the new commit numbers, so bring every copy of the old folder's authority/ up to date: %w", err))
		}
	}
}

func newExchangeTracesCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "exchange-traces URL AUTHORITY [TRACE...]",
		Short:  "Do the part of going back in time that notes commit numbers in a backup's store",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			found, err := salvage.ExchangeTraces(cmd.Context(), args[0], args[1], salvage.ParseTrace(args[2:]))
			fmt.Fprintln(cmd.OutOrStdout(), strings.Join(found.Words(), " "))
			return err
		},
	}
}
