package httpsdoor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	maxJSONBody = 4 << 10
	// MaxDiscarded is how much of an oversized body is read before the answer.
	// Many clients read nothing until they have sent it all, and would see only a reset.
	MaxDiscarded = 32 << 20
)

func (c *call) body(limit int64) []byte {
	var body bytes.Buffer
	var err error = &http.MaxBytesError{}
	if c.r.ContentLength <= limit {
		body.Grow(int(min(max(c.r.ContentLength, 0), 16<<10)) + bytes.MinRead)
		_, err = body.ReadFrom(http.MaxBytesReader(c.w, c.r.Body, limit))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge && c.err == nil {
		c.err = &wire.Error{Code: wire.CodeTooLarge, Text: fmt.Sprintf("the body is over the limit of %d bytes", limit)}
		if c.r.ContentLength <= MaxDiscarded && c.r.Header.Get("Expect") == "" {
			_, _ = io.CopyN(io.Discard, c.r.Body, MaxDiscarded)
		}
	} else if err != nil {
		c.complain("read the body: %w", err)
	}
	return body.Bytes()
}

func (c *call) jsonBody(into any) {
	text, err := textfile.Decode(c.body(maxJSONBody))
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(into); err == nil && !errors.Is(decoder.Decode(new(any)), io.EOF) {
			err = errors.New("more follows the object")
		}
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		// Its own text names Go types.
		err = fmt.Errorf("%s cannot be a JSON %s", cmp.Or(wrong.Field, "it"), wrong.Value)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	}
	if err != nil {
		c.complain("the body is not the JSON object that this call takes: %w", err)
	}
}
