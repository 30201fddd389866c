package consume

import (
	"bufio"
	"cmp"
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
	allowed := []string{"from", "key", "since", "until", "commits", "only-gone", "share", "limit", "json", "skip-released", "dir"}
	if f.onlyGone {
		allowed = append(allowed, "edges", "credential", "timeout")
	}
	if len(f.span.commits) > 0 {
		allowed = append(allowed, "after")
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains(allowed, flag.Name) {
			err = fmt.Errorf("--from reads a backup, and does not go with --%s", flag.Name)
		}
	})
	archive, opening := f.archive.Open()
	if err = cmp.Or(err, opening); err != nil {
		return err
	}
	wanted, err := chooseCommits(cmd.Context(), archive, f.span.commits, f.after)
	if err != nil {
		return err
	}
	if err := f.parseShare(); err != nil {
		return err
	}
	var remaining recordSet
	if f.onlyGone {
		if remaining, err = f.readRemaining(cmd, prefix, wanted.spans); err != nil {
			return err
		}
	}
	out, share := NewLogPrinter(cmd, f.json, f.limit), wire.Share{Index: uint16(f.cfg.Share.Index), Count: uint16(f.cfg.Share.Count)}
	take := func(b backup.Batch) error {
		if b.GivenUp == 0 {
			b.Records = slices.DeleteFunc(b.Records, func(r wire.Record) bool {
				return !wanted.has(b.Group, &r) || !share.Has(r.Credential) || remaining.has(b.Group, r.Commit)
			})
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
