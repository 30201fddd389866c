package examples_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// counted returns how many records the consumer's ledger has, in all its topics.
func (b *bench) counted() (records int) {
	var ledger struct {
		Topics map[string]struct{ Records int }
	}
	text, err := os.ReadFile(filepath.Join(b.dir, "ledger.json"))
	check(b.t, errors.Join(err, json.Unmarshal(text, &ledger)))
	for _, topic := range ledger.Topics {
		records += topic.Records
	}
	return records
}

func TestALostLedgerIsCountedAgainFromTheOldestRecord(t *testing.T) {
	b := &bench{Cluster: localtest.Start(t, local.Options{Replicas: 3, Edges: 1}), t: t, dir: t.TempDir()}
	b.build("./consumer")
	reader := b.credential("reader", pki.RoleConsumer)
	for _, records := range []int{1000, 10} {
		publish := b.harrowgate("publish", "meters/1")
		publish.Stdin = strings.NewReader(strings.Repeat("reading\n", records))
		check(t, errors.Join(publish.Run(), os.RemoveAll(filepath.Join(b.dir, "ledger.json"))))
		check(t, b.command("consumer", "-credential", reader).Run())
	}
	if records := b.counted(); records != 1010 {
		t.Errorf("the new ledger has %d of 1010 records", records)
	}
}
