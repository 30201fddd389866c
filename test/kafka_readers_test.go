package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/kafka"
)

func TestNoKafkaClientIsTakenForOneOfAGroupsManyReaders(t *testing.T) {
	reader, _ := ownOffsetAtLoss(t)
	oldest := reader.committed("billing", 0)
	for i := range 40 {
		reader.sibling(fmt.Sprint("reader-", i)).committed("billing", 0)
	}
	for i := range 10 {
		if read := reader.sibling(fmt.Sprint("stranger-", i)).read(0, oldest); read.code != kafka.LossNotice {
			t.Errorf("a client that keeps its own offsets gets %q over a loss, and the code %d", read.values, read.code)
		}
	}
	reader.expect("a reader's records", reader.sibling("reader-0").read(0, oldest).values, "[a c]")
}
