package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
)

// A store that fails does not stop a recovery, since only readers of old records wait for it. So the new cluster's folder lists
// the holds that it owes before it is complete. This file stores them, all at once, and strikes off each that it has stored.

const (
	// holdTimeout bounds the storing of a hold, and checkTimeout the look for the objects that it holds.
	holdTimeout  = 10 * time.Second
	checkTimeout = time.Minute
)

// The steps of "backup hold".
const (
	stepKeep  = "keep"
	stepCheck = "check"
)

// A heldArchive is what became of an owed hold.
type heldArchive struct {
	group  int
	stored bool
	salvage.SharedArchive
}

// keepArchives stores the holds that a new cluster owes, checks that each store has what they hold, and notes the outcomes in the reports.
func keepArchives(ctx context.Context, out *cli.Output, successor config.Cluster, groups []salvage.Restored) {
	outcomes, err := storeOwedHolds(ctx, successor, func(folders.OwedHold) bool { return true })
	if err != nil {
		out.Warn(err)
	}
	var checking sync.WaitGroup
	for _, g := range groups {
		for i := range g.Archive {
			s := &g.Archive[i]
			at := slices.IndexFunc(outcomes, func(h heldArchive) bool { return h.group == g.Group && h.Store == s.Store })
			if at < 0 {
				continue
			}
			if s.Hold, s.Trouble = outcomes[at].Hold, outcomes[at].Trouble; s.Trouble == "" && len(s.Proved) > 0 {
				checking.Go(func() {
					if err := holdApart(ctx, checkTimeout, stepCheck, successor.ID, g.Group, s); err != nil {
						s.Trouble = fmt.Sprintf(`looking for them failed (%v), so run "harrowgate backup verify" there`, err)
					}
				})
			}
		}
	}
	checking.Wait()
}

// storeOwedHolds also strikes off those that are not needed any more.
func storeOwedHolds(ctx context.Context, c config.Cluster, needed func(folders.OwedHold) bool) ([]heldArchive, error) {
	owed, err := folders.OwedHolds(c)
	if err != nil || len(owed) == 0 {
		return nil, err
	}
	owed = slices.DeleteFunc(owed, func(h folders.OwedHold) bool { return !needed(h) })
	outcomes := make([]heldArchive, len(owed))
	var storing sync.WaitGroup
	for i, hold := range owed {
		storing.Go(func() {
			h := &outcomes[i]
			h.group, h.Store, h.Claims = hold.Group, hold.Store, hold.Claims
			err := holdApart(ctx, holdTimeout, stepKeep, c.ID, hold.Group, &h.SharedArchive)
			if h.stored = err == nil; !h.stored {
				h.Trouble = fmt.Sprintf(`no hold could be stored (%v), and "harrowgate restore finish" will try again`, err)
			}
		})
	}
	storing.Wait()
	var left []folders.OwedHold
	for i := range owed {
		if !outcomes[i].stored {
			left = append(left, owed[i])
		}
	}
	return outcomes, folders.SaveOwedHolds(c, left)
}

// insistOnHolds is for a running cluster, which may have ceased to read some of those stores. It warns of each hold that it still owes.
func insistOnHolds(ctx context.Context, op *cli.Operator) {
	outcomes, err := storeOwedHolds(ctx, op.Cluster, func(h folders.OwedHold) bool {
		asking, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		return slices.ContainsFunc(op.Groups, func(g *admin.Client) bool { // a split's child relies on its parent's hold
			list, _, err := g.Volumes(asking)
			return err != nil || slices.Contains(list.Stores(), h.Store)
		})
	})
	if err != nil {
		op.Warn(err)
	}
	for _, h := range outcomes {
		if !h.stored {
			op.Warn(errors.New(clusterstatus.DescribeOwedHold(h.group, h.Store)))
		} else if h.Trouble != "" {
			op.Warn(fmt.Errorf("the archived records of group %d may NOT all be in %s: %s", h.group, cli.Quote(h.Store), h.Trouble))
		}
	}
}

// holdApart takes one step by runApart.
func holdApart(ctx context.Context, timeout time.Duration, step string, successor config.ID, group int, s *salvage.SharedArchive) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errSilentStore)
	defer cancel()
	text, _ := json.Marshal(s)
	printed, err := runApart(ctx, "backup", "hold", "--", step, successor.String(), strconv.Itoa(group), string(text))
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(printed), s)
}

func newHoldCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "hold STEP CLUSTER GROUP JSON",
		Short:  "Do the part of going back in time that keeps an archive from being pruned",
		Hidden: true,
		Args:   cobra.ExactArgs(4),
		RunE: func(cmd *cobra.Command, args []string) error {
			var successor config.ID
			var shared salvage.SharedArchive
			group, err := strconv.Atoi(args[2])
			if err = errors.Join(err, successor.UnmarshalText([]byte(args[1])), json.Unmarshal([]byte(args[3]), &shared)); err != nil {
				return err
			}
			store, err := bucket.Open(shared.Store)
			if err == nil && args[0] == stepCheck {
				err = shared.Check(cmd.Context(), store)
			} else if err == nil {
				err = shared.Keep(cmd.Context(), store, successor, group)
			}
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(shared)
		},
	}
}

func writeHold(w io.Writer, s salvage.SharedArchive) {
	if s.Hold != "" {
		fmt.Fprintf(w, "The object %s there keeps them from being pruned. Delete it once they have been read, or if you give this cluster up.\n", s.Hold)
	}
	if s.Trouble != "" {
		fmt.Fprintf(w, "They may NOT all be there: %s. Stop any backup that prunes that store.\n", s.Trouble)
	}
}
