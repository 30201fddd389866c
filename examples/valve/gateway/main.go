// Gateway waits for commands on its own prefix, carries each out once, and confirms it once,
// even if it is rebooted at any moment. It skips any that has expired or been cancelled. One credential does both. See ../README.md.
//
// A command's commit number is its identity. The gateway stores that with each of
// the two effects, so that a command that is delivered again changes nothing: in the
// file that stands for the valves, and as the tag of the confirmation.
//
// Confirmations are sent in the background, because a cluster whose disk is full
// still takes the control room's commands, but not this gateway's writes.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
)

var (
	edges     = flag.String("edges", "", "the edges, as host:port,host:port")
	name      = flag.String("name", "gw-7", "the gateway's name, and that of its files NAME.pem, NAME.outbox and NAME.json")
	keepAlive = flag.Duration("keep-alive", 0, "read this often though no edge has woken the gateway, to notice a dead link sooner")
)

// A plant stands for the valves.
type plant struct {
	Open       map[string]bool `json:"open"`
	Operations int             `json:"operations"`
	Command    uint64          `json:"command"` // the commands through this commit number have run, or never will
	Reports    []report        `json:"reports"` // those that the cluster may not have yet
	// Fresh says that no report has been sent, so the credential's last tag is some other program's.
	Fresh bool `json:"fresh,omitempty"`

	mu sync.Mutex // for changing and saving it, which the reporter does once
}

func main() {
	flag.Parse()
	if err := run(); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	cred, err := client.LoadCredential(*name + ".pem")
	if err != nil {
		return err
	}
	p, err := load(*name + ".json")
	if err != nil {
		return err
	}
	outbox, err := client.OpenOutbox(*name + ".outbox")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, outbox.Close()) }()
	writer, err := client.New(client.Config{Edges: strings.Split(*edges, ","), Credential: cred, Outbox: outbox})
	if err != nil {
		return err
	}
	defer writer.Kill() // the outbox has whatever is unfinished

	// The cluster keeps each command until this named position has passed it. Only an operator's
	// limit or discard takes one sooner, and that must not keep the gateway from later ones.
	commands, err := client.NewConsumer(client.ConsumerConfig{
		Edges: strings.Split(*edges, ","), Credential: cred, Prefix: "commands/" + *name + "/", Name: "commands", KeepAlive: *keepAlive,
		SkipReleased: true, Publisher: writer,
	})
	if err != nil {
		return err
	}
	defer func() { _ = commands.Close() }()

	reports := newReporter(writer, p.Reports)
	if p.Fresh {
		reports.begin = func() error { return p.change(func() { p.Fresh = false }) }
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return reports.run(ctx) })
	both.Go(func() error { return listen(ctx, p, reports, commands) })
	return both.Wait()
}

func listen(ctx context.Context, p *plant, reports *reporter, commands *client.Consumer) error {
	for _, r := range p.Reports {
		if err := reports.add(ctx, r); err != nil {
			return err
		}
	}
	for missed := ""; ; {
		batch, err := commands.Next(ctx)
		if err != nil {
			return err
		}
		if batch.Released && missed == "" {
			missed = "commands have expired unread"
			fmt.Printf("%s; going on with those that remain\n", missed)
		}
		// A command that has expired or been cancelled comes as a notice. It is reported in its turn.
		due := slices.Concat(batch.Records, batch.Expired)
		slices.SortFunc(due, func(a, b client.Record) int { return cmp.Compare(a.Commit, b.Commit) })
		for i := range due {
			if due[i].Commit <= p.Command {
				continue // it was dealt with before a reboot or a restore
			}
			if err := carryOut(ctx, p, reports, &due[i]); err != nil {
				return err
			}
		}
		if missed != "" && !batch.CaughtUp || missed == "" && len(due) == 0 {
			continue // the position passes a loss only once its report is saved, so a reboot cannot hide it
		}
		if missed != "" && batch.Through > p.Command {
			// Every command through here has now run, or never will.
			r := report{Commit: batch.Through, Topic: "expired", Text: missed}
			if err := p.change(func() { p.note(reports, r) }); err != nil {
				return err
			}
			if err := reports.add(ctx, r); err != nil {
				return err
			}
		}
		missed = ""
		if err := commands.Commit(ctx, batch.Through); err != nil {
			return err
		}
	}
}

func carryOut(ctx context.Context, p *plant, reports *reporter, command *client.Record) error {
	r := report{Commit: command.Commit, Topic: "expired", Text: "it has expired"}
	if command.Cancelled {
		r.Text = "it was cancelled"
	}
	err := p.change(func() {
		if !command.Stale() { // asked only now, since the commands before it took time
			r.Topic, r.Text = "done", p.operate(string(command.Payload))
		}
		p.note(reports, r)
	})
	if err != nil {
		return err
	}
	fmt.Printf("command %d: %s\n", command.Commit, r.Text)
	return reports.add(ctx, r)
}

// change saves all that do changes, such as the valves and a report, in one atomic write.
func (p *plant) change(do func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
	return p.save(*name + ".json")
}

func (p *plant) note(reports *reporter, r report) {
	p.Command = r.Commit
	p.Reports = append(slices.DeleteFunc(p.Reports, reports.isStored), r)
}

func (p *plant) operate(command string) (outcome string) {
	verb, valve, _ := strings.Cut(command, " valve ")
	states := map[string]string{"open": "open", "close": "closed"}
	if states[verb] == "" || valve == "" {
		return fmt.Sprintf("not understood: %q", command)
	}
	p.Open[valve] = verb == "open"
	p.Operations++
	return fmt.Sprintf("valve %s is %s", valve, states[verb])
}

func load(file string) (*plant, error) {
	p := &plant{Open: map[string]bool{}}
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		p.Fresh = true
		return p, nil
	}
	if err != nil {
		return nil, err
	}
	return p, json.Unmarshal(text, p)
}

// save replaces the file atomically, and returns once the new one is durable.
func (p *plant) save(file string) error {
	text, err := json.Marshal(p)
	if err == nil {
		err = renameio.WriteFile(file, text, 0o600)
	}
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(file))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
