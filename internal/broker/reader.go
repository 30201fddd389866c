package broker

import (
	"bytes"
	"slices"

	"corvale.example/harrowgate/internal/vsr"
	"corvale.example/harrowgate/internal/wire"
)

// A Log is the part of vsr.Disk that a Reader uses.
type Log interface {
	Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error)
	Locate(number uint64) vsr.Op
}

// The bounds of one Read.
const (
	// DefaultReadBytes is how large a frame grows if the request gives no size.
	DefaultReadBytes = 1 << 20
	maxReadBytes     = wire.MaxFrame - wire.MaxClientFrame // so that one more record fits
	maxScanBytes     = 8 << 20                             // of entries examined
	maxSkipRefs      = 1 << 20                             // of the index examined
)

// A Reader turns the log into records. It may run while the broker applies,
// and keeps nothing between calls but buffers. Use one for each goroutine.
type Reader struct {
	broker *Broker
	window window
	walk   walker

	request *wire.Read
	head    wire.Records
	frame   []byte
	limit   int // on len(frame)
}

// NewReader returns a reader of log, which holds the entries that b applies.
func (b *Broker) NewReader(log Log) *Reader {
	return &Reader{broker: b, window: window{broker: b, log: log}}
}

// Read appends to dst the Records frame that answers request from what has been
// applied, and also returns the frame's head. It never waits, and leaves
// AtLeast and Wait to the caller. Its work is bounded, so it may stop short of
// Head with no records: read on from Through.
//
// If the log cannot be read and no progress was made, the result is RetryLater
// and the log's error is returned beside that frame.
func (r *Reader) Read(dst []byte, request *wire.Read) ([]byte, wire.Records, error) {
	r.broker.mu.Lock()
	state := r.broker.visible
	r.broker.mu.Unlock()

	start, size := len(dst), DefaultReadBytes
	if request.MaxBytes != 0 {
		size = int(min(request.MaxBytes, maxReadBytes))
	}
	r.request, r.limit = request, start+size
	r.frame = slices.Grow(dst, wire.RecordsHeadSize)[:start+wire.RecordsHeadSize]
	r.head = wire.Records{ID: request.ID, Result: wire.OK, Through: request.After, Floor: state.floor.commit, Head: state.commit}

	var err error
	if state.floor.truncates(request.After) {
		r.head.Result = wire.Truncated
	} else {
		from := max(request.After, state.floor.commit)
		r.head.Through = from
		if err = r.scan(&state); err != nil && r.head.Through == from {
			r.head.Result, r.head.Through = wire.RetryLater, request.After
		} else {
			err = nil // the next read meets it again
		}
	}
	dst = r.frame
	r.head.Seal(dst[start:])
	r.window.reset()
	r.request, r.frame, r.walk = nil, nil, walker{}
	return dst, r.head, err
}

// scan raises r.head.Through, appending the matching records that it passes.
func (r *Reader) scan(state *visible) error {
	var (
		scanned, skipped int
		next             vsr.Op // the entry to examine; 0 if it has to be found
		checked          uint64 // the index has been consulted through this number
	)
	for r.head.Through < state.commit && !r.full() && scanned < maxScanBytes && skipped < maxSkipRefs {
		if wanted := r.head.Through + 1; wanted > checked {
			b := state.index.at(wanted)
			if b != nil && !b.holds(&state.names, r.request.Prefix) {
				r.head.Through, next, skipped = b.last, 0, skipped+1+len(b.topics)
				continue
			}
			if b != nil {
				checked, next = b.last, max(next, b.op)
			}
			if scanned == 0 {
				next = max(next, r.window.log.Locate(wanted))
			}
		}
		e, err := r.window.moveTo(next, state.op)
		if err == nil {
			err = r.examine(&e)
		}
		if err != nil {
			return err
		}
		next++
		if e.Last > r.request.After {
			scanned += int(e.Length)
		}
	}
	return nil
}

func (r *Reader) full() bool {
	return r.head.Count > 0 && (r.head.Count == r.request.Limit || len(r.frame) >= r.limit)
}

// examine appends the matching records of e, until the frame is full.
func (r *Reader) examine(e *vsr.Entry) error {
	if e.Last <= r.head.Through {
		return nil
	}
	w, verdicts, paired := &r.walk, verdictReader{verdict: verdict{commit: e.First() - 1}}, false
	for w.start(e); w.next(); {
		if !w.wellFormed || w.end() <= r.head.Through {
			continue
		}
		for i := range w.submit.Writes {
			write, at := &w.submit.Writes[i], w.firstWrite()+uint64(i)
			if at <= r.head.Through || !bytes.HasPrefix(write.Topic, r.request.Prefix) {
				continue
			}
			if !paired {
				var err error
				if verdicts.rest, err = r.window.verdicts(e.Op); err != nil {
					return err
				}
				paired = true
			}
			if verdicts.seek(at) {
				r.emit(i, &verdicts.verdict)
				if r.full() {
					return nil
				}
			}
		}
	}
	r.head.Through = e.Last
	return nil
}

// emit appends write i of the current submit as a record.
func (r *Reader) emit(i int, v *verdict) {
	s := &r.walk.submit
	record := wire.Record{
		Commit: v.commit, Offset: v.offset, Session: s.Session, Request: s.First + uint64(i),
		Topic: s.Writes[i].Topic, Credential: r.walk.command.Name, Payload: s.Writes[i].Payload,
	}
	if s.Session == 0 {
		record.Session = v.session
	}
	r.frame = record.Append(r.frame)
	r.head.Through = v.commit
	r.head.Count++
}
