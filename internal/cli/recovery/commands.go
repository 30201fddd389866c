// Package recovery has the commands for backups and standbys, and those that bring a cluster back: restore, salvage, promote and start.
package recovery

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newArchiveCommand(),
		newBackupCommand(),
		newExportCommand(),
		newRestoreCommand(),
		newSalvageCommand(),
		newStandbyCommand(),
		newPromoteCommand(),
		newStartCommand(),
	}
}
