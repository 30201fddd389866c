package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
)

// outcome is what a gateway was told about a write.
type outcome struct {
	client.Result
	err error
}

// record is what a reader was given.
type record struct {
	client.Result
	topic           string
	gateway, number int
	intact          bool // topic, credential and payload are as that write had them
}

// audit requires that every write was acknowledged, and that the records are
// those writes: each once, intact, in its gateway's order and as its reply said.
func audit(outcomes [][]outcome, records []record) error {
	next := make([]int, len(outcomes))
	offsets := map[string]uint64{}
	var commit uint64
	for _, r := range records {
		if !r.intact || r.gateway >= len(next) {
			return fmt.Errorf("damaged: %+v", r)
		}
		if r.Commit <= commit {
			return fmt.Errorf("out of commit order: %+v follows commit %d", r, commit)
		}
		if last, ok := offsets[r.topic]; ok && r.Offset != last+1 {
			return fmt.Errorf("wrong offset: %+v follows offset %d", r, last)
		}
		commit, offsets[r.topic] = r.Commit, r.Offset
		switch want := next[r.gateway]; {
		case r.number < want:
			return fmt.Errorf("doubled: %+v", r)
		case r.number > want:
			return fmt.Errorf("lost or reordered: write %d is missing before %+v", want, r)
		case want >= len(outcomes[r.gateway]):
			return fmt.Errorf("never answered: %+v", r)
		}
		told := outcomes[r.gateway][r.number].Result
		if told.ReplyLost {
			told.Commit, told.Offset, told.ReplyLost = r.Commit, r.Offset, false
		}
		if err := outcomes[r.gateway][r.number].err; err != nil || told != r.Result {
			return errors.Join(fmt.Errorf("wrong reply: %+v was answered %+v", r, told), err)
		}
		next[r.gateway]++
	}
	for g, n := range next {
		if n < len(outcomes[g]) {
			return fmt.Errorf("lost: write %d of gateway %d was answered %+v, and has no record", n, g, outcomes[g][n])
		}
	}
	if len(records) == 0 {
		return errors.New("nothing was written")
	}
	return nil
}

// compare requires a replica to hold all the records, or with trimmed, the latest of them.
func compare(held, all []record, trimmed bool) error {
	if len(held) > len(all) || !trimmed && len(held) < len(all) {
		return fmt.Errorf("holds %d records of %d", len(held), len(all))
	}
	for i, want := range all[len(all)-len(held):] {
		if held[i] != want {
			return fmt.Errorf("holds %+v where the consumer saw %+v", held[i], want)
		}
	}
	return nil
}

func TestAuditCatchesPlantedFaults(t *testing.T) {
	var good []record
	var told []outcome
	for n := range 3 {
		result := client.Result{Commit: uint64(10 + n), Offset: uint64(n), Session: 9, Request: uint64(n + 1)}
		good = append(good, record{Result: result, topic: "t", number: n, intact: true})
		told = append(told, outcome{Result: result})
	}
	if err := errors.Join(audit([][]outcome{told}, good), compare(good[1:], good, true)); err != nil {
		t.Fatalf("a right history was refused: %v", err)
	}
	for want, plant := range map[string]func(r []record) []record{
		"lost:":        func(r []record) []record { return r[:2] },
		"doubled":      func(r []record) []record { r[2].number = 1; return r },
		"reordered":    func(r []record) []record { r[1].number, r[2].number = 2, 1; return r },
		"damaged":      func(r []record) []record { r[1].intact = false; return r },
		"wrong reply":  func(r []record) []record { r[2].Commit++; return r },
		"wrong offset": func(r []record) []record { r[2].Offset++; return r },
	} {
		bad := plant(slices.Clone(good))
		if err := audit([][]outcome{told}, bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("planted %q, and the audit said: %v", want, err)
		}
		if compare(bad, good, false) == nil {
			t.Errorf("planted %q on one replica, and the comparison passed", want)
		}
	}
}
