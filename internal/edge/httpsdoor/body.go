package httpsdoor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	maxJSONBody = 4 << 10
	// MaxDiscarded is how much of an oversized body is read before the answer.
	// Many clients read nothing until they have sent it all, and would see only a reset.
	MaxDiscarded = 32 << 20
	// refusedBodyTime is how long a body that found no room is read, for the same reason.
	refusedBodyTime = time.Second
)

// body reads the body, for as long as its bytes keep coming.
func (c *call) body(limit int64) []byte {
	if c.r.Header.Get("Content-Range") != "" {
		c.complain("an upload cannot be resumed: send the whole body, without Content-Range")
	}
	if c.err != nil {
		c.discardBody()
		return nil
	}
	body, err := c.readBody(limit)
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	reason, noRoom := errors.AsType[*wire.Error](err)
	switch {
	case tooLarge:
		c.err = &wire.Error{Code: wire.CodeTooLarge, Text: fmt.Sprintf("the body is over the limit of %d bytes", limit)}
		c.discardBody()
	case noRoom:
		c.err = reason
		c.w.Header().Set("Connection", "close")
		c.dismiss()
		_ = c.tls.SetReadDeadline(time.Now().Add(refusedBodyTime)) // net/http answers, and then reads on
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.err = &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("none of the body came for %v; the request did not run", c.door.Patience)}
	case err != nil:
		c.complain("read the body: %w", err)
	}
	return body
}

// discardBody reads what is left of a body that will be refused.
func (c *call) discardBody() {
	if c.r.ContentLength != 0 && c.r.ContentLength <= MaxDiscarded && c.r.Header.Get("Expect") == "" {
		_ = c.tls.SetReadDeadline(time.Now().Add(c.door.Patience))
		_, _ = io.CopyN(io.Discard, c.r.Body, MaxDiscarded)
	}
}

func (c *call) readBody(limit int64) ([]byte, error) {
	size := c.r.ContentLength
	if size > limit {
		return nil, &http.MaxBytesError{}
	}
	if size < 0 {
		size = limit
	}
	from := &patientReader{call: c, body: http.MaxBytesReader(c.w, c.r.Body, limit)}
	if size <= upload.Small {
		body := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
		_, err := body.ReadFrom(from)
		return body.Bytes(), err
	}
	u, refusal := c.hub.Uploads.Begin(c.identity.Name, c.identity.Priority, int(size), from.interrupt)
	if refusal != nil {
		return nil, refusal
	}
	c.upload = u
	if _, err := io.CopyBuffer(u, from, make([]byte, upload.Small)); err != nil {
		return nil, err
	}
	return u.Complete()
}

// endUpload gives back the room of a body that is no longer needed.
func (c *call) endUpload() {
	if c.upload != nil {
		c.upload.End()
	}
}

// A patientReader gives each read of a body its own deadline.
type patientReader struct {
	*call
	body io.Reader

	mu          sync.Mutex
	interrupted *wire.Error
}

func (p *patientReader) Read(b []byte) (n int, err error) {
	if p.r.ContentLength == 0 {
		return 0, io.EOF // net/http is watching the connection already, and a deadline would end that
	}
	if err = p.check(p.door.Patience); err != nil {
		return 0, err
	}
	if n, err = p.body.Read(b); errors.Is(err, os.ErrDeadlineExceeded) {
		err = cmp.Or(p.check(0), err)
	}
	return n, err
}

// check sets the deadline, or returns why the body is no longer wanted.
func (p *patientReader) check(patience time.Duration) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.interrupted != nil {
		return p.interrupted
	}
	return p.tls.SetReadDeadline(time.Now().Add(patience))
}

func (p *patientReader) interrupt(reason *wire.Error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.interrupted = reason
	_ = p.tls.SetReadDeadline(time.Now())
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
