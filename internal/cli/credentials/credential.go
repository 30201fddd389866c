package credentials

import (
	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
)

func newCredentialCommand() *cobra.Command {
	return cli.CommandGroup("credential", "Issue, revoke and look into credentials",
		newIssueCommand(), newListCommand(), newRevokeCommand(), newInspectCommand(), newThrottledCommand())
}
