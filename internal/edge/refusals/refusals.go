// Package refusals remembers what an edge has lately refused each credential, for an operator who asks why a device stores nothing.
// It also counts and logs the refusals of each door. It is lost when the edge stops, and no promise depends on it.
package refusals

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// A Door is the protocol by which a client came.
type Door string

// The doors.
const (
	TLS      Door = "tls"
	Datagram Door = "datagram"
	HTTPS    Door = "https"
	MQTT     Door = "mqtt"
	Kafka    Door = "kafka"
)

// Doors lists them all.
var Doors = []Door{TLS, Datagram, HTTPS, MQTT, Kafka}

const (
	// PerCredential is how many different refusals are kept for one credential.
	PerCredential = 4
	// MaxCredentials bounds the credentials that are kept. Half as many, those refused last, always are.
	MaxCredentials = 1 << 15
	// maxText bounds the bytes of a topic or a reason.
	maxText = 255
)

// A Refusal is a request or a connection that was turned down for good. One that is told to try again is none.
type Refusal struct {
	Door   Door   `json:"door"`
	Topic  string `json:"topic,omitempty"` // or prefix, if it had one
	Reason string `json:"reason"`
}

// An Entry is a Refusal that may have recurred.
type Entry struct {
	Refusal
	Last  time.Time `json:"last"`
	Count uint64    `json:"count"`
}

// A Book has one edge's refusals. It is safe for concurrent use.
type Book struct {
	warn func(message string, args ...any)

	mu     sync.Mutex
	counts map[Door]uint64
	// When recent is full it replaces older, so the credentials that were refused longest ago are forgotten.
	recent, older map[string][]Entry
}

// New returns an empty Book. It logs through warn, which must limit the rate of each message.
func New(warn func(message string, args ...any)) *Book {
	b := &Book{warn: warn, counts: map[Door]uint64{}, recent: map[string][]Entry{}}
	for _, door := range Doors {
		b.counts[door] = 0
	}
	return b
}

// Note counts, logs and remembers a refusal.
func (b *Book) Note(credential string, r Refusal) {
	r.Topic, r.Reason = shorten(r.Topic), shorten(r.Reason)
	b.remember(credential, r, time.Now())
	b.warn("refused a client of the "+string(r.Door)+" door", "credential", credential, "topic", r.Topic, "reason", r.Reason)
}

func (b *Book) remember(credential string, r Refusal, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.counts[r.Door]++
	entries, isRecent := b.recent[credential]
	if !isRecent {
		entries = b.older[credential]
		if len(b.recent) == MaxCredentials/2 {
			b.recent, b.older = map[string][]Entry{}, b.recent
		}
	}
	entry := Entry{r, now, 1}
	if at := slices.IndexFunc(entries, func(e Entry) bool { return e.Refusal == r }); at >= 0 {
		entry.Count += entries[at].Count
		entries = slices.Delete(entries, at, at+1)
	}
	b.recent[credential] = slices.Insert(entries[:min(len(entries), PerCredential-1)], 0, entry)
}

// shorten returns a copy, so that the Book keeps no request's memory.
func shorten(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxText)], "?"))
}

// Of returns a credential's latest refusals, the newest first.
func (b *Book) Of(credential string) []Entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	entries, isRecent := b.recent[credential]
	if !isRecent {
		entries = b.older[credential]
	}
	return append([]Entry{}, entries...)
}

// Counts returns how many refusals each door has had.
func (b *Book) Counts() map[Door]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.counts)
}
