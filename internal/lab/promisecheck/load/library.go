package load

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// A device is a gateway that uses the client library, over a link that can go deaf.
type device struct {
	*author
	config client.Config
	file   string // its outbox, if that is a file
	outbox *client.FileOutbox
	client *client.Client
	link   link

	// These count its writes, as their IDs do.
	handed, ran atomic.Int64
	damagedAt   int64
}

// newDevice returns one of a mix. Of every four, one has no outbox and one has its outbox
// in a file. Most use datagrams, and a sixth do not yield.
func newDevice(a *author, index int) *device {
	d := &device{author: a}
	d.config = client.Config{Edges: a.cluster.Edges, Transport: &d.link, Window: pick(a.random, []int{1, 4, 16, 16}), MaxQueued: 64, Lease: index%6 == 3}
	if index%4 != 0 {
		d.config.Transport = datagramLink{&d.link, a.run}
	}
	switch index % 5 {
	case 1:
	case 2:
		d.file = filepath.Join(a.Scratch, a.name+".outbox")
	default:
		d.config.Outbox = new(client.MemoryOutbox)
	}
	return d
}

// run publishes until load ends, and then waits for its writes.
func (d *device) run(ctx, load context.Context) (err error) {
	if d.config.Credential, err = client.LoadCredential(d.pem("gateway", d.name)); err != nil {
		return err
	}
	d.link.transport.Config = d.config.Credential.TLSConfig()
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
	ctx, cancel := context.WithTimeout(ctx, d.Settle)
	defer cancel()
	return errors.Join(d.client.Close(ctx), d.closeOutbox())
}

// AwaitEveryone implements rig.Load.
func (r *run) AwaitEveryone(ctx context.Context) {
	var before []int64
	for _, d := range r.yielding {
		before = append(before, d.handed.Load())
	}
	for i, d := range r.yielding {
		for d.ran.Load() <= before[i] && ctx.Err() == nil {
			rig.Sleep(ctx, 20*time.Millisecond)
		}
	}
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
			if id, _, _ := bytes.Cut(w.Payload, []byte("\n")); len(id) == 0 && errors.Is(err, client.ErrOutboxDamaged) {
				d.noteDamage(history.LostWrite)
			} else {
				d.report(string(id), result, err, true)
			}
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
	if err := errors.Join(d.closeOutbox(), d.damage()); err != nil {
		return err
	}
	if d.chance(60) {
		d.outlast(load)
	}
	if err := d.boot(); err != nil || d.config.Outbox != nil || d.chance(50) {
		return err
	}
	asked := d.log.Now()
	tag, err := d.client.LastAppliedTag(load)
	if err == nil {
		d.log.Add(history.Event{Tag: &history.Tag{Asked: asked, Credential: d.name, Tag: tag}})
	} else if load.Err() != nil {
		return nil
	}
	return err
}

// damage spoils the outbox's file, unless it has not been in use since the last time.
func (d *device) damage() error {
	const page = 4096
	if d.file == "" || d.ran.Load() <= d.damagedAt || d.chance(30) {
		return nil
	}
	stored, err := os.ReadFile(d.file)
	if err != nil {
		return err
	}
	used := max(2*page, len(bytes.TrimRight(stored, "\x00")))
	kind := pick(d.random, []string{history.FlippedBit, history.LostPage, history.CutShort})
	switch kind {
	case history.FlippedBit:
		stored[d.random.IntN(used)] ^= 1 << d.random.IntN(8)
	case history.LostPage:
		clear(stored[d.random.IntN(2)*page:][:page])
	default:
		stored = stored[:2*page+d.random.IntN(used-2*page+1)]
	}
	d.damagedAt = d.handed.Load()
	d.noteDamage(kind)
	return os.WriteFile(d.file, stored, 0o600)
}

func (d *device) noteDamage(kind string) {
	d.log.Add(history.Event{Damage: &history.Damage{At: d.log.Now(), Credential: d.name, Kind: kind}})
}

func (d *device) burst(ctx context.Context) {
	for range pick(d.random, []int{1, 1, 1, 1, 2, 2, 4, 20}) {
		size := 0
		if d.random.IntN(3000) == 0 {
			size = client.MaxPayload
		} else if d.chance(3) {
			size = 1000 + d.random.IntN(8000) // in several datagrams, or just too large for that
		}
		w := d.write(size)
		d.handed.Store(int64(d.written))
		write := client.Write{Topic: w.Topic, Payload: w.Payload, Tag: w.Tag}
		if w.Deadline != 0 {
			write.Deadline = time.UnixMilli(w.Deadline)
		}
		d.log.Add(history.Event{Handed: &history.Handed{At: d.log.Now(), Credential: d.name, Write: w, Outbox: d.config.Outbox != nil, Leases: d.config.Lease}})
		done := func(result client.Result, err error) { d.report(w.ID, result, err, false) }
		if d.config.Outbox == nil && d.chance(20) {
			impatient, cancel := context.WithTimeout(ctx, time.Duration(d.random.IntN(20_000))*time.Microsecond)
			done(d.client.PublishWrite(impatient, write))
			cancel()
		} else if err := d.client.PublishAsync(ctx, write, done); err != nil {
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
		o.Error, o.Late = err.Error(), errors.Is(err, client.ErrLate)
	} else if !r.ReplyLost {
		d.acked.Add(1)
		d.newest.Store(r.Commit)
		n, _ := strconv.ParseInt(strings.TrimPrefix(id, d.short+"."), 10, 64) // a wrong ID shows in the record
		d.ran.Store(max(d.ran.Load(), n))
	}
	d.log.Add(history.Event{Outcome: &o})
}
