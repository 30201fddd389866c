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

// SinceFetch returns what to give wire.Record.Age when one of the batch's records is handed over.
func (b *Batch) SinceFetch(now time.Duration) time.Duration { return sinceFetch(b.askedAt, now) }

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

// lapses describes the fleet commands that have run out in this client, until its position has passed them.
type lapses struct {
	through wire.Commit
	longest wire.Commit // the one that expires last
	expiry  uint64
}

func (l *lapses) note(r *wire.Record) {
	if l.through = max(l.through, r.Commit); r.Expiry > l.expiry {
		l.longest, l.expiry = r.Commit, r.Expiry
	}
}

// noteLapses finds those in a batch that is being taken. After a fetch that was held up,
// a command can run out long before its expiry, and the cluster must not count it as delivered.
// The host ages the batch a moment later than now, so this looks a little ahead.
func (l *track) noteLapses(b *Batch, now time.Duration) {
	var r wire.Record
	for data := b.Data; b.Extended && len(data) > 0; {
		if data, _ = r.NextStamped(data); r.Expires != 0 && !r.Binding {
			return // its reader is no gateway
		}
		if r.Binding && !r.Expired && r.IsFleetCommand() && r.Age(b.SinceFetch(now)+time.Second) == 0 {
			l.lapsed.note(&r)
		}
	}
}
