// Package consume has the commands that read records: consume and sink.
package consume

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newConsumeCommand(),
		newSinkCommand(),
	}
}
