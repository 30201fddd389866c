package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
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

	taken   int // of the batch's records
	types   *pgtype.Map
	encoded []byte // and not yet read
	ended   bool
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
func (s *rowSource) copyInto(ctx context.Context, tx pgx.Tx, table Table) (int64, error) {
	s.types, s.encoded = pgtype.NewMap(), []byte(copyHeader)
	copied, err := tx.Conn().PgConn().CopyFrom(ctx, s, fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", table, columnNames()))
	return copied.RowsAffected(), err
}

func (s *rowSource) Read(p []byte) (n int, err error) {
	for len(s.encoded) < len(p) && !s.ended && err == nil {
		if s.taken < len(s.batch.Records) {
			s.encoded, err = s.appendRow(s.encoded, &s.batch.Records[s.taken])
			s.taken++
		} else if next, ok := s.more(&s.batch); ok {
			s.batch, s.taken = next, 0
		} else {
			s.encoded, s.ended = append(s.encoded, copyTrailer...), true
		}
	}
	if err == nil && len(s.encoded) == 0 {
		return 0, io.EOF
	}
	n = copy(p, s.encoded)
	s.encoded = append(s.encoded[:0], s.encoded[n:]...)
	return n, err
}

func (s *rowSource) appendRow(b []byte, r *client.Record) (_ []byte, err error) {
	var view, tag, headers []byte
	if r.View != 0 {
		view = cursor.AppendView(make([]byte, 0, 16), wire.ViewID(r.View))
	}
	if r.Tag != 0 {
		tag, err = s.types.Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, r.Tag, nil)
	}
	if len(r.Headers) > 0 && err == nil {
		headers, err = s.types.Encode(pgtype.JSONBOID, pgtype.BinaryFormatCode, headersAsJSON(r.Headers), nil)
	}
	b = be.AppendUint16(b, uint16(len(columns)))
	for _, number := range [...]uint64{r.Commit, r.Offset, r.Session, r.Request} {
		b = be.AppendUint64(be.AppendUint32(b, 8), number)
	}
	b = be.AppendUint16(be.AppendUint32(appendTime(b, r.Time), 2), uint16(s.batch.Group))
	b = appendField(appendField(appendField(appendNullable(b, view), r.Topic), r.Credential), r.Payload)
	return appendNullable(appendTime(appendNullable(b, tag), r.Expires), headers), err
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

func headersAsJSON(headers []client.Header) []map[string]any {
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
	return objects
}
