package consumer

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The time since a fetch is lengthened by one part in driftShare, in case the host's clock runs slow.
const driftShare = 5000

func sinceFetch(askedAt, now time.Duration) time.Duration {
	return now - askedAt + (now-askedAt)/driftShare
}

// asksAgain reports that an answer is to be dropped and fetched once more, because a command that the edge took
// for valid seems to have expired on its way. A record's life counts from the fetch, and a listener's fetch may have been
// held up by a bad link minutes ago. A new one tells whether the command has really expired.
func (l *track) asksAgain(m *wire.Delivery) bool {
	again := false
	var r wire.Record
	for data := m.Data; m.Extended && !l.askedAgain && !l.looksOut && len(data) > 0 && !again; {
		data, _ = r.NextStamped(data) // whoever takes the batch meets any error
		again = r.Binding && !r.Expired && r.Age(sinceFetch(l.askedAt, l.now)) == 0
	}
	l.askedAgain = again
	return again
}

// handed is what this process knows of the fleet commands that its program has been given. The cluster
// counts every command that a position passes as delivered, unless the advance says otherwise.
type handed struct {
	through wire.Commit // the end of the last batch, or 0
	// except has the commands that ran out in this client or its program, and whatever lay between the named position and the first record.
	except wire.Unhanded
}

// noteTaken follows a batch that the program is about to get.
func (l *track) noteTaken(b *Batch) {
	h := &l.handed
	h.except = h.except.With(max(h.through, l.named.After), max(b.After, b.skipped))
	h.through, b.handed = b.Through, h
}

func (h *handed) drop(command wire.Commit) {
	if !h.except.Has(command) {
		h.except = h.except.With(command-1, command)
	}
}

// Lapsed reports that the program has been told that a fleet command which it took has expired. No later commit proves that one delivered.
func (c *Core) Lapsed(command wire.Commit) { c.tracks[0].handed.drop(command) }

// unhanded returns the ranges that an advance to a commit number must bring.
func (l *track) unhanded(to wire.Commit) wire.Unhanded {
	return l.handed.except.With(max(l.handed.through, l.named.After), to)
}

// advanced follows an advance that has been stored.
func (h *handed) advanced(to wire.Commit) { h.except = h.except.Above(to) }

// SinceFetch returns what the host must give wire.Record.Age for each of the batch's records, as it hands them over.
// It notes the fleet commands that lose their payloads by that.
func (b *Batch) SinceFetch(now time.Duration) time.Duration {
	age := sinceFetch(b.askedAt, now)
	var r wire.Record
	for data := b.Data; b.Extended && b.handed != nil && len(data) > 0; {
		if data, _ = r.NextStamped(data); r.Expires != 0 && !r.Binding {
			break // its reader is no gateway
		}
		if r.IsPermittedCommand() && r.Age(age) == 0 {
			b.handed.drop(r.Commit)
		}
	}
	return age
}
