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
	"corvale.example/harrowgate/internal/proto/pki"
)

type listedCertificate struct {
	Name     string    `json:"name"`
	Role     pki.Role  `json:"role"`
	Topics   []string  `json:"topics"`
	Follow   []string  `json:"follow,omitempty"`
	Priority bool      `json:"priority"`
	Issued   time.Time `json:"issued"`
	Expires  time.Time `json:"expires"`
	// State is valid, expired, revoked, pending if the cluster has yet to apply its revocation, or replaced if it is valid and there is a newer one.
	State string `json:"state"`
}

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the certificates that this folder has issued, with their ends",
		Long: `List the certificates that this folder has issued, with their ends.

PREFIX selects the names that begin with it. The list comes from the folder's own
record of what was issued, so the cluster need not be running. If it is, it says
which are revoked. A certificate whose revocation is "pending" may still work.`,
		Example: `  harrowgate credential list --dir grid
  harrowgate credential list gw- --expiring 90d --dir grid --json`,
		Args: arguments(0, 1, "at most one prefix of names"),
	}
	var within config.Duration
	cmd.Flags().Var(&within, "expiring", "only certificates that are not revoked, and end within this time or have ended")
	return onFolder(cmd, func(ctx context.Context, op *operator, args []string) error {
		list, complete, err := op.certificates(ctx, strings.Join(args, ""), cmd.Flags().Changed("expiring"), within.Duration)
		if err != nil {
			return err
		}
		return op.print(map[string]any{"certificates": orEmpty(list), "complete": complete}, func(w io.Writer) {
			tableRow(w, "NAME", "ROLE", "ISSUED", "EXPIRES", "STATE", "TOPICS", "FOLLOWS")
			for _, c := range list {
				tableRow(w, quote(c.Name), c.Role, c.Issued.Format(time.DateOnly), c.Expires.Format(time.RFC3339), c.State,
					listPrefixes(c.Topics, "all"), listPrefixes(c.Follow, "-"))
			}
			if !complete {
				fmt.Fprintln(w, "This folder's record is younger than its authority, so earlier certificates are missing.")
			}
		})
	})
}

func listPrefixes(prefixes []string, none string) string {
	if len(prefixes) == 0 {
		return none
	}
	return quote(strings.Join(prefixes, ","))
}

// certificates returns those of some names, by name and then oldest first.
func (op *operator) certificates(ctx context.Context, prefix string, expiring bool, within time.Duration) (list []listedCertificate, complete bool, err error) {
	revocations, err := op.cluster.Revocations()
	if err != nil {
		return nil, false, err
	}
	applied, asked := make(map[string]uint64, len(revocations)), make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		applied[r.Name], asked[r.Name] = r.Applied, r.Latest()
	}
	grants, complete, err := op.cluster.Grants(prefix)
	if err != nil {
		return nil, false, err
	}
	op.askApplied(ctx, grants, applied)
	slices.SortFunc(grants, func(a, b config.Grant) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Issued, b.Issued))
	})
	for i, g := range grants {
		issued := time.Unix(0, int64(g.Issued)).UTC()
		c := listedCertificate{g.Name, g.Role, orEmpty(g.Topics), g.Follow, g.Priority, issued, issued.Add(g.Lifetime.Duration).Truncate(time.Second), "valid"}
		newest := i == len(grants)-1 || grants[i+1].Name != g.Name || grants[i+1].Role != g.Role
		switch {
		case g.Issued < applied[g.Name]:
			c.State = "revoked"
		case g.Issued < asked[g.Name]:
			c.State = "pending"
		case g.Expired():
			c.State = "expired"
		case !newest:
			c.State = "replaced"
		}
		if !expiring || c.State != "revoked" && time.Until(c.Expires) <= within {
			list = append(list, c)
		}
	}
	return list, complete, nil
}

// askApplied replaces the folder's word on the names of some grants by the cluster's, if every group answers.
func (op *operator) askApplied(ctx context.Context, grants []config.Grant, applied map[string]uint64) {
	if len(grants) == 0 || op.connect(askTimeout) != nil {
		return
	}
	defer op.groups.Close()
	names := make([]string, len(grants))
	for i, g := range grants {
		names[i] = g.Name
	}
	groups, err := eachGroup(op, func(op *operator) (admin.Revoked, error) { return op.client.Revoked(ctx, op.client.Glance(ctx), names) })
	for i := 0; i < len(names) && err == nil; i++ {
		applied[names[i]] = groups[0].Before[i]
		for _, g := range groups[1:] {
			applied[names[i]] = min(applied[names[i]], g.Before[i])
		}
	}
}
