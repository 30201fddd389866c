// Command gometer is the C client's example meter on the Go client, with the same flags and reports, so that one test can
// drive either. It publishes each line of its input, and hands out each command at most once, as docs/reference/firmware.md says.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"corvale.example/harrowgate/client"
)

var (
	credentialFile = pflag.String("credential", "", "the gateway's PEM file")
	stateFile      = pflag.String("state", "", "the file that outlasts a reboot")
	edges          = pflag.String("edges", "", "HOST:PORT,...")
	follow         = pflag.String("follow", "", "the prefix of its commands")
	wake           = pflag.String("wake", "tcp", "tcp or udp")
	_              = pflag.Bool("complete", false, "ignored")
	_              = pflag.Bool("json", false, "ignored")
)

type state struct {
	Handed uint64         // the highest commit number that may have been handed out
	Cursor *client.Cursor // nil to go on from the named position
}

func (s *state) save() {
	text, err := json.Marshal(s)
	must(errors.Join(err, os.WriteFile(*stateFile+".new", text, 0o600), os.Rename(*stateFile+".new", *stateFile)))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func report(fields map[string]any) { must(json.NewEncoder(os.Stdout).Encode(fields)) }

func main() {
	pflag.Parse()
	credential, err := client.LoadCredential(*credentialFile)
	must(err)
	publisher, err := client.New(client.Config{Edges: strings.Split(*edges, ","), Credential: credential})
	must(err)
	go publish(publisher, pflag.Arg(0))

	var s state
	if text, err := os.ReadFile(*stateFile); !errors.Is(err, os.ErrNotExist) {
		must(errors.Join(err, json.Unmarshal(text, &s)))
	}
	config := client.ConsumerConfig{
		Edges: strings.Split(*edges, ","), Credential: credential, Prefix: *follow, Name: "commands", AllGroups: true, SkipReleased: true,
		Wake: map[string]client.Wake{"tcp": client.WakeByTCP, "udp": client.WakeByUDP}[*wake],
	}
	for {
		config.Cursor = s.Cursor
		if err := s.listen(config); !errors.Is(err, client.ErrOtherCluster) {
			log.Fatal(err)
		}
		log.Print("some commands may have been missed")
		s.Cursor = nil
	}
}

func publish(publisher *client.Client, topic string) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		result, err := publisher.Publish(context.Background(), topic, lines.Bytes())
		outcome := map[client.Outcome]string{client.Ran: "stored", client.DidNotRun: "refused", client.MayHaveRun: "unknown"}[client.OutcomeOf(err)]
		report(map[string]any{"outcome": outcome, "commit": result.Commit})
	}
}

func (s *state) listen(config client.ConsumerConfig) error {
	consumer, err := client.NewConsumer(config)
	must(err)
	defer func() { _ = consumer.Close() }()
	for {
		batch, err := consumer.Next(context.Background())
		if err != nil {
			return err
		}
		if batch.Released || batch.Rewound {
			log.Print("some commands may have been missed")
		}
		for _, notice := range batch.Expired {
			report(map[string]any{"event": "expired", "commit": notice.Commit})
		}
		for _, command := range batch.Records {
			event := "doubtful"
			if command.Commit > s.Handed {
				event, s.Handed = "command", command.Commit
				s.save()
			}
			report(map[string]any{"event": event, "commit": command.Commit, "payload": string(command.Payload)})
		}
		s.Cursor = &batch.Cursor
		if s.save(); len(batch.Records)+len(batch.Expired) > 0 || batch.CaughtUp {
			if err := consumer.CommitCursor(context.Background(), batch.Cursor); err != nil {
				return err
			}
		}
	}
}
