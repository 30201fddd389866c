package credentials

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newAddOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-operator NAME --out FOLDER",
		Short: "Make a folder for another operator, with a credential of their own",
		Long: `Make a folder for another operator, with a credential of their own.

With --dir FOLDER they can watch the cluster, change limits, revoke credentials and
remove edges, at the same time as anybody else. The folder lacks the authority's
key, so they cannot issue credentials or make a node's folder.

To renew the credential, run this again. To end it, run "credential revoke NAME".`,
		Example: "  harrowgate add-operator night-shift --out night-shift --dir grid",
		Args:    cli.OneArgument("the operator's name"),
	}
	out := cmd.Flags().String("out", "", "the new `folder`")
	return cli.OnAuthority(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		name := args[0]
		if *out == "" {
			return errors.New("say where to write with --out")
		}
		register, err := registry.Of(op.Cluster).Register(args)
		if err != nil {
			return err
		}
		otherRole := func(g registry.Grant) bool { return g.Role != pki.RoleAdmin }
		if slices.ContainsFunc(register.Grants[name], otherRole) || slices.Contains(folders.Members(op.Cluster), name) {
			return fmt.Errorf("%s is in use, and a revocation goes by name; choose another", cli.Quote(name))
		}
		dates, err := issuing.NewDates(ctx, op.Cluster, args, op.Contact, op.Warn)
		if err != nil {
			return err
		}
		credential, err := folders.AddOperator(op.Cluster, name, *out, dates.Now(name), dates.Precedents(name))
		if err != nil {
			return err
		}
		return op.Printf(describeIssued(credential, *out), "Give %s to that operator, who runs commands with --dir %[1]s.", *out)
	})
}
