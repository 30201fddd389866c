// Gateway publishes numbered meter readings through a durable outbox. Kill it
// at any moment and start it again: each reading is stored exactly once, in order.
//
//	go run ./examples/gateway -edges HOST:PORT -credential gw1.pem -outbox gw1.outbox
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"corvale.example/harrowgate/client"
)

var (
	edges      = flag.String("edges", "", "the edges, as host:port,host:port")
	credential = flag.String("credential", "gateway.pem", "a gateway's credential")
	outboxFile = flag.String("outbox", "gateway.outbox", "where unacknowledged readings are kept")
	topic      = flag.String("topic", "meters/1", "the topic")
	count      = flag.Uint64("count", 100, "the number of the last reading")
	interval   = flag.Duration("interval", 100*time.Millisecond, "the time between readings")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	cred, err := client.LoadCredential(*credential)
	if err != nil {
		return err
	}
	outbox, err := client.OpenOutbox(*outboxFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, outbox.Close()) }()

	// New does not wait for the network: readings are stored while it is down.
	c, err := client.New(client.Config{
		Edges:      strings.Split(*edges, ","),
		Credential: cred,
		Outbox:     outbox,
		Recovered:  report, // for the readings that the last run left
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close(ctx)) }()

	// The outbox stores each reading together with its tag, so LastTag says
	// exactly which readings the last run handed over.
	for n := c.LastTag() + 1; n <= *count; n++ {
		w := client.Write{Topic: *topic, Payload: fmt.Appendf(nil, "reading %d", n), Tag: n}
		if err := c.PublishAsync(ctx, w, func(r client.Result, err error) { report(w, r, err) }); err != nil {
			return err
		}
		time.Sleep(*interval)
	}
	return nil
}

func report(w client.Write, r client.Result, err error) {
	switch {
	case err != nil:
		fmt.Printf("reading %d: %v\n", w.Tag, err)
	case r.ReplyLost:
		fmt.Printf("reading %d: stored, but its reply is no longer held\n", w.Tag)
	default:
		fmt.Printf("reading %d: stored at offset %d\n", w.Tag, r.Offset)
	}
}
