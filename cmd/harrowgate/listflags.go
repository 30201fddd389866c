package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// oneLine is a flag's list of values that refuses a second line, which pflag would drop.
type oneLine struct {
	pflag.Value
	pflag.SliceValue
}

func (v oneLine) Set(text string) error {
	if strings.ContainsAny(strings.TrimRight(text, "\r\n"), "\r\n") {
		return errors.New("it has several lines; separate the values with commas")
	}
	return v.Value.Set(text)
}

// String is empty for an empty list, so that help shows no default.
func (v oneLine) String() string { return strings.Trim(v.Value.String(), "[]") }

// guardListFlags makes every list flag of a command, and of those below it, a oneLine.
func guardListFlags(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok && f.Value.Type() == "stringSlice" {
			f.Value = oneLine{f.Value, list}
			f.DefValue = f.Value.String()
		}
	})
	for _, member := range cmd.Commands() {
		guardListFlags(member)
	}
}
