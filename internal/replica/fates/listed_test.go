package fates

import (
	"bufio"
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestWhatHTTPSReadsHaveShownOutlastsACheckpoint(t *testing.T) {
	h, names := new(history), []string{"lost", "line", "read-on", "other-door"}
	first, _ := h.send("peak", 0, len(names), 0, names...)
	for i, name := range names {
		h.HandOver(wire.Handing{Commit: first + wire.Commit(i), Reader: readerOf([]byte(name)), Listed: true})
	}
	h.last += 10
	h.Note(wire.ListingNote{Reader: readerOf([]byte("lost")), From: h.last})
	h.Note(wire.ListingNote{Reader: readerOf([]byte("line")), Lines: wire.Unhanded{}.With(first, first+1).With(h.last-1, h.last)})
	h.Note(wire.ListingNote{Reader: readerOf([]byte("read-on")), From: first + 2})
	h.hand(first+3, "other-door")
	h.Advance(h.now, h.last)
	d := flat.NewDecoder(bufio.NewReader(bytes.NewReader(encode(h.Snapshot(wire.Format6)))))
	h.Table = Table{}
	if h.Decode(d, wire.Format6); d.Err() != nil {
		t.Fatal(d.Err())
	}
	for _, name := range names {
		h.confirm(name, Read)
	}
	if got := h.list("peak"); got != "lost=may_have_had line=delivered read-on=delivered other-door=delivered" || len(h.awaited.listed) > 0 {
		t.Errorf("the fates are %s, and %d records are still listed", got, len(h.awaited.listed))
	}
}
