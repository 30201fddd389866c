package credentials

import (
	"log/slog"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/signer"
)

func newSignerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "signer --dir D",
		Short: "Renew and enrol devices' certificates",
		Long: `Renew and enrol devices' certificates, until SIGINT or SIGTERM.

It runs on the cluster's folder, which has the authority's key, and fetches requests
from the edges. It listens on no port. While it is down, only those requests wait.`,
		Example: "  harrowgate signer --dir grid",
	}
	cli.AsNode(cmd, func(dir string, log *slog.Logger) error {
		cluster, err := config.LoadCluster(dir)
		if err != nil {
			return err
		}
		return signer.Run(cmd.Context(), cluster, log.With("node", "signer"))
	})
	cmd.Flags().Lookup("dir").Usage = "the cluster's `folder`"
	return cmd
}
