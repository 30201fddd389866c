package fleet

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/question"
)

// batchesAhead is how many batches of names are being asked about while an earlier one is printed.
const batchesAhead = 6

func newGatewaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateways --silent DURATION | --refused | --flapping",
		Short: "List the gateways that store nothing, are refused, or keep reconnecting",
		Long: `List the gateways that have stored no record for some time, by the cluster's clock.

It asks about every gateway that was issued from this folder and is not revoked,
or with --list about the names in a file. Each line has a name, a state, and the
time of the gateway's last record if that is known:

  silent    it has stored nothing in that time
  never     it has never stored a record
  unknown   the cluster cannot tell, as just after an upgrade or a restore

With --json each is a line of JSON. The totals go to standard error.

--refused and --flapping ask the edges instead. They rank credentials by their
refusals, or by their connections that have ended, in this hour and the last.`,
		Example: "  harrowgate gateways --silent 1h --dir grid\n  harrowgate gateways --silent 2d --list feeder-12.csv --dir grid\n  harrowgate gateways --refused --dir grid",
		Args:    cobra.NoArgs,
	}
	var span config.Duration
	cmd.Flags().Var(&span, "silent", "for how long a gateway must have stored nothing")
	list := cli.NewNameSource(cmd)
	refused := cmd.Flags().Bool("refused", false, "rank the credentials that the edges have lately refused")
	flapping := cmd.Flags().Bool("flapping", false, "rank the gateways by their connections that have lately ended")
	cmd.MarkFlagsMutuallyExclusive("silent", "refused", "flapping")
	cmd.MarkFlagsMutuallyExclusive("list", "refused", "flapping")
	cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		switch {
		case *refused:
			return printRanking(ctx, op, refusals.RefusedPath)
		case *flapping:
			return printRanking(ctx, op, refusals.FlappingPath)
		case span.Duration <= 0:
			return errors.New("give --silent a length of time, such as 1h or 2d; or give --refused or --flapping")
		case list.Column != "" && list.File == "":
			return cli.ErrColumnAlone
		}
		out := &silenceWriter{out: bufio.NewWriterSize(cmd.OutOrStdout(), cli.WriteBytes), json: op.JSON, counts: map[string]int{}}
		err := findSilent(ctx, op, span.Duration, out.write, func(visit func(string) error) error { return eachName(op, list, visit) })
		if err = errors.Join(err, out.out.Flush()); err != nil {
			return fmt.Errorf("the list is not complete: %w", err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: %d silent, %d never seen, %d unknown\n",
			out.counts[question.Silent], out.counts[question.Never], out.counts[question.Unknown])
		return nil
	})
	cmd.Flags().Lookup("json").Usage = "print each silent gateway as a line of JSON, or a ranking as one object"
	return cmd
}

// eachName visits the names in a file or, without one, the register's gateways.
func eachName(op *cli.Operator, source *cli.NameSource, visit func(string) error) error {
	if source.File == "" {
		complete, err := registry.Of(op.Cluster).EachGateway(visit)
		if err == nil && !complete {
			err = errors.New("this folder has no record of some credentials, as if its authority is elsewhere; give the gateways' names with --list")
		}
		return err
	}
	list, err := source.Read(nil)
	for i := 0; i < len(list.Names) && err == nil; i++ {
		err = visit(list.Names[i])
	}
	return err
}

// findSilent asks about names in batches, several at once, and reports the silent ones in order.
func findSilent(ctx context.Context, op *cli.Operator, span time.Duration, report func([]question.Silence) error, names func(visit func(string) error) error) error {
	work, ctx := errgroup.WithContext(ctx)
	cluster, answers := op.Groups.Questions(ctx, op.Timeout), make(chan chan []question.Silence, batchesAhead)
	work.Go(func() error {
		for answer := range answers {
			if err := report(<-answer); err != nil {
				return err
			}
		}
		return nil
	})
	ask := func(batch []string) error {
		answer := make(chan []question.Silence, 1)
		work.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, op.Timeout)
			defer cancel()
			silent, err := cluster.Silent(ctx, batch, span)
			answer <- silent
			return err
		})
		select {
		case answers <- answer:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	var batch []string
	unread := names(func(name string) (err error) {
		if batch = append(batch, name); len(batch) == question.MaxKeys {
			err, batch = ask(batch), make([]string, 0, question.MaxKeys)
		}
		return err
	})
	unasked := ask(batch)
	close(answers)
	return cmp.Or(work.Wait(), unread, unasked)
}

// A silenceWriter prints each name once, though the register has it once for each certificate.
type silenceWriter struct {
	out    *bufio.Writer
	json   bool
	counts map[string]int // by state

	printed flat.Pool[string]
	index   flat.Index
}

var nameSeed = maphash.MakeSeed()

// nameEscaper makes JSON text of a name, which is printable UTF-8.
var nameEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func (w *silenceWriter) write(list []question.Silence) error {
	for _, s := range list {
		hash := maphash.String(nameSeed, s.Name)
		if w.index.Find(hash, func(ref flat.Ref) bool { return *w.printed.At(ref) == s.Name }) != 0 {
			continue
		}
		ref := w.printed.Alloc()
		*w.printed.Edit(ref) = s.Name
		w.index.Add(hash, ref)
		w.counts[s.State]++
		if _, err := w.out.Write(w.appendLine(w.out.AvailableBuffer(), s)); err != nil {
			return err
		}
	}
	return nil
}

func (w *silenceWriter) appendLine(b []byte, s question.Silence) []byte {
	if !w.json {
		b = append(append(append(b, s.Name...), '\t'), s.State...)
		if !s.LastStored.IsZero() {
			b = s.LastStored.AppendFormat(append(b, '\t'), time.RFC3339)
		}
		return append(b, '\n')
	}
	b = append(append(append(append(b, `{"name":"`...), nameEscaper.Replace(s.Name)...), `","state":"`...), s.State...)
	if !s.LastStored.IsZero() {
		b = s.LastStored.AppendFormat(append(b, `","last_stored":"`...), time.RFC3339)
	}
	return append(b, "\"}\n"...)
}
