package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
)

func init() {
	register(func() *cobra.Command {
		return cli.CommandGroup("session", "List the holders of slots, or end a session", newSessionListCommand(), newSessionEndCommand())
	})
}

func newSessionEndCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end NAME",
		Short: "End a credential's session and free its slot",
		Long: `End a credential's session and free its slot.

The session leaves a receipt, so its gateway still learns which writes took
effect. The gateway may register again; to stop that, revoke the credential.`,
		Example: "  harrowgate session end gw-17 --dir grid",
		Args:    cli.OneArgument("a credential's name"),
	}
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		name := args[0]
		op.Client = op.Groups.Of(name)
		seen, err := op.Client.InspectPrimary(ctx, name)
		if err != nil {
			return err
		}
		if seen.Session == nil {
			return fmt.Errorf("%q has no session", name)
		}
		end := admin.EndSession{Name: name, Session: seen.Session.Number}
		// Not found means that the session ended in the meantime.
		if _, err := op.Client.Commit(ctx, admin.Change{EndSession: &end}); err != nil && !errors.Is(err, admin.ErrNotFound) {
			return err
		}
		return op.Printf(map[string]any{"ended": end}, "Ended session %d of %s.", end.Session, cli.Quote(name))
	})
}
