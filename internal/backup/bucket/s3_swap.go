package bucket

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// probeName is the object on which a server's conditional writes are tried.
	probeName = "probe"
	// probePatience is for each of those writes, since a server may take only one a second.
	probePatience = 10 * time.Second
)

// A condition is a header of a PUT. The zero one always holds.
type condition struct{ header, value string }

var ifAbsent = condition{"If-None-Match", "*"}

// ifTagged puts an ETag between quotes, as HTTP asks. Some releases of Ceph match only one without.
func ifTagged(tag, quote string) condition { return condition{"If-Match", quote + tag + quote} }

type conditionKey struct{}

// A conditionalTransport adds the condition in a request's context, since the library always quotes an ETag. S3 needs no signature on it.
type conditionalTransport struct{ http.RoundTripper }

func (t conditionalTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if c, _ := r.Context().Value(conditionKey{}).(condition); c.header != "" {
		r = r.Clone(r.Context())
		r.Header.Set(c.header, c.value)
	}
	return t.RoundTripper.RoundTrip(r)
}

func (s *s3) putIf(ctx context.Context, name string, data []byte, when condition) error {
	err := s.Put(context.WithValue(ctx, conditionKey{}, when), name, data)
	switch answer := minio.ToErrorResponse(err); {
	case answer.StatusCode == http.StatusPreconditionFailed:
		return ErrChanged
	case answer.StatusCode == http.StatusNotImplemented || answer.Code == minio.NotImplemented:
		return ErrUnconditional
	}
	return err
}

func (s *s3) Swap(ctx context.Context, name string, old, data []byte) error {
	quote, err := s.probe(ctx)
	if err != nil {
		return err
	}
	stored, tag, err := s.get(ctx, name)
	if err = compare(stored, err, old); err == nil {
		when := ifTagged(tag, quote)
		if old == nil {
			when = ifAbsent
		}
		err = s.putIf(ctx, name, data, when)
	}
	if errors.Is(err, ErrChanged) { // perhaps by an earlier try of this request, whose answer was lost
		stored, err := s.Get(ctx, name)
		return compare(stored, err, data)
	}
	return err
}

// probe returns the quote with which the server takes an ETag. It fails unless writes
// are refused on each kind of condition that does not hold, and stored on one that does.
func (s *s3) probe(ctx context.Context) (quote string, _ error) {
	if known := s.quote.Load(); known != nil {
		return *known, nil
	}
	try := func(when condition) error {
		return patiently(ctx, probePatience, func() error {
			return s.putIf(ctx, probeName, []byte("A backup tries conditional writes on this object.\n"), when)
		})
	}
	tryUnmet := func(when condition) error {
		if err := try(when); err == nil {
			return ErrUnconditional
		} else if !errors.Is(err, ErrChanged) {
			return err
		}
		return nil
	}
	if err := try(condition{}); err != nil {
		return "", err
	}
	if err := tryUnmet(ifAbsent); err != nil {
		return "", err
	}
	_, tag, err := s.get(ctx, probeName)
	if err != nil {
		return "", err
	}
	for _, quote := range []string{`"`, ""} {
		if err := tryUnmet(ifTagged(strings.Repeat("0", 32), quote)); err != nil {
			return "", err
		}
		if err := try(ifTagged(tag, quote)); err == nil {
			s.quote.Store(&quote)
			return quote, nil
		} else if !errors.Is(err, ErrChanged) {
			return "", err
		}
	}
	if _, now, err := s.get(ctx, probeName); err != nil || now != tag { // another process is trying the same
		return "", errors.Join(ErrChanged, err)
	}
	return "", ErrUnconditional
}
