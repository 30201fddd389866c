// Control sends one command to a gateway, and waits for its confirmation. See ../README.md.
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
	credential = flag.String("credential", "control.pem", "a credential that may write commands/ and follow reports/")
	gateway    = flag.String("gateway", "gw-7", "the gateway's name")
	command    = flag.String("command", "open valve 7", "what it should do")
	expires    = flag.Duration("expires", 10*time.Minute, "after how long it must no longer do that")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	cred, err := client.LoadCredential(*credential)
	if err != nil {
		return err
	}
	writer, err := client.New(client.Config{Edges: strings.Split(*edges, ","), Credential: cred})
	if err != nil {
		return err
	}
	sent, err := writer.PublishWrite(ctx, client.Write{Topic: "commands/" + *gateway + "/valves", Payload: []byte(*command), Expires: time.Now().Add(*expires)})
	if err = errors.Join(err, writer.Close(ctx)); err != nil {
		return err
	}
	if sent.ReplyLost {
		return errors.New("the command is stored, but its commit number is no longer known, so its confirmation cannot be told from others")
	}
	fmt.Printf("command %d is stored\n", sent.Commit)

	// The confirmation comes after the command, and has the command's commit number as its tag.
	// The gateway takes commands in order, so any other report that reaches that far rules it out.
	reports, err := client.NewConsumer(client.ConsumerConfig{
		Edges: strings.Split(*edges, ","), Credential: cred, Prefix: "reports/" + *gateway + "/", After: sent.Commit,
	})
	if err != nil {
		return err
	}
	defer func() { _ = reports.Close() }()
	for {
		batch, err := reports.Next(ctx)
		if err != nil {
			return err
		}
		for _, r := range batch.Records {
			switch done := strings.HasSuffix(r.Topic, "/done"); {
			case done && r.Tag == sent.Commit:
				fmt.Printf("%s confirmed at %s: %q\n", r.Credential, r.Time.Format("15:04:05.000"), r.Payload)
				return nil
			case r.Tag >= sent.Commit && (done || strings.HasSuffix(r.Topic, "/expired")):
				return fmt.Errorf("command %d has expired: %s did not carry it out", sent.Commit, r.Credential)
			}
		}
	}
}
