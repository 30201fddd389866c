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
	// State is valid, expired, revoked, or replaced if it is valid and there is a newer one.
	State string `json:"state"`
}

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the certificates that this folder has issued, with their ends",
		Long: `List the certificates that this folder has issued, with their ends.

PREFIX selects the names that begin with it. The list comes from the folder's own
records of what was issued and revoked, so the cluster need not be running.`,
		Example: `  harrowgate credential list --dir grid
  harrowgate credential list gw- --expiring 90d --dir grid --json`,
		Args: arguments(0, 1, "at most one prefix of names"),
	}
	var within config.Duration
	cmd.Flags().Var(&within, "expiring", "only each name's newest certificate, if it is not revoked and ends within this time or has ended")
	return onFolder(cmd, func(_ context.Context, op *operator, args []string) error {
		list, complete, err := op.certificates(strings.Join(args, ""), cmd.Flags().Changed("expiring"), within.Duration)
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
func (op *operator) certificates(prefix string, expiring bool, within time.Duration) (list []listedCertificate, complete bool, err error) {
	revocations, err := op.cluster.Revocations()
	if err != nil {
		return nil, false, err
	}
	revokedBefore := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		revokedBefore[r.Name] = r.IssuedBefore
	}
	grants, complete, err := op.cluster.Grants(prefix)
	slices.SortFunc(grants, func(a, b config.Grant) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Issued, b.Issued))
	})
	for i, g := range grants {
		issued := time.Unix(0, int64(g.Issued)).UTC()
		c := listedCertificate{g.Name, g.Role, orEmpty(g.Topics), g.Follow, g.Priority, issued, issued.Add(g.Lifetime.Duration).Truncate(time.Second), "valid"}
		newest := i == len(grants)-1 || grants[i+1].Name != g.Name || grants[i+1].Role != g.Role
		switch {
		case g.Issued < revokedBefore[g.Name]:
			c.State = "revoked"
		case g.Expired():
			c.State = "expired"
		case !newest:
			c.State = "replaced"
		}
		if !expiring || newest && c.State != "revoked" && time.Until(c.Expires) <= within {
			list = append(list, c)
		}
	}
	return list, complete, err
}
