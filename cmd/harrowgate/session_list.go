package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// Status names a few of the holders that have run nothing for idleHolder. The
// project's own clients close such a session sooner, at the default lease.
const (
	idleHolder   = 15 * time.Second
	namedHolders = 3
)

func newSessionListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the credentials that hold slots, the longest idle first",
		Long: `List the credentials that hold slots, the longest idle first.

A session is idle from its last write, whether or not it is kept alive. Sessions
that have yielded are left out: their slots go to whoever wants them.`,
		Example: "  harrowgate session list --idle 1m --dir grid",
		Args:    cobra.NoArgs,
	}
	var idle config.Duration
	cmd.Flags().Var(&idle, "idle", "only those that have written nothing for this long")
	limit := cmd.Flags().Int("limit", 100, fmt.Sprintf("list at most this `many`, up to %d", admin.MaxHolders))
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		found, err := op.holders(ctx, admin.HolderQuery{IdleMS: idle.Milliseconds(), Limit: *limit})
		if err != nil {
			return err
		}
		return op.print(found, func(w io.Writer) {
			tableRow(w, "CREDENTIAL", "SESSION", "APPLIED THROUGH", "IDLE", "SILENT", "")
			for _, h := range found.Holders {
				tableRow(w, holderName(h), h.Session, h.AppliedThrough, fromMillis(h.IdleMS), fromMillis(h.SilentMS), map[bool]string{true: "lapsed"}[h.Lapsed])
			}
			if more := found.Count - len(found.Holders); more > 0 {
				fmt.Fprintf(w, "\nThere are %d more; raise --limit to see them.\n", more)
			}
		})
	})
}

// holders asks every group, and keeps the longest idle of them all.
func (op *operator) holders(ctx context.Context, query admin.HolderQuery) (admin.Holders, error) {
	groups, err := eachGroup(op, func(op *operator) (admin.Holders, error) { return op.client.Holders(ctx, query) })
	if err != nil {
		return admin.Holders{}, err
	}
	all := groups[0]
	for _, found := range groups[1:] {
		all.Count, all.Holders = all.Count+found.Count, append(all.Holders, found.Holders...)
	}
	slices.SortStableFunc(all.Holders, func(a, b admin.Holder) int { return cmp.Compare(b.IdleMS, a.IdleMS) })
	all.Holders = all.Holders[:min(len(all.Holders), query.Limit)]
	return all, nil
}

func holderName(h admin.Holder) string {
	if h.Name == "" {
		return "(unnamed)"
	}
	return quote(h.Name)
}

// idleHolders returns nil if the primary does not say.
func (op *operator) idleHolders(ctx context.Context, o admin.Overview) *admin.Holders {
	if o.Primary == nil {
		return nil
	}
	if primary := o.Replicas[*o.Primary]; primary.Sessions == primary.Yielded {
		return &admin.Holders{Holders: []admin.Holder{}}
	}
	found, err := op.client.HoldersAt(ctx, *o.Primary, admin.HolderQuery{IdleMS: idleHolder.Milliseconds(), Limit: namedHolders})
	if err != nil {
		return nil
	}
	return &found
}

func describeHolders(s admin.Status, idle *admin.Holders) string {
	text := fmt.Sprintf("%d leased, %d lapsed, %d yielded", s.Sessions-s.Yielded-s.Lapsed, s.Lapsed, s.Yielded)
	if idle == nil || idle.Count == 0 {
		return text
	}
	var names []string
	for _, h := range idle.Holders {
		names = append(names, holderName(h))
	}
	return text + fmt.Sprintf("; %d have written nothing for %v, such as %s (see \"harrowgate session list\")", idle.Count, idleHolder, strings.Join(names, ", "))
}
