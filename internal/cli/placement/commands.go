// Package placement has the commands that decide which nodes a cluster has, and where: making it, and moving, replacing, resizing and splitting.
package placement

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newAddEdgeCommand(),
		newRemoveEdgeCommand(),
		newHealCommand(),
		newInitCommand(),
		newMoveCommand(),
		newSpreadCommand(),
		newReplaceCommand(),
		newResizeCommand(),
		newSplitCommand(),
	}
}
