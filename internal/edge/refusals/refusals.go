// Package refusals remembers what an edge has lately refused each credential, and why its connections have ended, for an operator
// who asks why a device stores nothing. It also counts and logs the refusals of each door. It is lost when the edge stops, and no promise depends on it.
package refusals

import (
	"maps"
	"net/netip"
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

// The paths at which an edge gives operators a History, and a Ranking of either sort.
const (
	HistoryPath  = "/v1/admin/refusals"
	RefusedPath  = "/v1/admin/refused"
	FlappingPath = "/v1/admin/flapping"
)

// maxText bounds the bytes of a topic or a reason.
const maxText = 255

// A Refusal is a request or a connection that was turned down for good. One that is told to try again is none.
// The end of a connection has the same fields.
type Refusal struct {
	Door   Door   `json:"door"`
	Topic  string `json:"topic,omitempty"` // or prefix, if it had one
	Reason string `json:"reason"`
}

// An Entry is a Refusal that may have recurred.
type Entry struct {
	Refusal
	First   time.Time  `json:"first"`
	Last    time.Time  `json:"last"`
	Count   uint64     `json:"count"`
	Address netip.Addr `json:"address,omitzero"` // the client's, at the last time
}

// A History is what one edge remembers of one credential. Each list has the newest first.
type History struct {
	Refusals       []Entry `json:"refusals"`
	Disconnections []Entry `json:"disconnections"`
	// Since is when the edge started, or last had to forget some credentials. Earlier events may be missing.
	Since time.Time `json:"since"`
}

// A Book has one edge's refusals and disconnections. It is safe for concurrent use.
type Book struct {
	warn func(message string, args ...any)

	// They are apart, so that a storm of connections pushes out no refusal.
	refused, ended *ledger

	mu     sync.Mutex
	counts map[Door]uint64
}

// New returns an empty Book. It logs through warn, which must limit the rate of each message.
func New(warn func(message string, args ...any)) *Book {
	b := &Book{warn: warn, counts: map[Door]uint64{}, refused: newLedger(time.Now()), ended: newLedger(time.Now())}
	for _, door := range Doors {
		b.counts[door] = 0
	}
	return b
}

// Note counts, logs and remembers a refusal.
func (b *Book) Note(credential string, from netip.Addr, r Refusal) {
	r.Topic, r.Reason = shorten(r.Topic), shorten(r.Reason)
	b.mu.Lock()
	b.counts[r.Door]++
	b.mu.Unlock()
	b.refused.add(credential, from, r, time.Now())
	b.warn("refused a client of the "+string(r.Door)+" door", "credential", credential, "address", from, "topic", r.Topic, "reason", r.Reason)
}

// NoteEnd remembers that a connection has ended.
func (b *Book) NoteEnd(credential string, from netip.Addr, door Door, reason string) {
	b.ended.add(credential, from, Refusal{Door: door, Reason: shorten(reason)}, time.Now())
}

// shorten returns a copy, so that the Book keeps no request's memory.
func shorten(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxText)], "?"))
}

// Of returns a credential's history.
func (b *Book) Of(credential string) (h History) {
	var since time.Time
	h.Refusals, h.Since = b.refused.of(credential)
	if h.Disconnections, since = b.ended.of(credential); since.After(h.Since) {
		h.Since = since
	}
	return h
}

// Refused ranks the credentials by their refusals.
func (b *Book) Refused() Ranking { return b.refused.rank(time.Now()) }

// Flapping ranks the credentials by the connections of theirs that have ended.
func (b *Book) Flapping() Ranking { return b.ended.rank(time.Now()) }

// Counts returns how many refusals each door has had.
func (b *Book) Counts() map[Door]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.counts)
}
