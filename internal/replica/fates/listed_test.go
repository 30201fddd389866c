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

func TestOnlyTheLinesOfALongResponseProveDelivery(t *testing.T) {
	const lines = 3 * wire.MaxLinesKept
	// The response's lines have every second number after the command's.
	for distance, want := range map[wire.Commit]string{
		2: "delivered", 40: "delivered", 2 * (wire.MaxLinesKept - 1): "delivered", 2 * lines: "delivered",
		1: "may_have_had", 41: "may_have_had", 2*lines - 1: "may_have_had",
	} {
		h, reader := new(history), readerOf([]byte("web"))
		command, _ := h.send("peak", 0, 1, 0, "web")
		h.HandOver(wire.Handing{Commit: command, Reader: reader, Listed: true})
		var response wire.ResponseLines
		for line := range wire.Commit(lines + 1) {
			response.Add(command+2*line, line == 0)
			if line%48 == 0 { // it is sent in several pieces
				note, _ := wire.ListingNote{Reader: reader, Lines: response.Lines}.HandOver().ListingNote(wire.LatestFormat)
				if h.Note(note); h.WouldNote(note) {
					t.Error("a repeated note would change the table")
				}
			}
		}
		h.last = command + distance
		h.Advance(h.now, h.last)
		d := flat.NewDecoder(bufio.NewReader(bytes.NewReader(encode(h.Snapshot(wire.LatestFormat)))))
		h.Table = Table{}
		h.Decode(d, wire.LatestFormat)
		if h.confirm("web", Read); d.Err() != nil || h.list("peak") != "web="+want {
			t.Errorf("a position %d numbers after the command gave %s: %v", distance, h.list("peak"), d.Err())
		}
	}
}
