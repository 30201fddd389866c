package consume

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// printBackup is consume with --from.
func (f *follower) printBackup(cmd *cobra.Command, prefix string) (err error) {
	if strings.HasPrefix(prefix, wire.AuditPrefix) {
		return errors.New("--from does not give the audit trail; read it from the cluster, or from a restored one")
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"from", "key", "since", "until", "commits", "share", "limit", "json", "skip-released", "dir"}, flag.Name) {
			err = fmt.Errorf("--from reads a backup, and does not go with --%s", flag.Name)
		}
	})
	archive, opening := f.archive.Open()
	if err = cmp.Or(err, opening); err != nil {
		return err
	}
	wanted, err := chooseCommits(cmd.Context(), archive, f.span.commits)
	if err != nil {
		return err
	}
	if err := f.parseShare(); err != nil {
		return err
	}
	out, share := NewLogPrinter(cmd, f.json, f.limit), wire.Share{Index: uint16(f.cfg.Share.Index), Count: uint16(f.cfg.Share.Count)}
	take := func(b backup.Batch) error {
		if b.GivenUp == 0 {
			b.Records = slices.DeleteFunc(b.Records, func(r wire.Record) bool { return !wanted(b.Group, r.Commit) || !share.Has(r.Credential) })
			return out.Print(b)
		}
		lost := fmt.Errorf("the next records of group %d, through commit %d, were lost from the archive and given up", b.Group, b.GivenUp)
		if !f.cfg.SkipReleased {
			return adviseSkipping(lost)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate:", lost)
		return nil
	}
	if err = archive.Replay(cmd.Context(), prefix, f.cfg.Since, f.span.until, take); errors.Is(err, errEnough) {
		err = nil
	}
	return errors.Join(err, out.Flush())
}

// commitsFormat is that of --commits.
const commitsFormat = "%d:%d-%d"

// chooseCommits reads that flag, and returns whether a record of the group that stored it is wanted. A group's numbers before its split are its parent's.
func chooseCommits(ctx context.Context, from *backup.Archive, flags []string) (func(writer int, commit wire.Commit) bool, error) {
	type span struct {
		group       int
		first, last wire.Commit
	}
	if len(flags) == 0 {
		return func(int, wire.Commit) bool { return true }, nil
	}
	all, err := from.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	spans := make([]span, len(flags))
	for i, flag := range flags {
		s := &spans[i]
		if _, err := fmt.Sscanf(flag+"\n", commitsFormat+"\n", &s.group, &s.first, &s.last); err != nil || s.group < 0 || s.group >= len(all.Groups) {
			return nil, fmt.Errorf("--commits takes GROUP:FIRST-LAST, with a group below %d, and not %q", len(all.Groups), flag)
		} else if plan, _ := all.Plan(s.group, time.Time{}); plan.Chain == nil || plan.Chain.Commit < s.last {
			return nil, fmt.Errorf("the backup has yet to copy commit %d of group %d", s.last, s.group)
		}
	}
	return func(writer int, commit wire.Commit) bool {
		return slices.ContainsFunc(spans, func(s span) bool {
			return s.first <= commit && commit <= s.last && all.Map.Writer(s.group, commit) == writer
		})
	}, nil
}

var errEnough = errors.New("the limit is reached")

// A LogPrinter prints records that come from a log, and not from a cluster.
type LogPrinter struct {
	*bufio.Writer
	cmd            *cobra.Command
	json, terminal bool
	count, limit   uint64
	lines          recordline.Writer[[]byte]
}

// NewLogPrinter returns one that prints to a command's output.
func NewLogPrinter(cmd *cobra.Command, json bool, limit uint64) *LogPrinter {
	return &LogPrinter{Writer: bufio.NewWriterSize(cmd.OutOrStdout(), cli.WriteBytes), cmd: cmd, json: json, terminal: stdio.IsTerminal(cmd.OutOrStdout()), limit: limit}
}

// Print prints a batch's records.
func (p *LogPrinter) Print(batch backup.Batch) error {
	for i := range batch.Records {
		r, b := &batch.Records[i], p.AvailableBuffer()
		switch {
		case p.json:
			line := recordline.Record[[]byte]{
				Commit: uint64(r.Commit), Topic: r.Topic, Offset: r.Offset, Credential: r.Credential, Session: uint64(r.Session), Request: uint64(r.Request),
				Payload: r.Payload, Tag: r.Tag, View: batch.View,
			}
			if line.SetExtras(r, 0); r.Time != 0 {
				line.Time = time.Unix(0, r.Time)
			}
			b = p.lines.Append(b, &line)
			b = fmt.Appendf(b[:len(b)-len("}\n")], `,"group":%d}`+"\n", batch.Group)
		case p.terminal:
			b = appendPayloadForTerminal(b, &client.Record{Payload: r.Payload})
		default:
			b = appendPayload(b, &client.Record{Payload: r.Payload})
		}
		if _, err := p.Write(b); err != nil {
			return err
		}
		if p.count++; p.count == p.limit {
			return errEnough
		}
	}
	return p.cmd.Context().Err()
}
