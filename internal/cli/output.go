package cli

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

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
)

// WriteBytes is about how much is written at once. Each write ends with a record.
const WriteBytes = 256 << 10

// ShownNames bounds the names in an error.
const ShownNames = 10

// FromMillis converts a duration that a node has reported.
func FromMillis(ms int64) config.Duration {
	return config.Duration{Duration: time.Duration(ms) * time.Millisecond}
}

// Output prints a command's result for a person or, with --json, for a program.
type Output struct {
	cmd  *cobra.Command
	JSON bool
}

// NewOutput adds --json, and returns the command's output.
func NewOutput(cmd *cobra.Command) *Output {
	o := &Output{cmd: cmd}
	cmd.Flags().BoolVar(&o.JSON, "json", false, "print the result as one line of JSON")
	return o
}

// Print writes value as JSON, or else what text writes, with tab-separated cells aligned.
func (o *Output) Print(value any, text func(w io.Writer)) error {
	if o.JSON {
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

// Printf is print for a result of a sentence or two.
func (o *Output) Printf(value any, format string, args ...any) error {
	return o.Print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// TableRow writes one line of a table.
func TableRow(w io.Writer, cells ...any) {
	words := make([]string, len(cells))
	for i, cell := range cells {
		words[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(w, strings.Join(words, "\t"))
}

// OrEmpty makes a list that is empty in JSON, not null.
func OrEmpty[T any](list []T) []T { return append([]T{}, list...) }

// Quote is namelist.Quote.
var Quote = namelist.Quote

// Warn tells of a failure that does not end the command.
func (o *Output) Warn(err error) { fmt.Fprintln(o.cmd.ErrOrStderr(), "harrowgate:", err) }

// Progress returns a function that tells, every few seconds, how much of a list is done.
func (o *Output) Progress(verb string) func(done, of int) {
	report := rate.Sometimes{Interval: 5 * time.Second}
	return func(done, of int) {
		report.Do(func() {
			fmt.Fprintf(o.cmd.ErrOrStderr(), "harrowgate: %s %d of %d (%d%%)\n", verb, done, of, 100*done/of)
		})
	}
}
