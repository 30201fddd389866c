package kafka

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"strconv"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The headers that come before a record's own. The tag is in decimal, and is left out if it is 0.
const (
	TopicHeader = "topic"
	TagHeader   = "tag"
	// OwnPrefix goes before the name of a record's own header if that is one of the above, or begins with
	// OwnPrefix itself. Most clients take the last header of a name, so a gateway could otherwise claim any topic.
	OwnPrefix = "header."
)

// BatchOverhead is the size of a batch without records.
const BatchOverhead = 61

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Batches builds the record batches of one partition. The zero value is ready.
//
//	| first offset 8 | length of the rest 4 | leader epoch 4 | magic 1 | crc32c of the rest 4 | attributes 2 | last offset's delta 4 |
//	| first time 8 | highest time 8 | producer 8 | producer's epoch 2 | first sequence 4 | count 4 | records |
//
// Offsets have gaps, as those of a compacted topic do.
type Batches struct {
	Bytes []byte // is whole only after Finish

	start              int // of the open batch
	count              uint32
	first, last        wire.Commit
	firstTime, maxTime int64
}

func varintSize(n int64) int { return (bits.Len64(uint64(n<<1^n>>63)|1) + 6) / 7 }

func fieldSize(length int) int { return varintSize(int64(length)) + length }

func appendField[T string | []byte](b []byte, field T) []byte {
	return append(binary.AppendVarint(b, int64(len(field))), field...)
}

func prefixFor(name []byte) string {
	if string(name) == TopicHeader || string(name) == TagHeader || len(name) >= len(OwnPrefix) && string(name[:len(OwnPrefix)]) == OwnPrefix {
		return OwnPrefix
	}
	return ""
}

// Add appends a record, and reports true, unless Bytes would then be longer than limit.
//
//	| length | attributes 1 | time's delta | offset's delta | key | value | headers | (name | value)... |
//
// The numbers, and the length before each other field, are zigzag varints.
func (w *Batches) Add(r *wire.Record, limit int) bool {
	if w.count > 0 && r.Commit-w.first > math.MaxInt32 {
		w.seal()
	}
	millis, overhead := r.Time/1e6, 0
	if w.count == 0 {
		w.first, w.firstTime, w.maxTime, overhead = r.Commit, millis, millis, BatchOverhead
	}
	var digits [20]byte
	var tag []byte
	timeDelta, offsetDelta, headers := millis-w.firstTime, int64(r.Commit-w.first), int64(1)
	size := 1 + varintSize(timeDelta) + varintSize(offsetDelta) + fieldSize(len(r.Credential)) + fieldSize(len(r.Payload)) +
		fieldSize(len(TopicHeader)) + fieldSize(len(r.Topic))
	if r.Tag != 0 {
		tag = strconv.AppendUint(digits[:0], r.Tag, 10)
		size, headers = size+fieldSize(len(TagHeader))+fieldSize(len(tag)), headers+1
	}
	for name, value := range r.Headers.All() {
		size, headers = size+fieldSize(len(prefixFor(name))+len(name))+fieldSize(len(value)), headers+1
	}
	if size += varintSize(headers); len(w.Bytes)+overhead+fieldSize(size) > limit {
		return false
	}
	if w.count == 0 {
		w.begin()
	}
	b := append(binary.AppendVarint(w.Bytes, int64(size)), 0)
	b = binary.AppendVarint(binary.AppendVarint(b, timeDelta), offsetDelta)
	b = binary.AppendVarint(appendField(appendField(b, r.Credential), r.Payload), headers)
	if b = appendField(appendField(b, TopicHeader), r.Topic); tag != nil {
		b = appendField(appendField(b, TagHeader), tag)
	}
	for name, value := range r.Headers.All() {
		prefix := prefixFor(name)
		b = append(append(binary.AppendVarint(b, int64(len(prefix)+len(name))), prefix...), name...)
		b = appendField(b, value)
	}
	w.Bytes, w.count, w.last, w.maxTime = b, w.count+1, r.Commit, max(w.maxTime, millis)
	return true
}

// Finish completes Bytes. A client that reads them goes on after a commit number, which is not below the last record's.
func (w *Batches) Finish(through wire.Commit) {
	if w.count > 0 && through-w.first > math.MaxInt32 {
		w.seal()
	}
	if w.count == 0 && through == w.last {
		return
	} else if w.count == 0 {
		w.first, w.firstTime, w.maxTime = through, -1, -1
		w.begin()
	}
	w.last = through
	w.seal()
}

func (w *Batches) begin() {
	w.start, w.Bytes = len(w.Bytes), append(w.Bytes, make([]byte, BatchOverhead)...)
}

func (w *Batches) seal() {
	const none, magic, control, summedFrom = math.MaxUint64, 2, 0x20, 21
	batch := w.Bytes[w.start:]
	b := be.AppendUint32(be.AppendUint64(batch[:0], uint64(w.first)), uint32(len(batch)-12))
	// librdkafka takes batches without any record for part of a large one, unless they are what compaction leaves of a control batch.
	b = append(be.AppendUint32(b, none>>32), magic, 0, 0, 0, 0, 0, wire.Flag(len(w.Bytes) == BatchOverhead, control))
	b = be.AppendUint64(be.AppendUint64(be.AppendUint32(b, uint32(w.last-w.first)), uint64(w.firstTime)), uint64(w.maxTime))
	b = be.AppendUint32(be.AppendUint32(be.AppendUint16(be.AppendUint64(b, none), none>>48), none>>32), w.count)
	be.PutUint32(b[summedFrom-4:], crc32.Checksum(batch[summedFrom:], castagnoli))
	w.count = 0
}
