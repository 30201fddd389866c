package placement

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/replica/healing"
)

func newHealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "heal",
		Short: "Show or set how lost replicas are rebuilt on spares",
		Long: `Show or set how lost replicas are rebuilt on spares.

When a replica has been away for --after, its group's primary rebuilds it on a
spare, within the rules for hosts and sites. That needs no operator, no signer and
no other group. Nothing is rebuilt until "heal add" has enrolled a spare.`,
		Example: `  harrowgate heal --dir grid
  harrowgate heal --after 30m --dir grid`,
		Args: cobra.NoArgs,
	}
	after := config.Duration{Duration: healing.DefaultAfter}
	cmd.Flags().Var(&after, "after", "how long a replica is away before it is rebuilt")
	cmd.AddCommand(newHealAddCommand(), newHealRemoveCommand(), newPauseCommand(), newResumeCommand())
	return onPool(cmd, func(ctx context.Context, op *cli.Operator, pool *spares.Pool, _ []string) error {
		if cmd.Flags().Changed("after") {
			if err := pool.SetAfter(ctx, after.Duration); err != nil {
				return err
			}
		}
		report := clusterstatus.SurveyHealing(ctx, op, pool)
		return op.Print(report, report.Write)
	})
}

func onPool(cmd *cobra.Command, run func(context.Context, *cli.Operator, *spares.Pool, []string) error) *cobra.Command {
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		asking, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		pool, err := spares.Open(asking, op.Cluster, op.Groups, op.Warn)
		if err != nil {
			return err
		}
		ctx, cancel = context.WithTimeout(ctx, 2*op.Timeout)
		defer cancel()
		return run(ctx, op, pool, args)
	})
}

type spareFolder struct {
	Name   string                  `json:"name"`
	Dir    string                  `json:"dir"`
	Host   string                  `json:"host"`
	Listen config.ReplicaAddresses `json:"listen"`
}

func newHealAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOST",
		Short: "Enrol a spare, and make its folder",
		Long: `Enrol a spare, and make its folder. The cluster must be running.

A spare can become one replica of any group. It can read nothing until then.
A host that has room for several replicas gets several spares.`,
		Example: `  harrowgate heal add r6.example.net --dir grid
  harrowgate heal add b4.example.net --site b --count 2 --dir grid`,
		Args: cli.OneArgument("the spare's host"),
	}
	var wish spares.Wish
	cmd.Flags().StringVar(&wish.Site, "site", "", "the host's `site`, if the cluster has sites and does not know it")
	cmd.Flags().BoolVar(&wish.NewSite, "new-site", false, "allow a site in which the cluster has no host yet")
	cmd.Flags().IntVar(&wish.Count, "count", 1, "how many spares the host gets, each with a folder and ports of its own")
	budget := AddBudgetFlag(cmd, "each one's disk budget (default that of the group's primary)")
	return onPool(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, pool *spares.Pool, args []string) error {
		wish.Host, wish.DiskBudget = args[0], *budget
		wish.Running, _ = RunningSettings(op, clusterstatus.Survey(ctx, op), -1)
		if config.IsLoopback(wish.Host) {
			wish.Addresses = local.FreeAddressesOn
		}
		made, err := pool.Enrol(ctx, wish)
		if err != nil {
			return err
		}
		if err := folders.AddTargets(op.Cluster, made); err != nil {
			op.Warn(err)
		}
		var list []spareFolder
		for _, s := range made {
			list = append(list, spareFolder{s.Credential.Name, s.Dir, wish.Host, s.Listen})
		}
		return op.Print(map[string]any{"spares": list}, func(w io.Writer) {
			for _, s := range made {
				fmt.Fprintf(w, "Copy %s to %s and run there: harrowgate replica --dir %s\n", s.Dir, wish.Host, filepath.Base(s.Dir))
				fmt.Fprintf(w, "It answers at %s.\n", describeAddresses(config.ReplicaAddresses{Peer: s.Credential.Spare.Peer, Link: s.Credential.Spare.Link, Admin: s.Admin}))
			}
			fmt.Fprintf(w, "A replica is rebuilt once it has been away for %v.\n", config.Duration{Duration: pool.After})
		})
	})
}

func newHealRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove SPARE",
		Short:   "Revoke a spare, and give it no seat from now on",
		Long:    "Revoke a spare, and give it no seat from now on. A rebuild for which it is copying is called off. This is also the remedy for a stolen spare.",
		Example: "  harrowgate heal remove spare-k3xq7a --dir grid",
		Args:    cli.OneArgument("a spare's name"),
	}
	return onPool(cmd, func(ctx context.Context, op *cli.Operator, pool *spares.Pool, args []string) error {
		if err := pool.Remove(ctx, args[0], op.Revoker().Record); err != nil {
			return err
		}
		return op.Printf(map[string]string{"removed": args[0]}, "Removed and revoked %s. Stop it, and erase its folder.", args[0])
	})
}

func addScopeFlags(cmd *cobra.Command) *healing.Pause {
	pause := new(healing.Pause)
	cmd.Flags().StringVar(&pause.Host, "host", "", "only this `host`")
	cmd.Flags().StringVar(&pause.Site, "site", "", "only the hosts of this `site`")
	cmd.MarkFlagsMutuallyExclusive("host", "site")
	return pause
}

func newPauseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pause --for DURATION",
		Short: "Rebuild no replica of a host, a site or the cluster, for a while",
		Long: `Rebuild no replica of a host, a site or the cluster, for a while.

The spares there are not used either, and a rebuild of a replica there is called
off. A pause always expires, and replaces an earlier one of the same scope.`,
		Example: "  harrowgate heal pause --host r2.example.net --for 2h --dir grid",
		Args:    cobra.NoArgs,
	}
	scope := addScopeFlags(cmd)
	var length config.Duration
	cmd.Flags().Var(&length, "for", "how long it lasts")
	return onPool(cmd, func(ctx context.Context, op *cli.Operator, pool *spares.Pool, _ []string) error {
		if length.Duration <= 0 || length.Duration > healing.LongestPause {
			return errors.New("say how long the pause lasts, with --for; the most is " + config.Duration{Duration: healing.LongestPause}.String())
		}
		pause, err := pool.Pause(ctx, *scope, length.Duration)
		if err != nil {
			return err
		}
		return op.Printf(pause, "Healing is paused for %s until %s.", pause.Scope(), pause.Until.Format(time.RFC3339))
	})
}

func newResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "resume",
		Short:   "End a pause early",
		Long:    "End a pause early. A replica that has been away for long enough is then rebuilt at once.",
		Example: "  harrowgate heal resume --host r2.example.net --dir grid",
		Args:    cobra.NoArgs,
	}
	scope := addScopeFlags(cmd)
	return onPool(cmd, func(ctx context.Context, op *cli.Operator, pool *spares.Pool, _ []string) error {
		pause, err := pool.Pause(ctx, *scope, 0)
		if err != nil {
			return err
		}
		return op.Printf(map[string]string{"resumed": pause.Scope()}, "The pause for %s has ended.", pause.Scope())
	})
}
