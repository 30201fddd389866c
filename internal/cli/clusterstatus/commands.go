// Package clusterstatus has the status command. It surveys a cluster, and says what is wrong or unfinished.
// Other commands use its survey before they change anything.
package clusterstatus

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(),
	}
}
