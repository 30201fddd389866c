package postgres

import (
	"bytes"
	"time"
	"unicode/utf8"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rowSource gives one COPY the records of consecutive batches.
type rowSource struct {
	batch client.Batch
	// more returns the batch that follows one, unless the COPY is to end there.
	more func(last *client.Batch) (client.Batch, bool)

	taken  int // of the batch's records
	values []any
}

func (s *rowSource) Next() bool {
	for s.taken == len(s.batch.Records) {
		next, ok := s.more(&s.batch)
		if !ok {
			return false
		}
		s.batch, s.taken = next, 0
	}
	s.taken++
	return true
}

func (s *rowSource) Err() error { return nil }

func (s *rowSource) Values() ([]any, error) {
	r := &s.batch.Records[s.taken-1]
	var view, tag, headers any
	if r.View != 0 {
		view = cursor.AppendView(nil, wire.ViewID(r.View))
	}
	if r.Tag != 0 {
		tag = r.Tag
	}
	if len(r.Headers) > 0 {
		headers = headersAsJSON(r.Headers)
	}
	payload := r.Payload
	if payload == nil {
		payload = []byte{}
	}
	s.values = append(s.values[:0], int64(r.Commit), int64(r.Offset), int64(r.Session), int64(r.Request), timeOrNull(r.Time),
		int16(s.batch.Group), view, r.Topic, r.Credential, payload, tag, timeOrNull(r.Expires), headers)
	return s.values, nil
}

func timeOrNull(t time.Time) any {
	if t.IsZero() {
		return nil
	}
	return t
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
