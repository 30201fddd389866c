package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
)

// holdTimeout bounds the work in one store, for one group.
const holdTimeout = time.Minute

// keepArchive has each store keep what one group of a successor needs of it, and notes the outcome in the report.
func keepArchive(ctx context.Context, successor config.ID, group int, report *salvage.Report) {
	for i := range report.Archive {
		shared := &report.Archive[i]
		text, _ := json.Marshal(shared)
		ctx, cancel := context.WithTimeoutCause(ctx, holdTimeout, errSilentStore)
		printed, err := runApart(ctx, "backup", "hold", "--", successor.String(), strconv.Itoa(group), string(text))
		if cancel(); err == nil {
			err = json.Unmarshal([]byte(printed), shared)
		}
		if err != nil {
			shared.Trouble = err.Error()
		}
	}
}

func keepArchives(ctx context.Context, successor config.ID, groups []salvage.Restored) {
	for i := range groups {
		keepArchive(ctx, successor, groups[i].Group, &groups[i].Report)
	}
}

func newHoldCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "hold CLUSTER GROUP JSON",
		Short:  "Do the part of going back in time that keeps an archive from being pruned",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			var successor config.ID
			var shared salvage.SharedArchive
			group, err := strconv.Atoi(args[1])
			if err = errors.Join(err, successor.UnmarshalText([]byte(args[0])), json.Unmarshal([]byte(args[2]), &shared)); err != nil {
				return err
			}
			shared.Keep(cmd.Context(), successor, group)
			return json.NewEncoder(cmd.OutOrStdout()).Encode(shared)
		},
	}
}

func writeArchive(w io.Writer, report salvage.Report) {
	for _, s := range report.Archive {
		fmt.Fprintf(w, "%s of its older records were not copied. Its replicas read them from %s, so keep that.\n", config.Size(s.Bytes).Rounded(), cli.Quote(s.Store))
		if s.Hold != "" {
			fmt.Fprintf(w, "The object %s there keeps them from being pruned. Delete it once they have been read, or if you give this cluster up.\n", s.Hold)
		}
		if s.Trouble != "" {
			fmt.Fprintf(w, "They may NOT all be there: %s. Stop any backup that prunes that store.\n", s.Trouble)
		}
	}
}
