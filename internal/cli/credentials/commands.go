// Package credentials has the commands that issue, list and revoke certificates, and that run and replace the authority.
package credentials

import "github.com/spf13/cobra"

// Commands returns its top-level commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newAuthorityCommand(),
		newCredentialCommand(),
		newEnrolCommand(),
		newRenewCommand(),
		newAddOperatorCommand(),
		newSignerCommand(),
	}
}
