// Package recordline writes a record as the line of JSON that GET /v1/records
// and consume --json give. Reflection would take most of their time.
package recordline

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/segmentio/asm/base64"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Record is the fields of a line. Those from Time on are left out if they are zero.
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
	View       wire.ViewID `json:"-"`

	Headers   wire.Headers `json:"-"`
	Expires   time.Time
	Expired   bool
	Cancelled bool
	// ExpiresIn is for a gateway, whose own clock may be wrong. Withheld leaves out the payload.
	ExpiresIn time.Duration `json:"-"`
	Withheld  bool          `json:"-"`
}

// SetExtras takes the headers and expiry of a record that has just been aged, and lasts for so long.
func (r *Record[Text]) SetExtras(from *wire.Record, left time.Duration) {
	r.Headers, r.Expired, r.Withheld = from.Headers, from.Expired, from.Withheld()
	if r.Cancelled = from.Cancelled; from.Expires != 0 {
		r.Expires = time.UnixMilli(from.Expires)
	}
	if from.Binding {
		r.ExpiresIn = left
	}
}

const timeLayout = "2006-01-02T15:04:05.000Z"

// A Writer writes lines. It formats a time once for all the records that share it.
type Writer[Text string | []byte] struct {
	// Place, if set, is moved past each record, for which its view must vouch. The line then ends with Group and that cursor.
	Place *cursor.Cursor
	// Group stored the next records, and ServedBy is the one whose place they move. The two can differ after a split.
	Group, ServedBy int

	time time.Time
	text []byte
}

// Append appends the line and its end.
func (w *Writer[Text]) Append(b []byte, r *Record[Text]) []byte {
	b = strconv.AppendUint(append(b, `{"commit":`...), r.Commit, 10)
	if r.View != 0 {
		b = append(cursor.AppendView(append(b, `,"view":"`...), r.View), '"')
	}
	b = appendText(append(b, `,"topic":`...), r.Topic)
	b = strconv.AppendUint(append(b, `,"offset":`...), r.Offset, 10)
	b = appendText(append(b, `,"credential":`...), r.Credential)
	b = strconv.AppendUint(append(b, `,"session":`...), r.Session, 10)
	b = strconv.AppendUint(append(b, `,"request":`...), r.Request, 10)
	if !r.Time.IsZero() {
		if !r.Time.Equal(w.time) {
			w.time, w.text = r.Time, r.Time.UTC().AppendFormat(w.text[:0], `,"time":"`+timeLayout+`"`)
		}
		b = append(b, w.text...)
	}
	if r.Tag != 0 {
		b = strconv.AppendUint(append(b, `,"tag":`...), r.Tag, 10)
	}
	if len(r.Headers) > 0 {
		b = appendHeaders(b, r.Headers)
	}
	if !r.Expires.IsZero() {
		b = append(r.Expires.UTC().AppendFormat(append(b, `,"expires":"`...), timeLayout), '"')
	}
	if r.ExpiresIn > 0 {
		b = strconv.AppendInt(append(b, `,"expires_in_ms":`...), r.ExpiresIn.Milliseconds(), 10)
	}
	if r.Expired {
		b = append(b, `,"expired":true`...)
	}
	if r.Cancelled {
		b = append(b, `,"cancelled":true`...)
	}
	if !r.Withheld {
		b = append(appendBase64(append(b, `,"payload":"`...), r.Payload), '"')
	}
	if w.Place != nil {
		w.Place.Groups[w.ServedBy] = w.Place.Groups[w.ServedBy].At(wire.Commit(r.Commit))
		b = strconv.AppendInt(append(b, `,"group":`...), int64(w.Group), 10)
		b = append(w.Place.Append(append(b, `,"cursor":"`...)), '"')
	}
	return append(b, "}\n"...)
}

// appendHeaders gives each value as text if it is UTF-8, and otherwise in base64.
func appendHeaders(b []byte, headers wire.Headers) []byte {
	before := `,"headers":[{"name":`
	for name, value := range headers.All() {
		b, before = appendText(append(b, before...), name), `},{"name":`
		if utf8.Valid(value) {
			b = appendText(append(b, `,"value":`...), value)
		} else {
			b = append(appendBase64(append(b, `,"value_base64":"`...), value), '"')
		}
	}
	return append(b, "}]"...)
}

// appendBase64 uses vector instructions, without which it would take half of a line's time.
func appendBase64(b, data []byte) []byte {
	start, size := len(b), base64.StdEncoding.EncodedLen(len(data))
	b = slices.Grow(b, size)[:start+size]
	base64.StdEncoding.Encode(b[start:], data)
	return b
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
