package examples_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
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

func TestTheLedgerCountsEveryGroupOnce(t *testing.T) {
	const groups = 3
	b := &bench{Cluster: localtest.Start(t, local.Options{Replicas: 3, Edges: 1, Groups: groups}), t: t, dir: t.TempDir()}
	b.build("./consumer")
	reader := b.credential("reader", pki.RoleConsumer)
	for round := 1; round <= 2; round++ {
		for group := range groups {
			meter := b.credential(fmt.Sprint("meter", round, wire.GroupSuffix, group), pki.RoleGateway)
			publish := b.harrowgate("publish", "meters/1", "--credential", meter)
			publish.Stdin, publish.Stderr = strings.NewReader(strings.Repeat("reading\n", 10)), t.Output()
			check(t, publish.Run())
		}
		check(t, b.command("consumer", "-credential", reader).Run())
		if records := b.counted(); records != round*groups*10 {
			t.Fatalf("after round %d the ledger has %d records", round, records)
		}
	}
}

func TestALedgerThatLacksRecordsFailsInEveryRunUntilPartial(t *testing.T) {
	b := &bench{Cluster: localtest.Start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2}), t: t, dir: t.TempDir()}
	b.build("./consumer")
	reader := b.credential("reader", pki.RoleConsumer)
	lose := func(topic string) {
		publish := b.harrowgate("publish", topic, "--credential", b.credential(fmt.Sprint("meter", wire.GroupSuffix, 1), pki.RoleGateway))
		publish.Stdin = strings.NewReader("reading\n")
		check(t, errors.Join(publish.Run(), b.harrowgate("topics", "--delete", "--discard", topic).Run()))
	}
	// A first run has saved a batch of group 0, and has then been stopped by the loss in group 1.
	check(t, os.WriteFile(filepath.Join(b.dir, "ledger.json"), []byte(`{"cursor":"1.0","topics":{}}`), 0o600))
	for _, topic := range []string{"meters/before-the-ledger", "meters/after-it"} {
		if lose(topic); b.command("consumer", "-credential", reader).Run() == nil {
			t.Errorf("the ledger went on without %s", topic)
		}
		check(t, b.command("consumer", "-credential", reader, "-partial").Run())
		check(t, b.command("consumer", "-credential", reader).Run())
	}
}

func TestANewerCopyOfTheConsumerStopsTheOlderOne(t *testing.T) {
	b := &bench{Cluster: localtest.Start(t, local.Options{Replicas: 3, Edges: 1}), t: t, dir: t.TempDir()}
	b.build("./consumer")
	reader := b.credential("reader", pki.RoleConsumer)
	publish := func() {
		cmd := b.harrowgate("publish", "meters/1")
		cmd.Stdin = strings.NewReader("reading\n")
		check(t, cmd.Run())
	}
	publish()
	var complaint strings.Builder
	older := b.command("consumer", "-credential", reader, "-follow")
	older.Stderr = &complaint
	out, err := older.StdoutPipe()
	check(t, errors.Join(err, older.Start()))
	lines := bufio.NewScanner(out)
	lines.Scan()

	check(t, b.command("consumer", "-credential", reader).Run())
	if publish(); lines.Scan() {
		t.Errorf("the older copy went on: %s", lines.Text())
		check(t, older.Process.Kill())
	}
	if err := older.Wait(); !strings.Contains(complaint.String(), "newer copy") {
		t.Errorf("the older copy ended with %v: %s", err, &complaint)
	}
	if check(t, b.command("consumer", "-credential", reader).Run()); b.counted() != 2 {
		t.Errorf("the ledger has %d of 2 records", b.counted())
	}
}
