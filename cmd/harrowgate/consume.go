package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/recordline"
)

func init() { register(newConsumeCommand) }

type follower struct {
	access
	cfg            client.ConsumerConfig
	credentialFile string
	after, since   string
	share          string
	replica        int
	limit          uint64
	follow         bool
	remove         bool
	discard        bool
	json           bool
}

func newConsumeCommand() *cobra.Command {
	var f follower
	cmd := &cobra.Command{
		Use:   "consume [PREFIX]",
		Short: "Print the records of the topics that begin with a prefix",
		Long: `Print the records of every topic that begins with PREFIX, in commit order, one
payload to a line. The command ends when it has caught up, unless --follow.

With --name the position is kept in the cluster: the next run carries on from
there, and the cluster retains what that name has yet to read. The position
moves only over what has been synced to a file, or taken out of a pipe by a
program that is still running. So a run that is killed may be followed by
repeats, but never by a gap. If the file is renamed, deleted or cut short, the
command ends with an error: start it again on the new file. In a plain
pipeline on Linux 6.15 or later, without --follow, the position moves only once
every later program has exited with 0. Elsewhere a pipe does not show whether
its program went on to fail, so give a program that can fail a file.

The cluster may drop what a position has passed. So the position stays where it
is, unless --discard, if the records go to a terminal or /dev/null, which keep
no copy, or if --since passes over records that the name has yet to read.

With --share, several workers divide the gateways among them. Each share of a
name has its own position, and a second worker on a share ends the first.

On a cluster of several groups each gateway's records keep their order, and
--json adds each record's group, and a cursor that --after takes.`,
		Example: `  harrowgate consume valves/ --dir demo
  harrowgate consume meters/ --dir demo --name billing --follow --json >> billing.jsonl
  harrowgate consume meters/ --dir demo --name billing --share 0/4 --follow >> billing-0.txt
  harrowgate consume alarms/ --dir demo --since 2h
  harrowgate consume --edges edge1:7500 --credential reader.pem --after 1200 --limit 10`,
		Args: arguments(0, 1, "at most one topic prefix"),
		RunE: f.run,
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.credentialFile, "credential", "", `the PEM file of a consumer, or of a gateway that may follow PREFIX (default: one named "consume", issued from --dir)`)
	flags.StringVar(&f.cfg.Name, "name", "", "keep the position in the cluster under this name")
	flags.StringVar(&f.share, "share", "", "read only share `I/N` of the gateways, with I from 0, so that N workers can divide the prefix")
	flags.BoolVar(&f.remove, "delete", false, "delete the position of --name, with all its shares, and print nothing")
	flags.BoolVar(&f.discard, "discard", false, "move the position of --name even though the records go only to a terminal, /dev/null, a network socket or a file without a name, their program fails, or --since passes over unread ones")
	flags.BoolVar(&f.cfg.SkipReleased, "skip-released", false, "if unread records have expired or were discarded, say so and go on with those that remain")
	flags.StringVar(&f.after, "after", "", "start after this commit number or `cursor`; with --name, what lies before it counts as read")
	flags.StringVar(&f.since, "since", "", "start at a time (2027-01-06T14:30:00Z), a date in UTC, or so long ago (90m)")
	flags.DurationVar(&f.cfg.KeepAlive, "keep-alive", 0, "the longest that an idle connection stays silent (default 2s, or 3m for a gateway)")
	flags.Uint64Var(&f.limit, "limit", 0, "stop after this many records")
	flags.BoolVarP(&f.follow, "follow", "f", false, "keep waiting for new records")
	flags.IntVar(&f.replica, "replica", 0, "read only from the replica with this index")
	flags.BoolVar(&f.json, "json", false, "print each record as a line of JSON, with its payload in base64")
	return cmd
}

func (f *follower) run(cmd *cobra.Command, args []string) (err error) {
	if len(args) > 0 {
		f.cfg.Prefix = args[0]
	}
	if cmd.Flags().Changed("replica") {
		f.cfg.Replica = &f.replica
	}
	if cmd.Flags().Changed("limit") && f.limit == 0 {
		return errors.New("--limit is 0; for no limit, leave it out")
	}
	if err := f.chooseStart(); err != nil {
		return err
	}
	f.cfg.OnTrouble = func(err error) {
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: reading again")
		} else {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: still trying:", err)
		}
	}
	if f.cfg.Edges, err = f.addresses(); err != nil {
		return err
	}
	if f.cfg.Credential, err = f.credential(f.credentialFile, "consume", pki.RoleConsumer); err != nil {
		return err
	}
	consumer, err := client.NewConsumer(f.cfg)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()
	if f.remove {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		return consumer.DeletePosition(ctx)
	}

	out, err := asOutput(cmd.OutOrStdout(), cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	if file, ok := out.(*outputFile); ok && !file.linked && f.cfg.Name != "" && !f.discard {
		return errors.New("the output file has been deleted or never had a name, so the position stays; run this again with a new file, or give --discard")
	}
	if isRemote(out) && f.cfg.Name != "" && !f.discard {
		return errors.New("the output is a network socket, which does not show whether a program has read the records, so the position stays; send them to a file or through a pipe, or give --discard")
	}
	if f.cfg.Name != "" && (f.discard || !isDevice(out)) {
		return f.printAndMove(cmd, consumer, out)
	}
	if f.cfg.Name != "" {
		defer fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: the position has not moved, since a terminal or other device keeps no copy of the records; send them to a file or a program, or give --discard")
	}
	return f.print(cmd.Context(), cmd, consumer, out, func(client.Cursor) {})
}

// chooseStart sets what is read, and from where. --after and --since take the place of a named position.
func (f *follower) chooseStart() (err error) {
	if f.after != "" || f.since != "" {
		f.cfg.Cursor, f.cfg.Rewind = new(client.Cursor(f.after)), f.after == ""
	}
	if f.since != "" {
		if f.cfg.Since, err = recordline.ParseSince(f.since, time.Now()); err != nil {
			return fmt.Errorf("--since: %w", err)
		}
	}
	if f.share != "" {
		if f.cfg.Share, err = client.ParseShare(f.share); err != nil {
			return fmt.Errorf("--share: %w", err)
		}
	}
	f.cfg.SkipUnread, f.cfg.AllGroups = f.discard, true
	return nil
}

// printAndMove prints, and has the named position follow.
func (f *follower) printAndMove(cmd *cobra.Command, consumer *client.Consumer, out io.Writer) error {
	keeper := &positionKeeper{out: out, notes: cmd.ErrOrStderr(), consumer: consumer, timeout: f.timeout, awaitsPrograms: !f.follow && !f.discard}
	ctx, stop := context.WithCancel(cmd.Context())
	kept := make(chan error)
	go func() {
		err := keeper.run(ctx, f.follow)
		stop()
		kept <- err
	}()
	err := f.print(ctx, cmd, consumer, keeper, keeper.printed)
	stop()
	if failed := <-kept; failed != nil {
		return failed
	}
	return errors.Join(err, keeper.finish(cmd.Context()))
}

// writeBytes is about how much is written at once. Each write ends with a record.
const writeBytes = 256 << 10

// print prints batches, and calls printed after each has been written.
func (f *follower) print(ctx context.Context, cmd *cobra.Command, consumer *client.Consumer, to io.Writer, printed func(client.Cursor)) error {
	terminal, heard, told := isTerminal(cmd.OutOrStdout()), silences{last: map[int]time.Duration{}}, losses{}
	var lines []byte
	for count, patient := uint64(0), f.follow && !cmd.Flags().Changed("timeout"); ; patient = f.follow {
		asked := time.Now()
		batch, err := f.next(ctx, consumer, patient)
		heard.waited += time.Since(asked)
		if err != nil {
			if f.follow && ctx.Err() != nil {
				return nil // the only way to end --follow
			}
			if errors.Is(err, client.ErrTruncated) {
				return fmt.Errorf("%w; to go on with those that remain, run this again with --skip-released", err)
			}
			return err
		}
		if told.note(&batch, time.Now()) {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: retention or an operator has released earlier records of this prefix; reading those that remain")
		}
		if batch.Rewound {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: the cluster was restored or salvaged, and has lost the end of its log; going on from the position that it has, so records may repeat")
		}
		if batch.Hint != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: no records:", batch.Hint)
		}
		records, through := batch.Records, batch.Cursor
		full := f.limit > 0 && count+uint64(len(records)) >= f.limit
		if full {
			records = records[:f.limit-count]
			through = batch.CursorAt(&records[len(records)-1])
		}
		count += uint64(len(records))
		format := chooseFormat(f.json, terminal, &batch)
		for i := range records {
			lines = format(lines, &records[i])
			if len(lines) >= writeBytes || i == len(records)-1 {
				if _, err := to.Write(lines); err != nil {
					return err
				}
				lines = lines[:0]
			}
		}
		printed(through)
		if full || batch.CaughtUp && !f.follow {
			return nil
		}
		if heard.note(&batch, f.timeout) && !f.follow {
			return fmt.Errorf("no answer in %v from group %s, so there may be more records", f.timeout, strings.Trim(fmt.Sprint(batch.Awaited), "[]"))
		}
	}
}

// next gives up after the timeout, unless it is patient.
func (f *follower) next(ctx context.Context, consumer *client.Consumer, patient bool) (client.Batch, error) {
	if patient {
		return consumer.Next(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	batch, err := consumer.Next(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no answer in %v, so there may be more records: %w", f.timeout, err)
	}
	return batch, err
}
