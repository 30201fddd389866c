package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// orders is a control room that sends commands with headers and expiries, and a gateway that listens for them.
// Their prefix lies outside the run's. One credential does both.
type orders struct {
	*run
	credential *client.Credential
	last       atomic.Uint64 // the commit number of the last command, once no more are sent
}

func (r *run) ordersPrefix() string { return r.name + "-orders/" }

// sendOrders runs both until the load has ended and the gateway has passed every command.
func (r *run) sendOrders(ctx, load context.Context) (err error) {
	if r.cluster.Groups > 1 {
		return nil // a gateway may follow only commands there, and those lie in a group without faults
	}
	o, name, folder := &orders{run: r}, r.gatewayName("valve-", 0), filepath.Join(r.Scratch, "valve")
	err = r.insist(ctx, func(ctx context.Context) error {
		return r.cluster.Issue(ctx, folder, []string{name}, "--role", "gateway", "--topics", r.ordersPrefix(), "--follow", r.ordersPrefix())
	})
	if err != nil {
		return err
	}
	if o.credential, err = client.LoadCredential(filepath.Join(folder, name+".pem")); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(load, func() { time.AfterFunc(2*r.Settle, cancel) })()
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return o.send(ctx, load, r.author(name, "order")) })
	both.Go(func() error { return o.listen(ctx, r.author(name, "valve")) })
	return both.Wait()
}

func quoteHeaders(headers []client.Header) string { return fmt.Sprintf("%q", headers) }

func (o *orders) send(ctx, load context.Context, a *author) error {
	control, err := client.New(client.Config{Edges: o.cluster.Edges, Credential: o.credential})
	if err != nil {
		return err
	}
	defer control.Kill()
	for more := true; ; more = a.rest(load, 100*time.Millisecond) {
		a.written++
		life := pick(a.random, []time.Duration{time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 48 * time.Hour})
		w := client.Write{Topic: o.ordersPrefix() + "valve", Payload: fmt.Append(nil, "order.", a.written), Expires: time.Now().Add(life)}
		for range a.random.IntN(3) {
			w.Headers = append(w.Headers, client.Header{Name: pick(a.random, []string{"", "by", "é"}), Value: []byte{byte(a.random.Uint32())}})
		}
		order := history.Order{ID: string(w.Payload), Headers: quoteHeaders(w.Headers), Expires: o.log.Now() + life}
		result, err := control.PublishWrite(ctx, w)
		order.Commit = result.Commit
		o.log.Add(history.Event{Order: &order})
		if err != nil && !errors.Is(err, client.ErrUnknown) {
			return err
		}
		if !more && result.Commit != 0 {
			o.last.Store(result.Commit)
			return control.Close(ctx)
		}
	}
}

// listen goes offline now and then, and is often slow to take what has come.
func (o *orders) listen(ctx context.Context, a *author) error {
	for {
		listener, err := client.NewConsumer(client.ConsumerConfig{
			Edges: o.cluster.Edges, Credential: o.credential, Prefix: o.ordersPrefix(), Name: "orders", KeepAlive: time.Second, OnTrouble: func(error) {},
		})
		if err != nil {
			return err
		}
		done, err := o.listenOnce(ctx, a, listener)
		if err = errors.Join(err, listener.Close()); done || err != nil {
			return err
		}
		a.rest(ctx, 500*time.Millisecond)
	}
}

func (o *orders) listenOnce(ctx context.Context, a *author, listener *client.Consumer) (done bool, err error) {
	for !a.chance(5) {
		asked := o.log.Now()
		batch, err := listener.Next(ctx)
		if err != nil {
			return false, err
		}
		o.record(ctx, a, &batch, asked)
		if last := o.last.Load(); last != 0 && batch.Through >= last {
			return true, listener.CommitCursor(ctx, batch.Cursor)
		}
		if a.chance(30) {
			if err := listener.CommitCursor(ctx, batch.Cursor); err != nil {
				return false, err
			}
		}
		if a.chance(20) {
			a.rest(ctx, 200*time.Millisecond)
		}
	}
	return false, nil
}

func (o *orders) record(ctx context.Context, a *author, batch *client.Batch, asked history.Time) {
	returned := o.log.Now()
	all := slices.Concat(batch.Records, batch.Expired)
	slices.SortFunc(all, func(a, b client.Record) int { return cmp.Compare(a.Commit, b.Commit) })
	for i := range all {
		r := &all[i]
		h := history.Hearing{Commit: r.Commit, ID: string(r.Payload), Headers: quoteHeaders(r.Headers), Asked: asked, Returned: returned}
		h.Notice = slices.ContainsFunc(batch.Expired, func(notice client.Record) bool { return notice.Commit == r.Commit })
		if !h.Notice && a.chance(10) {
			rig.Sleep(ctx, 100*time.Millisecond)
		}
		if now := o.log.Now(); !r.Stale() {
			h.Fresh = now
		}
		o.log.Add(history.Event{Hearing: &h})
	}
}
