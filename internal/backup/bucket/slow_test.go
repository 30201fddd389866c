package bucket

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A slowLink leads to a server of one object, and pauses before each KiB.
type slowLink struct {
	pause  time.Duration
	object []byte
}

type trickle struct {
	io.Reader
	wait func() error
}

func (t trickle) Read(b []byte) (int, error) {
	if err := t.wait(); err != nil {
		return 0, err
	}
	return t.Reader.Read(b[:min(len(b), 1024)])
}

func (l *slowLink) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	wait := func() error {
		select {
		case <-time.After(l.pause):
		case <-r.Context().Done():
		}
		return context.Cause(r.Context())
	}
	var body io.Reader = trickle{bytes.NewReader(l.object), wait}
	if r.Method == http.MethodPut {
		body = http.NoBody
		if l.object, err = io.ReadAll(trickle{r.Body, wait}); err != nil {
			return nil, err
		}
	}
	header := http.Header{"Content-Length": {strconv.Itoa(len(l.object))}, "Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(body)}, nil
}

func TestS3WaitsForASlowLinkAndNotForAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{pause: 10 * time.Second}
		client, err := minio.New("127.0.0.1", &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Region: "here", Transport: watchedTransport{link}})
		if err != nil {
			t.Fatal(err)
		}
		s, object := &s3{client: client, bucket: "backups"}, bytes.Repeat([]byte("reading "), 10_000)
		if err := s.Put(t.Context(), "x", object); err != nil {
			t.Fatal(err)
		}
		if got, err := s.Get(t.Context(), "x"); err != nil || !bytes.Equal(got, object) {
			t.Fatalf("it comes back as %d bytes, %v", len(got), err)
		}

		link.pause = time.Hour
		_, getting := s.Get(t.Context(), "x")
		_, listing := list(t.Context(), s, "log/", "")
		for _, err := range []error{getting, listing, s.Put(t.Context(), "x", object)} {
			if err == nil || !strings.Contains(err.Error(), "stalled") {
				t.Errorf("a stalled call gives %v", err)
			}
		}
	})
}
