package cli

import (
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// AsNode completes a command that runs a node from its folder until it is signalled.
func AsNode(cmd *cobra.Command, run func(dir string, log *slog.Logger) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the node's `folder`")
	format := cmd.Flags().String("log-format", "json", "json or text")
	level := cmd.Flags().String("log-level", "info", "debug, info, warn or error")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *dir == "" {
			return errors.New("give the node's folder with --dir")
		}
		// The error that a node ends with takes the same way, and main flushes it.
		cmd.Root().SetErr(telemetry.NewLogQueue(cmd.ErrOrStderr()))
		log, err := telemetry.NewLogger(cmd.ErrOrStderr(), *format, *level)
		if err != nil {
			return err
		}
		heap.PreferHugePages()
		heap.LimitGarbage()
		dial.System.KeepIn(*dir)
		return run(*dir, log)
	}
	return cmd
}

// NodeLogger names the node in each line. A certificate that has ended gets only a warning,
// since this machine's clock may be wrong: the cluster's date decides.
func NodeLogger(log *slog.Logger, own *pki.Credential) *slog.Logger {
	log = log.With("node", own.Name)
	if time.Now().After(own.Expires) {
		log.Warn(`the certificate has expired by this machine's clock; if that is right, run "harrowgate renew" and copy the new node.pem here`,
			"expired", own.Expires.Format(time.DateOnly))
	}
	return log
}
