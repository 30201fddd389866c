// Package publishing appends the lines of a file or a stream to a topic, each exactly once, and reports their outcomes.
package publishing

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxParallel bounds --parallel.
	maxParallel = 1024
	// maxDials is how many clients connect at once.
	maxDials = 64
	// interruptGrace is how long lines that were read may still take after a signal.
	interruptGrace = 2 * time.Second
)

var errInterrupted = errors.New("interrupted")

// An Order is what "publish" is asked to do. Its fields are the command's flags.
type Order struct {
	Edges       []string
	Credentials []string // files
	// Credential reads a gateway's file or, if that is "", issues a name for this run.
	Credential func(file, name string) (*client.Credential, error)
	Timeout    time.Duration // for connecting
	Patience   time.Duration // how long lines may wait with none acknowledged, unless it is 0

	Parallel, Window       int
	Outbox                 string
	Resume, Complete, JSON bool
	Tag                    uint64
	Deadline, Expires      time.Duration
	Headers                []client.Header
}

// Notices wraps standard error, which may be the same pipe as the output, so that it is given up as that is.
func (p *Order) Notices(ctx context.Context, stderr io.Writer) io.Writer {
	return impatientWriter{stderr, ctx, p.Patience}
}

// Check refuses settings that are out of range, or contradict each other.
func (p *Order) Check(topic string) error {
	switch {
	case p.Parallel < 1 || p.Parallel > maxParallel:
		return fmt.Errorf("--parallel %d is not from 1 to %d", p.Parallel, maxParallel)
	case p.Window < 1 || p.Window > wire.MaxWindow:
		return fmt.Errorf("--window %d is not from 1 to %d", p.Window, wire.MaxWindow)
	case p.Parallel > 1 && len(p.Credentials) > 0:
		return errors.New("--parallel issues its own credentials: repeat --credential instead")
	case p.Outbox != "" && len(p.Credentials) != 1:
		return errors.New("an outbox belongs to one credential: give --credential once")
	case p.Deadline > client.MaxDeadline:
		return fmt.Errorf("--deadline %v is over the limit of 168h; give a command that may wait longer --expires", p.Deadline)
	case p.Deadline < 0:
		return fmt.Errorf("--deadline %v has already passed", p.Deadline)
	case p.Expires < 0:
		return fmt.Errorf("--expires %v has already passed", p.Expires)
	case p.Tag != 0 && (len(p.Credentials) != 1 || p.Outbox != ""):
		return errors.New("tags are remembered by credential, and an outbox has its own: give --tag with one --credential and no --outbox")
	case p.Resume && p.Outbox == "":
		return errors.New("--resume needs --outbox")
	}
	return wire.CheckTopic([]byte(topic))
}

// Run publishes each line of the input, and fails unless all are acknowledged. The end of ctx is an interruption.
func (p *Order) Run(ctx context.Context, topic string, input io.Reader, stdout, stderr io.Writer) (err error) {
	reading, stopReading := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopReading(nil)
	f := feeder{Order: p, topic: topic, stderr: stderr, stopReading: stopReading, began: time.Now()}
	credentials, err := p.loadCredentials()
	if err != nil {
		return err
	}
	tally := newTally(outcomeWriter(ctx, stdout, f.Patience), p.JSON)
	cfg := client.Config{Edges: p.Edges, Window: p.Window, Recovered: tally.recovered, PrivateTags: p.Tag == 0}
	if p.Outbox != "" {
		if tally.outbox, err = openPublishOutbox(p.Outbox, p.Resume); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tally.outbox.close()) }()
		cfg.Outbox, tally.found = tally.outbox.store, uint64(tally.outbox.found)
	}
	if (p.Deadline > 0 || p.Expires > 0) && p.Outbox == "" && !isRegularFile(input) {
		f.read(newStream(reading, input, f.began)) // lines that arrive while the clients connect are timed
	}
	clients, err := p.connect(ctx, cfg, credentials)
	defer func() {
		for _, c := range clients {
			c.Kill()
		}
	}()
	switch {
	case f.input != nil:
	case err != nil:
		return err // nothing has been read
	case isRegularFile(input):
		f.read(&fileSource{file: input, timed: p.Deadline > 0, connecting: time.Since(f.began)})
	default:
		f.read(newStream(reading, input, f.began))
	}
	if err == nil {
		f.shares = newShares(clients, tally)
		err = f.deliver(ctx)
	}
	tally.neverQueued(f.unqueued(err), err)
	return tally.conclude(topic, err)
}

// deliver publishes the input, and closes the clients.
func (f *feeder) deliver(ctx context.Context) error {
	clients, tally := f.shares.clients, f.shares.tally
	sending, giveUp := context.WithCancelCause(context.WithoutCancel(ctx))
	queuing, stopQueuing := context.WithCancelCause(sending)
	f.queuing, f.sending = queuing, sending
	context.AfterFunc(queuing, func() { f.stopReading(context.Cause(queuing)) })
	w := watcher{tally: tally, clients: clients, stderr: f.stderr, stopReading: stopQueuing, giveUp: giveUp, patience: f.Patience}
	var watching sync.WaitGroup
	watching.Go(func() { w.run(sending) })
	defer watching.Wait()
	defer giveUp(nil)
	// A signal is how an endless input ends, so the lines that were read get a moment to finish.
	defer context.AfterFunc(ctx, func() {
		if f.isStream() {
			f.stopReading(errInterrupted)
		} else {
			stopQueuing(errInterrupted)
		}
		time.AfterFunc(interruptGrace, func() { giveUp(errInterrupted) })
	})()

	err := f.feed()
	f.stopReading(err)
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
func (p *Order) connect(ctx context.Context, cfg client.Config, credentials []*client.Credential) ([]*client.Client, error) {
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
			ctx, cancel := context.WithTimeout(ctx, p.Timeout)
			defer cancel()
			clients[i], err = client.Dial(ctx, cfg)
			return err
		})
	}
	err := dials.Wait()
	return slices.DeleteFunc(clients, func(c *client.Client) bool { return c == nil }), err
}

func (p *Order) loadCredentials() (credentials []*client.Credential, err error) {
	files := p.Credentials
	if len(files) == 0 {
		files = make([]string, p.Parallel)
	}
	run, names := strings.ToLower(rand.Text()[:8]), map[string]bool{}
	for i, file := range files {
		credential, err := p.Credential(file, fmt.Sprintf("publish-%s-%d", run, i))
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
