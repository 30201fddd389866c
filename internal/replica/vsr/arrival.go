package vsr

// answerFields is more than an answer to a window has before its entries or data.
const answerFields = 512

// Arriving says that more has come of a peer's message, which begins with these bytes
// and is not yet whole. On a slow link an answer may take any time, and asking again would only delay it.
func (r *Replica) Arriving(from int, start []byte) {
	if !r.enter() {
		return
	}
	m, _, _ := decodeFields(start[:min(len(start), answerFields)]) // Decode will report any error
	switch m := m.(type) {
	case *Prepare, *Outline:
		r.paths.deliver(from, r.now)
	case *Fetched:
		if m.Repair {
			r.repair.window.advance(r, from, uint64(m.From), true)
		} else {
			r.backup.window.advance(r, from, uint64(m.From), true)
		}
	case *FetchedChunk:
		if t := &r.transfer; m.Op == t.op && t.window.advance(r, from, uint64(m.Offset), true) >= 0 {
			t.patience = r.now + patientTimeouts*r.timeout()
		}
	}
}
