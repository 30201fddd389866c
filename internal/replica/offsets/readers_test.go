package offsets

import (
	"bufio"
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestReadersForgetTheOldestOrThoseAfterAMark(t *testing.T) {
	const format, last = wire.LatestFormat, MaxReaders + 10
	var r Readers
	var mark uint64
	for client := uint64(1); client <= last; client++ {
		if r = r.With(format, client).With(format, client); client == 100 {
			mark = r.Mark(format)
		}
	}
	var saved bytes.Buffer
	e := flat.NewEncoder(&saved)
	r.encode(e, format)
	if _, err := e.Flush(); err != nil {
		t.Fatal(err)
	}
	loaded, earlier := decodeReaders(flat.NewDecoder(bufio.NewReader(&saved)), format), r.BackTo(format, mark).With(format, last+2)
	for client := range uint64(last + 2) {
		if kept := client > last-MaxReaders && client <= last; r.Has(format, client) != kept || loaded.Has(format, client) != kept ||
			earlier.Has(format, client) != (kept && client <= 100) || r.BackTo(format, 0).Has(format, client) {
			t.Errorf("client %d is remembered wrongly", client)
		}
	}
}
