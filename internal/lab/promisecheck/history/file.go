package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Version is that of the file: gzipped JSON lines, each an Event, the first a Header.
const Version = 2

// An Event is one line of the file. One field is set.
type Event struct {
	Header       *Header       `json:",omitzero"`
	Call         *Call         `json:",omitzero"`
	Answer       *Answer       `json:",omitzero"`
	Handed       *Handed       `json:",omitzero"`
	Outcome      *Outcome      `json:",omitzero"`
	Record       *Record       `json:",omitzero"`
	Reading      *Reading      `json:",omitzero"`
	Inspection   *Inspection   `json:",omitzero"`
	Position     *Position     `json:",omitzero"`
	Table        *Table        `json:",omitzero"`
	Access       *Access       `json:",omitzero"`
	Fault        *Fault        `json:",omitzero"`
	Packet       *Packet       `json:",omitzero"`
	Put          *Put          `json:",omitzero"`
	Tag          *Tag          `json:",omitzero"`
	Damage       *Damage       `json:",omitzero"`
	Command      *Command      `json:",omitzero"`
	Setting      *Setting      `json:",omitzero"`
	Reopening    *Reopening    `json:",omitzero"`
	StaleCommit  *StaleCommit  `json:",omitzero"`
	Message      *Message      `json:",omitzero"`
	Wills        *Wills        `json:",omitzero"`
	Resumption   *Resumption   `json:",omitzero"`
	Subscription *Subscription `json:",omitzero"`
	Shift        *Shift        `json:",omitzero"`
	Discard      *Discard      `json:",omitzero"`
	OldTicket    *OldTicket    `json:",omitzero"`
	Order        *Order        `json:",omitzero"`
	Hearing      *Hearing      `json:",omitzero"`
	End          *End          `json:",omitzero"`
}

// A Writer writes a record. It is safe for concurrent use.
type Writer struct {
	start time.Time
	file  *os.File

	mu      sync.Mutex
	zip     *gzip.Writer
	encoder *json.Encoder
	records map[Record]int
	ids     []string // of the records
	calls   int
	err     error
}

// Create starts a record, and its clock.
func Create(path string, h Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip := gzip.NewWriter(file)
	w := &Writer{start: time.Now(), file: file, zip: zip, encoder: json.NewEncoder(zip), records: map[Record]int{}}
	h.Version, h.Start = Version, w.start
	w.Add(Event{Header: &h})
	return w, nil
}

// Now reads the record's clock.
func (w *Writer) Now() Time { return time.Since(w.start) }

// Add appends an event. Close reports any failure.
func (w *Writer) Add(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(e)
}

func (w *Writer) add(e Event) {
	if w.err == nil {
		w.err = w.encoder.Encode(e)
	}
}

// AddCall numbers, stamps and appends a call that is about to be sent.
func (w *Writer) AddCall(c *Call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls++
	c.ID, c.At = w.calls, w.Now()
	w.add(Event{Call: c})
}

// Intern returns the index of a record, and appends it if it is new.
func (w *Writer) Intern(r Record) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	index, ok := w.records[r]
	if !ok {
		index = len(w.records)
		w.records[r], w.ids = index, append(w.ids, r.ID)
		w.add(Event{Record: &r})
	}
	return index
}

// IDs returns those of the records with the given indexes.
func (w *Writer) IDs(indexes []int) (ids []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, index := range indexes {
		ids = append(ids, w.ids[index])
	}
	return ids
}

// Last returns the highest commit number of the records seen so far whose topic is wanted.
func (w *Writer) Last(wanted func(topic string) bool) (commit uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for r := range w.records {
		if wanted(r.Topic) {
			commit = max(commit, r.Commit)
		}
	}
	return commit
}

// Size returns the bytes written so far.
func (w *Writer) Size() (int64, error) { return w.file.Seek(0, io.SeekCurrent) }

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.zip.Close(), w.file.Close())
}

// Read reads a record.
func Read(r io.Reader) (*History, error) {
	zip, err := gzip.NewReader(r)
	if err != nil {
		return nil, fmt.Errorf("not a record: %w", err)
	}
	decoder := json.NewDecoder(zip)
	var first Event
	if err := decoder.Decode(&first); err != nil || first.Header == nil {
		return nil, errors.New("not a record: it does not begin with a header")
	}
	if first.Header.Version != Version {
		return nil, fmt.Errorf("the record has version %d, and this build reads version %d", first.Header.Version, Version)
	}
	h := &History{Header: *first.Header}
	for line := 2; ; line++ {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return h, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if err := h.add(e); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (h *History) add(e Event) error {
	if e.Call != nil && e.Call.ID != len(h.Calls)+1 {
		return fmt.Errorf("call %d is out of order", e.Call.ID)
	}
	if e.Answer != nil && (e.Answer.Call < 0 || e.Answer.Call > len(h.Calls)) {
		return fmt.Errorf("there is no call %d", e.Answer.Call)
	}
	var indexes []int
	if e.Reading != nil {
		indexes = e.Reading.Records
	} else if e.Shift != nil {
		indexes = e.Shift.Records
	}
	for _, index := range indexes {
		if index < 0 || index >= len(h.Records) {
			return fmt.Errorf("there is no record %d", index)
		}
	}
	keep(&h.Calls, e.Call)
	keep(&h.Answers, e.Answer)
	keep(&h.Handed, e.Handed)
	keep(&h.Outcomes, e.Outcome)
	keep(&h.Records, e.Record)
	keep(&h.Readings, e.Reading)
	keep(&h.Inspections, e.Inspection)
	keep(&h.Positions, e.Position)
	keep(&h.Tables, e.Table)
	keep(&h.Accesses, e.Access)
	keep(&h.Faults, e.Fault)
	keep(&h.Packets, e.Packet)
	keep(&h.Puts, e.Put)
	keep(&h.Tags, e.Tag)
	keep(&h.Damages, e.Damage)
	keep(&h.Commands, e.Command)
	keep(&h.Settings, e.Setting)
	keep(&h.Reopenings, e.Reopening)
	keep(&h.StaleCommits, e.StaleCommit)
	keep(&h.Messages, e.Message)
	keep(&h.Wills, e.Wills)
	keep(&h.Resumptions, e.Resumption)
	keep(&h.Subscriptions, e.Subscription)
	keep(&h.Shifts, e.Shift)
	keep(&h.Discards, e.Discard)
	keep(&h.OldTickets, e.OldTicket)
	keep(&h.Orders, e.Order)
	keep(&h.Hearings, e.Hearing)
	if e.End != nil {
		h.End = e.End
	}
	return nil
}

func keep[T any](list *[]T, item *T) {
	if item != nil {
		*list = append(*list, *item)
	}
}
