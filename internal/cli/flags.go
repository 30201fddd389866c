package cli

import (
	"github.com/spf13/cobra"
)

// IfGiven returns a pointer to value if a flag was given, and otherwise nil.
func IfGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	if cmd.Flags().Changed(flag) {
		return &value
	}
	return nil
}

// AddEdgeNameFlag adds the flag that gives the edges' certificates further host names.
func AddEdgeNameFlag(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringSliceVar(names, "edge-name", nil, "further `names` or addresses for the edges' certificates, such as a load balancer's; cluster.toml keeps them")
}
