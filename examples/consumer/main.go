// Consumer keeps a count of records and bytes for each topic, and counts each
// record exactly once even if it is killed at any moment.
//
// The method: store the position in the same atomic write as the effect. Here
// that is one file, replaced whole; with a database it is one transaction. The
// named position in the cluster is moved afterwards, and only tells the cluster
// what it may discard. So a ledger that is lost is counted again from the oldest
// record, wherever the named position is.
//
// Two copies may overlap, as during a deployment. Each writes a random owner into
// the ledger when it starts, and saves only while the ledger still has that owner.
//
//	go run ./examples/consumer -edges HOST:PORT -credential reader.pem -ledger ledger.json
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"corvale.example/harrowgate/client"
)

var (
	edges      = flag.String("edges", "", "the edges, as host:port,host:port")
	credential = flag.String("credential", "consumer.pem", "a consumer's credential")
	ledgerFile = flag.String("ledger", "ledger.json", "where the totals and the position are kept")
	prefix     = flag.String("prefix", "meters/", "the topics to follow")
	name       = flag.String("name", "ledger", "the position's name in the cluster")
	follow     = flag.Bool("follow", false, "keep waiting for new records")
	partial    = flag.Bool("partial", false, "go on even though the cluster has discarded records that the ledger lacks")
)

type ledger struct {
	Cursor client.Cursor    `json:"cursor"` // empty in a new ledger: before the oldest record
	Topics map[string]total `json:"topics"`
	Owner  string           `json:"owner"` // the copy of this program that started last

	// On a cluster of one group, the same place as two fields. They are easier to read and
	// to mend, and they count if they are set.
	Cluster  string `json:"cluster,omitempty"`
	Position uint64 `json:"position,omitempty"`
}

type total struct {
	Records int `json:"records"`
	Bytes   int `json:"bytes"`
}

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
	book, err := update(*ledgerFile, func(stored *ledger) (*ledger, error) {
		stored.Owner = rand.Text()
		return stored, nil
	})
	if err != nil {
		return err
	}
	consumer, err := client.NewConsumer(client.ConsumerConfig{
		Edges: strings.Split(*edges, ","), Credential: cred,
		Prefix: *prefix, Name: *name, Cursor: &book.Cursor, SkipReleased: *partial,
	})
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()

	for {
		batch, err := consumer.Next(ctx)
		// Released counts in every run: a ledger may have been saved before one of its groups said so.
		switch {
		case errors.Is(err, client.ErrTruncated) || batch.Released && !*partial:
			return errors.New("the cluster has discarded earlier records that this ledger lacks: put a newer one back, or give -partial")
		case err != nil:
			return err
		case batch.Released:
			log.Print("the cluster has discarded earlier records that this ledger lacks; counting those that remain")
		}
		for _, r := range batch.Records {
			t := book.Topics[r.Topic]
			book.Topics[r.Topic] = total{Records: t.Records + 1, Bytes: t.Bytes + len(r.Payload)}
		}
		book.Cursor = batch.Cursor
		if batch.Groups == 1 {
			book.Cluster, book.Position = batch.Cluster, batch.Through
		}
		if _, err := update(*ledgerFile, book.replace); err != nil {
			return err
		}
		if err := consumer.CommitCursor(ctx, batch.Cursor); err != nil {
			return err
		}
		if len(batch.Records) > 0 {
			fmt.Printf("counted %d records, through commit %d\n", len(batch.Records), batch.Records[len(batch.Records)-1].Commit)
		}
		if batch.CaughtUp && !*follow {
			return consumer.Flush(ctx)
		}
	}
}

// replace returns the ledger that is to follow the stored one.
func (l *ledger) replace(stored *ledger) (*ledger, error) {
	if stored.Owner != l.Owner {
		return nil, errors.New("a newer copy of this program has taken over the ledger")
	}
	return l, nil
}

// update is one transaction: it loads the ledger and saves what change returns, under a lock.
func update(file string, change func(stored *ledger) (*ledger, error)) (*ledger, error) {
	lock := flock.New(file + ".lock")
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer func() { _ = lock.Unlock() }()
	book, err := load(file)
	if err == nil {
		book, err = change(book)
	}
	if err != nil {
		return nil, err
	}
	return book, book.save(file)
}

func load(file string) (*ledger, error) {
	book := &ledger{Topics: map[string]total{}}
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return book, nil
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, book)
	if book.Position != 0 {
		book.Cursor = client.Cursor(strings.TrimPrefix(fmt.Sprint(book.Cluster, ".", book.Position), "."))
	}
	return book, err
}

// save replaces the file atomically, and returns once the new one is durable.
func (l *ledger) save(file string) error {
	text, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(file, text, 0o600); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(file))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
