package offsets

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxReaders bounds the clients in a Readers. One more pushes out the oldest, which then gets an error at a loss until it next commits.
const MaxReaders = 256

// Readers is a set of clients, each known by its wire.KafkaRequest.Client. Its methods return changed copies.
//
// Before rule.KafkaWholeClientHashes it was the union of a few bits for each client, so a stranger could pass for a reader,
// and then be told of no loss. That union is dropped when the rule begins, and the groups' members join again.
type Readers struct {
	bits   uint64
	hashes []uint64 // oldest first; never changed
}

// Has reports whether a client is in the set.
func (r Readers) Has(format wire.Format, client uint64) bool {
	if format.Has(rule.KafkaWholeClientHashes) {
		return slices.Contains(r.hashes, client)
	}
	return client != 0 && r.bits&client == client
}

// With adds a client, unless that is 0.
func (r Readers) With(format wire.Format, client uint64) Readers {
	if !format.Has(rule.KafkaWholeClientHashes) {
		r.bits |= client
	} else if client != 0 && !r.Has(format, client) {
		r.hashes = append(slices.Clip(r.hashes[max(len(r.hashes)+1-MaxReaders, 0):]), client)
	}
	return r
}

// Mark returns a number by which BackTo can forget the clients that are added from now on.
func (r Readers) Mark(format wire.Format) uint64 {
	switch {
	case !format.Has(rule.KafkaWholeClientHashes):
		return r.bits
	case len(r.hashes) == 0:
		return 0
	}
	return r.hashes[len(r.hashes)-1]
}

// BackTo forgets the clients that were added after a Mark. With 0 it forgets all.
func (r Readers) BackTo(format wire.Format, mark uint64) Readers {
	if format.Has(rule.KafkaWholeClientHashes) {
		r.hashes = r.hashes[:slices.Index(r.hashes, mark)+1]
	} else {
		r.bits &= mark
	}
	return r
}

// Equal reports whether two sets of one format are the same.
func (r Readers) Equal(other Readers) bool {
	return r.bits == other.bits && slices.Equal(r.hashes, other.hashes)
}

// | count | hash 8... |, or before that rule | bits |
func (r Readers) encode(e *flat.Encoder, format wire.Format) {
	if !format.Has(rule.KafkaWholeClientHashes) {
		e.Uint(r.bits)
		return
	}
	e.Uint(uint64(len(r.hashes)))
	for _, hash := range r.hashes {
		e.Word(hash)
	}
}

func decodeReaders(d *flat.Decoder, format wire.Format) (r Readers) {
	if !format.Has(rule.KafkaWholeClientHashes) {
		return Readers{bits: d.Uint()}
	}
	for range d.List("readers of a Kafka group", MaxReaders) {
		r.hashes = append(r.hashes, d.Word())
	}
	return r
}
