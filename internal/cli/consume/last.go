package consume

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/proto/question"
)

// printLast runs consume --last.
func (f *follower) printLast(cmd *cobra.Command, args []string) (err error) {
	cmd.Flags().Visit(func(given *pflag.Flag) {
		if !slices.Contains([]string{"last", "json", "skip-released", "dir", "edges", "credential", "timeout"}, given.Name) {
			err = fmt.Errorf("--last does not go with --%s", given.Name)
		}
	})
	if err != nil {
		return err
	} else if err := f.configure(cmd, args); err != nil {
		return err
	}
	renewing, err := client.NewConsumer(f.cfg) // it reads nothing, and renews the credential if that is due
	if err != nil {
		return err
	}
	defer func() { _ = renewing.Close() }()
	return f.call(cmd.Context(), question.LastPath, "prefix="+cli.QueryEscape(f.cfg.Prefix), func(response *http.Response, asked time.Time) error {
		if hint := response.Header.Get("Harrowgate-Hint"); hint != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: no records:", hint)
		}
		return f.printLastLines(cmd, response.Body, asked)
	})
}

// A lastLine is what the command uses of a line of the answer.
type lastLine struct {
	question.Gone
	Payload            []byte
	Expires            time.Time
	ExpiresIn          int64 `json:"expires_in_ms"`
	Expired, Cancelled bool
}

func (f *follower) printLastLines(cmd *cobra.Command, body io.Reader, asked time.Time) error {
	in, out, gone := bufio.NewReaderSize(body, longestLine), bufio.NewWriterSize(cmd.OutOrStdout(), cli.WriteBytes), 0
	format := chooseFormat(false, stdio.IsTerminal(cmd.OutOrStdout()), nil)
	for {
		var line lastLine
		text, err := in.ReadSlice('\n')
		if errors.Is(err, io.EOF) && len(text) == 0 {
			break
		} else if err == nil {
			err = json.Unmarshal(text, &line)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("the answer broke off, so there may be more topics: %w", err), out.Flush())
		}
		if line.Gone.Gone {
			gone++
			tellGone(cmd.ErrOrStderr(), &line.Gone)
			continue
		}
		r := client.Record{Commit: line.Commit, Topic: line.Topic, Payload: line.Payload, Expires: line.Expires, Expired: line.Expired, Cancelled: line.Cancelled}
		if r.StaleAt = asked.Add(time.Duration(line.ExpiresIn) * time.Millisecond); !f.json {
			text = format(nil, &r)
		}
		if f.cfg.Credential.IsGateway() && !r.Expires.IsZero() {
			err = writeCommand(cmd, out, &r, text)
		} else {
			_, err = out.Write(text)
		}
		if err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil || gone == 0 || f.cfg.SkipReleased {
		return err
	}
	return fmt.Errorf("the newest records of %d topics are gone, or may be; all others were printed, and --skip-released makes that a success", gone)
}

// writeCommand hands a gateway's command over alone, unless it has expired once the earlier lines have been taken.
func writeCommand(cmd *cobra.Command, out *bufio.Writer, r *client.Record, line []byte) error {
	if err := errors.Join(out.Flush(), awaitReader(cmd.Context(), cmd.OutOrStdout(), len(line), r.Stale)); err != nil {
		return err
	}
	if r.Stale() {
		tellExpired(cmd.ErrOrStderr(), r)
		return nil
	}
	_, err := cmd.OutOrStdout().Write(line)
	return err
}

func tellGone(stderr io.Writer, g *question.Gone) {
	if g.Unsure {
		fmt.Fprintf(stderr, "harrowgate: the record printed for %q may not be its newest, since group %d's last, at commit %d, is gone\n", g.Topic, g.Group, g.Commit)
		return
	}
	fmt.Fprintf(stderr, "harrowgate: the newest record of %q, at commit %d, is gone\n", g.Topic, g.Commit)
}
