package broker

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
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
	r.request, r.limit, r.window.prefix = request, start+size, request.Prefix
	r.frame = slices.Grow(dst, wire.RecordsHeadSize)[:start+wire.RecordsHeadSize]
	r.head = wire.Records{ID: request.ID, Result: wire.OK, Through: request.After, Floor: state.floor.commit, Head: state.commit}

	var err error
	if state.floor.truncates(request.After) {
		r.head.Result = wire.Truncated
	} else {
		from := state.index.skip(&state.names, request.Prefix, max(request.After, state.floor.commit))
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
	r.request, r.frame = nil, nil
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
	if len(r.window.writesIn(r.head.Through, e.Last)) > 0 {
		items, err := r.window.verdicts(e.Op)
		if err != nil {
			return err
		}
		verdicts := verdictReader{verdict: verdict{commit: e.First() - 1}, rest: items}
		writes := r.window.writesIn(r.head.Through, e.Last) // the search for verdicts may have moved them
		for i := range writes {
			at := writes[i].Commit
			if verdicts.seek(at) {
				if r.emit(&writes[i], &verdicts.verdict); r.full() {
					return nil
				}
			}
		}
	}
	r.head.Through = e.Last
	return nil
}

// emit appends a write as a record.
func (r *Reader) emit(record *wire.Record, v *verdict) {
	record.Offset, record.Session = v.offset, cmp.Or(record.Session, v.session)
	if cap(r.frame) < r.limit && len(r.frame) > r.limit/16 {
		r.frame = slices.Grow(r.frame, r.limit+r.limit/16-len(r.frame)) // append would copy it five times over
	}
	r.frame = record.Append(r.frame)
	r.head.Through = v.commit
	r.head.Count++
}
