package wire

import (
	"encoding/binary"
	"fmt"
)

// A Run is records of one fleet command that have consecutive commit and request numbers. Every edge is sent every command, so
// the answers to a Tail have runs among their records, if the edge speaks format 8. A recipient then takes about ten bytes, and not 200.
//
//	| runMark 8 | count 2 | length of the topic's start 1 | the shared record | length of the entries 4 | entries |
//
//	entry: | length 1 | the middle of its topic | its offset, a varint |
type Run struct {
	// Shared is the first record, without an Offset. Its Topic is the two parts of the run's.
	Shared Record
	// Topic is what all the topics begin and end with. That may take in parts of the recipients' names.
	Topic   Template
	Count   int
	Entries RunEntries
}

// runMark stands where a record has its time. That would be in the year 1677.
const runMark = 1 << 63

// RunEntries has one entry for each record of a run.
type RunEntries []byte

// Next reads the first of some entries that Run.Next has given.
func (e RunEntries) Next() (middle []byte, offset uint64, rest RunEntries) {
	end := 1 + int(e[0])
	offset, size := binary.Uvarint(e[end:])
	return e[1:end], offset, e[end+size:]
}

// RunLength returns how many of some records, from the first, can be a run. Those share the memory of their command.
func RunLength(records []Record) (n int) {
	first := &records[0]
	if !first.IsFleetCommand() {
		return 0
	}
	for n = 1; n < min(len(records), MaxPartRecipients); n++ {
		r := &records[n]
		if len(r.Headers) == 0 || &r.Headers[0] != &first.Headers[0] || r.Commit != first.Commit+Commit(n) {
			break
		}
	}
	return n
}

// AppendRun appends records that RunLength has accepted. It also returns what their topics begin with.
func AppendRun(b []byte, records []Record) (_, start []byte) {
	shared := records[0]
	start, end := shared.Topic, shared.Topic
	for i := range records {
		topic, n := records[i].Topic, 0
		for n < min(len(start), len(topic)) && start[n] == topic[n] {
			n++
		}
		start = start[:n]
	}
	for i := range records {
		rest, n := records[i].Topic[len(start):], 0
		for n < min(len(end), len(rest)) && end[len(end)-1-n] == rest[len(rest)-1-n] {
			n++
		}
		end = end[len(end)-n:]
	}
	var space [MaxTopic]byte
	shared.Topic, shared.Offset = append(append(space[:0], start...), end...), 0
	b = append(le.AppendUint16(le.AppendUint64(b, runMark), uint16(len(records))), byte(len(start)))
	b = le.AppendUint32(shared.AppendStamped(b), 0)
	entries := len(b)
	for i := range records {
		topic := records[i].Topic
		b = binary.AppendUvarint(AppendText(b, topic[len(start):len(topic)-len(end)]), records[i].Offset)
	}
	le.PutUint32(b[entries-4:], uint32(len(b)-entries))
	return b, start
}

// BeginsWithRun reports whether the first thing in a Delivery's Data is a run, and not a record.
func BeginsWithRun(data []byte) bool { return len(data) >= 8 && le.Uint64(data) == runMark }

// Next reads and checks the run that data begins with, and returns what follows it.
func (r *Run) Next(data []byte) (rest []byte, err error) {
	c := NewCursor(data)
	_, count, gap := c.U64(), int(c.U16()), int(c.U8())
	if rest, err = r.Shared.NextStamped(c.Rest()); err != nil {
		return nil, err
	}
	c = NewCursor(rest)
	r.Count, r.Entries = count, c.Bytes(int(c.U32()))
	topic, left := r.Shared.Topic, r.Entries
	for ; count > 0 && len(left) > 0 && len(left) > 1+int(left[0]) && len(topic)+int(left[0]) <= MaxTopic; count-- {
		_, size := binary.Uvarint(left[1+int(left[0]):])
		if size <= 0 {
			break
		}
		left = left[1+int(left[0])+size:]
	}
	if c.Short() || count > 0 || len(left) > 0 || gap > len(topic) || r.Count == 0 || r.Count > PartSize(len(r.Shared.Payload), len(topic)) {
		return nil, fmt.Errorf("%w: a run of %d records", ErrMalformed, r.Count)
	}
	r.Topic = Template{topic[:gap], topic[gap:]}
	return c.Rest(), nil
}

// AppendStamped is Record.AppendStamped for the run's record i, given its entry.
func (r *Run) AppendStamped(b []byte, i int, middle []byte, offset uint64) []byte {
	var space [MaxTopic]byte
	record := r.Shared
	record.Commit, record.Request, record.Offset = record.Commit+Commit(i), record.Request+RequestNum(i), offset
	record.Session, record.Topic = SessionID(record.Commit), r.Topic.AppendTopic(space[:0], middle)
	return record.AppendStamped(b)
}

// ExpandRuns returns a Delivery's Data with records in place of its runs. That is new memory, unless it has none.
func ExpandRuns(data []byte) (_ []byte, err error) {
	var run Run
	size, runs := 0, 0
	for rest := data; len(rest) > 0 && err == nil; {
		if BeginsWithRun(rest) {
			rest, err = run.Next(rest)
			size, runs = size+run.Count*(run.Shared.StampedSize()-2)+len(run.Entries), runs+1
		} else {
			rest, err = run.Shared.NextStamped(rest)
			size += run.Shared.StampedSize()
		}
	}
	if err != nil || runs == 0 {
		return data, err
	}
	records := make([]byte, 0, size)
	for len(data) > 0 {
		if !BeginsWithRun(data) {
			rest, _ := run.Shared.NextStamped(data)
			records, data = append(records, data[:len(data)-len(rest)]...), rest
			continue
		}
		data, _ = run.Next(data)
		for i, entries := 0, run.Entries; i < run.Count; i++ {
			middle, offset, rest := entries.Next()
			records, entries = run.AppendStamped(records, i, middle, offset), rest
		}
	}
	return records, nil
}
