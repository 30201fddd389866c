package wire

// A ListingNote tells the log about a gateway's HTTPS read. A Listed command counts as delivered only if
// the gateway comes back with the commit number of its line, or of a later line of the same response.
// The note is sent as a HandOver that asks for no permit, and needs format 6.
//
//	| from + 2^61 + 2^62 8 | reader 8 | (after 8 | through 8)... |
type ListingNote struct {
	Reader uint64
	From   Commit   // the number from which the gateway reads on, or 0
	Lines  Unhanded // the numbers of one response's lines, from its first fleet command on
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
	if format < Format6 || h.Len() == 0 || h.At(0).Commit&skippedMark == 0 || !h.At(0).Listed {
		return n, false
	}
	n = ListingNote{Reader: h.At(0).Reader, From: h.At(0).Commit &^ skippedMark}
	for c := NewCursor(h[handOverSize:]); c.Len() >= handOverSize; {
		n.Lines = n.Lines.With(c.Commit(), c.Commit())
	}
	return n, true
}
