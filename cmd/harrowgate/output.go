package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"corvale.example/harrowgate/internal/ops/namelist"
)

// output prints a command's result for a person or, with --json, for a program.
type output struct {
	cmd  *cobra.Command
	json bool
}

func newOutput(cmd *cobra.Command) *output {
	o := &output{cmd: cmd}
	cmd.Flags().BoolVar(&o.json, "json", false, "print the result as one line of JSON")
	return o
}

// print writes value as JSON, or else what text writes, with tab-separated cells aligned.
func (o *output) print(value any, text func(w io.Writer)) error {
	if o.json {
		return json.NewEncoder(o.cmd.OutOrStdout()).Encode(value)
	}
	var page bytes.Buffer
	w := tabwriter.NewWriter(&page, 0, 0, 2, ' ', 0)
	text(w)
	if err := w.Flush(); err != nil {
		return err
	}
	_, err := page.WriteTo(o.cmd.OutOrStdout())
	return err
}

// printf is print for a result of a sentence or two.
func (o *output) printf(value any, format string, args ...any) error {
	return o.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// tableRow writes one line of a table.
func tableRow(w io.Writer, cells ...any) {
	words := make([]string, len(cells))
	for i, cell := range cells {
		words[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(w, strings.Join(words, "\t"))
}

// orEmpty makes a list that is empty in JSON, not null.
func orEmpty[T any](list []T) []T { return append([]T{}, list...) }

var quote = namelist.Quote

// warn tells of a failure that does not end the command.
func (o *output) warn(err error) { fmt.Fprintln(o.cmd.ErrOrStderr(), "harrowgate:", err) }

// progress returns a function that tells, every few seconds, how much of a list is done.
func (o *output) progress(verb string) func(done, of int) {
	report := rate.Sometimes{Interval: 5 * time.Second}
	return func(done, of int) {
		report.Do(func() {
			fmt.Fprintf(o.cmd.ErrOrStderr(), "harrowgate: %s %d of %d (%d%%)\n", verb, done, of, 100*done/of)
		})
	}
}
