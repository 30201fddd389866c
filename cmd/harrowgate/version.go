package main

import (
	"cmp"
	"runtime"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() { register(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print this build's version",
		Example: "  harrowgate version --json",
		Args:    cobra.NoArgs,
	}
	out := cli.NewOutput(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		version, platform := telemetry.Version(), runtime.GOOS+"/"+runtime.GOARCH
		return out.Printf(
			map[string]any{
				"version": version, "commit": telemetry.Commit(), "go": runtime.Version(), "platform": platform,
				"protocol": wire.Version, "cluster_format": wire.LatestFormat, "config_format": config.Format,
			},
			"harrowgate %s (commit %s, %s, %s, protocol %d, cluster format %d)",
			version, cmp.Or(telemetry.Commit(), "unknown"), runtime.Version(), platform, wire.Version, wire.LatestFormat)
	}
	return cmd
}
