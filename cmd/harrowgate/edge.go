package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/standby"
)

func init() {
	register(func() *cobra.Command {
		return newEdgeCommandWith(func(config.Edge, *edgeserver.Options) error { return nil })
	})
}

// newEdgeCommandWith lets adjust change the server's options before it starts.
func newEdgeCommandWith(adjust func(config.Edge, *edgeserver.Options) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "edge --dir D",
		Short: "Run an edge",
		Long: `Run an edge until SIGINT or SIGTERM.

An edge holds gateways' and consumers' connections, and stores nothing. It can
be stopped at any time: its clients move to another.`,
		Example: "  harrowgate edge --dir /var/lib/harrowgate/edge-0",
	}
	most := cmd.Flags().Uint("max-connections", 0, "most client connections (default what the open-file limit allows)")
	var leniency mqttconn.Leniency
	cmd.Flags().BoolVar(&leniency.SkipRefused, "mqtt-skip-refused", false, "in MQTT 3.1.1, serve the messages behind a refused one, though their acknowledgements can hide the refusal")
	cmd.Flags().BoolVar(&leniency.EvictSubscribers, "mqtt-evict-subscribers", false, "let a gateway's 17th persistent MQTT session end an earlier one that has subscriptions")
	return cli.AsNode(cmd, func(dir string, log *slog.Logger) error {
		edge, err := config.LoadEdge(dir)
		if err == nil {
			err = edge.Made.SetStandbyAside(dir)
		}
		if err == nil && standby.Waits(dir) {
			if err = standby.WaitAsEdge(cmd.Context(), edge, cli.NodeLogger(log, edge.Credential)); err != nil || standby.Waits(dir) {
				return err
			}
			edge, err = config.LoadEdge(dir)
		}
		if err != nil {
			return err
		}
		options := edgeserver.Options{Logger: cli.NodeLogger(log, edge.Credential), MaxConnections: int(*most), MQTT: leniency}
		if err := adjust(edge, &options); err != nil {
			return err
		}
		go procs.Follow(cmd.Context(), procs.Step{Count: 1, Weight: 1, HurriedWeight: 2})
		return edgeserver.Run(cmd.Context(), edge, options)
	})
}
