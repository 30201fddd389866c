package load

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// A device is a gateway that uses the client library, over a link that can go deaf.
type device struct {
	*author
	config client.Config
	file   string // its outbox, if that is a file
	outbox *client.FileOutbox
	client *client.Client
	link   link
}

// link drops what the edges send while it is deaf.
type link struct {
	client.TLSTransport
	deaf atomic.Bool
}

type linkReceiver struct {
	client.Receiver
	link *link
}

func (l *link) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	return l.TLSTransport.Dial(ctx, addr, linkReceiver{r, l})
}

func (r linkReceiver) Frame(frame []byte) {
	if !r.link.deaf.Load() {
		r.Receiver.Frame(frame)
	}
}

// runLibrary publishes until load ends, and then waits for its writes.
// Of every four devices, one has no outbox and one has its outbox in a file.
func runLibrary(ctx, load context.Context, a *author, index int) error {
	credential, err := client.LoadCredential(a.pem("gateway", a.name))
	if err != nil {
		return err
	}
	d := &device{author: a}
	d.link.Config = credential.TLSConfig()
	d.config = client.Config{Edges: a.cluster.Edges, Credential: credential, Transport: &d.link, Window: pick(a.random, []int{1, 4, 16, 16}), MaxQueued: 64}
	switch index % 5 {
	case 1:
	case 2:
		d.file = filepath.Join(a.Scratch, a.name+".outbox")
	default:
		d.config.Outbox = new(client.MemoryOutbox)
	}
	if err := d.boot(); err != nil {
		return err
	}
	for d.rest(load, 200*time.Millisecond) {
		if !d.chance(3) {
			d.burst(load)
		} else if err := d.crash(load); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, a.Settle)
	defer cancel()
	return errors.Join(d.client.Close(ctx), d.closeOutbox())
}

func (d *device) boot() (err error) {
	if d.file != "" {
		if d.outbox, err = client.OpenOutbox(d.file); err != nil {
			return err
		}
		d.config.Outbox = d.outbox
	}
	if d.config.Outbox != nil {
		d.config.Recovered = func(w client.Write, result client.Result, err error) {
			id, _, _ := bytes.Cut(w.Payload, []byte("\n"))
			d.report(string(id), result, err, true)
		}
	}
	d.client, err = client.New(d.config)
	return err
}

func (d *device) closeOutbox() error {
	if d.outbox == nil {
		return nil
	}
	return d.outbox.Close()
}

// crash loses the answers to a burst and the power, and reboots, often after the lease has run out.
func (d *device) crash(load context.Context) error {
	d.link.deaf.Store(true)
	brief, cancel := context.WithTimeout(load, 100*time.Millisecond)
	d.burst(brief)
	d.rest(brief, 30*time.Millisecond)
	cancel()
	d.client.Kill()
	d.link.deaf.Store(false)
	if err := d.closeOutbox(); err != nil {
		return err
	}
	if d.chance(60) {
		d.outlast(load)
	}
	return d.boot()
}

func (d *device) burst(ctx context.Context) {
	for range pick(d.random, []int{1, 1, 1, 1, 2, 2, 4, 20}) {
		size := 0
		if d.random.IntN(3000) == 0 {
			size = client.MaxPayload
		}
		w := d.write(size)
		d.log.Add(history.Event{Handed: &history.Handed{At: d.log.Now(), Credential: d.name, Write: w, Outbox: d.config.Outbox != nil}})
		done := func(result client.Result, err error) { d.report(w.ID, result, err, false) }
		if d.config.Outbox == nil && d.chance(20) {
			impatient, cancel := context.WithTimeout(ctx, time.Duration(d.random.IntN(20_000))*time.Microsecond)
			done(d.client.Publish(impatient, w.Topic, w.Payload))
			cancel()
		} else if err := d.client.PublishAsync(ctx, client.Write{Topic: w.Topic, Payload: w.Payload}, done); err != nil {
			done(client.Result{}, err)
			return
		}
	}
}

func (d *device) report(id string, r client.Result, err error, recovered bool) {
	o := history.Outcome{At: d.log.Now(), ID: id, Commit: r.Commit, Offset: r.Offset, Session: r.Session, Request: r.Request, ReplyLost: r.ReplyLost, Recovered: recovered}
	o.Result = map[client.Outcome]string{client.Ran: history.Ran, client.DidNotRun: history.DidNotRun, client.MayHaveRun: history.MayHaveRun}[client.OutcomeOf(err)]
	if errors.Is(err, client.ErrUnknown) {
		o.Result = history.Unknown
	}
	if err != nil {
		o.Error = err.Error()
	} else if !r.ReplyLost {
		d.acked.Add(1)
		d.newest.Store(r.Commit)
	}
	d.log.Add(history.Event{Outcome: &o})
}
