package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() { register(newPublishCommand) }

const (
	// maxParallel bounds --parallel.
	maxParallel = 1024
	// maxDials is how many clients connect at once.
	maxDials = 64
	// interruptGrace is how long lines that were read may still take after a signal.
	interruptGrace = 2 * time.Second
)

var errInterrupted = errors.New("interrupted")

type publisher struct {
	access
	credentials []string
	parallel    int
	window      int
	outbox      string
	resume      bool
	complete    bool
	tag         firstTag
	deadline    time.Duration
	expires     time.Duration
	headers     headerFlags
	json        bool
}

// A firstTag is the value of --tag. It is decimal even with leading zeros, as a padded batch number has.
type firstTag uint64

func (t *firstTag) Set(text string) error {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n == 0 {
		return errors.New("a tag is a decimal number of at least 1, since 0 means none")
	}
	*t = firstTag(n)
	return nil
}

func (t *firstTag) String() string { return strconv.FormatUint(uint64(*t), 10) }

func (*firstTag) Type() string { return "uint" }

// headerFlags is the values of --header.
type headerFlags []client.Header

func (h *headerFlags) Set(text string) error {
	name, value, found := strings.Cut(text, "=")
	if !found {
		return errors.New("a header is NAME=VALUE")
	}
	*h = append(*h, client.Header{Name: name, Value: []byte(value)})
	return h.check()
}

func (h *headerFlags) check() error {
	var encoded wire.Headers
	for _, header := range *h {
		encoded = encoded.Add([]byte(header.Name), header.Value)
	}
	return encoded.Check()
}

func (h *headerFlags) String() string {
	var names []string
	for _, header := range *h {
		names = append(names, header.Name+"="+string(header.Value))
	}
	return strings.Join(names, " ")
}

func (*headerFlags) Type() string { return "NAME=VALUE" }

func newPublishCommand() *cobra.Command {
	var p publisher
	cmd := &cobra.Command{
		Use:   "publish TOPIC [FILE]",
		Short: "Append each line of a file or of standard input to a topic",
		Long: `Append each line of FILE, or of standard input, to TOPIC as one record, exactly
once and in order. Blank lines are skipped; a byte order mark and line ends are
not part of a record. The command fails unless every line is acknowledged.

One credential has at most 16 lines in flight. Several, from --parallel or from
repeating --credential, share the lines out and go that much faster, but keep
order only within each share.`,
		Example: `  echo 'open valve 7' | harrowgate publish valves/7 --expires 10m --header operator=ann --dir demo
  harrowgate publish meters/1 readings.txt --edges edge1:7500 --credential gw1.pem
  harrowgate publish meters/1 readings.txt --dir demo --credential gw1.pem --outbox gw1.outbox --resume
  harrowgate publish import/2026 huge.txt --dir demo --parallel 64`,
		Args: arguments(1, 2, "a topic and at most one file"),
		RunE: p.run,
	}
	p.addFlags(cmd)
	flags := cmd.Flags()
	flags.Lookup("timeout").Usage = "give up once lines have waited this long with none acknowledged (default 10s to connect, then no limit)"
	flags.Lookup("timeout").DefValue = "0s"
	flags.StringArrayVar(&p.credentials, "credential", nil, "a gateway's PEM file (default: one issued for this run from --dir)")
	flags.IntVar(&p.parallel, "parallel", 1, "how many credentials to issue for this run, without --credential")
	flags.IntVar(&p.window, "window", wire.MaxWindow, "lines in flight for each credential, 1 to 16")
	flags.StringVar(&p.outbox, "outbox", "", "a file that keeps lines until they are acknowledged; the next run finishes what it holds")
	flags.BoolVar(&p.resume, "resume", false, "skip the lines of this same input and topic that --outbox has already taken")
	flags.BoolVar(&p.complete, "complete", false, "the input is whole, so publish its last line even if that has no line end")
	flags.Var(&p.tag, "tag", "tag the first line's record with this `number`, the second line's with the next, and so on")
	flags.DurationVar(&p.deadline, "deadline", 0, "the cluster refuses a line that reaches it this long after it was read; at most 168h")
	flags.DurationVar(&p.expires, "expires", 0, "no listening gateway is given a line this long after it arrived (in a file: after the start), though it is still stored")
	flags.Var(&p.headers, "header", "store this header with every line; may be repeated")
	flags.BoolVar(&p.json, "json", false, "print each line's outcome as a line of JSON")
	return cmd
}

func (p *publisher) check(topic string) error {
	switch {
	case p.parallel < 1 || p.parallel > maxParallel:
		return fmt.Errorf("--parallel %d is not from 1 to %d", p.parallel, maxParallel)
	case p.window < 1 || p.window > wire.MaxWindow:
		return fmt.Errorf("--window %d is not from 1 to %d", p.window, wire.MaxWindow)
	case p.parallel > 1 && len(p.credentials) > 0:
		return errors.New("--parallel issues its own credentials: repeat --credential instead")
	case p.outbox != "" && len(p.credentials) != 1:
		return errors.New("an outbox belongs to one credential: give --credential once")
	case p.deadline > client.MaxDeadline:
		return fmt.Errorf("--deadline %v is over the limit of 168h; give a command that may wait longer --expires", p.deadline)
	case p.deadline < 0:
		return fmt.Errorf("--deadline %v has already passed", p.deadline)
	case p.expires < 0:
		return fmt.Errorf("--expires %v has already passed", p.expires)
	case p.tag != 0 && (len(p.credentials) != 1 || p.outbox != ""):
		return errors.New("tags are remembered by credential, and an outbox has its own: give --tag with one --credential and no --outbox")
	case p.resume && p.outbox == "":
		return errors.New("--resume needs --outbox")
	}
	return wire.CheckTopic([]byte(topic))
}

func (p *publisher) run(cmd *cobra.Command, args []string) (err error) {
	ctx, topic, input := cmd.Context(), args[0], cmd.InOrStdin()
	p.writes, p.ordered = topic, p.parallel == 1
	if err := p.check(topic); err != nil {
		return err
	}
	if cmd.Flags().Changed("deadline") && p.deadline == 0 {
		return errors.New("--deadline 0 leaves no time; for none, leave it out")
	}
	if cmd.Flags().Changed("expires") && p.expires == 0 {
		return errors.New("--expires 0 leaves no time; for none, leave it out")
	}
	if len(args) == 2 && args[1] != "-" {
		file, err := os.Open(args[1])
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	reading, stopReading := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopReading(nil)
	f := feeder{publisher: p, topic: topic, stderr: cmd.ErrOrStderr(), stopReading: stopReading, began: time.Now()}
	if (p.deadline > 0 || p.expires > 0) && !isRegularFile(input) {
		f.input = newStream(reading, input) // lines that arrive while the clients connect are timed
	}
	if cmd.Flags().Changed("timeout") {
		f.patience = p.timeout
	}
	f.stderr = impatientWriter{f.stderr, ctx, f.patience} // it may be the same pipe as the output
	cmd.Root().SetErr(f.stderr)
	tally := newTally(outcomeWriter(ctx, cmd.OutOrStdout(), f.patience), p.json)
	cfg := client.Config{Window: p.window, Recovered: tally.recovered, PrivateTags: p.tag == 0}
	if cfg.Edges, err = p.addresses(); err != nil {
		return err
	}
	if p.outbox != "" {
		if tally.outbox, err = openPublishOutbox(p.outbox, p.resume); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tally.outbox.close()) }()
		cfg.Outbox, tally.found = tally.outbox.store, uint64(tally.outbox.found)
	}
	clients, err := p.connect(ctx, cfg)
	defer func() {
		for _, c := range clients {
			c.Kill()
		}
	}()
	if err != nil {
		return err
	}
	if isRegularFile(input) {
		f.input = &fileSource{file: input, timed: p.deadline > 0, connecting: time.Since(f.began)}
	} else if f.input == nil {
		f.input = newStream(reading, input)
	}
	f.shares = newShares(clients, tally)
	return tally.conclude(topic, f.deliver(cmd))
}

// deliver publishes the input, and closes the clients.
func (f *feeder) deliver(cmd *cobra.Command) error {
	clients, tally := f.shares.clients, f.shares.tally
	sending, giveUp := context.WithCancelCause(context.WithoutCancel(cmd.Context()))
	queuing, stopQueuing := context.WithCancelCause(sending)
	f.queuing, f.sending = queuing, sending
	context.AfterFunc(queuing, func() { f.stopReading(context.Cause(queuing)) })
	w := watcher{tally: tally, clients: clients, stderr: f.stderr, stopReading: stopQueuing, giveUp: giveUp, patience: f.patience}
	var watching sync.WaitGroup
	watching.Go(func() { w.run(sending) })
	defer watching.Wait()
	defer giveUp(nil)
	// A signal is how an endless input ends, so the lines that were read get a moment to finish.
	defer context.AfterFunc(cmd.Context(), func() {
		if f.isStream() {
			f.stopReading(errInterrupted)
		} else {
			stopQueuing(errInterrupted)
		}
		time.AfterFunc(interruptGrace, func() { giveUp(errInterrupted) })
	})()

	err := f.feed()
	defer tally.neverQueued(f.unqueued, err)
	tally.ended.Store(true)
	for _, c := range clients {
		closeErr := c.Close(sending)
		if errors.Is(closeErr, context.Canceled) {
			closeErr = context.Cause(sending)
		}
		err = cmp.Or(err, closeErr)
	}
	return err
}

// connect returns the clients that it has made, even with an error.
func (p *publisher) connect(ctx context.Context, cfg client.Config) ([]*client.Client, error) {
	credentials, err := p.loadCredentials()
	if err != nil {
		return nil, err
	}
	if cfg.Outbox != nil {
		cfg.Credential = credentials[0]
		c, err := client.New(cfg) // it stores lines while the cluster is out of reach
		if err != nil {
			return nil, err
		}
		return []*client.Client{c}, nil
	}
	if len(credentials) > 1 {
		cfg.MaxQueued = turnLines // deeper queues would only move the input into memory
	}
	clients := make([]*client.Client, len(credentials))
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(maxDials)
	for i, credential := range credentials {
		cfg := cfg
		// There is nowhere to keep a ticket, and a connection tells of a revocation even while the input is quiet.
		cfg.Credential, cfg.Transport = credential, &client.TLSTransport{Config: credential.TLSConfig()}
		dials.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, p.timeout)
			defer cancel()
			clients[i], err = client.Dial(ctx, cfg)
			return err
		})
	}
	err = dials.Wait()
	return slices.DeleteFunc(clients, func(c *client.Client) bool { return c == nil }), err
}

func (p *publisher) loadCredentials() (credentials []*client.Credential, err error) {
	files := p.credentials
	if len(files) == 0 {
		files = make([]string, p.parallel)
	}
	run, names := strings.ToLower(rand.Text()[:8]), map[string]bool{}
	for i, file := range files {
		credential, err := p.credential(file, fmt.Sprintf("publish-%s-%d", run, i), pki.RoleGateway)
		if err != nil {
			return nil, err
		}
		if names[credential.Name()] {
			return nil, fmt.Errorf("credential %q is given twice, and has only one session", credential.Name())
		}
		names[credential.Name()], credentials = true, append(credentials, credential)
	}
	return credentials, nil
}
