package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/namelist"
)

func init() {
	register(func() *cobra.Command {
		return commandGroup("credential", "Issue, revoke and look into credentials",
			newIssueCommand(), newListCommand(), newRevokeCommand(), newInspectCommand(), newThrottledCommand())
	})
}

// nameSource is the flags that give credentials' names in a file.
type nameSource struct {
	cmd          *cobra.Command
	file, column string
}

func newNameSource(cmd *cobra.Command) *nameSource {
	s := &nameSource{cmd: cmd}
	cmd.Flags().StringVar(&s.file, "list", "", "a `file` of names: one on each line, or a sheet saved as CSV")
	cmd.Flags().StringVar(&s.column, "column", "", "the `heading` of the list's column of names (default \"name\")")
	return s
}

var errColumnAlone = errors.New("--column goes with --list")

// read returns the names in the file, or else those given as arguments.
func (s *nameSource) read(args []string) (namelist.List, error) {
	switch {
	case (s.file == "") == (len(args) == 0):
		return namelist.List{}, errors.New("give either a credential's name or --list")
	case s.file == "" && s.column != "":
		return namelist.List{}, errColumnAlone
	case s.file == "":
		return namelist.List{Names: args}, nil
	default:
		list, err := namelist.Read(s.file, s.column)
		if err == nil {
			fmt.Fprintln(s.cmd.ErrOrStderr(), "harrowgate:", list.Describe())
		}
		return list, err
	}
}
