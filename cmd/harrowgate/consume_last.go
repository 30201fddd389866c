package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/proto/question"
)

const (
	// lastRetry is the pause before the next edge is asked, and lastDial how long each has to shake hands.
	lastRetry = 200 * time.Millisecond
	lastDial  = 3 * time.Second
	// longestLine is more than a record takes as JSON.
	longestLine = 1 << 20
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
	for turn, end := 0, time.Now().Add(f.timeout); ; turn++ {
		again, err := f.askLast(cmd, f.cfg.Edges[turn%len(f.cfg.Edges)])
		if !again || cmd.Context().Err() != nil {
			return err
		} else if time.Now().After(end) && turn+1 >= len(f.cfg.Edges) {
			return fmt.Errorf("no answer in %v: %w", f.timeout, err)
		}
		time.Sleep(lastRetry)
	}
}

// A patientConn fails a read that brings nothing for so long.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c patientConn) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience)) // the read meets the same error
	return c.Conn.Read(b)
}

// askLast asks one edge, and reports whether it is worth asking again. Nothing has been printed if so.
func (f *follower) askLast(cmd *cobra.Command, edge string) (again bool, _ error) {
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: max(lastDial, f.timeout/3)}, Config: f.cfg.Credential.TLSConfig()}
	dialer.Config.NextProtos = []string{question.Protocol}
	conn, err := dialer.DialContext(ctx, "tcp", edge)
	if err != nil {
		return true, fmt.Errorf("%s: %w", edge, err)
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	asked := time.Now()
	request := &http.Request{Host: "edge.harrowgate", URL: &url.URL{Path: question.LastPath, RawQuery: "prefix=" + queryEscape(f.cfg.Prefix)}}
	if err := request.Write(conn); err != nil {
		return true, fmt.Errorf("%s: %w", edge, err)
	}
	response, err := http.ReadResponse(bufio.NewReader(patientConn{conn, f.timeout}), request)
	if err != nil {
		return true, fmt.Errorf("%s: %w", edge, err)
	}
	defer func() { _, _ = conn.Close(), response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		var refusal struct{ Error string }
		_ = json.NewDecoder(io.LimitReader(response.Body, longestLine)).Decode(&refusal) // the status says enough
		return response.StatusCode == http.StatusServiceUnavailable, fmt.Errorf("%s answered %s: %s", edge, response.Status, refusal.Error)
	}
	if hint := response.Header.Get("Harrowgate-Hint"); hint != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: no records:", hint)
	}
	return false, f.printLastLines(cmd, response.Body, asked)
}

// queryEscape writes a space as %20, since an edge refuses a + that could mean a plus.
func queryEscape(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

// A lastLine is what the command uses of a line of the answer.
type lastLine struct {
	question.Gone
	Payload            []byte
	Expires            time.Time
	ExpiresIn          int64 `json:"expires_in_ms"`
	Expired, Cancelled bool
}

func (f *follower) printLastLines(cmd *cobra.Command, body io.Reader, asked time.Time) error {
	in, out, gone := bufio.NewReaderSize(body, longestLine), bufio.NewWriterSize(cmd.OutOrStdout(), writeBytes), 0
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
