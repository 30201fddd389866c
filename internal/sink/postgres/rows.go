package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rowSource gives one COPY the records of consecutive batches.
type rowSource struct {
	batch client.Batch
	// more returns the batch that follows one, unless the COPY is to end there.
	more func(last *client.Batch) (client.Batch, bool)
	// readIn, if set, gives each row that further column.
	readIn func(*client.Batch) int

	watchdog watchdog

	types *pgtype.Map
	count int // of the rows so far
	last  rowID
}

// These are of COPY's binary format. The rows are encoded here, which spares an allocation and a lookup for each value.
const (
	copyHeader  = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	copyNull    = "\xff\xff\xff\xff"
	copyTrailer = "\xff\xff"
	year2000    = 946_684_800_000_000 // in Unix microseconds
)

var be = binary.BigEndian

// copyInto returns the number of rows.
func (s *rowSource) copyInto(ctx context.Context, tx pgx.Tx, table Table) (count int64, err error) {
	names := columnNames()
	if s.readIn != nil {
		names += ", read_in"
	}
	err = s.send(func(data *chunkReader) error {
		copied, err := tx.Conn().PgConn().CopyFrom(ctx, data, table.copySQL(names))
		count = copied.RowsAffected()
		return err
	})
	return count, err
}

// send reads and encodes each batch while the database takes the one before.
func (s *rowSource) send(store func(*chunkReader) error) error {
	s.types = pgtype.NewMap()
	chunks, unwanted := make(chan []byte), make(chan struct{})
	data := &chunkReader{chunks: chunks, rest: []byte(copyHeader), watchdog: s.watchdog}
	var encoding sync.WaitGroup
	encoding.Go(func() {
		data.end = s.encode(chunks, unwanted)
		close(chunks)
	})
	err := store(data)
	close(unwanted)
	encoding.Wait()
	return err
}

// encode sends each batch's rows and then the trailer, after which it returns io.EOF.
// It uses two buffers in turn, since the receiver is done with one when it takes the next.
func (s *rowSource) encode(chunks chan<- []byte, unwanted <-chan struct{}) (err error) {
	send := func(chunk []byte) bool {
		select {
		case chunks <- chunk:
			return true
		case <-unwanted:
			return false
		}
	}
	for rows, sent := []byte(nil), []byte(nil); ; rows, sent = sent[:0], rows {
		for i := range s.batch.Records {
			if rows, err = s.appendRow(rows, &s.batch.Records[i]); err != nil {
				return err
			}
		}
		if !send(rows) {
			return io.ErrClosedPipe
		}
		next, ok := s.more(&s.batch)
		if !ok {
			send([]byte(copyTrailer))
			return io.EOF
		}
		s.batch = next
	}
}

// A chunkReader reads what comes on a channel.
type chunkReader struct {
	chunks   <-chan []byte
	rest     []byte
	end      error // set before the channel is closed
	watchdog watchdog
}

// next returns a whole chunk.
func (r *chunkReader) next() ([]byte, error) {
	r.watchdog.pause()
	defer r.watchdog.restart()
	chunk, open := <-r.chunks
	if !open {
		return nil, r.end
	}
	return chunk, nil
}

// Read is called whenever the connection has taken all that it was given.
func (r *chunkReader) Read(p []byte) (_ int, err error) {
	r.watchdog.restart()
	for len(r.rest) == 0 {
		if r.rest, err = r.next(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (s *rowSource) appendRow(b []byte, r *client.Record) (_ []byte, err error) {
	s.count, s.last = s.count+1, rowID{s.batch.Group, r.Commit}
	var view, tag, headers []byte
	if r.View != 0 {
		view = cursor.AppendView(make([]byte, 0, 16), wire.ViewID(r.View))
	}
	if r.Tag != 0 {
		tag, err = s.types.Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, r.Tag, nil)
	}
	if len(r.Headers) > 0 && err == nil {
		headers, err = headersAsJSONB(r.Headers)
	}
	b = be.AppendUint16(b, uint16(len(columns))+uint16(wire.Flag(s.readIn != nil, 1)))
	for _, number := range [...]uint64{r.Commit, r.Offset, r.Session, r.Request} {
		b = be.AppendUint64(be.AppendUint32(b, 8), number)
	}
	b = be.AppendUint16(be.AppendUint32(appendTime(b, r.Time), 2), uint16(s.batch.Group))
	b = appendField(appendField(appendField(appendNullable(b, view), r.Topic), r.Credential), r.Payload)
	b = appendNullable(appendTime(appendNullable(b, tag), r.Expires), headers)
	if s.readIn != nil {
		b = be.AppendUint16(be.AppendUint32(b, 2), uint16(s.readIn(&s.batch)))
	}
	return b, err
}

func appendField[T string | []byte](b []byte, value T) []byte {
	return append(be.AppendUint32(b, uint32(len(value))), value...)
}

func appendNullable(b, value []byte) []byte {
	if value == nil {
		return append(b, copyNull...)
	}
	return appendField(b, value)
}

func appendTime(b []byte, t time.Time) []byte {
	if t.IsZero() {
		return append(b, copyNull...)
	}
	return be.AppendUint64(be.AppendUint32(b, 8), uint64(t.UnixMicro()-year2000))
}

// plainSeparators undoes the only escapes beyond ASCII that package json makes. A database in SQL_ASCII refuses those.
var plainSeparators = strings.NewReplacer(`\\`, `\\`, `\u2028`, "\u2028", `\u2029`, "\u2029")

// headersAsJSONB returns jsonb's binary form, which is its version and then the text.
func headersAsJSONB(headers []client.Header) ([]byte, error) {
	objects := make([]map[string]any, len(headers))
	for i, header := range headers {
		objects[i] = map[string]any{}
		for key, text := range map[string][]byte{"name": []byte(header.Name), "value": header.Value} {
			if utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 { // jsonb refuses U+0000
				objects[i][key] = string(text)
			} else {
				objects[i][key+"_base64"] = text
			}
		}
	}
	text, err := json.Marshal(objects)
	return []byte("\x01" + plainSeparators.Replace(string(text))), err
}
