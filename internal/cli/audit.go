package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
)

var (
	// auditedCommands do their work in the folder, so no replica would record them.
	auditedCommands = []string{
		"credential issue", "enrol", "renew", "add-operator", "authority install", "authority rotate", "authority retire", "move", "spread", "replace", "add-edge",
	}
	// historyCommands begin a new history, whose trail gets their record. That is in the folder of --out, if one is given.
	historyCommands = []string{"salvage", "restore", "promote"}
)

// nameOf returns a command's words after the program's name.
func nameOf(cmd *cobra.Command) string {
	_, name, _ := strings.Cut(cmd.CommandPath(), " ")
	return name
}

// audited has a command leave its record in the folder's queue, if it needs one. Any command
// that changes the folder then gives the cluster what waits there.
func audited(cmd *cobra.Command, run Operation) Operation {
	return func(ctx context.Context, op *Operator, args []string) error {
		name := nameOf(cmd)
		op.Record = auditing.Entry{Dir: op.Cluster.Dir, FolderCommand: admin.FolderCommand{Line: commandLine(cmd, args), Began: time.Now().UTC()}}
		if slices.Contains(historyCommands, name) {
			if err := run(ctx, op, args); err != nil {
				return err
			}
			if out, _ := cmd.Flags().GetString("out"); out != "" {
				op.Record.Dir = out
			}
			return op.Record.End(nil)
		}
		recorded := slices.Contains(auditedCommands, name)
		if recorded {
			if err := op.Record.Begin(); err != nil {
				return err
			}
		}
		err := run(ctx, op, args)
		var undelivered error
		if recorded {
			undelivered = op.Record.End(err)
		}
		if op.Locked && !op.Contact.Offline {
			undelivered = errors.Join(undelivered, auditing.Deliver(ctx, op.Cluster))
		}
		if undelivered != nil {
			op.Warn(undelivered)
		}
		return err
	}
}

func commandLine(cmd *cobra.Command, args []string) []string {
	line := append(strings.Fields(nameOf(cmd)), args...)
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "from" { // a store's URL may hold a secret
			line = append(line, "--"+f.Name+"="+f.Value.String())
		}
	})
	return line
}
