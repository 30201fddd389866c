package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/consuming"
)

type follower struct {
	wake string
	reading
	after, since string
	until        string
	span         span
	began        time.Time
	archive      *cli.ArchiveFlags
	exec         string
	replica      int
	limit        uint64
	last         bool
	remove       bool
	discard      bool
	onlyGone     bool
	json         bool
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
moves only over records that have been synced to a file, or that the command of
--exec has confirmed. So a run that is killed may be followed by repeats, but
never by a gap. If the file is renamed, deleted or cut short, consume ends with
an error: start it again on the new file.

--exec runs a command in bash, with pipefail, for each batch of records, which
it gets on standard input. It confirms them by reading them all and exiting
with 0. Otherwise consume fails, and its next run begins with that batch.
A run may be killed halfway, so the command must leave nothing that spoils the
next. At Ctrl-C it has --timeout to finish its batch; a second Ctrl-C ends it.
Put the whole pipeline inside --exec: with --name, a command that prints to a
pipe or a socket fails. Have it print its log to standard error.

The cluster may drop what a position has passed. So, unless --discard is given,
--name is refused if the records go to a pipe or a socket, which does not show
whether its program succeeded. And the position stays where it is if they go to
a terminal or /dev/null, or if --since passes over records that it has not read.

With a gateway's credential, a command that has expired is left out, and named
on standard error. One that will expire is handed over alone: to a run of --exec
of its own, or to a pipe once that is empty. Any other consumer gets an expired
command, and --json marks it.

With --since and --until it prints just the records of that time, and fails if
any may be gone. With --from it reads a backup, and needs no cluster unless
--only-gone is given.

With --last it prints only each topic's newest record. It names the topics
whose newest is gone, and then fails unless --skip-released is given.

With --share, several workers divide the gateways among them. Each share of a
name has its own position, and a second worker on a share ends the first.

On a cluster of several groups each gateway's records keep their order, and
--json adds each record's group, and a cursor that --after takes.`,
		Example: `  harrowgate consume valves/ --dir demo
  harrowgate consume meters/ --dir demo --name billing --follow --json >> billing.jsonl
  harrowgate consume meters/ --dir demo --name billing --share 0/4 --follow >> billing-0.txt
  harrowgate consume meters/ --dir demo --name archive --exec 'f=archive-$(date +%s%N)-$$; gzip > $f.part && sync $f.part && mv $f.part $f.gz && sync .'
  harrowgate consume alarms/ --dir demo --since 2h
  harrowgate consume meters/ --dir demo --last --json
  harrowgate consume meters/ --from /mnt/backups/grid --since 2027-01-06 --until 2027-01-07
  harrowgate consume --edges edge1:7500 --credential reader.pem --after 1200 --limit 10`,
		Args: cli.Arguments(0, 1, "at most one topic prefix"),
		RunE: f.run,
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.exec, "exec", "", "give each batch of records to this shell `command`, and move the position only if it reads them all and succeeds")
	flags.BoolVar(&f.last, "last", false, "print only the newest record of each topic")
	flags.BoolVar(&f.remove, "delete", false, "delete the position of --name, with all its shares, and print nothing")
	flags.BoolVar(&f.discard, "discard", false, "move the position of --name even though the records go to a pipe, a socket, a terminal, /dev/null or a file without a name, or --since passes over unread ones")
	flags.StringVar(&f.after, "after", "", "start after this commit number or `cursor`; with --name, what lies before it counts as read")
	flags.StringVar(&f.since, "since", "", "start at a time (2027-01-06T14:30:00Z), a date in UTC, or so long ago (90m)")
	flags.StringVar(&f.until, "until", "", "with --since, stop before this time, given likewise")
	f.archive = cli.AddArchiveFlags(cmd, "read the backup at this ")
	flags.StringArrayVar(&f.span.commits, "commits", nil, "with --from, print only these commit numbers, as `GROUP:FIRST-LAST`; may be repeated")
	flags.BoolVar(&f.onlyGone, "only-gone", false, "with --from, leave out the records that the cluster still has")
	flags.DurationVar(&f.cfg.KeepAlive, "keep-alive", 0, "the longest that an idle reader goes without asking (default 2s; a gateway waits to be woken)")
	flags.StringVar(&f.wake, "wake", "tcp", "how edges wake an idle gateway: tcp, or udp on a network without NAT")
	flags.Uint64Var(&f.limit, "limit", 0, "stop after this many records")
	flags.IntVar(&f.replica, "replica", 0, "read only from the replica with this index")
	flags.BoolVar(&f.json, "json", false, "print each record as a line of JSON, with its payload in base64")
	return cmd
}

func (f *follower) run(cmd *cobra.Command, args []string) error {
	if f.last {
		return f.printLast(cmd, args)
	}
	if cmd.Flags().Changed("replica") {
		f.cfg.Replica = &f.replica
	}
	if cmd.Flags().Changed("limit") && f.limit == 0 {
		return errors.New("--limit is 0; for no limit, leave it out")
	}
	if f.exec != "" && (f.remove || strings.TrimSpace(f.exec) == "") {
		return errors.New("--exec needs a command, and does not go with --delete")
	}
	if f.wake == "udp" {
		f.cfg.Wake = client.WakeByUDP
	} else if f.wake != "tcp" {
		return fmt.Errorf("--wake is tcp or udp, not %q", f.wake)
	}
	f.span.ofBackup = cmd.Flags().Changed("from") || cmd.Flags().Changed("key")
	if (len(f.span.commits) > 0 || f.onlyGone) && !f.span.ofBackup {
		return errors.New("--commits and --only-gone need --from")
	} else if err := f.chooseStart(); err != nil {
		return err
	}
	if f.span.ofBackup {
		return f.printBackup(cmd, append(args, "")[0])
	}
	if err := f.configure(cmd, args); err != nil {
		return err
	}
	if err := f.useClustersDate(cmd.Context(), f.patient(cmd)); err != nil {
		return f.explain(cmd.Context(), err)
	}
	if err := f.awaitSpan(cmd.Context()); err != nil {
		return err
	}
	consumer, err := client.NewConsumer(f.cfg)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()
	if f.remove {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.ReachWithin)
		defer cancel()
		return consumer.DeletePosition(ctx)
	}

	position := &namedPosition{timeout: f.ReachWithin, patient: f.follow}
	if f.cfg.Name != "" {
		position.consumer = consumer
	}
	if f.exec != "" {
		return f.printToCommand(cmd, consumer, position)
	}
	out, err := asOutput(cmd.OutOrStdout(), cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	if file, ok := out.(*outputFile); ok && !file.linked && f.cfg.Name != "" && !f.discard {
		return errors.New("the output file has been deleted or never had a name, so the position stays; run this again with a new file, or give --discard")
	}
	if stdio.IsPipe(out) && f.cfg.Name != "" && !f.discard {
		return errors.New("the output is a pipe or a socket, which does not show whether its program has dealt with the records; " +
			"run that program with --exec 'COMMAND', or send them to a file, or give --discard to move the position whatever becomes of them")
	}
	if f.cfg.Name != "" && (f.discard || !stdio.IsDevice(out)) {
		return f.printAndMove(cmd, consumer, &positionKeeper{Writer: out, position: position})
	}
	if f.cfg.Name != "" {
		return f.look(cmd, consumer)
	}
	if !f.cfg.Credential.IsGateway() {
		growPipe(out, 2*cli.WriteBytes) // so that the next lines are made while the last are being read
	}
	return f.print(cmd.Context(), cmd, consumer, plainOutput{out})
}

// chooseStart sets where reading begins. --after and --since take the place of a named position.
func (f *follower) chooseStart() error {
	if f.after != "" || f.since != "" {
		f.cfg.Cursor, f.cfg.Rewind = new(client.Cursor(f.after)), f.after == ""
	}
	f.cfg.SkipUnread, f.cfg.AllGroups, f.began = f.discard, true, time.Now()
	return f.chooseTimes(f.began)
}

// patient reports whether the command waits for its first answer through any outage.
func (f *follower) patient(cmd *cobra.Command) bool {
	return f.follow && !cmd.Flags().Changed("timeout")
}

// look prints what a named consumer would get, and changes nothing in the cluster.
func (f *follower) look(cmd *cobra.Command, named *client.Consumer) error {
	defer fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: the position has not moved, and none was made, since a terminal or other device keeps no copy of the records; "+
		"send them to a file, or use --exec, or give --discard")
	if f.cfg.Name = ""; f.cfg.Cursor == nil {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.ReachWithin)
		defer cancel()
		if f.patient(cmd) {
			ctx = cmd.Context()
		}
		position, err := named.Position(ctx)
		if err != nil {
			return f.explain(cmd.Context(), err)
		}
		f.cfg.Cursor = &position
	}
	onlooker, err := client.NewConsumer(f.cfg)
	if err = errors.Join(err, named.Close()); err != nil {
		return err
	}
	defer func() { _ = onlooker.Close() }()
	return f.print(cmd.Context(), cmd, onlooker, plainOutput{cmd.OutOrStdout()})
}

// printAndMove prints, and has the named position follow.
func (f *follower) printAndMove(cmd *cobra.Command, consumer *client.Consumer, keeper *positionKeeper) error {
	ctx, stop := context.WithCancel(cmd.Context())
	kept := make(chan error)
	go func() {
		err := keeper.run(cmd.Context(), ctx.Done())
		stop()
		kept <- err
	}()
	err := f.print(ctx, cmd, consumer, keeper)
	stop()
	if failed := <-kept; failed != nil {
		return failed
	}
	return errors.Join(err, keeper.finish(cmd.Context()))
}

// printToCommand has the command of --exec take the records.
func (f *follower) printToCommand(cmd *cobra.Command, consumer *client.Consumer, position *namedPosition) error {
	ctx, shell := cmd.Context(), shellCommand{text: f.exec, stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), grace: f.ReachWithin}
	relayed := &relayedPosition{position: position, out: shell.stdout}
	run := shell.run
	if f.discard {
		relayed.out = nil
	} else if f.cfg.Name != "" && feedsAProgram(shell.stdout) {
		relayed.out, run = nil, shell.runWithoutOutput
	}
	runner := &batchRunner{
		run:    func(input []byte, through client.Cursor) error { return run(ctx, input, through) },
		commit: func(through client.Cursor) error { return relayed.store(ctx, through) },
	}
	return errors.Join(f.print(ctx, cmd, consumer, runner), runner.flush(), relayed.flush(ctx))
}

// print prints batches until the command is to end.
func (f *follower) print(ctx context.Context, cmd *cobra.Command, consumer *client.Consumer, to destination) error {
	out := &lineWriter{to: to, stderr: cmd.ErrOrStderr(), gateway: f.cfg.Credential.IsGateway()}
	if f.exec == "" {
		out.stdout = cmd.OutOrStdout()
	}
	if f.exec != "" || out.gateway { // a command could expire in a queue
		return f.printBatches(ctx, cmd, consumer, out)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	out.behind = newWriteBehind(to, stop)
	out.stderr = noteWriter{out.behind, out.stderr}
	err := f.printBatches(ctx, cmd, consumer, out)
	return cmp.Or(out.behind.close(), err)
}

func (f *follower) printBatches(ctx context.Context, cmd *cobra.Command, consumer *client.Consumer, out *lineWriter) error {
	terminal, heard, told := f.exec == "" && stdio.IsTerminal(cmd.OutOrStdout()), consuming.Silences{}, consuming.Losses{}
	for count, patient := uint64(0), f.patient(cmd); ; patient = f.follow {
		asked, due := time.Now(), out.to.due()
		batch, err := f.next(ctx, consumer, patient, due)
		heard.Wait(time.Since(asked))
		if !due.IsZero() && errors.Is(err, context.DeadlineExceeded) {
			if err := out.endBatch(out.through, true); err != nil {
				return err
			}
			continue
		} else if err != nil {
			return f.explain(ctx, err)
		}
		heard.Hear(batch.ServedBy)
		ended, err := f.cutToSpan(ctx, &batch, out.through)
		if err != nil {
			return err
		}
		tellNews(out.stderr, &told, &batch)
		records, through := batch.Records, batch.Cursor
		full := f.limit > 0 && count+uint64(len(records)) >= f.limit
		if full {
			records = records[:f.limit-count]
			through = batch.CursorAt(&records[len(records)-1])
		}
		count += uint64(len(records))
		for i := range batch.Expired {
			if !full || batch.Expired[i].Commit < records[len(records)-1].Commit { // the next run tells of the others
				tellExpired(out.stderr, &batch.Expired[i])
			}
		}
		if err := out.write(ctx, &batch, records, chooseFormat(f.json, terminal, &batch)); err != nil {
			if f.follow && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		}
		if err := out.endBatch(through, batch.CaughtUp); err != nil {
			return err
		}
		if full || ended || batch.CaughtUp && !f.follow {
			return nil
		}
		if heard.Stopped(consumer, batch.Awaited, f.ReachWithin) && !f.follow {
			return f.errSilent(batch.Awaited)
		}
	}
}

func (f *follower) errSilent(groups []int) error {
	return fmt.Errorf("no answer in %v from group %s, so there may be more records", f.ReachWithin, strings.Trim(fmt.Sprint(groups), "[]"))
}

// explain adds the next step to the error that has ended reading.
func (f *follower) explain(ctx context.Context, err error) error {
	if f.follow && ctx.Err() != nil {
		return nil // the only way to end --follow
	}
	if errors.Is(err, client.ErrTruncated) {
		return adviseSkipping(err)
	}
	if at, ok := client.ResumeAt(err); ok {
		return fmt.Errorf("%w; to go on without skipping a record, though some may repeat, run this again with --after %s", err, at)
	}
	return err
}

// next gives up after the timeout, unless it is patient. If due is not zero, it gives up then.
func (f *follower) next(ctx context.Context, consumer *client.Consumer, patient bool, due time.Time) (client.Batch, error) {
	if !due.IsZero() {
		ctx, cancel := context.WithDeadline(ctx, due)
		defer cancel()
		return consumer.Next(ctx)
	}
	if patient {
		return consumer.Next(ctx)
	}
	var batch client.Batch
	err := consuming.UnlessSilent(ctx, consumer, f.ReachWithin, func(ctx context.Context) (err error) {
		batch, err = consumer.Next(ctx)
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no answer in %v, so there may be more records: %w", f.ReachWithin, err)
	}
	return batch, err
}

// tellNews passes on what a batch says beside its records.
func tellNews(stderr io.Writer, told *consuming.Losses, batch *client.Batch) {
	if notice := told.Notice(batch, time.Now()); notice != "" {
		fmt.Fprintln(stderr, "harrowgate:", notice)
	}
	if batch.Rewound {
		fmt.Fprintln(stderr, "harrowgate: the cluster was restored or salvaged, and has lost the end of its log; going on from the position that it has, so records may repeat")
	}
	if batch.Hint != "" {
		fmt.Fprintln(stderr, "harrowgate: no records:", batch.Hint)
	}
}

// tellExpired says that a gateway was not given a command.
func tellExpired(stderr io.Writer, r *client.Record) {
	if r.Cancelled {
		fmt.Fprintf(stderr, "harrowgate: the command at commit %d on %q was cancelled or is for another gateway, and is left out\n", r.Commit, r.Topic)
		return
	}
	fmt.Fprintf(stderr, "harrowgate: the command at commit %d on %q expired at %s, and is left out\n", r.Commit, r.Topic, r.Expires.UTC().Format(time.RFC3339))
}
