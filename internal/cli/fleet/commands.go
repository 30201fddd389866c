// Package fleet has the commands that write to gateways and ask about them: publish, command and gateways.
package fleet

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newFleetCommand(),
		newGatewaysCommand(),
		newPublishCommand(),
	}
}
