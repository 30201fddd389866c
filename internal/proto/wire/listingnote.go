package wire

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
)

// A ListingNote tells the log about a gateway's HTTPS read. A Listed command counts as delivered only if
// the gateway comes back with the commit number of its line, or of a later line of the same response.
// The note is sent as a HandOver that asks for no permit, and needs format 6.
//
//	| from + 2^61 + 2^62 8 | reader 8 | (after 8 | through 8)... |
type ListingNote struct {
	Reader uint64
	From   Commit   // the number from which the gateway reads on, or 0
	Lines  Unhanded // the numbers of one response's lines in rising order, from its first fleet command on
	// Exact is set by decoding, from format 7 on. Before that, the last of MaxUnhanded ranges
	// stands for all further lines, and for the numbers between them.
	Exact bool
}

// MaxLinesKept is how many lines after a command the log remembers: those that follow it at once, and the response's last.
const MaxLinesKept = 64

// maxNoteLines bounds the lines in a note. In a longer response, the oldest commands are not told of further lines.
const maxNoteLines = 8192

// ResponseLines gathers the Lines of a note. The zero value has none.
type ResponseLines struct {
	Lines        Unhanded
	sinceCommand int // lines
}

// Add takes a response's next line. It keeps only the lines that the log would.
func (r *ResponseLines) Add(commit Commit, isCommand bool) {
	if len(r.Lines) == 0 && !isCommand {
		return
	}
	if r.sinceCommand >= MaxLinesKept { // the line before was kept only as the last
		r.Lines = r.Lines[:len(r.Lines)-1]
	}
	if r.sinceCommand++; isCommand {
		r.sinceCommand = 0
	}
	r.Lines = append(r.Lines[max(len(r.Lines)+1-maxNoteLines, 0):], CommitRange{commit - 1, commit})
}

// LinesKept returns the lines that the log keeps for a command, and whether the command is among the Lines. The note must be Exact.
func (n ListingNote) LinesKept(command Commit) (kept Unhanded, listed bool) {
	at, listed := slices.BinarySearchFunc(n.Lines, command, func(r CommitRange, c Commit) int { return cmp.Compare(r.Through, c) })
	if !listed {
		return nil, false
	}
	later := n.Lines[at+1:]
	if len(later) > MaxLinesKept {
		return slices.Concat(later[:MaxLinesKept-1], later[len(later)-1:]), true
	}
	return slices.Clone(later), true
}

// HandOver encodes the note.
func (n ListingNote) HandOver() HandOver {
	h := HandOver(nil).Add(Handing{Commit: n.From | skippedMark, Reader: n.Reader, Listed: true})
	for _, r := range n.Lines {
		h = AppendU64(AppendU64(h, r.After), r.Through)
	}
	return h
}

// ListingNote decodes h, if it is one.
func (h HandOver) ListingNote(format Format) (n ListingNote, ok bool) {
	if !format.Has(rule.FleetListingNotes) || h.Len() == 0 || h.At(0).Commit&skippedMark == 0 || !h.At(0).Listed {
		return n, false
	}
	n = ListingNote{Reader: h.At(0).Reader, From: h.At(0).Commit &^ skippedMark, Exact: format.Has(rule.FleetExactLines)}
	for c := NewCursor(h[handOverSize:]); c.Len() >= handOverSize; {
		if r := (CommitRange{c.Commit(), c.Commit()}); !n.Exact {
			n.Lines = n.Lines.With(r.After, r.Through)
		} else if r.Through == r.After+1 { // a wider range has numbers that are no lines
			n.Lines = append(n.Lines, r)
		}
	}
	return n, true
}
