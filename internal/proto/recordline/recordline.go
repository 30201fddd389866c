// Package recordline writes a record as the line of JSON that GET /v1/records
// and consume --json give. Reflection would take most of their time.
package recordline

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Record is the fields of a line. A zero Time or Tag is left out.
type Record[Text string | []byte] struct {
	Commit     uint64
	Topic      Text
	Offset     uint64
	Credential Text
	Session    uint64
	Request    uint64
	Payload    []byte
	Time       time.Time
	Tag        uint64
}

// A Writer writes lines. It formats a time once for all the records that share it.
type Writer[Text string | []byte] struct {
	// Place, if set, is moved past each record. The line then ends with Group and that cursor.
	Place *cursor.Cursor
	Group int // that the next records are of

	time time.Time
	text []byte
}

// Append appends the line and its end.
func (w *Writer[Text]) Append(b []byte, r *Record[Text]) []byte {
	b = strconv.AppendUint(append(b, `{"commit":`...), r.Commit, 10)
	b = appendText(append(b, `,"topic":`...), r.Topic)
	b = strconv.AppendUint(append(b, `,"offset":`...), r.Offset, 10)
	b = appendText(append(b, `,"credential":`...), r.Credential)
	b = strconv.AppendUint(append(b, `,"session":`...), r.Session, 10)
	b = strconv.AppendUint(append(b, `,"request":`...), r.Request, 10)
	if !r.Time.IsZero() {
		if !r.Time.Equal(w.time) {
			w.time, w.text = r.Time, r.Time.UTC().AppendFormat(w.text[:0], `,"time":"2006-01-02T15:04:05.000Z"`)
		}
		b = append(b, w.text...)
	}
	if r.Tag != 0 {
		b = strconv.AppendUint(append(b, `,"tag":`...), r.Tag, 10)
	}
	b = base64.StdEncoding.AppendEncode(append(b, `,"payload":"`...), r.Payload)
	if w.Place != nil {
		w.Place.After[w.Group] = wire.Commit(r.Commit)
		b = strconv.AppendInt(append(b, `","group":`...), int64(w.Group), 10)
		b = w.Place.Append(append(b, `,"cursor":"`...))
	}
	return append(b, "\"}\n"...)
}

func appendText[Text string | []byte](b []byte, text Text) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(string(text)) // a string always encodes
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}

// ParseSince reads a time as RFC 3339 writes it, a date in UTC, or a duration before now.
func ParseSince(text string, now time.Time) (time.Time, error) {
	if ago, err := time.ParseDuration(text); err == nil && ago > 0 {
		return now.Add(-ago), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a time like 2027-01-06T14:30:00Z, a date like 2027-01-06, or a duration like 90m", text)
}
