package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/namelist"
)

// NameSource is the flags that give credentials' names in a file.
type NameSource struct {
	cmd          *cobra.Command
	File, Column string
}

// NewNameSource adds the flags that give a list of names in a file.
func NewNameSource(cmd *cobra.Command) *NameSource {
	s := &NameSource{cmd: cmd}
	cmd.Flags().StringVar(&s.File, "list", "", "a `file` of names: one on each line, or a sheet saved as CSV")
	cmd.Flags().StringVar(&s.Column, "column", "", "the `heading` of the list's column of names (default \"name\")")
	return s
}

// ErrColumnAlone refuses --column without --list.
var ErrColumnAlone = errors.New("--column goes with --list")

// Read returns the names in the file, or else those given as arguments.
func (s *NameSource) Read(args []string) (namelist.List, error) {
	switch {
	case (s.File == "") == (len(args) == 0):
		return namelist.List{}, errors.New("give either a credential's name or --list")
	case s.File == "" && s.Column != "":
		return namelist.List{}, ErrColumnAlone
	case s.File == "":
		return namelist.List{Names: args}, nil
	default:
		list, err := namelist.Read(s.File, s.Column)
		if err == nil {
			fmt.Fprintln(s.cmd.ErrOrStderr(), "harrowgate:", list.Describe())
		}
		return list, err
	}
}
